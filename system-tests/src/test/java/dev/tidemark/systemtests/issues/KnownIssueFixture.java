package dev.tidemark.systemtests.issues;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** The tests of a subclass share one node. Each test has two sessions of its own, in atomic mode. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class KnownIssueFixture {
    static final String SUCCESS = "00000";

    @AutoClose
    TestCluster cluster;

    Connection client;
    Connection otherClient;

    private final String[] settings;

    KnownIssueFixture(String... settings) {
        this.settings = settings;
    }

    @BeforeAll
    final void startNode() throws Exception {
        cluster = TestCluster.start(1, settings);
    }

    @BeforeEach
    final void openSessions() throws SQLException {
        client = openSession();
        otherClient = openSession();
    }

    @AfterEach
    final void closeSessions() throws SQLException {
        client.close();
        otherClient.close();
    }

    final Connection openSession() throws SQLException {
        Connection session = cluster.connect();
        executeAll(session, "SET tidemark.pipeline_mode = 'atomic'");
        return session;
    }

    /** Returns the SQLSTATE of the first statement that fails, or {@link #SUCCESS}. */
    static String executeForSqlState(Connection session, String... statements) {
        try {
            executeAll(session, statements);
            return SUCCESS;
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }

    static void assertSuccess(Connection session, String... statements) {
        assertThatCode(() -> executeAll(session, statements)).doesNotThrowAnyException();
    }

    /** Counts the running statements that start with {@code prefix} and meet {@code condition}. */
    final long countStatements(String prefix, String condition) throws SQLException {
        return readLong(
                otherClient,
                "SELECT count(*) FROM tidemark.statements WHERE statement LIKE '%s%%' AND %s"
                        .formatted(prefix, condition));
    }
}
