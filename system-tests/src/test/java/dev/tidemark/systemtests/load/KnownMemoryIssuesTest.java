package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which memory is not counted, not bounded or not spilled. */
class KnownMemoryIssuesTest extends SingleNodeFixture {
    @Test
    void largeQueryDoesNotWaitForEachQueuedClientThatDoesNotRead() throws Exception {
        String outcome = executeBehindStalledClients("SELECT repeat('y', 10000000)");
        allowFailure("K130", () -> assertThat(outcome).isEqualTo(SUCCESS));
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
