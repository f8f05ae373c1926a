package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedIndexTest extends ThreeNodeFixture {
    private static final int ROW_COUNT = 100_000;

    @ParameterizedTest
    @ValueSource(strings = {"depot_id = 1", "depot_id IN (0, 1)", "depot_id > 0", "abs(depot_id) = 1"})
    void scanOfADroppedIndexReturnsEachRowOfItsSnapshotOnce(String condition) throws SQLException {
        try (Connection writer = cluster.connect();
                Connection reader = cluster.connect();
                Statement statement = reader.createStatement()) {
            executeAll(
                    writer,
                    "DROP TABLE IF EXISTS holds",
                    "CREATE TABLE holds (id int PRIMARY KEY, depot_id int, rank int, note text)",
                    "CREATE INDEX holds_depot ON holds (%s, rank)"
                            .formatted(condition.substring(0, condition.indexOf(' '))),
                    "INSERT INTO holds SELECT n, least(n % 10 - 1, 1), n * 7919 % 1000, repeat('x', 300)"
                            + " FROM generate_series(1, " + ROW_COUNT + ") AS n");
            String query = "SELECT id, note FROM holds WHERE " + condition;
            assertThat(listRows(writer, "EXPLAIN " + query).toString()).contains("using holds_depot");
            List<Integer> expectedIds = listRows(writer, "SELECT id FROM holds WHERE " + condition).stream()
                    .map(row -> Integer.valueOf(row.getFirst()))
                    .sorted()
                    .toList();
            ClusterWork.waitUntilReplicasAreCurrent(cluster, writer);
            reader.setAutoCommit(false);
            statement.setFetchSize(1000);
            List<Integer> ids = new ArrayList<>();
            try (ResultSet rows = statement.executeQuery(query)) {
                executeAll(writer, "DROP INDEX holds_depot", "DELETE FROM holds WHERE rank < 10");
                ClusterWork.waitUntilReplicasAreCurrent(cluster, writer);
                double scannedRowCountAtDrop = ClusterWork.countScannedRows(cluster);
                while (rows.next()) {
                    ids.add(rows.getInt(1));
                }
                assertThat(ClusterWork.countScannedRows(cluster) - scannedRowCountAtDrop)
                        .as(
                                "rows scanned after DROP INDEX, which exceed the result only if the scan moves to the table")
                        .isGreaterThan(expectedIds.size());
            }
            assertThat(ids.stream().sorted().toList()).isEqualTo(expectedIds);
        }
    }
}
