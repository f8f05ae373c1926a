package dev.tidemark.systemtests.issues;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLatestTimestamp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import dev.tidemark.server.support.Polling;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs in which a transaction gets a false error or waits without a bound. */
class KnownTransactionIssuesTest extends KnownIssueFixture {
    KnownTransactionIssuesTest() {
        super("partitions=2", "history-retention-seconds=5");
    }

    /** The block may end only with 40001. After a statement's own error, it must accept ROLLBACK TO. */
    @Test
    void errorInASavepointThatIsSentWithCommitLeavesTheBlockOpen() throws Exception {
        executeAll(
                otherClient,
                "CREATE TABLE ports (id int PRIMARY KEY)",
                "INSERT INTO ports VALUES (10), (20)",
                "CREATE TABLE ships (port_id int REFERENCES ports INITIALLY DEFERRED)",
                "CREATE TABLE cranes (id int PRIMARY KEY, port_id int REFERENCES ports)");
        try (WireClient session = WireClient.connect(cluster.getSqlPort(1))) {
            session.runQuery("SET tidemark.pipeline_mode = 'atomic'");
            assertThat(session.runPipeline("BEGIN", "INSERT INTO ships VALUES (10)"))
                    .endsWith("Z(T)");
            executeAll(otherClient, "DELETE FROM ports WHERE id = 20");

            String transcript = session.runPipeline(
                    "SAVEPOINT crane",
                    "INSERT INTO cranes VALUES (1, 20) ON CONFLICT (id) DO NOTHING",
                    "RELEASE crane",
                    "COMMIT");

            expectFailure("K580", () -> assertThat(transcript).containsAnyOf("E(40001)", "E(23503) Z(E)"));
        }
    }

    @Test
    void blockCommitsAfterRollingBackALargeInsertWithTwoViolations() throws Exception {
        executeAll(
                client,
                "CREATE TABLE carriers (id int PRIMARY KEY)",
                "INSERT INTO carriers VALUES (0)",
                "CREATE TABLE contracts (id int PRIMARY KEY, carrier_id int REFERENCES carriers)",
                "INSERT INTO contracts VALUES (40, 0)",
                "BEGIN",
                "SAVEPOINT import");
        assertThat(executeForSqlState(
                        client, "INSERT INTO contracts SELECT n, (n = 90)::int FROM generate_series(1, 12000) n"))
                .startsWith("23");

        expectFailure(
                "K580", () -> assertSuccess(client, "ROLLBACK TO import", "INSERT INTO carriers VALUES (2)", "COMMIT"));
    }

    @Test
    void insertAsOfKeepsItsTimestampUntilCommit() throws Exception {
        executeAll(
                client,
                "CREATE TABLE rates (id int PRIMARY KEY, cents int)",
                "INSERT INTO rates VALUES (1, 100), (2, 200)");
        // This transaction keeps the timestamp readable until the INSERT has run.
        executeAll(otherClient, "BEGIN", "TABLE rates");
        String pastRows = "SELECT * FROM rates AS OF " + readLatestTimestamp(client);
        executeAll(
                client,
                "DELETE FROM rates WHERE id = 1",
                "BEGIN",
                "INSERT INTO rates " + pastRows + " ON CONFLICT DO NOTHING");
        executeAll(otherClient, "COMMIT");
        Polling.waitUntil(
                Duration.ofSeconds(20),
                () -> !executeForSqlState(otherClient, pastRows).equals(SUCCESS));
        executeAll(otherClient, "UPDATE rates SET cents = 250 WHERE id = 2");

        allowFailure("K582", () -> assertSuccess(client, "COMMIT"));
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
