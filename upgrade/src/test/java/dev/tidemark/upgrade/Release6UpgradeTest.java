package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.PlanDependencies;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TypeDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
            SELECT id, author::"char" FROM notes                           | true  | false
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ((name::"char"))
            (id) WHERE name::"char" = 'o'
            (id) WHERE name::"char" = 'é'
            """)
    void conflictTargetMatchesAnIndexOfRelease5OnACastToChar(String target) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(upgrade(createCatalog(
                "CREATE TABLE grades (id int, name text); CREATE UNIQUE INDEX ON grades " + target, true)));

        assertThatCode(() -> fixture.planStatement(
                        "INSERT INTO grades VALUES (1, 'open') ON CONFLICT " + target + " DO NOTHING"))
                .doesNotThrowAnyException();
    }

    /** Release 0.5.0 has stored {@code É} for each of these. */
    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"input::\"char\"", "'Évry'::\"char\""})
    void newCharValueEqualsThatOfRelease5(String expression) {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(upgrade(fixture.getCatalog()));
        fixture.applyDdl("CREATE TABLE inputs (input text, initial \"char\", CHECK (initial = " + expression + "))");

        assertThat(ExpressionCompiler.compile(
                                fixture.getTable("inputs").checks().getFirst().predicate())
                        .evaluate(Row.of("Évry", "É"), StatementContext.EMPTY))
                .isEqualTo(true);
    }

    @Test
    void raiseFollowsDdlWithoutPlanningUnchangedViewsAgain() {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(createCatalog(
                "CREATE MATERIALIZED VIEW totals AS SELECT id, count(*) FROM notes GROUP BY ROLLUP (id);"
                        + "CREATE VIEW reader AS TABLE totals; CREATE VIEW dropped AS TABLE totals;"
                        + "CREATE VIEW replaced AS SELECT id FROM notes GROUP BY ROLLUP (id)",
                true));
        VersionRaise raise = new VersionRaise(
                fixture.getCatalog(), false, ClusterVersion.V0_6.getNumber(), new SystemCatalog(List.of()), 50);
        Catalog first = raise.getCatalog();
        Catalog latest = fixture.applyDdl(
                        "CREATE TABLE staging (id int); ALTER TABLE notes ADD page int; DROP VIEW dropped;"
                                + "CREATE OR REPLACE VIEW replaced AS SELECT id, page FROM notes GROUP BY CUBE (id, page);"
                                + "CREATE MATERIALIZED VIEW added AS SELECT count(*) FROM totals")
                .getCatalog();

        Catalog rebased = raise.rebaseOnto(latest).orElseThrow();

        assertThat(rebased.version()).isEqualTo(latest.version() + 1);
        assertThat(rebased.views().keySet()).isEqualTo(latest.views().keySet());
        assertThat(rebased.views().values())
                .allMatch(view -> view.planningError() == null && view.plannerVersion() == 2);
        assertThat(findView(rebased, "reader").plan())
                .isSameAs(findView(first, "reader").plan());
        assertThat(findView(rebased, "replaced").columnNames()).containsExactly("id", "page");
        assertThat(rebased.views().values().stream()
                        .flatMap(view -> view.listFragments().stream())
                        .map(fragment -> fragment.table().id()))
                .doesNotHaveDuplicates()
                .allMatch(id -> id >= latest.nextId() && id < rebased.nextId());
        assertThat(raise.rebaseOnto(rebased)).isEmpty();
        assertThat(raise.rebaseOnto(latest.withDefinitions(latest.nextId() + 50, latest.tables(), latest.views())))
                .isEmpty();
        fixture.setCatalog(rebased);
        assertThat(fixture.explainStatement("SELECT * FROM added, reader, staging"))
                .contains("added");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            running                                                  | true
            stored                                                   | true
            (SELECT id FROM running)                                 | true
            (SELECT id, sum(weight) OVER (ORDER BY id) FROM notes)   | true
            (SELECT 1, id, count(*) FROM notes GROUP BY CUBE (1, 2)) | true
            (SELECT id, rank() OVER (ORDER BY id) FROM notes)        | false
            ids                                                      | false
            """)
    void subscriptionResumesAcrossTheRaiseOnlyWithTheSameMeaning(String source, boolean isRefused) {
        String query = "SELECT id, sum(weight) OVER (ORDER BY id) FROM notes;";
        Catalog stored = createCatalog(
                "CREATE VIEW running AS " + query + "CREATE MATERIALIZED VIEW stored AS " + query
                        + "CREATE VIEW ids AS SELECT id FROM notes",
                true);
        Catalog raised = RetiredNames.recordChange(stored, upgrade(stored), 100, 0);
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(raised);
        Action.Subscribe action =
                (Action.Subscribe) fixture.planStatement("SUBSCRIBE " + source + " WITH (snapshot false) AS OF 99")
                        .action();

        RetiredNames.checkDefinedAt(raised, action.usedColumns(), 100);
        Throwable error = catchThrowable(() -> RetiredNames.checkDefinedAt(raised, action.usedColumns(), 99));

        assertThat(error instanceof SqlException refusal ? refusal.getState() : error)
                .isEqualTo(isRefused ? SqlState.SNAPSHOT_TOO_OLD : null);
    }

    @ParameterizedTest
    @CsvSource({"running, true", "stored, true", "reader, true", "totals, false"})
    void raiseEndsRunningSubscriptionsToReplannedViews(String name, boolean isEnded) {
        String query = "SELECT id, sum(weight) OVER (ORDER BY id) FROM notes;";
        Catalog stored = createCatalog(
                "CREATE VIEW running AS " + query + "CREATE MATERIALIZED VIEW stored AS " + query
                        + "CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM stored;"
                        + "CREATE MATERIALIZED VIEW totals AS SELECT author, count(*) FROM notes GROUP BY 1",
                true);
        PlanDependencies dependencies =
                new PlanDependencies(Map.of(findView(stored, name).id(), Set.of()), stored);
        Catalog raised = new VersionRaise(
                        stored, false, ClusterVersion.V0_6.getNumber(), new SystemCatalog(List.of()), 50)
                .getCatalog();

        Throwable error = catchThrowable(() -> dependencies.checkUnchanged(raised));

        assertThat(error instanceof SqlException failure ? failure.getState() : error)
                .isEqualTo(isEnded ? SqlState.SERIALIZATION_FAILURE : null);
    }

    @Test
    void groupingSetsDoNotResumeWhileGatewaysMayBindThemDifferently() {
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(createCatalog("CREATE VIEW ids AS SELECT id FROM notes", true));

        assertThat(fixture.describeError(
                        "SUBSCRIBE (SELECT id FROM notes GROUP BY ROLLUP (id)) WITH (snapshot false) AS OF 99"))
                .contains("72000");
    }

    /** The transaction starts at 10, and the statement at 20. */
    @ParameterizedTest
    @CsvSource({
        "<= clock_timestamp(), 20, true",
        "<= clock_timestamp(), 21, false",
        ">= now(), 10, true",
        ">= now(), 9, false"
    })
    void checkOfRelease5AcceptsBothMeaningsOfTheCurrentTime(String test, long micros, boolean isAccepted) {
        Catalog upgraded = upgrade(createCatalog(
                "CREATE DOMAIN moment AS timestamptz CHECK (VALUE %s); CREATE TABLE scans (seen moment CHECK (seen %1$s))"
                        .formatted(test),
                true));
        PlannerFixture fixture = new PlannerFixture();
        fixture.setCatalog(upgraded);
        TableDefinition table = fixture.getTable("scans");
        TypeDefinition.Domain domain =
                Objects.requireNonNull(table.columns().getFirst().domain());

        assertThat(upgraded.types().get(domain.id())).isEqualTo(domain);
        for (TableDefinition.CheckConstraint check :
                List.of(table.checks().getFirst(), domain.checks().getFirst())) {
            assertThat(ExpressionCompiler.compile(check.predicate())
                            .evaluate(Row.of(micros), new StatementContext(Row.EMPTY, 20, 0, Map.of(), 10)))
                    .isEqualTo(isAccepted);
        }
        assertThat(upgrade(upgraded)).isEqualTo(upgraded);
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
