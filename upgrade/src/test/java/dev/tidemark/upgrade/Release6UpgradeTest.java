package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The raise to cluster version 6 replaces the definitions that a fix affects, and only those. */
class Release6UpgradeTest {
    private static final String TABLE =
            "CREATE TABLE notes (id int PRIMARY KEY, weight float8, author name DEFAULT session_user);";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id, count(*) FROM notes GROUP BY ROLLUP (id)            | true  | true
            SELECT id, count(*) FROM notes GROUP BY ROLLUP (id)            | false | true
            SELECT id, sum(weight) OVER (ORDER BY id) FROM notes           | true  | true
            SELECT id, ntile(id) OVER (ORDER BY id) FROM notes             | false | true
            SELECT id, author::"char" FROM notes                           | true  | true
            SELECT id, rank() OVER (ORDER BY id) FROM notes                | true  | false
            SELECT author, count(*) FROM notes GROUP BY author             | false | false
            """)
    void rebuildsAffectedViewsAndTheirReaders(String query, boolean hasCreation, boolean isAffected) {
        Catalog stored = createCatalog(
                "CREATE MATERIALIZED VIEW stored WITH (result_table) AS " + query
                        + "; CREATE MATERIALIZED VIEW totals AS SELECT author, count(*) FROM notes GROUP BY 1"
                        + "; CREATE VIEW reader AS SELECT * FROM stored, (SELECT count(*) AS total FROM totals) t",
                hasCreation);

        Catalog upgraded = upgrade(stored);

        assertThat(CatalogUpgrade.listWarnings(upgraded)).noneMatch(warning -> warning.contains("view"));
        for (String name : List.of("stored", "reader")) {
            assertThat(findView(upgraded, name)
                            .plan()
                            .equals(findView(stored, name).plan()))
                    .as(name)
                    .isNotEqualTo(isAffected);
        }
        assertThat(findView(upgraded, "totals")).isEqualTo(findView(stored, "totals"));
        assertThat(upgrade(upgraded)).isEqualTo(upgraded);
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(upgraded);
        assertThat(fixture.explainStatement("TABLE reader")).contains("totals");
    }

    @Test
    void currentUserOfRelease4FollowsTheRoleInAView() {
        Catalog stored = createCatalog("CREATE VIEW own AS SELECT id FROM notes WHERE author = session_user", false);
        ViewDefinition view = findView(stored, "own");
        Catalog upgraded = upgrade(stored.withDefinitions(
                stored.nextId(),
                stored.tables(),
                Map.of(view.id(), view.withQueryText(view.queryText().replace("session_user", "current_user")))));

        assertThat(findView(upgraded, "own").plan().toString()).contains("tidemark.current_user");
        assertThat(findView(upgrade(stored), "own")).isEqualTo(view);
    }

    @ParameterizedTest
    @CsvSource({"statement_timestamp(), true", "clock_timestamp(), true", "uuidv7(), true", "now(), false"})
    void viewOfRelease5KeepsTheStatementTime(String call, boolean readsStatementTime) {
        Catalog stored = createCatalog(
                "CREATE VIEW timed AS SELECT id, " + call + " AS value FROM notes; CREATE VIEW reader AS TABLE timed",
                true);

        Catalog upgraded = upgrade(stored);

        for (String name : List.of("timed", "reader")) {
            assertThat(findView(upgraded, name).plan().toString().contains(Intrinsics.STATEMENT_START.toString()))
                    .as(name)
                    .isEqualTo(readsStatementTime);
        }
        assertThat(upgrade(upgraded)).isEqualTo(upgraded);
    }

    @ParameterizedTest
    @CsvSource({"false, login, login", "false, role, 0A000", "true, role, login"})
    void defaultOfRelease4FailsWhereItsUserIsAmbiguous(boolean hasCreation, String currentUser, String expected) {
        Catalog upgraded = upgrade(createCatalog("CREATE VIEW ids AS SELECT id FROM notes", hasCreation));
        TableDefinition table = upgraded.tables().values().stream()
                .filter(candidate -> candidate.name().equals("notes"))
                .findFirst()
                .orElseThrow();

        assertThat(evaluateAs(
                        currentUser,
                        Objects.requireNonNull(table.columns().get(2).defaultValue())))
                .isEqualTo(expected);
        assertThat(CatalogUpgrade.listWarnings(upgraded)).hasSize(hasCreation ? 0 : 1);
    }

    /** Views and indexes store these results, and replicas of both releases compute them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            input::date::text                                       | Mar-03 2020  | 2020-03-03
            input::timestamp::text                                  | March 3-2020 | 2020-03-03 00:00:00
            (input::date[])[1]::text                                | {Mar-3 2020} | 2020-03-03
            input::"char"::text                                     | été          | é
            concat(input::"char")                                   | €            | €
            isfinite(date_trunc('day', input::timestamptz, 'No/Zone'))::text | infinity | false
            """)
    void plansOfRelease5KeepTheirResults(String expression, String input, String expected) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(createCatalog("CREATE TABLE inputs (input text, CHECK (" + expression + " = input))", true));
        Expression.Comparison check = (Expression.Comparison)
                fixture.getTable("inputs").checks().getFirst().predicate();

        assertThat(ExpressionCompiler.compile(check.left())
                        .evaluate(Row.of(input), new StatementContext(Row.EMPTY, 0, 0, Map.of("timezone", "UTC"))))
                .isEqualTo(expected);
    }

    private static Object evaluateAs(String currentUser, Expression expression) {
        Map<String, String> settings = Map.of("session_authorization", "login", "tidemark.current_user", currentUser);
        try {
            return ExpressionCompiler.compile(expression)
                    .evaluate(Row.EMPTY, new StatementContext(Row.EMPTY, 0, 0, settings));
        } catch (SqlException e) {
            return e.getState().getCode();
        }
    }

    /** Returns a catalog of release 0.5.0. Unless {@code hasCreation}, its views are from release 0.4.0. */
    private static Catalog createCatalog(String views, boolean hasCreation) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(fixture.getCatalog().withClusterVersion(ClusterVersion.V0_5.getNumber()));
        Catalog catalog = fixture.applyDdl(TABLE + views).getCatalog();
        Map<Integer, ViewDefinition> stored = new TreeMap<>(catalog.views());
        stored.replaceAll((_, view) -> hasCreation ? view : view.withCreation(null));
        return catalog.withDefinitions(catalog.nextId(), catalog.tables(), stored);
    }

    private static Catalog upgrade(Catalog catalog) {
        return CatalogUpgrade.upgradeBackup(catalog, ClusterVersion.V0_6.getNumber(), new SystemCatalog(List.of()));
    }

    private static ViewDefinition findView(Catalog catalog, String name) {
        return catalog.views().values().stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
