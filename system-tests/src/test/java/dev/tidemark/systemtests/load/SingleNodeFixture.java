package dev.tidemark.systemtests.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.tidemark.core.ExpectedFailure;
import dev.tidemark.gateway.WireClient;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test its own node, which the test may stop or leave busy. */
abstract class SingleNodeFixture {
    static final String SUCCESS = "success";

    private static final int SOCKET_TIMEOUT_SECONDS = 180;
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(60);

    private static final String USED_MEMORY_METRIC = "tidemark_gateway_admission_used{resource=\"memory bytes\"} ";
    private static final String READ_TIMEOUT_PATTERN = "57P03 .*the read timed out.* this worker";
    private static final int METRICS_TIMEOUT_MILLIS = 30_000;

    TestCluster cluster;
    Connection connection;

    private final List<Connection> connections = new ArrayList<>();

    @BeforeEach
    void startNode() throws IOException, GeneralSecurityException, SQLException {
        cluster = TestCluster.start(1);
        connection = openConnections(1).getFirst();
    }

    /** Kills the node first, which ends the statements that still run. */
    @AfterEach
    void stopNode() throws IOException, SQLException {
        cluster.close();
        for (Connection opened : connections) {
            opened.abort(Runnable::run);
        }
    }

    /** The connections are closed after the test. */
    List<Connection> openConnections(int count) throws SQLException {
        String url = cluster.getJdbcUrl() + "&socketTimeout=" + SOCKET_TIMEOUT_SECONDS;
        List<Connection> opened = new ArrayList<>();
        while (opened.size() < count) {
            opened.add(DriverManager.getConnection(url));
            connections.add(opened.getLast());
        }
        return opened;
    }

    /** Returns {@link #SUCCESS}, or the SQLSTATE and the message of the first error. */
    static String executeForOutcome(Connection session, String... statements) {
        try {
            Queries.executeAll(session, statements);
            return SUCCESS;
        } catch (SQLException error) {
            return error.getSQLState() + " " + error.getMessage();
        }
    }

    /** A statement may succeed, or be refused for lack of resources (class 53) or past a limit (class 54). */
    void assertNodeSurvived(String outcome) throws IOException {
        if (!outcome.equals(SUCCESS)) {
            assertThat(Files.readAllLines(
                            cluster.getLocalCluster().getNode(1).getLogFile(), StandardCharsets.ISO_8859_1))
                    .filteredOn(line -> line.contains("OutOfMemoryError"))
                    .as("the node's log after %s", outcome)
                    .isEmpty();
            assertThat(outcome).matches("(?s)5[34].*");
        }
    }

    /**
     * Returns the outcomes of the concurrent executions, and fails if the node has stopped. A statement whose reads timed out behind the
     * others runs again alone for that check.
     */
    List<String> executeConcurrently(int sessionCount, String sql) throws Exception {
        List<Callable<String>> statements = openConnections(sessionCount).stream()
                .<Callable<String>>map(session -> () -> executeForOutcome(session, sql))
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<String> outcomes = threads.invokeAll(statements).stream()
                    .map(Future::resultNow)
                    .toList();
            for (String outcome : outcomes) {
                assertNodeSurvived(
                        outcome.matches(READ_TIMEOUT_PATTERN) ? executeForOutcome(connection, sql) : outcome);
            }
            return outcomes;
        }
    }

    /** Only a few of the large results fit at once, and each holds its memory for 3 s. */
    String executeBehindStalledClients(String query) throws SQLException {
        List<WireClient> stalledClients = new ArrayList<>();
        try {
            Queries.executeAll(connection, "SET statement_timeout = '4s'");
            while (stalledClients.size() < 40) {
                stalledClients.add(WireClient.connect(cluster.getSqlPort(1))
                        .addMessage('Q', "SELECT repeat('x', 30000000)")
                        .send());
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> readUsedMemoryBytes() >= 50 << 20);
            return executeForOutcome(connection, query);
        } finally {
            stalledClients.forEach(WireClient::close);
        }
    }

    double readUsedMemoryBytes() {
        int httpPort = cluster.getSqlPort(1) + 2;
        try {
            URLConnection request = URI.create("http://127.0.0.1:" + httpPort + "/metrics")
                    .toURL()
                    .openConnection();
            request.setReadTimeout(METRICS_TIMEOUT_MILLIS);
            try (InputStream response = request.getInputStream()) {
                return new String(response.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.startsWith(USED_MEMORY_METRIC))
                        .mapToDouble(line -> Double.parseDouble(line.substring(USED_MEMORY_METRIC.length())))
                        .findFirst()
                        .orElseThrow();
            }
        } catch (IOException error) {
            throw new AssertionError("the node does not serve its metrics", error);
        }
    }

    /** Returns a check that also fails if {@code check} exceeds {@link #CHECK_TIMEOUT}. */
    static ExpectedFailure.Check addTimeout(ExpectedFailure.Check check) {
        return () -> assertTimeoutPreemptively(CHECK_TIMEOUT, check::run);
    }
}
