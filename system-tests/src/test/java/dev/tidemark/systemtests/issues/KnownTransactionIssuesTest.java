package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.systemtests.clients.PgBouncer;
import dev.tidemark.systemtests.fixture.ThreeNodeFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
    void sessionOutcomesOmitTheCommitsOfAnotherClientOfThePool(@TempDir Path directory) throws Exception {
        executeAll(other, "CREATE USER dispatch READ WRITE");
        try (PgBouncer pool = new PgBouncer(cluster.getSqlPort(leaderId % NODE_COUNT + 1), directory);
                Connection reader = DriverManager.getConnection(pool.getJdbcUrl() + "&prepareThreshold=0");
                Connection writer = DriverManager.getConnection(pool.getJdbcUrl() + "&prepareThreshold=0")) {
            String sessionId =
                    listRows(reader, "SHOW tidemark.session_id").getFirst().getFirst();
            executeAll(writer, INCREMENT);
            List<List<String>> statuses =
                    listRows(other, "SELECT status FROM tidemark.session_outcomes('" + sessionId + "')");

            expectFailure("K33", () -> assertThat(statuses).doesNotContain(List.of("committed")));
        }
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
