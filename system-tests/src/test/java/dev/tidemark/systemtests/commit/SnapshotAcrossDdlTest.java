package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A transaction reads the rows and columns of its snapshot with the latest other definitions. It must never see a state that did not exist. */
class SnapshotAcrossDdlTest extends ThreeNodeFixture {
    private static final List<String> QUERIES = List.of(
            "SELECT id, load, door FROM docks ORDER BY id",
            "SELECT id FROM docks WHERE load = 10 ORDER BY id",
            "SELECT id FROM docks WHERE load IS NULL",
            "SELECT id FROM docks WHERE load < 0",
            "SELECT id FROM docks ORDER BY load, id LIMIT 2",
            "SELECT count(load), count(DISTINCT load), min(load), max(load), sum(load) FROM docks",
            "SELECT load, count(*) FROM docks GROUP BY load ORDER BY load",
            "SELECT id FROM docks WHERE door NOT IN (SELECT load FROM docks)",
            "SELECT a.id, b.id FROM docks a LEFT JOIN docks b ON b.load = a.load ORDER BY 1, 2",
            "SELECT door, total FROM door_totals ORDER BY door");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON docks (load)",
                "CREATE UNIQUE INDEX ON docks (load)",
                "ALTER TABLE docks ADD UNIQUE (load)",
                "ALTER TABLE docks ALTER load SET NOT NULL",
                "ALTER TABLE docks ADD CHECK (load >= 0)",
                "ALTER TABLE docks ALTER id TYPE bigint",
                "ALTER TABLE docks ADD lanes int NOT NULL DEFAULT 7",
                "ALTER TABLE docks DROP note",
                "DROP INDEX docks_door",
                "CREATE INDEX ON door_totals (door)",
                "CREATE MATERIALIZED VIEW load_counts AS SELECT load, count(*), max(door) FROM docks GROUP BY load"
            })
    void queriesSeeTheSnapshotAndAWriteCommitsOnTheCurrentRows(String ddl) throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            List<List<List<String>>> expectedResults = runQueries(other);
            beginTransaction(session);
            executeAll(other, "UPDATE docks SET load = id * 100", ddl, "UPDATE docks SET load = load + 1");

            assertThat(runQueries(session)).isEqualTo(expectedResults);
            executeAll(session, "COMMIT");

            beginTransaction(session);
            executeAll(other, "UPDATE docks SET load = load + 1", "CREATE INDEX ON docks (door, load)");
            executeAll(session, "UPDATE docks SET load = load + 1 WHERE door = 1", "COMMIT");
            assertThat(listRows(other, "SELECT load FROM docks ORDER BY id"))
                    .hasToString("[[103], [203], [302], [402]]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE docks RENAME TO old_docks; ALTER TABLE new_docks RENAME TO docks",
                "DROP TABLE docks CASCADE; CREATE TABLE docks (id int, load int, note int); INSERT INTO docks VALUES (1, 1, 1)"
            })
    void nameThatChangedItsMeaningIsASerializationFailure(String script) throws SQLException {
        for (String statement : List.of("SELECT note FROM docks", "UPDATE docks SET load = 0 RETURNING note")) {
            try (Connection session = cluster.connect(1);
                    Connection other = cluster.connect(1)) {
                createTables(other);
                beginTransaction(session);
                executeAll(other, script.split("; "));

                assertThatThrownBy(() -> listRows(session, statement))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("40001"));

                executeAll(session, "ROLLBACK");
                beginTransaction(session);
                assertThat(listRows(session, statement)).isNotEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME note TO old_note; RENAME id TO note",
                "DROP note; ADD note int DEFAULT 3",
                "DROP note",
                "ADD lanes int NOT NULL DEFAULT 7"
            })
    void queriesKeepTheColumnsOfTheirSnapshotAndNoWriteCommitsWithThem(String alterations) throws SQLException {
        String query = "SELECT *, note FROM docks WHERE id = 1";
        String columnQuery =
                "SELECT string_agg(attname, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'docks'::regclass AND attnum > 0";
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            beginTransaction(session);
            for (String alteration : alterations.split("; ")) {
                executeAll(other, "ALTER TABLE docks " + alteration);
            }

            assertThat(listRows(session, query)).hasToString("[[1, 10, 1, 0, 0]]");
            assertThat(listRows(session, columnQuery)).hasToString("[[id load door note]]");
            assertSqlState(() -> executeAll(session, "UPDATE docks SET load = 0", "COMMIT"), "40001");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "RENAME note TO old_note; RENAME id TO note, 40001",
        "DROP note; ADD note int DEFAULT 3, 40001",
        "DROP note, 42703"
    })
    void writeNeverReturnsAColumnOfALaterDefinition(String alterations, String expectedState) throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            beginTransaction(session);
            for (String alteration : alterations.split("; ")) {
                executeAll(other, "ALTER TABLE docks " + alteration);
            }

            assertSqlState(() -> listRows(session, "UPDATE docks SET load = 0 RETURNING *, note"), expectedState);
        }
    }

    @Test
    void writeThatShowsNoChangedColumnCommitsWithTheDefaultOfAnAddedOne() throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            beginTransaction(session);
            executeAll(
                    other,
                    "ALTER TABLE docks DROP note, ADD lanes int NOT NULL DEFAULT 7",
                    "ALTER TABLE docks ALTER lanes SET DEFAULT 8");

            assertThat(listRows(session, "SELECT lanes FROM docks WHERE id = 1"))
                    .hasToString("[[7]]");
            executeAll(
                    session, "INSERT INTO docks VALUES (5, 50, 3)", "UPDATE docks SET load = 0 WHERE id = 4", "COMMIT");

            assertThat(listRows(other, "SELECT * FROM docks WHERE id >= 4 ORDER BY id"))
                    .hasToString("[[4, 0, 2, 7], [5, 50, 3, 8]]");
        }
    }

    /** Each query still binds after the DDL, and would return other rows. The last column names a change that it ignores. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT (SELECT count(*) FROM docks WHERE note = 0) FROM new_docks                   | DROP note           | DROP load CASCADE
            SELECT (SELECT count(*) FROM (TABLE docks) d WHERE note = 0) FROM new_docks         | RENAME note TO memo | ADD lanes int
            SELECT (SELECT count(*) FROM docks WHERE lanes = 1) FROM (SELECT 1 AS lanes) l      | ADD lanes int       | ADD bays int
            SELECT door AS note, count(*) FROM docks GROUP BY note, door                        | RENAME note TO memo | ADD lanes int
            SELECT door AS lanes, count(*) FROM docks GROUP BY lanes, door                      | ADD lanes int       | DROP note
            SELECT d.* FROM docks d, (SELECT 1 AS lanes) l ORDER BY lanes                       | ADD lanes int       |
            SELECT count(note) FROM docks note                                                  | DROP note           | ADD lanes int
            SELECT count(*) FROM docks NATURAL JOIN (SELECT 1 AS note) n                        | DROP note           |
            SELECT count(*) FROM docks NATURAL JOIN (SELECT 1 AS lanes) l                       | ADD lanes int       |
            SELECT b FROM docks AS d (a, b)                                                     | DROP load CASCADE   |
            WITH d (a, b) AS (TABLE docks) SELECT b FROM d                                      | DROP load CASCADE   |
            SELECT count(*) FROM (SELECT DISTINCT * FROM docks) d                               | DROP note           |
            SELECT count(*) FROM (TABLE docks UNION TABLE docks) d                              | DROP note           |
            SELECT id FROM (SELECT * FROM docks ORDER BY 2 LIMIT 1) d                           | DROP load CASCADE   |
            SELECT to_jsonb(docks) FROM docks                                                   | DROP note           |
            """)
    void textThatDependsOnOtherColumnsKeepsItsMeaningInABlockAndIsRefusedInThePast(
            String query, String change, @Nullable String unrelatedChange) throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            String pastQuery = query + " AS OF "
                    + other.unwrap(PGConnection.class).getParameterStatus("tidemark.commit_timestamp");
            beginTransaction(session);
            List<List<String>> expectedRows = listRows(session, query);
            if (unrelatedChange != null) {
                executeAll(other, "ALTER TABLE docks " + unrelatedChange);
                assertThat(listRows(session, query)).containsExactlyInAnyOrderElementsOf(expectedRows);
                assertThat(listRows(other, pastQuery)).containsExactlyInAnyOrderElementsOf(expectedRows);
            }
            executeAll(other, "ALTER TABLE docks " + change);

            assertThat(listRows(session, query)).containsExactlyInAnyOrderElementsOf(expectedRows);
            assertSqlState(() -> listRows(other, pastQuery), "72000");
            assertThat(listRows(other, query)).isNotEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT to_regclass('old_docks')                      | CREATE TABLE old_docks (id int)
            VALUES (to_regclass(lower('OLD_DOCKS')) IS NULL)     | CREATE TABLE old_docks (id int)
            SELECT to_regclass(n) FROM unnest('{new_docks}'::text[]) n | DROP TABLE new_docks
            SELECT 'new_docks'::regclass                         | ALTER TABLE new_docks RENAME TO old_docks
            SELECT to_regclass('docks_door')                     | DROP INDEX docks_door
            """)
    void commitValidatesALookUpOfARelationWithoutATable(String query, String ddl) throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            executeAll(session, "BEGIN", query, "INSERT INTO docks (id) VALUES (8)");
            executeAll(other, "ALTER TABLE new_docks ADD lanes int");
            executeAll(session, "COMMIT", "BEGIN", query, "INSERT INTO docks (id) VALUES (9)");
            executeAll(other, ddl);

            assertSqlState(() -> executeAll(session, "COMMIT"), "40001");
        }
    }

    private static void assertSqlState(ThrowingCallable call, String expectedState) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(expectedState));
    }

    @Test
    void writeOfRowsThatViolateALaterConstraintIsASerializationFailure() throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            beginTransaction(session);
            executeAll(other, "DELETE FROM docks WHERE id = 2", "ALTER TABLE docks ADD UNIQUE (load)");

            assertThatThrownBy(() -> executeAll(session, "DELETE FROM docks WHERE id <= 2"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT lanes FROM docks", "UPDATE docks SET lanes = 1", "SELECT * FROM lane_limit"})
    void commitValidatesResultsThatOnlyDdlChanges(String statement) throws SQLException {
        try (Connection session = cluster.connect(1);
                Connection other = cluster.connect(1)) {
            createTables(other);
            executeAll(other, "CREATE OR REPLACE VIEW lane_limit AS SELECT 1 AS lanes");
            beginTransaction(session);
            executeAll(session, "SAVEPOINT attempt");
            Throwable failure = catchThrowable(() -> executeAll(session, statement));
            executeAll(session, "ROLLBACK TO attempt", "INSERT INTO new_docks (id) VALUES (9)");
            executeAll(
                    other,
                    failure == null
                            ? "CREATE OR REPLACE VIEW lane_limit AS SELECT 2 AS lanes"
                            : "ALTER TABLE docks ADD lanes int");

            assertThatThrownBy(() -> executeAll(session, "COMMIT"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
        }
    }

    private static void createTables(Connection connection) throws SQLException {
        executeAll(
                connection,
                "DROP TABLE IF EXISTS docks, old_docks, new_docks CASCADE",
                "CREATE TABLE IF NOT EXISTS notes (id int PRIMARY KEY)",
                "CREATE TABLE docks (id int PRIMARY KEY, load int, door int, note int)",
                "CREATE INDEX docks_door ON docks (door)",
                "CREATE MATERIALIZED VIEW door_totals AS SELECT door, sum(load) AS total FROM docks GROUP BY door",
                "INSERT INTO docks VALUES (1, 10, 1, 0), (2, 10, 1, 0), (3, NULL, 2, 0), (4, -5, 2, 0)",
                "CREATE TABLE new_docks AS SELECT * FROM docks WHERE id = 1");
    }

    private static void beginTransaction(Connection session) throws SQLException {
        executeAll(session, "SET tidemark.pipeline_mode = 'atomic'", "BEGIN", "SELECT * FROM notes");
    }

    private static List<List<List<String>>> runQueries(Connection connection) throws SQLException {
        List<List<List<String>>> results = new ArrayList<>();
        for (String query : QUERIES) {
            results.add(listRows(connection, query));
        }
        return results;
    }
}
