package dev.tidemark.systemtests.load;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which memory is not counted, not bounded or not spilled. */
class KnownMemoryIssuesTest extends SingleNodeFixture {
    @Test
    void largeQueryDoesNotWaitForEachQueuedClientThatDoesNotRead() throws Exception {
        String outcome = executeBehindStalledClients("SELECT repeat('y', 10000000)");
        allowFailure("K130", () -> assertThat(outcome).isEqualTo(SUCCESS));
    }
}
