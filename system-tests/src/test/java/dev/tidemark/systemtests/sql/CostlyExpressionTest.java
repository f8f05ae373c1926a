package dev.tidemark.systemtests.sql;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Expressions that exhaust the stack or their time. Each test has its own node, because compiled code needs less stack. */
class CostlyExpressionTest {
    /** Matching this pattern can overflow the stack. */
    private static final String DEEP_PATTERN = "(b?){250}".repeat(12);

    private TestCluster cluster;
    private Connection client;

    @BeforeEach
    void startNode() throws Exception {
        cluster = TestCluster.start(1);
        client = cluster.connect();
    }

    @AfterEach
    void stopNode() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void stackOverflowInASmallWriteKeepsTheSession() throws Exception {
        executeAll(client, "CREATE TABLE filters (sample text, pattern text, CHECK (sample ~ pattern))");
        SQLException failure = catchThrowableOfType(
                SQLException.class,
                () -> executeAll(client, "INSERT INTO filters VALUES ('b', '" + DEEP_PATTERN + "')"));

        assertThat(failure == null ? null : failure.getSQLState()).isIn(null, "54001");
        assertThat(readLong(client, "SELECT count(*) FROM filters")).isEqualTo(failure == null ? 1 : 0);
    }

    @Test
    void joinViewIsReadableOnceARowThatOverflowsTheStackIsCorrected() throws Exception {
        executeAll(
                client,
                "CREATE TABLE docks (id int PRIMARY KEY, name text)",
                "CREATE TABLE crates (id int PRIMARY KEY, dock_id int, mark text)",
                "INSERT INTO docks VALUES (1, 'b')",
                "INSERT INTO crates SELECT n, 1, '2' FROM generate_series(1, 100) n",
                "CREATE MATERIALIZED VIEW misses AS SELECT dock_id, count(*) FROM crates JOIN docks ON docks.id = dock_id WHERE name !~ mark GROUP BY 1");

        for (int round = 0; round < 3; round++) {
            // The view's hidden table is built meanwhile.
            Thread.sleep(Duration.ofSeconds(3));
            executeAll(
                    client,
                    "UPDATE crates SET mark = '" + DEEP_PATTERN + "' WHERE id = 3",
                    "UPDATE crates SET mark = '2' WHERE id = 3");
            assertThat(readLong(client, "SELECT count FROM misses")).isEqualTo(100);
        }
    }

    @Test
    void longCallsObeyTheTimeout() throws Exception {
        executeAll(client, "SET statement_timeout = '1s'");
        client.setNetworkTimeout(Runnable::run, 6_000);

        for (String call : List.of(
                "regexp_replace(repeat('b', 50000 * n), 'b.*c|b', '', 'g')",
                "repeat('a', 10000000 * n) ~ '(?:a{1,200}){4}[bc]'",
                "strpos(repeat('a', 4000000 * n), repeat('a', 2000000) || 'b')")) {
            assertThatThrownBy(() -> executeAll(client, "SELECT " + call + " FROM generate_series(1, 1) n"))
                    .as(call)
                    .hasFieldOrPropertyWithValue("SQLState", "57014");
        }
    }

    /** Each array is the single row of a join's input, so one join key has all pairs. */
    @Test
    void costlyJoinConditionObeysTheTimeout() throws Exception {
        executeAll(
                client,
                "CREATE TABLE crates (id int PRIMARY KEY, code int)",
                "INSERT INTO crates SELECT n, -n FROM generate_series(1, 100000) n",
                "SET statement_timeout = '1s'");
        client.setNetworkTimeout(Runnable::run, 20_000);

        for (String statement : List.of(
                "SELECT id FROM crates WHERE code <> ALL (ARRAY(SELECT id FROM crates))",
                "DELETE FROM crates WHERE array_position(ARRAY(SELECT id FROM crates), code) > 0")) {
            assertThatThrownBy(() -> executeAll(client, statement))
                    .as(statement)
                    .hasFieldOrPropertyWithValue("SQLState", "57014");
        }
    }

    @Test
    void jsonbKeysAreLookedUpWithinTheTimeout() throws Exception {
        client.setNetworkTimeout(Runnable::run, 30_000);

        assertThat(readLong(client, """
                SELECT jsonb_array_length(document - keys) + (jsonb_exists_any(document, keys))::int
                FROM (SELECT jsonb_agg('a' || n) AS document, array_agg('b' || n) AS keys FROM generate_series(1, 100000) n) lists""")).isEqualTo(100_000);
    }

    @Test
    void longBracketExpressionIsCompiledWithinTheTimeout() throws Exception {
        client.setNetworkTimeout(Runnable::run, 60_000);

        assertThat(readLong(client, """
                SELECT count(*) FROM generate_series(70000, 470000, 10001) code,
                    (SELECT string_agg(chr(n), '' ORDER BY n) AS members FROM generate_series(70000, 470000, 2) n) even
                WHERE (chr(code) ~ ('[' || members || ']')) = (code % 2 = 0)
                    AND (chr(code) ~ ('[^' || left(members, 20000) || ']')) = (code % 2 = 1 OR code >= 110000)""")).isEqualTo(40);
    }

    @Test
    void workerStopsEvaluatingTheRowOfACancelledRead() throws Exception {
        ProcessHandle node = ProcessHandle.of(Objects.requireNonNull(
                        cluster.describeNodes().getFirst().pid()))
                .orElseThrow();
        Supplier<Duration> readCpuTime = () -> node.info().totalCpuDuration().orElseThrow();
        executeAll(
                client,
                "CREATE TABLE notes (id int PRIMARY KEY, body text)",
                "INSERT INTO notes VALUES (1, repeat('a', 3000000))",
                "SET statement_timeout = '1s'");
        assertThatThrownBy(() -> executeAll(client, "SELECT id FROM notes WHERE regexp_count(body, 'a.*c|a') = 0"))
                .hasFieldOrPropertyWithValue("SQLState", "57014");

        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            Duration startCpuTime = readCpuTime.get();
            Thread.sleep(Duration.ofSeconds(2));
            assertThat(readCpuTime.get().minus(startCpuTime)).isLessThan(Duration.ofSeconds(1));
        });
    }
}
