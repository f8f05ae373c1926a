package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes commit although other sessions keep changing what they read. */
class ContendedWriteProgressTest extends SingleNodeFixture {
    private static final int MAX_SLOWDOWN = 10;
    private static final int ACCOUNT_COUNT = 3;
    private static final int STALE_ROW_COUNT = 400_000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            INSERT INTO events DEFAULT VALUES | WHERE created_at < (SELECT max(created_at) FROM events) - interval '1 day'
            UPDATE depots SET scanned_at = now() | USING depots WHERE depots.id = depot AND scanned_at - created_at > interval '1 day'
            """)
    void deleteWithMovingCutoffCommitsBesideWriters(String writerSql, String condition) throws Exception {
        executeAll(
                connection,
                "CREATE TABLE depots (id int PRIMARY KEY, scanned_at timestamptz NOT NULL)",
                "CREATE TABLE events (id bigserial PRIMARY KEY, depot int, created_at timestamptz NOT NULL DEFAULT now())",
                "INSERT INTO depots SELECT n, now() FROM generate_series(0, 3) n",
                "INSERT INTO events DEFAULT VALUES",
                "INSERT INTO events SELECT -n, mod(n, 4), now() - interval '2 days' FROM generate_series(1, %d) n"
                        .formatted(STALE_ROW_COUNT));
        RepeatedStatements.startSessions(openConnections(60), Duration.ofMillis(10), _ -> writerSql);

        assertThat(executeUpdate(connection, "DELETE FROM events " + condition)).isEqualTo(STALE_ROW_COUNT);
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
        assertThat(paymentCount)
                .as("commits that read max(), compared with %d that read count()", baselineCount)
                .isGreaterThanOrEqualTo(baselineCount / MAX_SLOWDOWN);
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
