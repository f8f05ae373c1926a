package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/** Increments counters through one gateway in the background. Any error or any lost or repeated increment fails it. */
final class CounterLoad {
    private static final int COUNTER_COUNT = 1_000;

    private final TestCluster cluster;
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final Future<Long> incrementCount;

    /** Creates the counters and starts the load on the gateway of node {@code nodeId}. */
    CounterLoad(TestCluster cluster, int nodeId) throws SQLException {
        this.cluster = cluster;
        Connection connection = cluster.connect(nodeId);
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE counters (id int PRIMARY KEY, value bigint NOT NULL)");
            statement.execute("INSERT INTO counters SELECT i, 0 FROM generate_series(1, " + COUNTER_COUNT + ") AS i");
        }
        FutureTask<Long> task = new FutureTask<>(() -> incrementCounters(connection));
        Thread.ofVirtual().start(task);
        incrementCount = task;
    }

    /** Stops the load if it still runs, and checks the counters through the first gateway that is up. */
    void stopAndVerify() throws Exception {
        running.set(false);
        long expectedSum = incrementCount.get();
        assertThat(expectedSum).isPositive();
        try (Connection connection = cluster.connect();
                ResultSet result =
                        connection.createStatement().executeQuery("SELECT count(*), sum(value) FROM counters")) {
            assertThat(result.next()).isTrue();
            assertThat(result.getLong(1)).isEqualTo(COUNTER_COUNT);
            assertThat(result.getLong(2)).isEqualTo(expectedSum);
        }
    }

    private long incrementCounters(Connection connection) throws SQLException, InterruptedException {
        try (connection;
                PreparedStatement update =
                        connection.prepareStatement("UPDATE counters SET value = value + 1 WHERE id = ?")) {
            long count = 0;
            do {
                update.setInt(1, 1 + (int) (count++ % COUNTER_COUNT));
                assertThat(update.executeUpdate()).isOne();
                Thread.sleep(5);
            } while (running.get());
            return count;
        }
    }
}
