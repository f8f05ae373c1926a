package dev.tidemark.systemtests.commit;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large DELETEs of one key range, which the log holds as that range. */
class RangeDeletionTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 200_000;

    @BeforeEach
    void loadTable() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "DROP TABLE IF EXISTS holds CASCADE",
                    "CREATE TABLE holds (id int PRIMARY KEY, shipment_id int, created_at timestamptz)",
                    "CREATE INDEX ON holds (created_at)",
                    "CREATE INDEX ON holds (shipment_id)",
                    "CREATE MATERIALIZED VIEW totals AS SELECT shipment_id % 7 AS bucket, count(*) AS row_count, sum(id) AS total FROM holds GROUP BY 1",
                    "INSERT INTO holds SELECT n, n % 1000, now() - interval '1 hour' * (n % 10) FROM generate_series(1, "
                            + ROW_COUNT + ") n");
        }
    }

    /** Sixty sessions move rows into and out of the range. The sweep must scan once, and catch up only from their updates. */
    @Test
    void sweepCommitsAgainstWritersAndSurvivesACrash() throws Exception {
        String predicate = "created_at < now() - interval '150 minutes'";
        Sessions writers = new Sessions(cluster, 60, (connection, sessionIndex, iterationIndex) -> {
            Thread.sleep(10);
            return executeUpdate(
                    connection,
                    "UPDATE holds SET shipment_id = shipment_id + 1, created_at = now() - interval '1 hour' * %d WHERE id = %d"
                            .formatted(iterationIndex % 10, (iterationIndex * 60 + sessionIndex) * 7919 % ROW_COUNT));
        });
        try (Connection connection = cluster.connect()) {
            TestCluster.waitUntil("a concurrent update", () -> hasUpdatedRow(connection));
            Map<String, Long> report =
                    LivelockTest.explainStatement(connection, "DELETE FROM holds WHERE " + predicate);
            long updateCount = writers.stop();

            long timestamp = report.get("Commit timestamp");
            String matchCount = "SELECT count(*) FROM holds WHERE " + predicate + " AS OF ";
            assertThat(readLong(connection, matchCount + (timestamp - 1))).isEqualTo(report.get("Rows"));
            assertThat(readLong(connection, matchCount + timestamp)).isZero();
            assertThat(report.get("Rows scanned")).isLessThan(ROW_COUNT);
            assertThat(report.get("Updates caught up") + report.get("Updates folded"))
                    .isLessThanOrEqualTo(2 * updateCount);
            assertThat(report.get("Staged chunks"))
                    .as("the range, and at most a few corrections")
                    .isBetween(1L, 3L);
        }
        assertReplicasAgree();

        cluster.killNodes(1, 2, 3);
        cluster.startStoppedNodes();
        assertReplicasAgree();
    }

    @Test
    void repeatedExpiryReachesAReplicaThatWasDownAndOneWithAnEmptyDisk() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            for (int step = 1; step <= 12; step++) {
                if (step == 4) {
                    cluster.killNodes(2);
                } else if (step == 8) {
                    cluster.startStoppedNodes();
                    cluster.killNodes(3);
                    cluster.wipeNode(3);
                    cluster.startStoppedNodes();
                }
                assertThat(executeUpdate(connection, "DELETE FROM holds WHERE id <= " + step * 10_000))
                        .isEqualTo(step == 1 ? 10_000 : 10_001);
                executeAll(connection, "INSERT INTO holds VALUES (1, " + step + ", now())");
            }
            assertThat(readLong(connection, "SELECT count(*) FROM holds")).isEqualTo(ROW_COUNT - 120_000 + 1);
        }
        assertReplicasAgree();
    }

    private static boolean hasUpdatedRow(Connection connection) {
        try {
            return readLong(connection, "SELECT count(*) FROM holds WHERE shipment_id <> id % 1000") > 0;
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read holds", e);
        }
    }

    /** Compares the table with both indexes and the view, on each replica. */
    private void assertReplicasAgree() throws SQLException {
        String summary = "SELECT count(*), sum(id) FROM holds";
        try (Connection connection = cluster.connect()) {
            List<List<String>> expected = listRows(connection, summary);
            for (int replicaIndex = 0; replicaIndex < NODE_COUNT; replicaIndex++) {
                executeAll(connection, "SET tidemark.read_replica = " + replicaIndex);
                for (String query : List.of(
                        summary,
                        summary + " WHERE shipment_id >= 0",
                        summary + " WHERE created_at <= now()",
                        "SELECT sum(row_count), sum(total) FROM totals")) {
                    assertThat(listRows(connection, query))
                            .as("%s on replica %s", query, replicaIndex)
                            .isEqualTo(expected);
                }
            }
        }
    }
}
