package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs statements across changes of the catalog: cached plans, reads of the past, and other gateways. */
class CatalogChangeTest extends ThreeNodeFixture {
    private static final int ROUND_COUNT = 10;

    @AutoClose
    private Connection session;

    @AutoClose
    private Connection migrator;

    @BeforeAll
    void openConnections() throws SQLException {
        session = cluster.connect(1);
        migrator = cluster.connect(2);
    }

    @Test
    void replannedStatementsReadTheSettingsOfTheirSession() throws SQLException {
        try (Connection zoned = cluster.connect(1)) {
            executeAll(
                    zoned,
                    "CREATE TABLE departures (id int PRIMARY KEY, due timestamptz, site text)",
                    "SET TimeZone = 'America/Lima'",
                    "SET app.site = 'north'",
                    "PREPARE depart AS INSERT INTO departures (id, due) VALUES ($1, '2025-02-03 10:00')");
            for (int round = 0; round < ROUND_COUNT; round++) {
                executeAll(
                        migrator,
                        "ALTER TABLE departures ALTER site "
                                + (round % 2 == 0 ? "SET DEFAULT current_setting('app.site', true)" : "DROP DEFAULT"));
                executeAll(
                        zoned, "INSERT INTO departures (id, due) VALUES (" + (100 + round) + ", '2025-02-03 10:00')");
                executeAll(
                        migrator,
                        "COMMENT ON TABLE departures IS NULL",
                        "CREATE VIEW unrelated_" + round + " AS SELECT 1");
                executeAll(zoned, "EXECUTE depart (" + round + ")");
            }
            assertThat(readLong(zoned, "SELECT count(*) FROM departures WHERE due = '2025-02-03 15:00Z'"))
                    .isEqualTo(2 * ROUND_COUNT);
            assertThat(readLong(
                            zoned,
                            "SELECT count(*) FROM departures WHERE (id % 2 = 0) = (site IS NOT DISTINCT FROM 'north')"))
                    .isEqualTo(2 * ROUND_COUNT);
        }
    }

    @Test
    void statementsThatReadNoTableSeeTheLatestCatalog() throws SQLException {
        executeAll(session, "CREATE VIEW revision AS SELECT -1 AS number");
        for (int round = 0; round < ROUND_COUNT; round++) {
            String replacement = "CREATE OR REPLACE VIEW revision AS SELECT ";
            executeAll(migrator, replacement + round + " AS number");
            assertThat(readLong(session, "SELECT number FROM revision")).isEqualTo(round);
            executeAll(migrator, replacement + (100 + round) + " AS number");
            assertThat(listRows(session, "SUBSCRIBE revision").getFirst().getLast())
                    .isEqualTo(Integer.toString(100 + round));
            executeAll(migrator, "CREATE VIEW marker_" + round + " AS SELECT 1");
            assertThat(readLong(session, "SELECT count(to_regclass('marker_" + round + "'))"))
                    .isEqualTo(1);
        }
    }

    @Test
    void pastRowsNeedNotSatisfyLaterConstraints() throws SQLException {
        executeAll(
                session,
                "CREATE TABLE gates (id int PRIMARY KEY, lane int)",
                "CREATE INDEX ON gates (lane)",
                "INSERT INTO gates SELECT n, nullif(n / 2, 20) FROM generate_series(1, 40) n");
        long timestamp = readLatestTimestamp(session);
        String missingLane = "SELECT count(*) FROM (VALUES (99)) v (lane) WHERE lane NOT IN (SELECT lane FROM gates)";
        executeAll(session, "BEGIN", "SELECT count(*) FROM gates");
        executeAll(
                migrator,
                "UPDATE gates SET lane = id",
                "ALTER TABLE gates ALTER lane SET NOT NULL, ADD UNIQUE (lane)",
                "CREATE VIEW missing_lane AS " + missingLane);
        assertThat(readLong(session, "SELECT * FROM missing_lane")).isZero();
        executeAll(session, "COMMIT");
        assertThat(readLong(session, missingLane)).isOne();
        assertThat(readLong(session, missingLane + " AS OF " + timestamp)).isZero();
        assertThat(readLong(session, "SELECT id FROM gates ORDER BY lane NULLS FIRST LIMIT 1 AS OF " + timestamp))
                .isEqualTo(40);
        assertThat(readLong(session, "SELECT count(*) FROM gates WHERE lane = 3 AS OF " + timestamp))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE bays CASCADE; CREATE TABLE bays (id int PRIMARY KEY, width int) | bays
            ALTER TABLE bays DROP width, ADD width int                                 | bays
            ALTER TABLE bays RENAME width TO depth; ALTER TABLE bays RENAME id TO width | bays
            CREATE OR REPLACE VIEW bay_widths AS SELECT id + 1 AS width FROM bays       | bay_widths
            """)
    void pastIsNotReadThroughReusedNames(String change, String relation) throws SQLException {
        executeAll(
                session,
                "DROP TABLE IF EXISTS bays CASCADE",
                "CREATE TABLE bays (id int PRIMARY KEY, width int)",
                "CREATE VIEW bay_widths AS SELECT id AS width FROM bays",
                "INSERT INTO bays VALUES (4, 4)");
        String query = "SELECT width FROM " + relation;
        String asOf = " AS OF " + readLatestTimestamp(session);
        executeAll(migrator, "ALTER TABLE bays ADD note text");
        assertThat(readLong(session, query + asOf)).isEqualTo(4);
        executeAll(migrator, change);
        assertFails(query + asOf, "72000");
        assertFails("SUBSCRIBE (" + query + ")" + asOf, "72000");
        assertThat(listRows(session, query + " AS OF " + readLatestTimestamp(session)))
                .isEqualTo(listRows(session, query));
    }

    @ParameterizedTest
    @ValueSource(strings = {"now() > due", "due > 'today'", "current_date > due", "random() < 0.5"})
    void subscriptionMayNotDependOnTime(String condition) throws SQLException {
        executeAll(session, "CREATE TABLE IF NOT EXISTS slots (due timestamptz)");
        assertFails(
                "SUBSCRIBE (SELECT * FROM slots WHERE " + condition + ") UP TO "
                        + (readLatestTimestamp(session) + 1_000_000),
                "0A000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE yards DROP area                               | 42703
            ALTER TABLE yards ALTER area TYPE bigint                  | 40001
            ALTER TABLE yards ALTER area DROP NOT NULL                | 40001
            CREATE OR REPLACE VIEW yard_ids AS SELECT 0 AS id         | 40001
            DROP VIEW yard_ids                                        | 42P01
            """)
    void subscriptionEndsWhenItsDefinitionsChange(String change, String sqlState) throws SQLException {
        executeAll(
                session,
                "DROP TABLE IF EXISTS yards CASCADE",
                "DROP VIEW IF EXISTS yard_ids",
                "CREATE TABLE yards (id int PRIMARY KEY, area int NOT NULL, note text)",
                "CREATE VIEW yard_ids AS SELECT id FROM yards",
                "INSERT INTO yards VALUES (1, 1)");
        try (Connection subscriber = cluster.connect(3);
                Statement statement = subscriber.createStatement()) {
            subscriber.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SUBSCRIBE (SELECT area FROM yards JOIN yard_ids USING (id))");
            assertThat(rows.next()).isTrue();
            executeAll(migrator, "ALTER TABLE yards DROP note", "INSERT INTO yards VALUES (2, 2)");
            assertThat(rows.next()).isTrue();
            executeAll(migrator, change, "DELETE FROM yards");
            assertThatThrownBy(rows::next)
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD dock int DEFAULT 4", "RENAME status TO state", "DROP status"})
    void subscriptionToWholeRowsDoesNotCrossAChangeOfColumns(String change) throws SQLException {
        executeAll(
                session,
                "DROP TABLE IF EXISTS crates",
                "CREATE TABLE crates (id int PRIMARY KEY, status text)",
                "INSERT INTO crates VALUES (1)");
        String subscription = "SUBSCRIBE (SELECT to_jsonb(c) FROM crates c)";
        long earlierTimestamp = readLatestTimestamp(session);
        try (Connection subscriber = cluster.connect(3);
                Statement statement = subscriber.createStatement()) {
            subscriber.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery(subscription);
            assertThat(rows.next()).isTrue();
            executeAll(migrator, "CREATE INDEX ON crates (status)", "INSERT INTO crates VALUES (2)");
            assertThat(rows.next()).isTrue();
            executeAll(migrator, "ALTER TABLE crates " + change, "INSERT INTO crates VALUES (3)");
            assertThatThrownBy(rows::next)
                    .hasFieldOrPropertyWithValue("SQLState", change.startsWith("DROP") ? "42703" : "40001");
        }
        long timestamp = readLatestTimestamp(session);
        assertFails(subscription + " WITH (snapshot false) AS OF " + earlierTimestamp + " UP TO " + timestamp, "72000");
        assertThat(listRows(session, subscription + " AS OF " + timestamp + " UP TO " + timestamp))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_jsonb(q) FROM (SELECT * FROM racks) q",
                "SELECT id FROM racks NATURAL JOIN (SELECT 1 AS id, 5 AS dock) q",
                "SELECT 1 FROM (SELECT 5 AS dock) q WHERE EXISTS (SELECT FROM racks WHERE dock > 4)",
                "SELECT b FROM racks r(a, b)"
            })
    void subscriptionDoesNotResumeWithOtherImplicitColumns(String query) throws SQLException {
        executeAll(
                session,
                "DROP TABLE IF EXISTS racks",
                "CREATE TABLE racks (id int PRIMARY KEY, lane int, depth int)",
                "INSERT INTO racks VALUES (1, 2, 3)");
        long earlierTimestamp = readLatestTimestamp(session);
        executeAll(migrator, "ALTER TABLE racks DROP lane, ADD dock int DEFAULT 4");
        String range = " AS OF " + earlierTimestamp + " UP TO " + readLatestTimestamp(session);
        assertFails("SUBSCRIBE (" + query + ") WITH (snapshot false)" + range, "72000");
        assertFails("SUBSCRIBE (" + query + ")" + range, "72000");
        assertThat(listRows(
                        session, "SUBSCRIBE (%s) AS OF %d UP TO %<d".formatted(query, readLatestTimestamp(session))))
                .hasSameSizeAs(listRows(session, query));
        assertFails("SUBSCRIBE racks WITH (snapshot false)" + range, "72000");
        assertThat(listRows(session, "SUBSCRIBE (SELECT id, depth FROM racks) WITH (snapshot false)" + range))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FROM routes | ALTER TABLE routes RENAME TO old_routes; ALTER TABLE trucks RENAME TO routes | true
            SELECT dock, lane FROM routes | ALTER TABLE routes RENAME dock TO x; ALTER TABLE routes RENAME lane TO dock; ALTER TABLE routes RENAME x TO lane | true
            SELECT dock FROM routes | ALTER TABLE routes RENAME dock TO x; ALTER TABLE routes ADD dock int | true
            SELECT * FROM routes NATURAL JOIN trucks | ALTER TABLE trucks ADD dock int, ADD x int | true
            SELECT id FROM routes WHERE EXISTS (SELECT FROM trucks WHERE dock > 0) | ALTER TABLE trucks ADD dock int | true
            SELECT count(*) FROM (SELECT DISTINCT * FROM routes) r | ALTER TABLE routes ADD x int | true
            SELECT count(*) FILTER (WHERE dock > 0), count(*) FILTER (WHERE lane > 0) FROM routes | ALTER TABLE routes RENAME dock TO x; ALTER TABLE routes RENAME lane TO dock; ALTER TABLE routes RENAME x TO lane | true
            SELECT DISTINCT * FROM routes | ALTER TABLE routes ADD x int | true
            SELECT count(z) FROM routes z | ALTER TABLE routes ADD z int | true
            SELECT (SELECT id FROM trucks WHERE id = r.id ORDER BY id LIMIT 1) FROM routes r | ALTER TABLE trucks ADD x int | false
            SELECT dock FROM routes | ALTER TABLE routes RENAME dock TO x | false
            SELECT * FROM routes JOIN trucks USING (id) WHERE routes.dock > 0 | ALTER TABLE routes ADD x int; ALTER TABLE trucks ADD dock int | false
            SELECT id FROM routes WHERE EXISTS (SELECT * FROM trucks WHERE dock > 0) | ALTER TABLE trucks ADD x int; ALTER TABLE routes ADD x int | false
            SELECT id FROM (SELECT * FROM routes) r | ALTER TABLE routes ADD x int | false
            SELECT id FROM routes WHERE dock = 1 OR lane = 2 | CREATE INDEX ON routes (dock); CREATE INDEX ON routes (lane); ALTER TABLE routes ADD x int | false
            SELECT id FROM routes ORDER BY dock LIMIT 5 | ALTER TABLE routes ADD x int | false
            SELECT * FROM routes ORDER BY dock LIMIT 5 | ALTER TABLE routes ADD x int | false
            SELECT id, row_number() OVER (ORDER BY dock) FROM routes | ALTER TABLE routes ADD x int, DROP lane | false
            SELECT * FROM routes UNION ALL SELECT * FROM routes WHERE dock > 1 | ALTER TABLE routes ADD x int | false
            SELECT id, n FROM (SELECT *, row_number() OVER (ORDER BY dock) AS n FROM routes) r | ALTER TABLE routes ADD x int | false
            SELECT * FROM (SELECT *, rank() OVER (PARTITION BY id) FROM trucks) t, routes | ALTER TABLE trucks ADD x int | false
            SELECT t.id FROM (SELECT DISTINCT ON (id) * FROM trucks) t, routes | ALTER TABLE trucks ADD x int | false
            SELECT id FROM (SELECT * FROM routes UNION ALL SELECT * FROM routes WHERE dock > 1 LIMIT 5) r | ALTER TABLE routes ADD x int | false
            SELECT d FROM (SELECT *, rank() OVER (ORDER BY id) FROM routes) r (a, b, c, d) | ALTER TABLE routes ADD x bigint | true
            SELECT count(*) FROM (SELECT DISTINCT *, rank() OVER (ORDER BY id) FROM routes) r | ALTER TABLE routes ADD x int | true
            SELECT id FROM (SELECT *, -id FROM routes ORDER BY 4 LIMIT 5) r | ALTER TABLE routes ADD x int | true
            """)
    void subscriptionEndsOnlyIfItsTextGetsAnotherMeaning(String query, String changes, boolean ends)
            throws SQLException {
        executeAll(
                session,
                "DROP TABLE IF EXISTS routes, old_routes, trucks",
                "CREATE TABLE routes (id int, dock int DEFAULT 1, lane int)",
                "CREATE TABLE trucks AS SELECT 1 AS id",
                "INSERT INTO routes VALUES (1)");
        try (Connection subscriber = cluster.connect(3);
                Statement statement = subscriber.createStatement()) {
            subscriber.setAutoCommit(false);
            statement.setFetchSize(1);
            subscriber.setNetworkTimeout(Runnable::run, 20_000);
            ResultSet rows = statement.executeQuery("SUBSCRIBE (" + query + ")");
            assertThat(rows.next()).isTrue();
            executeAll(migrator, changes.split(";"));
            executeAll(migrator, "INSERT INTO routes VALUES (1)");
            if (ends) {
                assertThatThrownBy(rows::next).hasFieldOrPropertyWithValue("SQLState", "40001");
            } else {
                assertThat(rows.next()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT dock FROM lanes | ALTER TABLE lanes RENAME dock TO x | ALTER TABLE lanes ADD dock int | false
            SELECT * FROM lanes ORDER BY dock LIMIT 1 | ALTER TABLE lanes RENAME dock TO x | ALTER TABLE lanes ADD dock int | false
            SELECT * FROM lanes JOIN lanes l USING (dock) | ALTER TABLE lanes RENAME dock TO x | ALTER TABLE lanes ADD dock int | false
            SELECT * FROM lanes | ALTER TABLE lanes RENAME TO old_lanes | CREATE VIEW lanes AS SELECT * FROM old_lanes WHERE id > 1 | false
            SELECT sum(dock) / 2 FROM lanes | SELECT 1 | ALTER TABLE lanes ALTER dock TYPE bigint | false
            SELECT to_hex(-dock) FROM (SELECT * FROM lanes) l | SELECT 1 | ALTER TABLE lanes ALTER dock TYPE bigint | false
            SELECT * FROM lanes ORDER BY 2 LIMIT 1 | ALTER TABLE lanes ADD x int | ALTER TABLE lanes DROP dock | false
            SELECT * FROM lanes | SELECT 1 | ALTER TABLE lanes DROP dock, ADD x int | false
            SELECT id FROM lanes | SELECT 1 | ALTER TABLE lanes DROP dock | true
            SELECT * FROM lanes WHERE id > 0 | SELECT 1 | ALTER TABLE lanes ALTER dock TYPE bigint, ADD x int | true
            SELECT id FROM lanes | ALTER TABLE lanes RENAME dock TO x | ALTER TABLE lanes ADD dock int | true
            SELECT x FROM lanes | ALTER TABLE lanes ADD x int | ALTER TABLE lanes ADD y int | true
            """)
    void subscriptionResumesOnlyIfItsNamesHadTheirDefinitions(
            String query, String earlierChange, String laterChange, boolean resumes) throws SQLException {
        String table = "lanes_" + readLatestTimestamp(session);
        executeAll(
                session,
                "CREATE TABLE " + table + " (id int PRIMARY KEY, dock int)",
                earlierChange.replace("lanes", table));
        long progressTimestamp = readLatestTimestamp(session);
        executeAll(migrator, laterChange.replace("lanes", table));
        String resumption = "SUBSCRIBE (%s) WITH (snapshot false) AS OF %d UP TO %d"
                .formatted(query.replace("lanes", table), progressTimestamp, readLatestTimestamp(session));
        if (resumes) {
            assertThat(listRows(session, resumption)).isEmpty();
        } else {
            assertFails(resumption, "72000");
        }
    }

    /** A subscription that runs across ADD COLUMN keeps its plan, while its resumption gets a new one. */
    @Test
    void addedColumnBreaksNoTieOfASubscription() throws SQLException {
        executeAll(
                session,
                "CREATE TABLE ramps (id int)",
                "INSERT INTO ramps VALUES (1), (1)",
                "CREATE TABLE doors AS SELECT generate_series(1, 2) AS door");
        String subscription = """
                SUBSCRIBE (SELECT * FROM (SELECT * FROM ramps UNION ALL SELECT * FROM ramps WHERE id > 1) b, doors
                  ORDER BY id LIMIT 2) AS OF %1$d UP TO %1$d""";
        List<List<String>> earlierRows = listRows(session, subscription.formatted(readLatestTimestamp(session)));

        executeAll(session, "ALTER TABLE ramps ADD x float8", "UPDATE ramps SET x = random()");

        assertThat(listRows(session, subscription.formatted(readLatestTimestamp(session))))
                .map(List::getLast)
                .containsExactlyInAnyOrderElementsOf(Lists.transform(earlierRows, List::getLast));
    }

    private void assertFails(String sql, String sqlState) {
        assertThatThrownBy(() -> listRows(session, sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
    }
}
