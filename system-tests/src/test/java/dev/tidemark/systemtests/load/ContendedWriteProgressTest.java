package dev.tidemark.systemtests.load;

import static dev.tidemark.core.ExpectedFailure.allowFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.executeUpdate;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static dev.tidemark.systemtests.views.ViewMetrics.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.systemtests.fixture.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes commit although other sessions keep changing what they read. */
class ContendedWriteProgressTest extends SingleNodeFixture {
    private static final int SESSION_COUNT = 512;
    private static final int CHARGE_BATCH_SIZE = 500;
    private static final int STALE_ROW_COUNT = 400_000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            INSERT INTO events DEFAULT VALUES | WHERE created_at < (SELECT max(created_at) FROM events) - interval '1 day'
            INSERT INTO events DEFAULT VALUES | WHERE extract(epoch FROM (SELECT max(created_at) FROM events) - created_at) > 86400
            UPDATE depots SET scanned_at = now() | USING depots WHERE depots.id = depot AND scanned_at - created_at > interval '1 day'
            """)
    void deleteWithMovingCutoffCommitsBesideWriters(String writerSql, String condition) throws Exception {
        createEvents();
        RepeatedStatements.startSessions(openConnections(60), Duration.ofMillis(10), _ -> writerSql);

        assertThat(executeUpdate(connection, "DELETE FROM events " + condition)).isEqualTo(STALE_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM events USING depots WHERE depots.id = depot AND extract(epoch FROM scanned_at - created_at) > 86400",
                "DELETE FROM events USING depots WHERE depots.id = depot AND extract(epoch FROM scanned_at - created_at) / 3600 > 24",
                "UPDATE events SET created_at = scanned_at FROM depots WHERE depots.id = depot"
            })
    void sweepOfUpdatedJoinedRowsCommitsBesideWriters(String sweepSql) throws Exception {
        createEvents();
        RepeatedStatements.startSessions(
                openConnections(4), Duration.ofMillis(10), _ -> "UPDATE depots SET scanned_at = now()");

        assertThat(executeUpdate(connection, sweepSql)).isEqualTo(STALE_ROW_COUNT);
    }

    @Test
    void sweepThatStoresAMaximumCommitsBesideInserts() throws Exception {
        createEvents();
        RepeatedStatements.startSessions(
                openConnections(4), Duration.ofMillis(10), _ -> "INSERT INTO events DEFAULT VALUES");

        String outcome = executeForOutcome(
                connection,
                "SET statement_timeout = '15s'",
                "UPDATE events SET created_at = (SELECT max(created_at) FROM events)");

        allowFailure("K58", () -> assertThat(outcome).isEqualTo(SUCCESS));
    }

    /** An open block stands for a request that waits at the sequencer: more rows follow its snapshot than one fold can evaluate. */
    @Test
    void writesThatReadMaximumViewCommitInOneAttempt() throws Exception {
        String insertCharges = "INSERT INTO charges (account, amount) SELECT 1, 1000 FROM generate_series(1, %d)"
                .formatted(CHARGE_BATCH_SIZE);
        executeAll(
                connection,
                "CREATE TABLE charges (id bigserial PRIMARY KEY, account int NOT NULL, amount bigint NOT NULL)",
                "CREATE TABLE payments (id bigserial PRIMARY KEY, account int NOT NULL, earlier_count bigint, charge_id bigint)",
                "CREATE MATERIALIZED VIEW paid AS SELECT account, count(*) AS payment_count FROM payments GROUP BY 1",
                "CREATE MATERIALIZED VIEW charged AS SELECT account, sum(amount) AS total, max(id) AS last_id FROM charges GROUP BY 1",
                insertCharges);
        List<Connection> sessions = openConnections(SESSION_COUNT);
        for (Connection session : sessions) {
            executeAll(session, "SET tidemark.pipeline_mode = 'atomic'", "BEGIN", """
                    INSERT INTO payments (account, earlier_count, charge_id)
                    SELECT account, coalesce(payment_count, 0), last_id FROM charged LEFT JOIN paid USING (account)
                    WHERE account = 1 AND coalesce(payment_count, 0) < total""");
        }
        executeAll(connection, Collections.nCopies(5, insertCharges).toArray(String[]::new));
        double mismatchCount = sumCounter(cluster, "tidemark_sequencer_mismatches_total");

        for (Connection session : sessions) {
            executeAll(session, "COMMIT");
        }

        assertThat(sumCounter(cluster, "tidemark_sequencer_mismatches_total")).isEqualTo(mismatchCount);
        assertThat(
                        readLong(
                                connection,
                                "SELECT count(DISTINCT earlier_count) FROM payments WHERE charge_id = (SELECT max(id) FROM charges)"))
                .isEqualTo(SESSION_COUNT);
    }

    @Test
    void writesThatReadViewWithManyMaximaCommitBesideWriters() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE prices (id int PRIMARY KEY, region int, " + listColumns("price%d int") + ")",
                "CREATE TABLE reports (region int, price int)",
                "INSERT INTO prices SELECT n, mod(n, 3), " + listColumns("n + %d") + " FROM generate_series(0, 149) n",
                "CREATE MATERIALIZED VIEW maxima AS SELECT region, " + listColumns("max(price%1$d) AS price%1$d")
                        + " FROM prices GROUP BY 1");
        RepeatedStatements.startSessions(
                openConnections(150),
                Duration.ofMillis(100),
                index -> "UPDATE prices SET " + listColumns("price%d = 1000 * random()") + " WHERE id = " + index);
        String insert = "INSERT INTO reports SELECT region, greatest(" + listColumns("price%d") + ") FROM maxima";
        List<CompletableFuture<String>> outcomes = openConnections(200).stream()
                .map(session -> CompletableFuture.supplyAsync(
                        () -> executeForOutcome(session, "SET statement_timeout = '10s'", insert, insert),
                        Thread::startVirtualThread))
                .toList();

        assertThat(outcomes.stream().map(CompletableFuture::join).distinct()).containsOnly(SUCCESS);
    }

    /** A query uses the look-ups of the view, and a write one aggregate of its small groups. Each write catches up on two more. */
    @Test
    void writeReadsTheSameExtremesAsAQuery() throws Exception {
        Random random = new Random(1);
        Connection writer = openConnections(1).getFirst();
        String selection = "SELECT * FROM extremes WHERE region IS NULL OR region <> 2";
        executeAll(
                connection,
                "SET tidemark.pipeline_mode = 'atomic'",
                "CREATE TABLE prices (id int PRIMARY KEY, region int, lane text, bid int, ask int, note text)",
                "CREATE MATERIALIZED VIEW extremes AS SELECT region, lane, max(bid) a, min(bid) b, count(*), max(ask) c,"
                        + " min(note) d FROM prices WHERE id % 7 > 0 GROUP BY region, lane",
                "CREATE TABLE reports AS " + selection);
        Supplier<String> values = () -> random.nextInt(3) == 0 ? "NULL" : "'" + random.nextInt(3) + "'";
        Supplier<String> writes = () ->
                "INSERT INTO prices VALUES (%d, %s, %s, %s, %s, %s) ON CONFLICT (id) DO UPDATE SET (region, bid, ask) = (excluded.region, excluded.bid, excluded.ask)"
                        .formatted(
                                random.nextInt(30),
                                values.get(),
                                values.get(),
                                values.get(),
                                values.get(),
                                values.get());
        String insertion = "INSERT INTO reports " + selection;
        for (int step = 0; step < 60; step++) {
            executeAll(connection, "DELETE FROM reports", "BEGIN", insertion);
            executeAll(writer, writes.get(), writes.get());
            if (executeForOutcome(connection, "COMMIT").startsWith("40001")) {
                // The number of groups has changed.
                executeAll(connection, insertion);
            }

            assertThat(readLong(
                            connection,
                            "SELECT count(*) FROM ((TABLE reports EXCEPT ALL %1$s) UNION ALL (%1$s EXCEPT ALL TABLE reports)) d"
                                    .formatted(selection)))
                    .as("differences in step %d", step)
                    .isZero();
        }
        assertThat(Queries.listRows(connection, "EXPLAIN ANALYZE " + insertion).toString())
                .doesNotContain("Limit 1");
        assertThat(Queries.listRows(connection, "EXPLAIN ANALYZE " + selection).toString())
                .contains("Limit 1");
    }

    @Test
    void sortedInsertSelectWithIdentityColumnCatchesUpWithANewFirstRow() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE sources (id int PRIMARY KEY, body text)",
                "CREATE TABLE copies (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text)",
                "INSERT INTO sources SELECT n, repeat('c', 10000) FROM generate_series(1, 36000) n",
                "SET tidemark.pipeline_mode = 'atomic'",
                "BEGIN",
                "INSERT INTO copies (body) SELECT body FROM sources ORDER BY id");
        executeAll(openConnections(1).getFirst(), "UPDATE sources SET id = 0 WHERE id = 1");

        assertThat(executeForOutcome(connection, "COMMIT")).isEqualTo(SUCCESS);
        assertThat(readLong(connection, "SELECT count(*) FROM copies")).isEqualTo(36_000);
    }

    private static String listColumns(String template) {
        return IntStream.range(0, 7).mapToObj(template::formatted).collect(Collectors.joining(", "));
    }

    private void createEvents() throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE depots (id int PRIMARY KEY, scanned_at timestamptz NOT NULL)",
                "CREATE TABLE events (id bigserial PRIMARY KEY, depot int, created_at timestamptz NOT NULL DEFAULT now())",
                "INSERT INTO depots SELECT n, now() FROM generate_series(0, 3) n",
                "INSERT INTO events DEFAULT VALUES",
                "INSERT INTO events SELECT -n, mod(n, 4), now() - interval '2 days' FROM generate_series(1, %d) n"
                        .formatted(STALE_ROW_COUNT));
    }
}
