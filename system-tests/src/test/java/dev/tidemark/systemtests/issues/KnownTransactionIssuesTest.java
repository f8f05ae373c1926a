package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of statements, transactions and outcomes. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownTransactionIssuesTest extends ThreeNodeFixture {
    private static final String INCREMENT = "UPDATE trucks SET trips = trips + 1 WHERE id = 1";

    private int leaderId;

    /** Both sessions are in split mode, on a gateway that does not lead the log. */
    private Connection client;

    private Connection other;

    @BeforeEach
    void openSessions() throws SQLException {
        leaderId = cluster.getLeaderId();
        client = cluster.connect(leaderId % NODE_COUNT + 1);
        other = cluster.connect(leaderId % NODE_COUNT + 1);
        executeAll(
                other,
                "DROP TABLE IF EXISTS trucks",
                "CREATE TABLE trucks (id int PRIMARY KEY, trips int)",
                "INSERT INTO trucks VALUES (1, 0), (2, 4)");
    }

    @AfterEach
    void closeSessions() throws SQLException {
        client.close();
        other.close();
    }

    @Test
    void savepointAddsNoConflictToThePipelineOfCommit() throws Exception {
        executeAll(
                client,
                "SET tidemark.pipeline_mode = 'atomic'",
                "BEGIN",
                "SELECT trips FROM trucks WHERE id = 2",
                "SAVEPOINT before_trip");
        executeAll(other, INCREMENT);

        expectFailure("K82", () -> assertSuccess(INCREMENT + " RETURNING trips; COMMIT"));
    }

    private void assertSuccess(String sql) {
        assertThatCode(() -> executeAll(client, sql)).doesNotThrowAnyException();
    }
}
