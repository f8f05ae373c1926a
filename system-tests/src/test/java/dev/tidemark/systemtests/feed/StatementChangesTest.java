package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The changes that a transaction's net changes do not show: those of rows that it inserts and deletes, and those beside a rewrite. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StatementChangesTest {
    private static final String[] SETUP = {
        "CREATE TABLE outbox (id int PRIMARY KEY, payload text)",
        "CREATE TABLE parts (event_id int REFERENCES outbox ON DELETE CASCADE, name text)",
        "CREATE TABLE unpublished (id serial)",
        "ALTER TABLE outbox REPLICA IDENTITY FULL",
        "ALTER TABLE parts REPLICA IDENTITY FULL",
        "CREATE PUBLICATION events FOR TABLE outbox, parts",
        "SELECT pg_create_logical_replication_slot('events', 'pgoutput')"
    };

    /** It changes too many rows for one commit request. */
    private static final String STAGED_WRITE = "INSERT INTO unpublished SELECT generate_series(1, 9000)";

    private static final String LAST_WRITE = "INSERT INTO outbox (id) VALUES ('-1')";

    /** Each element is a transaction, whose changes PostgreSQL sends in the same order. */
    private static final List<String> OUTBOX_SCRIPT = List.of(
            "INSERT INTO outbox VALUES (1, 'a'); DELETE FROM outbox WHERE id = 1",
            "INSERT INTO outbox VALUES (9, 'a'), (2, 'b'), (5, 'c'); DELETE FROM outbox WHERE id = 2;"
                    + " DELETE FROM outbox WHERE id = 9; DELETE FROM outbox",
            "INSERT INTO outbox VALUES (1, 'a'); UPDATE outbox SET payload = 'b'; DELETE FROM outbox;"
                    + " INSERT INTO outbox VALUES (1, 'a'); DELETE FROM outbox; INSERT INTO outbox VALUES (1, 'kept')",
            "DELETE FROM outbox; INSERT INTO outbox VALUES (1, 'd'); DELETE FROM outbox",
            "INSERT INTO outbox VALUES (1, 'a'); SAVEPOINT s; INSERT INTO outbox VALUES (2, 'undone'); DELETE FROM outbox;"
                    + " ROLLBACK TO s; DELETE FROM outbox",
            "INSERT INTO outbox VALUES (1, 'a'); INSERT INTO parts VALUES (1, 'cascaded'); DELETE FROM parts; DELETE FROM outbox",
            "INSERT INTO outbox VALUES (1, 'a'); ALTER TABLE outbox ADD topic text DEFAULT 't'; ALTER TABLE outbox DROP topic;"
                    + " DELETE FROM outbox",
            "ALTER PUBLICATION events DROP TABLE outbox; INSERT INTO outbox VALUES (7, 'parent')",
            "WITH part AS (INSERT INTO parts VALUES (7, 'own cascade')) DELETE FROM outbox WHERE id = 7",
            "ALTER PUBLICATION events ADD TABLE outbox",
            "INSERT INTO unpublished VALUES (0); DELETE FROM unpublished WHERE id = 0");

    private static final List<String> REWRITE_SCRIPT = List.of(
            "INSERT INTO outbox VALUES (1, '10')",
            "INSERT INTO outbox VALUES (2, '20')",
            "ALTER TABLE outbox ALTER payload TYPE int USING payload::int",
            "UPDATE outbox SET payload = 11 WHERE id = 1",
            "INSERT INTO outbox VALUES (3, 30); ALTER TABLE outbox ALTER payload TYPE numeric(5, 1);"
                    + " UPDATE outbox SET payload = 30.5 WHERE id = 3; DELETE FROM outbox WHERE id = 2;"
                    + " INSERT INTO outbox VALUES (4, 4); DELETE FROM outbox WHERE id = 4",
            "INSERT INTO outbox VALUES (5, 5); DELETE FROM outbox WHERE id = 5; ALTER TABLE outbox ALTER payload TYPE text;"
                    + " UPDATE outbox SET payload = '' WHERE id = 0; ALTER TABLE outbox ALTER payload TYPE float8 USING payload::float8",
            "INSERT INTO parts VALUES (1, 'x')",
            "ALTER TABLE parts ADD PRIMARY KEY (name); ALTER TABLE parts REPLICA IDENTITY DEFAULT",
            "UPDATE parts SET event_id = 3",
            "SAVEPOINT s; ALTER TABLE parts ADD number serial; ROLLBACK TO s; DELETE FROM parts");

    private static final List<String> DDL_SCRIPT = List.of(
            "INSERT INTO outbox VALUES (1, 'a')",
            "ALTER PUBLICATION events SET (publish = 'insert'); INSERT INTO outbox VALUES (2, 'b'); DELETE FROM outbox WHERE id = 2;"
                    + " ALTER PUBLICATION events SET (publish = 'insert, update, delete, truncate'); UPDATE outbox SET payload = 'c'",
            "ALTER PUBLICATION events DROP TABLE outbox; INSERT INTO outbox VALUES (2, 'unpublished')",
            "DELETE FROM outbox WHERE id = 2; ALTER PUBLICATION events ADD TABLE outbox; INSERT INTO outbox VALUES (3, 'd'); DELETE FROM outbox WHERE id = 3",
            "INSERT INTO outbox VALUES (4, 'e'); ALTER TABLE outbox RENAME TO renamed; DELETE FROM renamed WHERE id = 4; ALTER TABLE renamed RENAME TO outbox",
            "INSERT INTO outbox VALUES (5, 'f'); DELETE FROM outbox WHERE id = 5; ALTER TABLE outbox REPLICA IDENTITY DEFAULT",
            "CREATE TABLE scratch (id int); ALTER PUBLICATION events ADD TABLE scratch; INSERT INTO scratch VALUES (1); DROP TABLE scratch",
            "INSERT INTO parts VALUES (1, 'old'); DROP TABLE parts; CREATE TABLE parts (id int); ALTER PUBLICATION events ADD TABLE parts; INSERT INTO parts VALUES (2)",
            "ALTER TABLE outbox ADD topic text; UPDATE outbox SET topic = 't'; ALTER TABLE outbox ADD number serial",
            "ALTER TABLE outbox ADD rank serial; DELETE FROM outbox; ALTER TABLE outbox ALTER rank TYPE text USING rank::text, ALTER rank DROP DEFAULT, ALTER rank DROP NOT NULL",
            "ALTER PUBLICATION events DROP TABLE parts",
            "ALTER PUBLICATION events ADD TABLE parts; ALTER TABLE parts ADD PRIMARY KEY (id); ALTER TABLE parts ALTER id TYPE numeric",
            "UPDATE parts SET id = 2.0");

    private static final List<String> OPERATIONS_SCRIPT = List.of(
            "INSERT INTO outbox VALUES (1, 'a')",
            "ALTER PUBLICATION events SET (publish = 'insert, delete, truncate')",
            "DELETE FROM outbox; INSERT INTO outbox VALUES (1, 'b')",
            "DELETE FROM outbox; INSERT INTO outbox VALUES (1, 'b')",
            "UPDATE outbox SET payload = 'c'; UPDATE outbox SET payload = 'd'",
            "ALTER PUBLICATION events SET (publish = 'insert, update')",
            "UPDATE outbox SET payload = 'archived'; DELETE FROM outbox",
            "ALTER PUBLICATION events SET (publish = 'update')",
            "INSERT INTO outbox VALUES (2, 'a'); UPDATE outbox SET payload = 'b'",
            "DELETE FROM outbox; INSERT INTO outbox VALUES (2, 'c')",
            "ALTER PUBLICATION events SET (publish = 'insert')");

    @AutoClose
    private TestCluster cluster;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(3, "history-retention-seconds=1", "partitions=3");
    }

    @AfterEach
    void dropObjects() throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            executeAll(connection, "DROP PUBLICATION events", "DROP TABLE outbox, parts, unpublished");
            if (readLong(connection, "SELECT count(*) FROM pg_replication_slots") > 0) {
                executeAll(connection, "SELECT pg_drop_replication_slot('events')");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void sendsRowsThatOneTransactionInsertsAndDeletesLikePostgres(boolean isStaged, boolean isPipelined)
            throws Exception {
        assertSameChanges(OUTBOX_SCRIPT, isStaged, isPipelined);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void sendsTheWritesBesideARewriteAndNotItsCopyLikePostgres(boolean isStaged, boolean isPipelined) throws Exception {
        assertSameChanges(REWRITE_SCRIPT, isStaged, isPipelined);
    }

    @Test
    void rewriteOutsideATransactionSendsNothing() throws Exception {
        try (Connection writer = connectWithSetup(getUrl(1))) {
            executeAll(
                    writer,
                    "INSERT INTO outbox SELECT n, n FROM generate_series(1, 20000) n",
                    "ALTER TABLE outbox ALTER payload TYPE int USING payload::int",
                    "UPDATE outbox SET payload = -payload WHERE id = 7",
                    LAST_WRITE);
        }

        List<List<String>> transactions = readTransactions(getUrl(2));
        assertThat(Lists.transform(transactions, List::size)).containsExactly(20_000, 1, 1);
        assertThat(transactions.get(1)).containsExactly("U public.outbox [23, 23] {O=[7, 7], N=[7, -7]}");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void sendsEachWriteUnderTheDefinitionsOfItsStatementLikePostgres(boolean isStaged, boolean isPipelined)
            throws Exception {
        assertSameChanges(DDL_SCRIPT, isStaged, isPipelined);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void publicationOfSomeOperationsSelectsThoseOfTheStatementsLikePostgres(boolean isStaged, boolean isPipelined)
            throws Exception {
        assertSameChanges(OPERATIONS_SCRIPT, isStaged, isPipelined);
    }

    /** The DELETE keeps none of its updates in memory, and the transaction exceeds the stream's buffer. */
    @Test
    void largeOutboxSurvivesARestartAfterTheOrdinaryHistoryHasExpired() throws Exception {
        int eventCount = 60_000;
        try (Connection writer = connectWithSetup(getUrl(1))) {
            executeAll(
                    writer,
                    "DROP TABLE parts",
                    "CREATE TABLE parts (id int)",
                    "INSERT INTO outbox VALUES (0, 'old')",
                    ("BEGIN; INSERT INTO outbox SELECT n, repeat('e', 100) FROM generate_series(1, %d) n;"
                                    + " DELETE FROM outbox WHERE id <> 5; COMMIT")
                            .formatted(eventCount),
                    "BEGIN; INSERT INTO outbox VALUES (1, 'small'); DELETE FROM outbox WHERE id = 1; COMMIT",
                    LAST_WRITE);
            long timestamp = Queries.readLatestTimestamp(writer);
            TestCluster.waitUntil("the ordinary history has expired", () -> isExpired(writer, timestamp));
        }
        cluster.killNodes(1, 2, 3);
        cluster.startStoppedNodes();

        List<List<String>> transactions = readTransactions(getUrl(3));
        assertThat(Lists.transform(transactions, List::size)).containsExactly(1, 2 * eventCount, 2, 1);
        assertThat(transactions.get(1).subList(1, eventCount))
                .isEqualTo(IntStream.rangeClosed(1, eventCount)
                        .filter(id -> id != 5)
                        .mapToObj(id -> "I public.outbox [23, 25] {N=[%d, %s]}".formatted(id, "e".repeat(100)))
                        .toList());
    }

    /** Concurrent writers of the same few keys make the sequencer fold, and staged transactions catch up. */
    @Test
    void consumerOfConcurrentTransactionsReceivesEveryEventAndEqualsTheTable() throws Exception {
        List<Long> expectedEventIds = new ArrayList<>();
        try (Connection first = connectWithSetup(getUrl(1));
                Connection second = DriverManager.getConnection(getUrl(2))) {
            Random random = new Random(1);
            for (long eventId = 100; eventId < 160; eventId++) {
                executeAll(first, "BEGIN", random.nextInt(4) == 0 ? STAGED_WRITE : "SELECT 1");
                executeAll(second, drawWrite(random));
                try {
                    executeAll(
                            first,
                            String.join(
                                    ";",
                                    drawWrite(random),
                                    "INSERT INTO outbox VALUES (" + eventId + ", 'event')",
                                    drawWrite(random),
                                    drawWrite(random),
                                    "DELETE FROM outbox WHERE id >= 100 OR id = " + random.nextInt(3),
                                    "COMMIT"));
                    expectedEventIds.add(eventId);
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).isEqualTo("40001");
                    executeAll(first, "ROLLBACK");
                }
            }
            executeAll(first, LAST_WRITE);

            FeedReplica replica = new FeedReplica();
            List<Long> ids = new ArrayList<>();
            try (FeedConsumer consumer = new FeedConsumer(getUrl(3), "events", "events")) {
                while (!ids.contains(-1L)) {
                    List<FeedMessage> messages = consumer.readTransaction();
                    replica.applyTransaction(messages);
                    for (FeedMessage message : messages) {
                        if (message instanceof FeedMessage.Change change && change.type() == 'I') {
                            ids.add(Long.valueOf(
                                    Objects.requireNonNull(change.tuples().get('N'))
                                            .getFirst()));
                        }
                    }
                }
                consumer.finishStream();
            }
            assertThat(ids).filteredOn(id -> id >= 100).isNotEmpty().isEqualTo(expectedEventIds);
            List<String> columnNames = List.of("id", "payload");
            assertThat(replica.computeDigest((int) readLong(first, "SELECT 'outbox'::regclass::oid"), columnNames))
                    .isEqualTo(FeedReplica.TableDigest.computeDigest(columnNames, listRows(first, "TABLE outbox")));
        }
    }

    private static String drawWrite(Random random) {
        return random.nextBoolean()
                ? "DELETE FROM outbox WHERE id = " + random.nextInt(3)
                : "INSERT INTO outbox VALUES (%d, '%d') ON CONFLICT (id) DO UPDATE SET payload = excluded.payload"
                        .formatted(random.nextInt(3), random.nextInt());
    }

    private void assertSameChanges(List<String> script, boolean isStaged, boolean isPipelined) throws Exception {
        assertThat(recordScript(getUrl(2), script, isStaged, isPipelined))
                .isEqualTo(recordScript(PostgresServer.getShared().createDatabase(), script, false, false));
    }

    private static List<List<String>> recordScript(
            String url, List<String> script, boolean isStaged, boolean isPipelined) throws SQLException {
        try (Connection writer = connectWithSetup(url)) {
            for (String statements : script) {
                String transaction = "BEGIN; " + (isStaged ? STAGED_WRITE + "; " : "") + statements + "; COMMIT";
                executeAll(writer, isPipelined ? new String[] {transaction} : transaction.split(";"));
            }
            executeAll(writer, LAST_WRITE);
            List<List<String>> transactions = readTransactions(url);
            // The slots of all databases of PostgreSQL share one namespace.
            executeAll(writer, "SELECT pg_drop_replication_slot('events')");
            return transactions;
        }
    }

    /** Returns the changes of each transaction up to {@link #LAST_WRITE}, with the name and the column types of their tables. */
    private static List<List<String>> readTransactions(String url) throws SQLException {
        List<List<String>> transactions = new ArrayList<>();
        Map<Integer, FeedMessage.Description> descriptions = new HashMap<>();
        try (FeedConsumer consumer = new FeedConsumer(url, "events", "events")) {
            do {
                List<String> changes = new ArrayList<>();
                for (FeedMessage message : consumer.readTransaction()) {
                    if (message instanceof FeedMessage.Description description) {
                        descriptions.put(description.tableId(), description);
                    } else if (message instanceof FeedMessage.Change change) {
                        FeedMessage.Description table = Objects.requireNonNull(descriptions.get(change.tableId()));
                        changes.add("%s %s %s %s"
                                .formatted(
                                        change.type(),
                                        table.name(),
                                        Lists.transform(table.columns(), FeedMessage.DescribedColumn::typeOid),
                                        change.tuples()));
                    }
                }
                transactions.add(changes);
            } while (!transactions.getLast().getFirst().contains("{N=[-1,"));
            consumer.finishStream();
        }
        return transactions;
    }

    private static Connection connectWithSetup(String url) throws SQLException {
        Connection connection = DriverManager.getConnection(url);
        executeAll(connection, SETUP);
        return connection;
    }

    private static boolean isExpired(Connection connection, long timestamp) {
        try {
            executeAll(connection, "SELECT * FROM unpublished AS OF " + timestamp);
            return false;
        } catch (SQLException e) {
            return "72000".equals(e.getSQLState());
        }
    }

    private String getUrl(int nodeId) {
        return FeedConsumer.getJdbcUrl(cluster, nodeId, "tidemark") + "&options=-c%20tidemark.pipeline_mode=atomic";
    }
}
