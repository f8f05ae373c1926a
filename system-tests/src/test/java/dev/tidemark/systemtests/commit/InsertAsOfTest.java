package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InsertAsOfTest {
    private static final String ALL_ROWS = "SELECT * FROM docks ORDER BY id";

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection connection;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(1, "history-retention-seconds=900");
        connection = cluster.connect();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 30_000})
    void undoesADeleteAndAnUpdate(int rowCount) throws SQLException {
        long timestamp = createDocks(rowCount);
        List<List<String>> original = listRows(connection, ALL_ROWS);

        executeAll(connection, "DELETE FROM docks WHERE id % 2 = 0");
        assertThat(executeUpdate(
                        connection, "INSERT INTO docks SELECT * FROM docks WHERE id % 2 = 0 AS OF " + timestamp))
                .isEqualTo(rowCount / 2);
        assertThat(listRows(connection, ALL_ROWS)).isEqualTo(original);

        executeAll(connection, "DELETE FROM docks WHERE id % 3 = 0");
        try (PreparedStatement undo =
                connection.prepareStatement("INSERT INTO docks SELECT * FROM docks AS OF ? ON CONFLICT DO NOTHING")) {
            undo.setLong(1, timestamp);
            assertThat(undo.executeUpdate()).isEqualTo(rowCount / 3);
            assertThat(undo.executeUpdate()).isZero();
        }
        assertThat(listRows(connection, ALL_ROWS)).isEqualTo(original);

        executeAll(connection, "UPDATE docks SET load = 0", "DELETE FROM docks WHERE id = 1");
        assertThat(executeUpdate(connection, formatUpsert(timestamp, "excluded.load")))
                .isEqualTo(rowCount);
        assertThat(listRows(connection, ALL_ROWS)).isEqualTo(original);
    }

    @Test
    void fillsANewerTableWithDuplicatesLiteralsAndOrderedIdentities() throws SQLException {
        long timestamp = createDocks(4);
        executeAll(
                connection,
                "TRUNCATE docks",
                "CREATE TABLE parities (parity int, since date)",
                "CREATE TABLE ranks (rank int GENERATED ALWAYS AS IDENTITY, id bigint)",
                "WITH old AS (SELECT id FROM docks) INSERT INTO parities SELECT id % 2, '2020-01-02' FROM old AS OF "
                        + timestamp);
        assertThat(listRows(connection, "SELECT parity, since, count(*) FROM parities GROUP BY 1, 2 ORDER BY 1"))
                .hasToString("[[0, 2020-01-02, 2], [1, 2020-01-02, 2]]");
        assertThat(listRows(
                        connection,
                        "INSERT INTO ranks (id) SELECT id FROM docks ORDER BY load DESC LIMIT 3 AS OF " + timestamp
                                + " RETURNING *"))
                .hasToString("[[1, 4], [2, 3], [3, 2]]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ALTER TABLE docks ALTER load TYPE text | false",
                "DROP TABLE docks; CREATE TABLE docks (id int, load int) | false",
                "DROP TABLE docks; ALTER TABLE copies RENAME TO docks; CREATE TABLE copies (id int, load text) | false",
                "ALTER TABLE docks RENAME id TO former_id; ALTER TABLE docks ADD id int | false",
                "ALTER TABLE docks ADD remark text; CREATE INDEX ON docks (load) | true",
                "DROP TABLE copies; CREATE TABLE copies (id bigint, load text) | true"
            })
    void readsCommittedRowsOrFailsAfterDdlOfItsOwnTransaction(String ddl, boolean succeeds) throws SQLException {
        executeAll(connection, "DROP TABLE IF EXISTS copies", "CREATE TABLE copies (id int, load text)");
        String insert = "INSERT INTO copies SELECT id, load FROM docks WHERE load IS NOT NULL AS OF " + createDocks(4);
        executeAll(connection, "BEGIN", "SET LOCAL tidemark.pipeline_mode = atomic", ddl);
        try {
            if (succeeds) {
                assertThat(executeUpdate(connection, insert)).isEqualTo(4);
            } else {
                assertThatExceptionOfType(SQLException.class)
                        .isThrownBy(() -> executeUpdate(connection, insert))
                        .extracting(SQLException::getSQLState)
                        .isEqualTo("72000");
            }
        } finally {
            executeAll(connection, "COMMIT");
        }
        assertThat(readLong(connection, "SELECT count(*) FROM copies")).isEqualTo(succeeds ? 4 : 0);
    }

    @Test
    void failsWithoutWritingOrUsingUpItsRequestId() throws SQLException {
        long earlyTimestamp = readLatestTimestamp(connection);
        long timestamp = createDocks(4);
        executeAll(connection, "DELETE FROM docks WHERE id > 1");
        String undo = "INSERT INTO docks SELECT * FROM docks WHERE id > 1 AS OF ";
        String request = "SET LOCAL tidemark.request_id = 'undo'; ";
        assertState(request + undo + earlyTimestamp, "72000");
        assertState(request + undo + Long.MAX_VALUE, "22023");
        executeAll(connection, "RESET tidemark.request_id");
        assertState(undo + "NULL", "22004");
        assertState("INSERT INTO docks SELECT * FROM docks AS OF " + timestamp, "23505");
        assertState("INSERT INTO docks SELECT id + 9, 1 / (id - 3) FROM docks AS OF " + timestamp, "22012");
        assertState("INSERT INTO docks SELECT * FROM docks FOR UPDATE AS OF " + timestamp, "0A000");
        assertThat(readLong(connection, "SELECT count(*) FROM docks")).isOne();

        executeAll(connection, request + undo + timestamp, request + undo + timestamp, "RESET tidemark.request_id");
        assertThat(readLong(connection, "SELECT count(*) FROM docks")).isEqualTo(4);
    }

    @Test
    void ignoresTheWritesOfItsTransactionInTheSourceOnly() throws SQLException {
        long timestamp = createDocks(4);
        try (Connection session = cluster.connect()) {
            executeAll(
                    session,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "BEGIN",
                    "UPDATE docks SET load = 1",
                    formatUpsert(timestamp, "docks.load + excluded.load"));
            executeAll(connection, "UPDATE docks SET load = 7", "CREATE INDEX ON docks (load)");
            executeAll(session, "COMMIT");
        }
        assertThat(listRows(connection, ALL_ROWS)).hasToString("[[1, 11], [2, 21], [3, 31], [4, 41]]");
    }

    @Test
    void losesNoConcurrentUpdate() throws Exception {
        long timestamp = createDocks(2);
        AtomicBoolean isRunning = new AtomicBoolean(true);
        FutureTask<Long> writer = new FutureTask<>(() -> {
            long updateCount = 0;
            try (Connection session = cluster.connect()) {
                while (isRunning.get()) {
                    updateCount += executeUpdate(session, "UPDATE docks SET load = load + 1 WHERE id = 1");
                }
            }
            return updateCount;
        });
        Thread.startVirtualThread(writer);
        for (int round = 0; round < 100; round++) {
            executeAll(connection, formatUpsert(timestamp, "docks.load + excluded.load"));
        }
        isRunning.set(false);
        long updateCount = writer.get();
        assertThat(readLong(connection, "SELECT load FROM docks WHERE id = 1")).isEqualTo(101 * 10 + updateCount);
    }

    /** Returns a timestamp at which the table has all its rows. */
    private long createDocks(int rowCount) throws SQLException {
        executeAll(
                connection,
                "DROP TABLE IF EXISTS docks",
                "CREATE TABLE docks (id int PRIMARY KEY, load int)",
                "INSERT INTO docks SELECT n, 10 * n FROM generate_series(1, %d) n".formatted(rowCount));
        return readLatestTimestamp(connection);
    }

    private static String formatUpsert(long timestamp, String newLoad) {
        return "INSERT INTO docks SELECT * FROM docks AS OF %d ON CONFLICT (id) DO UPDATE SET load = %s"
                .formatted(timestamp, newLoad);
    }

    private void assertState(String sql, String expectedState) {
        assertThatThrownBy(() -> executeAll(connection, sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).as(sql).isEqualTo(expectedState));
    }
}
