package dev.tidemark.systemtests.views;

import static dev.tidemark.systemtests.fixture.Queries.countRows;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The gateways divide the hidden tables among them, and the threads of each divide a large write. */
class ViewMaintenanceTest extends ThreeNodeFixture {
    private static final String MAINTAINED_COPIES = "tidemark_view_maintained_copies";
    private static final int TRUCK_COUNT = 100;
    private static final List<String> JOINS = List.of("JOIN", "LEFT JOIN", "RIGHT JOIN");

    @Test
    void hiddenTablesAreMaintainedOnceAndFollowALargeWrite() throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE parcels (id int PRIMARY KEY, truck int, weight int)",
                    "CREATE TABLE trucks (id int PRIMARY KEY, depot int)",
                    "INSERT INTO trucks SELECT n, n FROM generate_series(1, " + TRUCK_COUNT + ") AS n",
                    "INSERT INTO parcels SELECT n, n % 110, n FROM generate_series(1, 40000) AS n");
            for (int index = 0; index < JOINS.size(); index++) {
                executeAll(connection, "CREATE MATERIALIZED VIEW loads" + index + " AS " + createDefinition(index));
            }
            awaitWrittenRows(0);
            TestCluster.waitUntil(
                    "each hidden table has one maintainer",
                    () -> ViewMetrics.sumCounter(cluster, MAINTAINED_COPIES) == JOINS.size());
            double initialRowCount = countWrittenRows();

            executeAll(
                    connection,
                    "SET tidemark.pipeline_mode = 'atomic'",
                    "UPDATE trucks SET depot = depot + 1000 WHERE id <= 10; UPDATE parcels SET weight = weight + 1");

            // Until then, reads of the whole views wait or evaluate their definitions.
            awaitWrittenRows(initialRowCount);
            for (int index = 0; index < JOINS.size(); index++) {
                assertThat(countRows(connection, "SELECT * FROM loads" + index))
                        .isEqualTo(countRows(connection, createDefinition(index)));
            }
        }
    }

    /** Each polling copy would read at least 20 times a second. */
    @Test
    void idleHiddenTablesShareOneReadOfTheirInputAndResumeAfterAWrite() throws Exception {
        int viewCount = 20;
        try (TestCluster singleNode = TestCluster.start(1);
                Connection connection = singleNode.connect()) {
            executeAll(connection, "CREATE TABLE items (id int PRIMARY KEY, parent_id int)");
            for (int index = 0; index < viewCount; index++) {
                executeAll(
                        connection,
                        "CREATE MATERIALIZED VIEW counts_" + index
                                + " AS SELECT count(*) FROM items a JOIN items b ON b.parent_id = a.id");
            }
            TestCluster.waitUntil(
                    "the hidden tables are being built",
                    () -> ViewMetrics.sumCounter(singleNode, "tidemark_view_builds_total") >= viewCount);
            TestCluster.waitUntil("maintenance is idle", () -> {
                double firstReadCount = ViewMetrics.sumCounter(singleNode, "tidemark_worker_reads_total");
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                return ViewMetrics.sumCounter(singleNode, "tidemark_worker_reads_total") - firstReadCount
                        < 10 * viewCount;
            });

            double firstRowCount = ViewMetrics.sumCounter(singleNode, "tidemark_view_rows_written_total");
            executeAll(connection, "INSERT INTO items VALUES (1, 1), (2, 1)");
            TestCluster.waitUntil(
                    "each maintainer has written its group",
                    () -> ViewMetrics.sumCounter(singleNode, "tidemark_view_rows_written_total")
                            >= firstRowCount + viewCount);
            assertThat(countRows(connection, "SELECT * FROM counts_0"))
                    .isEqualTo(countRows(connection, "SELECT 2::bigint"));
        }
    }

    @Test
    void hiddenTablesOutliveTheirGatewayAndEndWithTheirViews() throws Exception {
        List<Set<Role>> layout = List.of(Set.of(Role.values()), Set.of(Role.GATEWAY));
        int viewCount = 8;
        try (TestCluster twoGateways = TestCluster.start(layout, false);
                Connection connection = twoGateways.connect(1)) {
            executeAll(connection, "CREATE TABLE items (id int PRIMARY KEY, parent_id int)");
            for (int index = 0; index < viewCount; index++) {
                executeAll(
                        connection,
                        "CREATE MATERIALIZED VIEW counts_%d AS SELECT count(*) FROM items a JOIN items b ON b.parent_id = a.id + %1$d"
                                .formatted(index));
            }
            int httpPort = twoGateways.describeNodes().getLast().httpPort();
            TestCluster.waitUntil(
                    "the second gateway maintains a hidden table",
                    () -> ViewMetrics.readMetrics(httpPort)
                            .lines()
                            .anyMatch(line -> line.matches(MAINTAINED_COPIES + "\\S* [1-9].*")));

            twoGateways.killNodes(2);
            TestCluster.waitUntil(
                    "the first gateway maintains all hidden tables",
                    () -> ViewMetrics.sumCounter(twoGateways, MAINTAINED_COPIES) == viewCount);

            executeAll(connection, "DROP TABLE items CASCADE");
            TestCluster.waitUntil(
                    "no hidden table remains", () -> ViewMetrics.sumCounter(twoGateways, MAINTAINED_COPIES) == 0);
        }
    }

    private static String createDefinition(int index) {
        return "SELECT depot, count(*), sum(weight) FROM parcels p " + JOINS.get(index)
                + " trucks t ON t.id = p.truck GROUP BY 1";
    }

    private void awaitWrittenRows(double initialRowCount) {
        TestCluster.waitUntil(
                "the maintainers have written the groups",
                () -> countWrittenRows() >= initialRowCount + JOINS.size() * TRUCK_COUNT);
    }

    private double countWrittenRows() {
        return ViewMetrics.sumCounter(cluster, "tidemark_view_rows_written_total");
    }
}
