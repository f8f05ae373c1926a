package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which a transaction gets a false error or waits without a bound. */
class KnownTransactionIssuesTest extends KnownIssueFixture {
    KnownTransactionIssuesTest() {
        super("partitions=2", "history-retention-seconds=5");
    }

    @Test
    void consumerBelowItsLimitCommitsAfterAnotherJobHasArrived() throws Exception {
        executeAll(
                client,
                "CREATE TABLE jobs (id int PRIMARY KEY)",
                "INSERT INTO jobs VALUES (1)",
                "BEGIN",
                "SELECT id FROM jobs ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED");
        executeAll(otherClient, "INSERT INTO jobs VALUES (2)");

        String sqlState = executeForSqlState(client, "DELETE FROM jobs WHERE id = 1", "COMMIT");

        expectFailure("K536", () -> assertThat(sqlState).isEqualTo(SUCCESS));
    }
}
