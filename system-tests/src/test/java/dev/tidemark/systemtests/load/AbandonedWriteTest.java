package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes end with their clients. {@code pg_sleep} stands for a catch-up that does not end. */
class AbandonedWriteTest extends SingleNodeFixture {
    @BeforeEach
    void createDelays() throws SQLException {
        executeAll(connection, "CREATE TABLE delays AS SELECT 600 AS seconds");
    }

    /** A gateway runs 1,024 such writes at once. */
    @Test
    void writeRunsAfterEndlessWritesWhoseClientsHaveDisconnected() throws SQLException {
        executeAll(connection, "CREATE TABLE results (result text)", "CREATE TABLE counters AS SELECT 0 AS total");
        for (int index = 0; index < 1_100; index++) {
            sendQuery("INSERT INTO results SELECT pg_sleep(seconds)::text FROM delays")
                    .close();
        }

        assertThat(executeForOutcome(connection, "UPDATE counters SET total = total + 1"))
                .isEqualTo(SUCCESS);
        waitForCount("SELECT count(*) FROM tidemark.sessions", 1);
        assertThat(readLong(connection, "SELECT count(*) FROM results")).isZero();
    }

    @Test
    void ddlShowsItsProgressAndIsUndoneAfterADisconnect() throws SQLException {
        try (WireClient _ = sendQuery("CREATE TABLE results AS SELECT pg_sleep(seconds)::text AS result FROM delays")) {
            waitForCount(
                    "SELECT count(*) FROM tidemark.statements WHERE statement LIKE 'CREATE%' AND phase = 'reading' AND rows_scanned = 1",
                    1);
        }

        waitForCount("SELECT count(*) FROM tidemark.sessions", 1);
        assertThat(executeForOutcome(connection, "CREATE TABLE results (id int)"))
                .isEqualTo(SUCCESS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT pg_advisory_lock(1)",
                "UPDATE docks SET id = 2 WHERE id = (SELECT id FROM docks FOR UPDATE)"
            })
    void nothingRunsAfterALockWaitThatADisconnectHasEnded(String waiter) throws SQLException {
        executeAll(connection, "CREATE TABLE results (id int)", "CREATE TABLE docks AS SELECT 1 AS id");
        try (Connection holder = cluster.connect()) {
            executeAll(holder, "BEGIN", "SELECT pg_advisory_xact_lock(1)", "SELECT FROM docks FOR UPDATE");
            try (WireClient client = sendQuery(waiter)) {
                client.addMessage('Q', "INSERT INTO results VALUES (1)").send();
                waitForCount("SELECT count(*) FROM tidemark.statements WHERE statement = '" + waiter + "'", 1);
            }

            waitForCount("SELECT count(*) FROM tidemark.sessions", 2);
            assertThat(readLong(connection, "SELECT count(*) FROM results")).isZero();
        }
        executeAll(connection, "DROP TABLE docks");
    }

    /** The disconnect arrives during the write, which may finish. */
    @Test
    void queryThatStartsAfterTheDisconnectEndsWithItsLocks() {
        try (WireClient client = WireClient.connect(cluster.getSqlPort(1))) {
            client.runQuery("SELECT pg_advisory_lock(2)");
            client.addMessage('Q', "INSERT INTO delays SELECT length(pg_sleep(0.1)::text)")
                    .addMessage('Q', "SELECT pg_sleep(600)")
                    .send();
        }

        waitForCount("SELECT pg_try_advisory_xact_lock(2)::int", 1);
    }

    private WireClient sendQuery(String sql) {
        return WireClient.connect(cluster.getSqlPort(1)).addMessage('Q', sql).send();
    }

    private void waitForCount(String query, long expectedCount) {
        await().atMost(Duration.ofMinutes(2)).until(() -> readLong(connection, query) == expectedCount);
    }
}
