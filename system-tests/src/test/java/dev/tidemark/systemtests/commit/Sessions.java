package dev.tidemark.systemtests.commit;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs one loop per session in the background, on the gateways of a three-node cluster in turn. */
final class Sessions {
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<Long>> totals = new ArrayList<>();

    /** One iteration of a session. Returns what it adds to the total, or a negative number to end the session. */
    interface Iteration {
        long run(Connection connection, int sessionIndex, long iterationIndex)
                throws SQLException, InterruptedException;
    }

    Sessions(TestCluster cluster, int sessionCount, Iteration iteration) throws SQLException {
        for (int index = 0; index < sessionCount; index++) {
            int sessionIndex = index;
            Connection connection = cluster.connect(1 + index % 3);
            totals.add(executor.submit(() -> runSession(connection, sessionIndex, iteration)));
        }
    }

    /** Waits for every session to end by itself, and returns the total. */
    long awaitTotal() throws InterruptedException, ExecutionException {
        executor.close();
        long total = 0;
        for (Future<Long> sessionTotal : totals) {
            total += sessionTotal.get();
        }
        return total;
    }

    long stop() throws InterruptedException, ExecutionException {
        running.set(false);
        return awaitTotal();
    }

    private long runSession(Connection connection, int sessionIndex, Iteration iteration)
            throws SQLException, InterruptedException {
        try (connection) {
            long total = 0;
            for (long index = 0; running.get(); index++) {
                long amount = iteration.run(connection, sessionIndex, index);
                if (amount < 0) {
                    break;
                }
                total += amount;
            }
            return total;
        }
    }
}
