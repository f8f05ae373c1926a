package dev.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The benchmark of single statements gives PostgreSQL's results, and none of its statements examines far more rows. */
class StatementsWorkloadTest extends ThreeNodeFixture {
    /** Each partition reads past a LIMIT, and the estimates of the first execution count too. */
    private static final int SLACK_ROW_COUNT = 3000;

    @Test
    void statementsExamineAboutAsManyRowsAsPostgres() throws Exception {
        String output = CommandResult.runTidemark(
                        "workload",
                        "run",
                        "statements",
                        "--url=" + cluster.getLocalCluster().getUrl(),
                        "--postgres-url=" + PostgresServer.getShared().createDatabase(),
                        "--metrics-urls="
                                + cluster.describeNodes().stream()
                                        .map(node -> "http://127.0.0.1:" + node.httpPort() + "/metrics")
                                        .collect(Collectors.joining(",")),
                        "--repeats=1",
                        "--warmup-passes=0",
                        "--json")
                .getSuccessfulOutput();

        JsonNode results = new ObjectMapper().readTree(output).path("results");
        assertThat(results)
                .hasSizeGreaterThan(200)
                .allSatisfy(result -> assertThat(result.path("row_count").asLong())
                        .as(result.toString())
                        .isBetween(0L, 10 * result.path("postgres_row_count").asLong() + SLACK_ROW_COUNT));
    }
}
