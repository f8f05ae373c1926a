package dev.tidemark.systemtests.load;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import dev.tidemark.gateway.WireClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cached plans, large values and idle clients neither stop a node nor starve its other sessions. */
class MemoryBoundsTest extends SingleNodeFixture {
    @Test
    void cachedPlansOfOldCatalogsStopNoNode() throws Exception {
        String columns = IntStream.range(0, 1_000)
                .mapToObj(index -> "a_column_with_a_long_name_%d varchar(20)".formatted(index))
                .collect(Collectors.joining(", "));
        for (int index = 0; index < 40; index++) {
            executeAll(connection, "CREATE TABLE wide_%d (id int PRIMARY KEY, %s)".formatted(index, columns));
        }
        String join = "SELECT id FROM wide_0 JOIN wide_1 USING (id)";
        for (int round = 0; round < 200; round++) {
            addTimeout(() -> assertNodeSurvived(executeForOutcome(
                            connection, "CREATE TABLE unrelated (id int)", join, "DROP TABLE unrelated", join)))
                    .run();
        }
    }

    @Test
    void arrayToStringOfPaddedValuesStopsNoNode() throws Exception {
        String sql = "SELECT array_to_string(array_agg(n::char(8000000)), '') IS NULL FROM generate_series(1, 300) n";
        addTimeout(() -> assertNodeSurvived(executeForOutcome(connection, sql))).run();
    }

    @Test
    void concurrentSortsOfLargeRowsStopNoNode() throws Exception {
        executeAll(connection, "CREATE TABLE sizes (n int PRIMARY KEY)", "INSERT INTO sizes VALUES (1)");
        String sql = "SELECT n FROM (SELECT n, repeat('x', 3000000 + n) x FROM sizes) s ORDER BY ARRAY[%sx]"
                .formatted("x, ".repeat(9));
        assertThat(executeConcurrently(8, sql)).contains(SUCCESS);
    }

    @Test
    void insertSelectWithIdentityColumnMayExceedStatementMemory() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE sources (id int PRIMARY KEY, body text)",
                "CREATE TABLE copies (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text)",
                "INSERT INTO sources SELECT n, n || repeat('c', 10000) FROM generate_series(1, 36000) n",
                "SET tidemark.pipeline_mode = 'atomic'",
                "BEGIN",
                "INSERT INTO copies (body) SELECT body FROM sources");
        executeAll(openConnections(1).getFirst(), "UPDATE sources SET body = 'changed' WHERE id % 1000 = 0");
        executeAll(connection, "COMMIT");
        assertThat(readLong(connection, "SELECT count(*) FROM copies")).isEqualTo(36_000);
        assertThat(readLong(connection, "SELECT count(*) FROM copies WHERE body = 'changed'"))
                .isEqualTo(36);
    }

    /** The decoded elements of all rows exceed the heap, although their encodings have 48 MB. */
    @Test
    void retainedRowsDoNotKeepTheirDecodedArrays() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE words (id int PRIMARY KEY, letters text[])",
                "INSERT INTO words SELECT n, string_to_array(repeat('x', 100000), NULL) FROM generate_series(1, 160) n");
        String sql = """
                SELECT count(*) FROM (
                    SELECT letters FROM (SELECT * FROM words LIMIT 1000) a ORDER BY letters[id], id LIMIT 160) b
                WHERE letters[1] = 'x'""";
        assertThat(readLong(connection, sql)).isEqualTo(160);
    }

    /** The decoded arrays of the three transactions exceed the heap, although their messages have 42 MB. */
    @Test
    void transactionsDoNotKeepTheirDecodedArrays() throws Exception {
        executeAll(
                connection, "CREATE TABLE words (id int PRIMARY KEY, word text)", "INSERT INTO words VALUES (1, 'y')");
        String letters = "x,".repeat(100_000);
        for (String sql : List.of(
                "SELECT word = ANY(?::text[]) FROM words WHERE id = 1",
                "SELECT id FROM words WHERE word = ANY(string_to_array(?, ','))",
                "UPDATE words SET word = (?::text[])[id] WHERE id = 1")) {
            Connection session = openConnections(1).getFirst();
            executeAll(session, "SET tidemark.pipeline_mode = 'atomic'", "BEGIN");
            try (PreparedStatement statement = session.prepareStatement(sql)) {
                for (int index = 0; index < 70; index++) {
                    statement.setObject(1, "{" + letters + index + "}", Types.OTHER);
                    assertThatCode(statement::execute).as(sql).doesNotThrowAnyException();
                }
            }
        }
    }

    @Test
    void arrayParameterCountsBeforeItIsParsed() {
        try (WireClient client = WireClient.connect(cluster.getSqlPort(1))) {
            client.addParse("", "SELECT cardinality($1::text[])").addBind("", "", "{" + "x,".repeat(20_000_000) + "x}");
            assertThat(client.sync()).contains("E(53200)");
        }
    }

    /** The transaction keeps each failed write to validate its error: a duplicate key, or a NULL in a text of its own. */
    @ParameterizedTest
    @ValueSource(strings = {"1", "NULL"})
    void failedWritesCountTowardTheLimitOfTheirSession(String key) throws Exception {
        executeAll(connection, "CREATE TABLE sizes (id int PRIMARY KEY, n int)", "INSERT INTO sizes VALUES (1, 0)");
        try (WireClient client = WireClient.connect(cluster.getSqlPort(1))) {
            String transcript = client.runQuery("BEGIN; SAVEPOINT attempt");
            for (int index = 0; index < 40 && !transcript.contains("E(54000)"); index++) {
                transcript = client.addStatements("ROLLBACK TO attempt")
                        .addParse("", "INSERT INTO sizes AS s%d VALUES (%s, length($1::text))".formatted(index, key))
                        .addBind("", "", "x".repeat(5_000_000))
                        .addExecute("", 0)
                        .sync();
            }
            assertThat(transcript).contains("E(54000)");
            assertThat(client.runQuery("ROLLBACK TO attempt; INSERT INTO sizes VALUES (2, 0); COMMIT"))
                    .endsWith("C(COMMIT) Z(I)");
        }
    }

    /** The texts together exceed the limit of a session. The retained ones count until the transaction ends. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT missing%d, '%s' FROM sizes",
                "SELECT id AS c%d /* %s */ FROM sizes",
                "SELECT id AS c%d /* %s */ FROM sizes WHERE id = 1"
            })
    void transactionDoesNotRetainAllTextsOfItsQueries(String template) throws Exception {
        executeAll(connection, "CREATE TABLE sizes (id int PRIMARY KEY)", "BEGIN", "SAVEPOINT attempt");
        for (int index = 0; index < 60; index++) {
            assertThat(executeForOutcome(connection, template.formatted(index, "x".repeat(3_000_000))))
                    .containsAnyOf(SUCCESS, "42703");
            executeAll(connection, "ROLLBACK TO attempt");
        }
        assertThat(readUsedMemoryBytes()).isGreaterThan(18_000_000);
        executeAll(connection, "INSERT INTO sizes VALUES (1)", "COMMIT");
        await().atMost(Duration.ofSeconds(30)).until(() -> readUsedMemoryBytes() < 5_000_000);
    }

    /** Each plan has a short encoding and 200 expressions. */
    @ParameterizedTest
    @ValueSource(strings = {"", "WHERE id = 1"})
    void distinctPlansOfQueriesCountUntilTheirTransactionEnds(String clause) throws Exception {
        executeAll(connection, "CREATE TABLE sizes (id int PRIMARY KEY)", "BEGIN");
        for (int index = 0; index < 1_000; index++) {
            executeAll(connection, "SELECT id AS c%d%s FROM sizes %s".formatted(index, ", -id".repeat(100), clause));
        }
        assertThat(readUsedMemoryBytes()).isGreaterThan(12_000_000);
        executeAll(connection, "COMMIT");
        await().atMost(Duration.ofSeconds(30)).until(() -> readUsedMemoryBytes() < 5_000_000);
    }

    /** The messages and the parser's copies of them together exceed the heap. */
    @Test
    void transactionDoesNotRetainTheBuffersOfItsCopies() throws Exception {
        executeAll(connection, "CREATE TABLE sizes (id int PRIMARY KEY)");
        String padding = " ".repeat(3_000_000);
        try (WireClient client = WireClient.connect(cluster.getSqlPort(1))) {
            client.runQuery("BEGIN");
            for (int index = 0; index < 200; index++) {
                client.addStatements("COPY sizes FROM STDIN").addCopyData(padding + index + "\n");
                assertThat(client.addMessage('c').sync()).endsWith("C(COPY 1) Z(T)");
            }
            assertThat(client.runQuery("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
        }
    }

    @Test
    void parseTreeOfAStatementThatFailsToPlanCounts() throws Exception {
        executeAll(connection, "BEGIN", "SAVEPOINT attempt");
        String sql = "INSERT INTO missing VALUES (1)" + ",(1)".repeat(50_000);
        assertThat(executeForOutcome(connection, sql)).contains("42P01");
        executeAll(connection, "ROLLBACK TO attempt");
        assertThat(readUsedMemoryBytes()).isGreaterThan(10L * sql.length());
        executeAll(connection, "COMMIT");
    }

    /** Each result is read completely when its cursor is declared, and together they exceed the pool. */
    @Test
    void idleCursorsOfCompleteResultsYieldToOtherStatements() throws Exception {
        String declaration = "DECLARE wide CURSOR FOR SELECT repeat(n::text, 40000000) FROM generate_series(1, 1) n";
        List<Connection> sessions = openConnections(7);
        executeAll(sessions.removeFirst(), "BEGIN", declaration);
        assertThat(readUsedMemoryBytes()).isGreaterThan(40_000_000);
        for (Connection session : sessions) {
            assertThat(executeForOutcome(session, "BEGIN", declaration, "FETCH 1 FROM wide"))
                    .isEqualTo(SUCCESS);
        }
    }

    /** The idle session holds more than the share of open transactions. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DECLARE wide%d CURSOR FOR SELECT repeat(n::text, 2000000) FROM generate_series(1, 1) n",
                "INSERT INTO drafts SELECT %d * 20000 + n, md5(n::text) FROM generate_series(1, 20000) n"
            })
    void idleSessionCausesNoConflictOnUnreadRows(String idleStatement) throws Exception {
        executeAll(
                connection,
                "CREATE TABLE drafts (id int PRIMARY KEY, body text)",
                "CREATE TABLE pages (id int PRIMARY KEY)",
                "INSERT INTO pages SELECT generate_series(1, 3000)");
        List<Connection> sessions = openConnections(2);
        executeAll(sessions.getFirst(), "BEGIN");
        for (int index = 0; index < 60 && readUsedMemoryBytes() < 95 << 20; index++) {
            executeAll(sessions.getFirst(), idleStatement.formatted(index));
        }
        executeAll(connection, "BEGIN");
        for (int id = 1; id < 1_500; id++) {
            executeAll(connection, "SELECT id FROM pages WHERE id = " + id);
        }
        executeAll(sessions.getLast(), "DELETE FROM pages WHERE id = 2999");
        assertThat(executeForOutcome(connection, "INSERT INTO drafts VALUES (-1, '')", "COMMIT"))
                .isEqualTo(SUCCESS);
    }

    /** Each cursor keeps the transaction's changes as they were when it was declared. */
    @Test
    void changesThatOnlyCursorsKeepAreCounted() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE items (id int PRIMARY KEY)",
                "CREATE TABLE drafts (id int PRIMARY KEY)",
                "INSERT INTO items SELECT generate_series(1, 5000)",
                "BEGIN",
                "INSERT INTO drafts SELECT generate_series(1, 100000)");
        double startBytes = readUsedMemoryBytes();
        for (int index = 1; index <= 10; index++) {
            executeAll(
                    connection,
                    "DECLARE c%d CURSOR FOR SELECT id FROM items".formatted(index),
                    "INSERT INTO drafts VALUES (-%d)".formatted(index));
        }
        assertThat(readUsedMemoryBytes() - startBytes).isGreaterThan(50 << 20);
        executeAll(connection, "CLOSE ALL");
        assertThat(readUsedMemoryBytes() - startBytes).isLessThan(5 << 20);
    }

    /** The encoded keys of all constraints exceed the heap. The timeout only shortens the staging that follows. */
    @Test
    void skippingConflictsOfManyConstraintsStopsNoNode() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE codes (id int, body text, %s)"
                        .formatted(IntStream.range(0, 30)
                                .mapToObj("c%1$d int DEFAULT 0, UNIQUE (id, body, c%1$d)"::formatted)
                                .collect(Collectors.joining(", "))));
        String sql =
                "INSERT INTO codes SELECT n, repeat('x', 2000) FROM generate_series(1, 15000) n ON CONFLICT DO NOTHING";
        String outcome = executeForOutcome(connection, "SET statement_timeout = '10s'", sql);
        assertNodeSurvived(outcome.startsWith("57014") ? executeForOutcome(connection, "SELECT 1") : outcome);
    }

    /** A driver parses a text without a name before it prepares it, and both statements share one plan. */
    @Test
    void preparedStatementsCountTheirExpandedPlans() throws Exception {
        String columns =
                IntStream.range(0, 1_500).mapToObj("c%d int"::formatted).collect(Collectors.joining(", "));
        executeAll(connection, "CREATE TABLE wide (%s)".formatted(columns));
        try (WireClient client = WireClient.connect(cluster.getSqlPort(1))) {
            String transcript = "";
            for (int index = 0; index < 1_000 && !transcript.contains("E("); index++) {
                String sql = "SELECT *, c0 + 1 FROM wide t" + index;
                transcript = client.addParse("", sql).addParse("s" + index, sql).sync();
            }
            assertThat(transcript).contains("E(54000)");
        }
    }

    /** The node reserves twice the announced length of each message, which is most of its pool in all. */
    @Test
    void incompleteMessagesYieldToOtherStatements() throws Exception {
        List<WireClient> stalledClients = new ArrayList<>();
        try {
            for (int index = 0; index < 5; index++) {
                stalledClients.add(WireClient.connect(cluster.getSqlPort(1))
                        .addBytes(new byte[] {'Q'})
                        .addBytes(Ints.toByteArray(20 << 20))
                        .send());
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> readUsedMemoryBytes() >= 200 << 20);
            assertThat(executeForOutcome(
                            connection, "SELECT length(repeat(n::text, 60000000)) FROM generate_series(1, 1) n"))
                    .isEqualTo(SUCCESS);
        } finally {
            stalledClients.forEach(WireClient::close);
        }
    }

    @Test
    void smallQueryDoesNotWaitForEachQueuedClientThatDoesNotRead() throws Exception {
        assertThat(executeBehindStalledClients("SELECT repeat('y', 1000000)")).isEqualTo(SUCCESS);
    }

    /** There are more readers than permits for large results, so the later ones need those of idle sessions. */
    @Test
    void idleCursorsYieldToOtherQueries() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE items (id int PRIMARY KEY)",
                "INSERT INTO items SELECT generate_series(1, 20000)");
        List<Connection> readers = openConnections(48);
        addTimeout(() -> {
                    for (Connection reader : readers) {
                        assertThat(executeForOutcome(
                                        reader,
                                        "BEGIN",
                                        "DECLARE scan CURSOR FOR SELECT id FROM items",
                                        "FETCH 10 FROM scan"))
                                .as("a query beside %d idle cursors", readers.indexOf(reader))
                                .isEqualTo(SUCCESS);
                    }
                })
                .run();
    }

    @Test
    void disconnectsLeaveUsedMemoryNonNegative() throws Exception {
        int sqlPort = cluster.getSqlPort(1);
        for (int round = 0; round < 12; round++) {
            List<Thread> clients = IntStream.range(0, 6)
                    .mapToObj(_ -> Thread.ofPlatform().daemon().start(() -> disconnectWithMessagesInFlight(sqlPort)))
                    .toList();
            for (Thread client : clients) {
                client.join();
            }
            Thread.sleep(Duration.ofMillis(300));
            assertThat(readUsedMemoryBytes())
                    .as("used bytes of the memory pool")
                    .isNotNegative();
        }
    }

    private static void disconnectWithMessagesInFlight(int sqlPort) {
        String parameter = "d".repeat(400_000);
        for (int index = 0; index < 60; index++) {
            try (WireClient client = WireClient.connect(sqlPort)) {
                for (int pipeline = 0; pipeline < 2; pipeline++) {
                    client.addParse("", "SELECT $1::text")
                            .addBind("", "", parameter)
                            .addExecute("", 0)
                            .addMessage('S');
                }
                client.send();
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos() * index / 60);
            }
        }
    }
}
