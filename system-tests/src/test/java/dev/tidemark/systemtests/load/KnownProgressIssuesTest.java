package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs in which a statement starves, or ignores its timeout. */
class KnownProgressIssuesTest extends SingleNodeFixture {
    private static final int MAX_SLOWDOWN = 10;
    private static final int MIN_TIMEOUT_MILLIS = 8_000;
    private static final int MAX_TIMEOUT_MILLIS = 30_000;
    private static final int ACCOUNT_COUNT = 3;

    @Test
    void deleteRelativeToMaximumCommitsBesideWriters() throws Exception {
        String insert = "INSERT INTO events SELECT -n, now() - interval '2 days' FROM generate_series(1, 400000) n";
        String delete = "DELETE FROM events WHERE created_at < (SELECT max(created_at) FROM events) - interval '1 day'";
        executeAll(
                connection,
                "CREATE TABLE events (id bigserial PRIMARY KEY, created_at timestamptz NOT NULL DEFAULT now())",
                "INSERT INTO events DEFAULT VALUES",
                insert);
        Duration baseline = measureDuration(delete);
        executeAll(connection, insert);
        RepeatedStatements.startSessions(
                openConnections(60), Duration.ofMillis(10), _ -> "INSERT INTO events DEFAULT VALUES");
        allowFailure("K58", addTimeout(() -> assertCompletesUnderLoad(delete, baseline)));
    }

    @Test
    void writesThatReadMaximumViewKeepTheirThroughput() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE charges (id bigserial PRIMARY KEY, account int NOT NULL, amount bigint NOT NULL)",
                "CREATE TABLE payments (id bigserial PRIMARY KEY, account int NOT NULL, amount bigint NOT NULL, marker bigint)",
                "CREATE MATERIALIZED VIEW paid AS SELECT account, sum(amount) AS total FROM payments GROUP BY 1",
                "CREATE MATERIALIZED VIEW with_count AS SELECT account, sum(amount) AS total, count(*) AS marker FROM charges GROUP BY 1",
                "CREATE MATERIALIZED VIEW with_max AS SELECT account, sum(amount) AS total, max(id) AS marker FROM charges GROUP BY 1");
        String ingest = IntStream.range(0, 240)
                .mapToObj(index -> "(%d, 1000000000)".formatted(index % ACCOUNT_COUNT))
                .collect(Collectors.joining(", ", "INSERT INTO charges (account, amount) VALUES ", ""));
        executeAll(connection, ingest);
        List<Connection> sessions = openConnections(510);
        RepeatedStatements.startSessions(openConnections(12), Duration.ofMillis(30), _ -> ingest);
        long baselineCount = countPayments(sessions, "with_count", Duration.ofSeconds(7));
        long paymentCount = countPayments(sessions, "with_max", Duration.ofSeconds(10));
        allowFailure(
                "K59",
                () -> assertThat(paymentCount)
                        .as("commits that read max(), compared with %d that read count()", baselineCount)
                        .isGreaterThanOrEqualTo(baselineCount / MAX_SLOWDOWN));
    }

    @Test
    void uniqueIndexIsCreatedBesideUnrelatedDdl() throws Exception {
        String createIndex = "CREATE UNIQUE INDEX parcels_code ON parcels (code)";
        executeAll(
                connection,
                "CREATE TABLE parcels (id int PRIMARY KEY, code int)",
                "INSERT INTO parcels SELECT n, -n FROM generate_series(1, 200000) n");
        Duration baseline = measureDuration(createIndex);
        executeAll(connection, "DROP INDEX parcels_code");
        RepeatedStatements.startSessions(
                openConnections(1),
                Duration.ofMillis(20),
                _ -> "CREATE TABLE unrelated (id int); DROP TABLE unrelated");
        allowFailure("K60", addTimeout(() -> assertCompletesUnderLoad(createIndex, baseline)));
    }

    @Test
    void regularExpressionMatchObeysStatementTimeout() throws Exception {
        String sql = "SELECT repeat('a', 10000000 * n) ~ '(?:a{1,200}){4}[bc]' FROM generate_series(1, 1) n";
        executeAll(connection, "SET statement_timeout = '1s'");
        allowFailure("K74", () -> {
            String outcome = assertTimeoutPreemptively(
                    Duration.ofSeconds(6),
                    () -> executeForOutcome(connection, sql),
                    "no response with statement_timeout = 1s");
            assertThat(outcome).matches("(?s)" + SUCCESS + "|57014.*");
        });
    }

    /** There are more readers than permits for large results, so the later ones need those of idle sessions. */
    @Test
    void idleCursorsYieldToOtherQueries() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE items (id int PRIMARY KEY)",
                "INSERT INTO items SELECT generate_series(1, 20000)");
        List<Connection> readers = openConnections(48);
        expectFailure("K75", addTimeout(() -> {
            for (Connection reader : readers) {
                assertThat(executeForOutcome(
                                reader, "BEGIN", "DECLARE scan CURSOR FOR SELECT id FROM items", "FETCH 10 FROM scan"))
                        .as("a query beside %d idle cursors", readers.indexOf(reader))
                        .isEqualTo(SUCCESS);
            }
        }));
    }

    private Duration measureDuration(String sql) throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        executeAll(connection, sql);
        return stopwatch.elapsed();
    }

    private void assertCompletesUnderLoad(String sql, Duration baseline) {
        int timeoutMillis = Math.clamp(MAX_SLOWDOWN * baseline.toMillis(), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        assertThat(executeForOutcome(connection, "SET statement_timeout = " + timeoutMillis, sql))
                .as("a statement that takes %d ms alone, with a timeout of %d ms", baseline.toMillis(), timeoutMillis)
                .isEqualTo(SUCCESS);
    }

    /** Returns the commits of three seconds that follow {@code warmUp}. */
    private static long countPayments(List<Connection> sessions, String viewName, Duration warmUp)
            throws InterruptedException {
        RepeatedStatements payments = RepeatedStatements.startSessions(
                sessions, Duration.ZERO, index -> """
                INSERT INTO payments (account, amount, marker)
                SELECT account, least(100, charged.total - coalesce(paid.total, 0)), marker
                FROM %s charged LEFT JOIN paid USING (account)
                WHERE account = %d AND coalesce(paid.total, 0) < charged.total""".formatted(viewName, index % ACCOUNT_COUNT));
        Thread.sleep(warmUp);
        long commitCount = payments.countSuccesses(Duration.ofSeconds(3));
        payments.stopSessions();
        return commitCount;
    }
}
