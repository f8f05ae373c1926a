package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stops a node while a sweep has staged part of its changes. */
class SweepFailoverTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 200_000;

    /** Deletes the even ids, and sleeps 50 ms at each of 100 rows. */
    private static final String SWEEP = "DELETE FROM holds WHERE id % 2 = 0"
            + " AND pg_sleep(CASE WHEN id % 2000 = 0 THEN 0.05 ELSE 0 END) IS NOT NULL";

    private int leaderId;
    private int gatewayId;

    @BeforeEach
    void loadTable() throws SQLException, IOException {
        cluster.startStoppedNodes();
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS holds",
                    "CREATE TABLE holds (id int PRIMARY KEY, reason text)",
                    "INSERT INTO holds SELECT n, repeat('x', 100) FROM generate_series(1, " + ROW_COUNT + ") AS n");
        }
        leaderId = cluster.getLeaderId();
        gatewayId = 1 + leaderId % NODE_COUNT;
    }

    @Test
    void commitsAfterTheLeaderAndItsWorkerAreKilled() throws Exception {
        Future<Long> sweep = startSweep("killed-leader");
        cluster.killNodes(leaderId);

        assertSwept(sweep.get(), gatewayId);
    }

    @Test
    void commitsWhileTheLeaderAndItsWorkerArePaused() throws Exception {
        Future<Long> sweep = startSweep("paused-leader");
        cluster.pauseNode(leaderId);
        try {
            assertSwept(sweep.get(), gatewayId);
        } finally {
            cluster.resumeNode(leaderId);
        }
    }

    @Test
    void writesNothingAndBlocksNothingAfterItsGatewayIsKilled() throws Exception {
        Future<Long> sweep = startSweep("killed-gateway");
        cluster.killNodes(gatewayId);

        assertThatThrownBy(sweep::get).hasCauseInstanceOf(SQLException.class);
        try (Connection connection = cluster.connect(leaderId)) {
            assertThat(listRows(connection, "SELECT status FROM tidemark.outcome('killed-gateway')"))
                    .containsExactly(List.of("not_committed"));
            assertSwept(executeUpdate(connection, "DELETE FROM holds WHERE id % 2 = 0"), leaderId);
        }
    }

    /** Starts the sweep on {@link #gatewayId}, and returns its row count once it has staged a chunk. */
    private Future<Long> startSweep(String requestId) throws SQLException {
        FutureTask<Long> sweep = new FutureTask<>(() -> {
            try (Connection connection = cluster.connect(gatewayId)) {
                executeAll(connection, "SET tidemark.request_id = '" + requestId + "'");
                return executeUpdate(connection, SWEEP);
            }
        });
        Thread.startVirtualThread(sweep);
        try (Connection connection = cluster.connect(gatewayId)) {
            TestCluster.waitUntil("a staged chunk", () -> hasStagedChunk(connection));
        }
        assertThat(sweep).isNotDone();
        return sweep;
    }

    private static boolean hasStagedChunk(Connection connection) {
        try {
            return readLong(connection, "SELECT count(*) FROM tidemark.statements WHERE staged_chunks > 0") > 0;
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read tidemark.statements", e);
        }
    }

    private void assertSwept(long deletedCount, int nodeId) throws SQLException {
        assertThat(deletedCount).isEqualTo(ROW_COUNT / 2);
        try (Connection connection = cluster.connect(nodeId)) {
            assertThat(listRows(connection, "SELECT id % 2, count(*) FROM holds GROUP BY 1"))
                    .containsExactly(List.of("1", String.valueOf(ROW_COUNT / 2)));
        }
    }
}
