package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Sweeps that {@code pg_sleep} slows to 20 s, against 60 sessions that each update a row every 10 ms. Each sweep must
 * commit after one scan, delete exactly the rows that match at its timestamp, and catch up only from concurrent updates.
 */
class LivelockTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 400_000;
    private static final int WRITER_COUNT = 60;

    /** Sleeps 0.1 s at each of 200 rows that are expired and that no writer changes. */
    private static final String DELAY = "pg_sleep(CASE WHEN h.id % 2000 = 0 THEN 0.1 ELSE 0 END) IS NOT NULL";

    private static final String HAS_OPEN_SHIPMENT = "EXISTS (SELECT 1 FROM shipments s WHERE s.id = h.id AND s.open)";

    @BeforeEach
    void loadTables() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS holds, shipments",
                    "CREATE TABLE holds (id int PRIMARY KEY, expired boolean NOT NULL)",
                    "CREATE TABLE shipments (id int PRIMARY KEY, open boolean NOT NULL)",
                    "INSERT INTO holds SELECT n, n % 2 = 0 FROM generate_series(1, " + ROW_COUNT + ") AS n",
                    "INSERT INTO shipments SELECT n, true FROM generate_series(1, " + ROW_COUNT + ") AS n");
        }
    }

    @Test
    void rowLocalSweepCommits() throws Exception {
        Sessions writers = startWriters("UPDATE holds SET expired = NOT expired WHERE id = ");
        Map<String, Long> report = runSweep("h.expired");
        assertIncremental(report, ROW_COUNT, writers.stop());
    }

    @Test
    void sweepWithSubqueryOnBusyTableCommits() throws Exception {
        Sessions writers = startWriters("UPDATE shipments SET open = NOT open WHERE id = ");
        Map<String, Long> report = runSweep("h.expired AND " + HAS_OPEN_SHIPMENT);
        long updateCount = writers.stop();
        // Beyond the scan of each table, every changed shipment costs a look-up of its hold and of itself.
        assertIncremental(report, 2L * ROW_COUNT + 4 * updateCount, updateCount);
    }

    @Test
    void overlappingSweepsDeleteEachRowOnce() throws Exception {
        Sessions writers = startWriters("UPDATE holds SET expired = NOT expired WHERE id = ");
        List<Future<Map<String, Long>>> sweeps;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            sweeps = executor.invokeAll(
                    List.of(() -> runSweep("h.expired"), () -> runSweep("(h.expired OR h.id % 5 = 0)")));
        }
        long updateCount = writers.stop();
        long deletedCount =
                sweeps.get(0).get().get("Rows") + sweeps.get(1).get().get("Rows");
        for (Future<Map<String, Long>> sweep : sweeps) {
            assertIncremental(sweep.get(), ROW_COUNT, updateCount + deletedCount);
        }
        try (Connection connection = cluster.connect()) {
            assertThat(readLong(connection, "SELECT count(*) FROM holds")).isEqualTo(ROW_COUNT - deletedCount);
        }
    }

    /** The sweep keeps its 450,000 updates in memory, because a statement follows it. */
    @Test
    void sweepBeforeAnotherStatementOfItsBatchCommits() throws Exception {
        Sessions writers = startWriters("UPDATE holds SET expired = NOT expired WHERE id = ");
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "UPDATE holds SET expired = NOT expired WHERE id <= 225000;"
                            + " INSERT INTO shipments SELECT -count(*), false FROM holds WHERE expired AND id <= 225000");
            long timestamp = readLong(connection, "SHOW tidemark.commit_timestamp");
            assertThat(readLong(connection, "SELECT -min(id) FROM shipments"))
                    .isEqualTo(readLong(
                            connection,
                            "SELECT count(*) FROM holds WHERE NOT expired AND id <= 225000 AS OF " + (timestamp - 1)));
        } finally {
            writers.stop();
        }
    }

    private Sessions startWriters(String updatePrefix) throws SQLException {
        return new Sessions(cluster, WRITER_COUNT, (connection, sessionIndex, iterationIndex) -> {
            long id = (iterationIndex * WRITER_COUNT + sessionIndex) * 7919 % ROW_COUNT;
            Thread.sleep(10);
            return id % 2000 == 0 ? 0 : executeUpdate(connection, updatePrefix + id);
        });
    }

    /** Runs the sweep, checks its effect against the snapshots around its commit, and returns its EXPLAIN ANALYZE figures. */
    private Map<String, Long> runSweep(String predicate) throws SQLException {
        try (Connection connection = cluster.connect()) {
            Map<String, Long> report =
                    explainStatement(connection, "DELETE FROM holds h WHERE " + predicate + " AND " + DELAY);
            System.out.println(predicate + ": " + report);
            long timestamp = report.get("Commit timestamp");
            String matchCount = "SELECT count(*) FROM holds h WHERE " + predicate + " AS OF ";
            assertThat(report.get("Execution Time")).isGreaterThanOrEqualTo(20_000);
            assertThat(readLong(connection, matchCount + (timestamp - 1))).isEqualTo(report.get("Rows"));
            assertThat(readLong(connection, matchCount + timestamp)).isZero();
            return report;
        }
    }

    private void assertIncremental(Map<String, Long> report, long maxScannedCount, long concurrentUpdateCount) {
        assertThat(report.get("Rows scanned")).isBetween(ROW_COUNT / 2L, maxScannedCount);
        assertThat(report.get("Updates caught up") + report.get("Updates folded"))
                .isBetween(1L, 2 * concurrentUpdateCount);
    }

    /** Runs {@code sql}, and returns its EXPLAIN ANALYZE figures. */
    static Map<String, Long> explainStatement(Connection connection, String sql) throws SQLException {
        Map<String, Long> report = new HashMap<>();
        for (List<String> row : listRows(connection, "EXPLAIN ANALYZE " + sql)) {
            String[] parts = row.getFirst().split(": ");
            if (parts.length == 2 && parts[1].matches("[0-9.]+( ms)?")) {
                report.put(parts[0], Long.parseLong(parts[1].split("\\.")[0]));
            }
        }
        return report;
    }
}
