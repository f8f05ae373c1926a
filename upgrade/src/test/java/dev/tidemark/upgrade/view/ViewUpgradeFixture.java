package dev.tidemark.upgrade.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Creates a plain, a materialized and a dependent view of one text, and upgrades them as views of an earlier release. */
public final class ViewUpgradeFixture {
    static final String TABLES = """
            CREATE TABLE items (id int PRIMARY KEY, price int, cost int, owner_id int, sold_at timestamptz);
            CREATE TABLE owners (id int PRIMARY KEY, region int, rank int);
            """;

    static final StatementContext CREATION = new StatementContext(
            Row.EMPTY,
            1_800_000_123_456_789L,
            0,
            Map.of("timezone", "America/New_York", "app.region", "7", "app.rank", "3"));

    private ViewUpgradeFixture() {}

    static PlannerFixture createViews(String definition) {
        return createViews(TABLES, definition);
    }

    static PlannerFixture createViews(String tables, String definition) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setContext(CREATION);
        return fixture.applyDdl(tables + """
                CREATE VIEW plain AS %1$s;
                CREATE MATERIALIZED VIEW stored AS %1$s;
                CREATE VIEW dependent AS SELECT * FROM stored""".formatted(definition));
    }

    static void assertUpgradeKeepsPlans(PlannerFixture fixture, String description) {
        assertUpgradeKeepsPlans(fixture.copy(), description, UnaryOperator.identity());
        assertRebindingKeepsPlans(fixture.copy(), description);
        assertUpgradeKeepsPlans(fixture, description + ", planned again", ViewUpgradeFixture::requireReplanning);
    }

    /** The views keep their creation but lose their plans, so the upgrade has nothing to infer from. */
    static void assertRebindingKeepsPlans(PlannerFixture fixture, String description) {
        List<String> expected = explainViews(fixture);
        Catalog catalog = fixture.getCatalog();
        Map<Integer, ViewDefinition> views =
                new TreeMap<>(markOutdated(catalog, UnaryOperator.identity()).views());
        views.replaceAll((id, view) -> view.withCreation(catalog.views().get(id).creation())
                .withStorage(new Plan.Values(List.of(), view.plan().types()), null));

        fixture.setCatalog(ViewUpgrade.upgradeViews(
                catalog.withDefinitions(catalog.nextId(), catalog.tables(), views), new SystemCatalog(List.of())));

        assertThat(explainViews(fixture))
                .as(description + ", from its creation")
                .isEqualTo(expected);
    }

    /** Adds the name of a function that a fix has changed to {@code text}, without changing its plan. */
    static String requireReplanning(String text) {
        return "WITH make_interval AS (SELECT 1) " + text;
    }

    static void assertUpgradeKeepsPlans(PlannerFixture fixture, String description, UnaryOperator<String> textChange) {
        List<String> expected = explainViews(fixture);
        upgrade(fixture, textChange);
        assertThat(explainViews(fixture)).as(description).isEqualTo(expected);
    }

    /** A scan of storage prints no definition, so the plans of the fragments follow. Ids of storage are left out. */
    static List<String> explainViews(PlannerFixture fixture) {
        return Stream.concat(
                        Stream.of("plain", "stored", "dependent")
                                .map(name -> fixture.explainStatement("TABLE " + name)),
                        findView(fixture, "stored").listFragments().stream()
                                .map(fragment -> describeExpressions(fragment.rows())))
                .map(text -> text.replaceAll("storage_\\d+", "storage"))
                .toList();
    }

    /** Lists what a fragment stores and how it filters, which a later column of a scanned table does not change. */
    static String describeExpressions(Plan plan) {
        List<String> expressions = new ArrayList<>();
        Plans.visitExpressions(plan, expression -> expressions.add(expression.toString()));
        return String.join("\n", expressions);
    }

    static void upgrade(PlannerFixture fixture, UnaryOperator<String> textChange) {
        fixture.setCatalog(
                ViewUpgrade.upgradeViews(markOutdated(fixture.getCatalog(), textChange), new SystemCatalog(List.of())));
    }

    static void upgradeFromRelease3(PlannerFixture fixture, UnaryOperator<String> textChange) {
        fixture.setCatalog(ViewUpgrade.upgradeViews(
                markOutdated(fixture.getCatalog(), textChange, true), new SystemCatalog(List.of())));
    }

    public static Catalog markOutdated(Catalog catalog, UnaryOperator<String> textChange) {
        return markOutdated(catalog, textChange, false);
    }

    /** Gives the views the form of release 0.3.0 if {@code isRelease3}, and otherwise that of 0.2.0. */
    static Catalog markOutdated(Catalog catalog, UnaryOperator<String> textChange, boolean isRelease3) {
        Map<Integer, ViewDefinition> views = new TreeMap<>(catalog.views());
        views.replaceAll((id, view) -> new ViewDefinition(
                id,
                view.name(),
                view.materialized(),
                view.columnNames(),
                textChange.apply(view.queryText()),
                view.plan(),
                view.dependencyIds(),
                view.indexes(),
                view.fragments(),
                view.resultTable(),
                isRelease3 ? view.namedColumns() : null,
                isRelease3 && view.schemaReferences() instanceof SchemaReferences references
                        ? new SchemaReferences(references.wholeRowTableIds(), references.regclassIds(), null, Set.of())
                        : null,
                0,
                null,
                null));
        return new Catalog(
                catalog.version(), catalog.nextId(), catalog.tables(), views, catalog.users(), catalog.settings());
    }

    static ViewDefinition findView(PlannerFixture fixture, String name) {
        return fixture.getCatalog().views().values().stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static List<Integer> listStorageIds(Catalog catalog) {
        return catalog.tables().values().stream()
                .flatMap(table -> table.name().startsWith("$view_storage_")
                        ? Stream.of(table.id())
                        : table.accumulations().stream().map(TableDefinition.LocalAccumulation::id))
                .toList();
    }
}
