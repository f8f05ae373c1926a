package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class FeedWorkloadTest {
    @Test
    void replacesTheSlotOfAnEarlierRunAndReportsEachPeriod() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE PUBLICATION workload_feed",
                    "SELECT tidemark.create_slot('workload_feed', 'workload_feed')");

            String report = CommandResult.runTidemark(
                            "workload", "run", "feed", "--url", cluster.getJdbcUrl(), "--periods", "2", "--period", "1")
                    .getSuccessfulOutput();

            assertThat(report.lines())
                    .filteredOn(line -> line.matches("( +0){4}"))
                    .hasSize(2);
            assertThat(readLong(connection, "SELECT count(*) FROM pg_replication_slots"))
                    .isZero();
        }
    }
}
