package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Kills nodes under load. Every acknowledged write must remain, and every other must be what its outcome says. */
class DurabilityTest {
    private static final int SESSION_COUNT = 24;
    private static final int WRITES_PER_PHASE = 2_000;
    private static final int BULK_ROW_COUNT = 50_000;

    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final Map<Integer, String> unansweredRequestIds = new ConcurrentHashMap<>();
    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start(3);
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE counters (id int PRIMARY KEY, value bigint)",
                    "INSERT INTO counters SELECT n, 0 FROM generate_series(0, 4) AS n",
                    "CREATE TABLE bulk (id int PRIMARY KEY, value bigint)",
                    "INSERT INTO bulk SELECT n, 0 FROM generate_series(1, " + BULK_ROW_COUNT + ") AS n");
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void killingTheLeaderFailsOnlyItsOwnSessions() throws Exception {
        int leaderId = cluster.getLeaderId();
        Sessions sessions = new Sessions(cluster, SESSION_COUNT, this::increment);
        awaitMoreWrites();
        cluster.killNodes(leaderId);
        awaitMoreWrites();
        long acknowledgedRowCount = sessions.stop();

        assertThat(unansweredRequestIds.keySet())
                .isNotEmpty()
                .allMatch(sessionIndex -> 1 + sessionIndex % 3 == leaderId);
        assertTotals(acknowledgedRowCount);
    }

    @Test
    void killingAllNodesLosesNothing() throws Exception {
        Sessions sessions = new Sessions(cluster, SESSION_COUNT, this::increment);
        awaitMoreWrites();
        cluster.killNodes(1, 2, 3);
        long acknowledgedRowCount = sessions.awaitTotal();
        cluster.startStoppedNodes();

        assertTotals(acknowledgedRowCount);
    }

    /** The first three sessions, one on each gateway, repeat a staged statement, so that a kill lands inside one. */
    private long increment(Connection connection, int sessionIndex, long iterationIndex) {
        String requestId = sessionIndex + "-" + iterationIndex;
        String target = sessionIndex < 3
                ? "bulk SET value = value + 1 WHERE id % 3 = " + sessionIndex
                : "counters SET value = value + 1 WHERE id = " + iterationIndex % 5;
        try {
            executeAll(connection, "SET tidemark.request_id = '" + requestId + "'");
            long rowCount = executeUpdate(connection, "UPDATE " + target);
            acknowledgedCount.incrementAndGet();
            return rowCount;
        } catch (SQLException e) {
            unansweredRequestIds.put(sessionIndex, requestId);
            return -1;
        }
    }

    private void awaitMoreWrites() {
        long targetCount = acknowledgedCount.get() + WRITES_PER_PHASE;
        TestCluster.waitUntil(targetCount + " acknowledged writes", () -> acknowledgedCount.get() >= targetCount);
    }

    private void assertTotals(long acknowledgedRowCount) throws SQLException {
        try (Connection connection = cluster.connect()) {
            long expectedSum = acknowledgedRowCount;
            for (String requestId : unansweredRequestIds.values()) {
                expectedSum += readLong(
                        connection,
                        "SELECT coalesce(sum(row_count), 0) FROM tidemark.outcome('" + requestId
                                + "') WHERE status = 'committed'");
            }
            assertThat(readLong(connection, "SELECT (SELECT sum(value) FROM counters) + (SELECT sum(value) FROM bulk)"))
                    .isEqualTo(expectedSum);
            assertThat(listRows(connection, "SELECT DISTINCT id % 3, value FROM bulk"))
                    .as("each staged statement is whole")
                    .hasSize(3);
        }
    }
}
