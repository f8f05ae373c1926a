package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedIndexTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 100_000;
    private static final String SCANNED_ROWS_METRIC = "tidemark_worker_rows_scanned_total";

    @ParameterizedTest
    @ValueSource(strings = {"depot_id = 1", "depot_id IN (0, 1)", "depot_id > 0"})
    void scanOfADroppedIndexReturnsEachRowOfItsSnapshotOnce(String condition) throws SQLException {
        try (Connection writer = cluster.connect();
                Connection reader = cluster.connect();
                Statement statement = reader.createStatement()) {
            executeAll(
                    writer,
                    "DROP TABLE IF EXISTS holds",
                    "CREATE TABLE holds (id int PRIMARY KEY, depot_id int, rank int, note text)",
                    "CREATE INDEX holds_depot ON holds (depot_id, rank)",
                    "INSERT INTO holds SELECT n, least(n % 10 - 1, 1), n * 7919 % 1000, repeat('x', 300)"
                            + " FROM generate_series(1, " + ROW_COUNT + ") AS n");
            String query = "SELECT id, note FROM holds WHERE " + condition;
            assertThat(listRows(writer, "EXPLAIN " + query).toString()).contains("using holds_depot");
            List<Integer> expectedIds = listRows(writer, "SELECT id FROM holds WHERE " + condition).stream()
                    .map(row -> Integer.valueOf(row.getFirst()))
                    .sorted()
                    .toList();
            waitUntilReplicasAreCurrent(writer);
            reader.setAutoCommit(false);
            statement.setFetchSize(1000);
            List<Integer> ids = new ArrayList<>();
            try (ResultSet rows = statement.executeQuery(query)) {
                executeAll(writer, "DROP INDEX holds_depot", "DELETE FROM holds WHERE rank < 10");
                waitUntilReplicasAreCurrent(writer);
                double scannedRowCountAtDrop = sumCounter(cluster, SCANNED_ROWS_METRIC);
                while (rows.next()) {
                    ids.add(rows.getInt(1));
                }
                assertThat(sumCounter(cluster, SCANNED_ROWS_METRIC) - scannedRowCountAtDrop)
                        .as(
                                "rows scanned after DROP INDEX, which exceed the result only if the scan moves to the table")
                        .isGreaterThan(expectedIds.size());
            }
            assertThat(ids.stream().sorted().toList()).isEqualTo(expectedIds);
        }
    }

    /** Waits until every replica has applied all commits and built its indexes. */
    private void waitUntilReplicasAreCurrent(Connection connection) throws SQLException {
        String laggingReplicas = "SELECT count(*) FROM tidemark.partitions WHERE coalesce(applied_timestamp, 0) < "
                + readLatestTimestamp(connection);
        await().atMost(Duration.ofMinutes(2))
                .until(() -> readLong(connection, laggingReplicas) == 0
                        && sumCounter(cluster, "tidemark_worker_builds") == 0);
    }
}
