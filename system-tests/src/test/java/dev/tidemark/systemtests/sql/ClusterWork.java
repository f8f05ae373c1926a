package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.awaitility.Awaitility.await;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Observes the work of the replicas. */
final class ClusterWork {
    private ClusterWork() {}

    static double countScannedRows(TestCluster cluster) {
        return sumCounter(cluster, "tidemark_worker_rows_scanned_total");
    }

    /** Waits until every replica has applied all commits and built its indexes. */
    static void waitUntilReplicasAreCurrent(TestCluster cluster, Connection connection) throws SQLException {
        String laggingReplicas = "SELECT count(*) FROM tidemark.partitions WHERE coalesce(applied_timestamp, 0) < "
                + readLatestTimestamp(connection);
        await().atMost(Duration.ofMinutes(2))
                .until(() -> readLong(connection, laggingReplicas) == 0
                        && sumCounter(cluster, "tidemark_worker_builds") == 0);
    }
}
