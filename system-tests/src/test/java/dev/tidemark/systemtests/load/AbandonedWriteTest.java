package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.gateway.WireClient;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    private WireClient sendQuery(String sql) {
        return WireClient.connect(cluster.getSqlPort(1)).addMessage('Q', sql).send();
    }

    private void waitForCount(String query, long expectedCount) {
        await().atMost(Duration.ofMinutes(2)).until(() -> readLong(connection, query) == expectedCount);
    }
}
