package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in which memory is not counted, not bounded or not spilled. */
class KnownMemoryIssuesTest extends SingleNodeFixture {
    /** Only a few of the large results fit at once, and each holds its memory for 3 s. */
    @Test
    void smallQueryDoesNotWaitForEachQueuedClientThatDoesNotRead() throws Exception {
        List<WireClient> stalledClients = new ArrayList<>();
        try {
            executeAll(connection, "SET statement_timeout = '4s'");
            while (stalledClients.size() < 40) {
                stalledClients.add(WireClient.connect(cluster.getSqlPort(1))
                        .addMessage('Q', "SELECT repeat('x', 30000000)")
                        .send());
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> readUsedMemoryBytes() >= 50 << 20);
            allowFailure(
                    "K130",
                    () -> assertThat(executeForOutcome(connection, "SELECT repeat('y', 1000000)"))
                            .isEqualTo(SUCCESS));
        } finally {
            stalledClients.forEach(WireClient::close);
        }
    }

    @Test
    void skippingConflictsOfTwoConstraintsMayExceedStatementMemory() throws Exception {
        executeAll(connection, "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE, body text)");
        String sql =
                "INSERT INTO codes SELECT n, n, repeat('c', 10000) FROM generate_series(1, 12000) n ON CONFLICT DO NOTHING";
        expectFailure(
                "K235", () -> assertThat(executeForOutcome(connection, sql)).isEqualTo(SUCCESS));
    }
}
