package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.feed.StrictConsumer.ReceivedRow;
import dev.tidemark.systemtests.feed.StrictConsumer.Schema;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.replication.LogSequenceNumber;

/** A {@link StrictConsumer} can apply every transaction, and then equals the tables. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StrictConsumerTest {
    private static final int TRANSACTION_COUNT = 150;
    private static final List<Schema> SEATS =
            List.of(new Schema("seats", List.of("id", "code"), List.of(row -> row.get("code"))));

    /** That many rows of {@link #formatWideInsert} exceed the buffer of a stream, and four times as many the memory of a transaction. */
    private static final int WIDE_ROW_COUNT = 1_800;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection writer;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(1, "partitions=3");
        writer = DriverManager.getConnection(getUrl());
    }

    @AfterEach
    void dropObjects() throws SQLException {
        executeAll(
                writer,
                "ROLLBACK",
                "DROP PUBLICATION IF EXISTS seats",
                "DROP PUBLICATION IF EXISTS audit",
                "DROP TABLE IF EXISTS seats, seats_new");
        for (List<String> slot : listRows(writer, "SELECT slot_name FROM pg_replication_slots")) {
            executeAll(writer, "SELECT pg_drop_replication_slot('" + slot.getFirst() + "')");
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("sql.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("feed.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void appliesRandomTransactions(long seed) throws SQLException {
        RandomWriter random = new RandomWriter(writer, seed);
        try {
            createSlot("everything");
            createSlot("reloads");
            List<RandomWriter.Commit> commits = new ArrayList<>();
            for (int count = 0; count < TRANSACTION_COUNT; count++) {
                commits.add(random.commitTransaction());
            }

            checkFeed("everything", RandomWriter.SCHEMAS, commits);
            checkFeed("reloads", List.of(RandomWriter.RATES, RandomWriter.TICKS), commits);
        } finally {
            executeAll(writer, "ROLLBACK");
            random.dropObjects();
        }
    }

    private void checkFeed(String name, List<Schema> schemas, List<RandomWriter.Commit> commits) throws SQLException {
        StrictConsumer copy = new StrictConsumer(schemas);
        Set<String> stamps = new HashSet<>();
        try (FeedConsumer consumer = new FeedConsumer(getUrl(), name, name)) {
            for (RandomWriter.Commit commit : commits) {
                List<FeedMessage> messages = consumer.readTransaction();
                try {
                    checkStamps(copy.applyTransaction(messages), stamps);
                    for (Schema schema : schemas) {
                        if (commit.rowsByName().get(schema.name()) instanceof List<List<String>> rows) {
                            assertThat(copy.listRows(schema.name())).containsExactlyInAnyOrderElementsOf(rows);
                        }
                    }
                    if (name.equals("everything")) {
                        checkEvents(commit, stamps);
                    }
                } catch (AssertionError e) {
                    throw new AssertionError(String.join(";\n", commit.statements()) + "\n" + messages, e);
                }
            }
            consumer.finishStream();
        }
    }

    /** A row keeps its stamp through a cascade, so only the first row with a stamp must have that version. */
    private static void checkStamps(List<ReceivedRow> rows, Set<String> stamps) {
        for (ReceivedRow row : rows) {
            if (row.values().get("stamp") instanceof String stamp && stamps.add(stamp)) {
                assertThat(stamp).endsWith(" " + RandomWriter.formatVersion(row.table()));
            }
        }
    }

    /** A row that is inserted and then updated arrives with the later stamp. */
    private static void checkEvents(RandomWriter.Commit commit, Set<String> stamps) {
        if (commit.statements().stream().noneMatch(sql -> sql.matches("UPDATE events.*stamp = .*"))) {
            assertThat(stamps).containsAll(commit.eventStamps());
        }
    }

    @Test
    void updatesOfAUniqueKeyStayUpdatesUnlessTheyFormACycle() throws SQLException {
        createSeats("insert, update, delete, truncate");
        executeAll(
                writer,
                "INSERT INTO seats SELECT n, n FROM generate_series(1, 50) n",
                "UPDATE seats SET code = code + 1",
                "UPDATE seats SET code = 5 - code WHERE code < 4");

        assertThat(applySeats(3))
                .containsExactly(Map.of('I', 50L), Map.of('U', 50L), Map.of('D', 1L, 'U', 1L, 'I', 1L));
    }

    @Test
    void publicationWithoutDeletionsGetsACycleAsUpdates() throws SQLException {
        createSeats("insert, update");
        executeAll(writer, "INSERT INTO seats VALUES (1, 1), (2, 2)", "UPDATE seats SET code = 3 - code");

        try (FeedConsumer consumer = new FeedConsumer(getUrl(), "seats", "seats")) {
            consumer.readTransaction();
            assertThat(countChanges(consumer.readTransaction())).isEqualTo(Map.of('U', 2L));
            consumer.finishStream();
        }
    }

    @Test
    void eachStreamSelectsItsOwnFormOfAStatementsCycle() throws SQLException {
        createSeats("insert, update, delete, truncate");
        executeAll(writer, "CREATE PUBLICATION audit FOR TABLE seats WITH (publish = 'insert, update')");
        createSlot("audit");
        String swap = "UPDATE seats SET code = 3 - code";
        executeAll(writer, "INSERT INTO seats VALUES (1, 1), (2, 2)");
        executeAll(writer, "BEGIN", swap, "UPDATE seats SET filler = 'a' WHERE id = 1", "COMMIT");
        executeAll(
                writer,
                "BEGIN",
                swap,
                "ALTER TABLE seats ADD extra int",
                "UPDATE seats SET extra = 1 WHERE id = 1",
                "COMMIT");

        Map<Character, Long> splitCounts = Map.of('D', 1L, 'U', 2L, 'I', 1L);
        assertThat(applySeats(3)).containsExactly(Map.of('I', 2L), splitCounts, splitCounts);
        try (FeedConsumer consumer = new FeedConsumer(getUrl(), "audit", "audit")) {
            consumer.readTransaction();
            assertThat(countChanges(consumer.readTransaction())).isEqualTo(Map.of('U', 3L));
            assertThat(countChanges(consumer.readTransaction())).isEqualTo(Map.of('U', 3L));
            consumer.finishStream();
        }
    }

    @Test
    void largeTransactionSplitsOnlyTheUpdatesThatAcquireAReleasedValue() throws SQLException {
        createSeats("insert, update, delete, truncate");
        executeAll(
                writer,
                formatWideInsert("seats", WIDE_ROW_COUNT, 0),
                "UPDATE seats SET code = -code",
                "UPDATE seats SET code = code - 1");

        long count = WIDE_ROW_COUNT;
        assertThat(applySeats(3))
                .containsExactly(
                        Map.of('I', count), Map.of('U', count), Map.of('D', count - 1, 'U', 1L, 'I', count - 1));
    }

    @Test
    void reloadOfAnySizeReachesAPublicationWithoutUpdates() throws SQLException {
        createSeats("insert, delete, truncate");
        executeAll(writer, formatWideInsert("seats", WIDE_ROW_COUNT, 0));
        executeAll(writer, "BEGIN; TRUNCATE seats; " + formatWideInsert("seats", WIDE_ROW_COUNT, 1) + "; COMMIT");
        executeAll(writer, "BEGIN; TRUNCATE seats; " + formatWideInsert("seats", 4 * WIDE_ROW_COUNT, 2) + "; COMMIT");

        long count = WIDE_ROW_COUNT;
        assertThat(applySeats(3))
                .containsExactly(
                        Map.of('I', count), Map.of('D', count, 'I', count), Map.of('D', count, 'I', 4 * count));
    }

    @Test
    void writeBeyondTheMemoryOfATransactionNeedsOneDefinition() throws SQLException {
        createSeats("insert, update, delete, truncate");
        String largeInsert = formatWideInsert("seats", 4 * WIDE_ROW_COUNT, 0);
        String rename = "ALTER TABLE seats RENAME TO seats_new";

        executeAll(writer, "BEGIN", largeInsert, rename, "INSERT INTO seats_new VALUES (0, 0)");
        assertThatThrownBy(() -> executeAll(writer, "COMMIT"))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("0A000"))
                .hasMessageContaining("in a transaction of its own");
        executeAll(
                writer,
                "BEGIN",
                "INSERT INTO seats VALUES (0, 0)",
                "ALTER TABLE seats ADD extra int",
                largeInsert,
                rename,
                "COMMIT");

        try (FeedConsumer consumer = new FeedConsumer(getUrl(), "seats", "seats")) {
            assertThat(new StrictConsumer(SEATS).applyTransaction(consumer.readTransaction()))
                    .hasSize(4 * WIDE_ROW_COUNT + 1)
                    .allMatch(row -> row.table().name().equals("public.seats"));
            consumer.finishStream();
        }
    }

    @Test
    void changesThatExceedAPageKeepTheirOrder() throws SQLException {
        createSeats("insert, update, delete, truncate");
        executeAll(writer, "INSERT INTO seats SELECT n, n, repeat('x', n % 2 * 300000) FROM generate_series(1, 12) n");
        for (int id = 12; id > 0; id--) {
            executeAll(writer, "UPDATE seats SET code = code + 1 WHERE id = " + id);
        }

        assertThat(applySeats(13)).startsWith(Map.of('I', 12L)).endsWith(Map.of('U', 1L));
    }

    @Test
    void rowWhoseTextExceedsTheMemoryEndsOnlyItsStream() throws SQLException {
        createSeats("insert, update, delete, truncate");
        executeAll(
                writer,
                IntStream.range(0, 200)
                        .mapToObj(index -> "ADD note_" + index + " char(10000000) DEFAULT 'a'")
                        .collect(Collectors.joining(", ", "ALTER TABLE seats ", "")),
                "INSERT INTO seats VALUES (1)");

        try (FeedConsumer consumer = new FeedConsumer(getUrl(), "seats", "seats")) {
            assertThatThrownBy(consumer::readTransaction)
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53200"));
        }
        assertThat(listRows(writer, "SELECT id FROM seats")).hasSize(1);
    }

    @Test
    void positionOfASnapshotFollowsItsLargeTransaction() throws SQLException {
        createSeats("insert, update, delete, truncate");
        for (int round = 0; round < 3; round++) {
            executeAll(
                    writer,
                    "INSERT INTO seats (id) SELECT n + %d FROM generate_series(1, 7000) n".formatted(round * 7000));
            executeAll(writer, "BEGIN", "SELECT count(*) FROM seats");
            long position = LogSequenceNumber.valueOf(listRows(writer, "SELECT pg_current_wal_lsn()")
                            .getFirst()
                            .getFirst())
                    .asLong();
            executeAll(writer, "COMMIT", "DELETE FROM seats WHERE id = " + (round + 1));

            try (FeedConsumer consumer = new FeedConsumer(getUrl(), "seats", "seats", position, false)) {
                assertThat(countChanges(consumer.readTransaction())).isEqualTo(Map.of('D', 1L));
                consumer.finishStream();
            }
        }
    }

    @Test
    void renamedTypeHasItsNewName() throws SQLException {
        createSeats("insert, update, delete, truncate");
        executeAll(
                writer,
                "CREATE TYPE class AS ENUM ('first')",
                "ALTER TABLE seats ADD class class",
                "ALTER TYPE class RENAME TO tier",
                "INSERT INTO seats VALUES (1)",
                "DROP TABLE seats",
                "DROP TYPE tier");

        try (FeedConsumer consumer = new FeedConsumer(getUrl(), "seats", "seats")) {
            assertThat(consumer.readTransaction())
                    .filteredOn(FeedMessage.TypeName.class::isInstance)
                    .extracting("name")
                    .containsExactly("public.tier");
            consumer.finishStream();
        }
    }

    private void createSeats(String operations) throws SQLException {
        executeAll(
                writer,
                "CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, filler text)",
                "CREATE PUBLICATION seats FOR TABLE seats WITH (publish = '" + operations + "')");
        createSlot("seats");
    }

    private void createSlot(String name) throws SQLException {
        executeAll(writer, "SELECT * FROM tidemark.create_slot('%s', '%1$s')".formatted(name));
    }

    private static String formatWideInsert(String tableName, int rowCount, int offset) {
        return "INSERT INTO %s SELECT n, n + %d, repeat('x', 10000) FROM generate_series(1, %d) n"
                .formatted(tableName, offset, rowCount);
    }

    /** Applies all {@code transactionCount} transactions, and returns the numbers of their changes by type. */
    private List<Map<Character, Long>> applySeats(int transactionCount) throws SQLException {
        StrictConsumer copy = new StrictConsumer(SEATS);
        List<Map<Character, Long>> counts = new ArrayList<>();
        try (FeedConsumer consumer = new FeedConsumer(getUrl(), "seats", "seats")) {
            while (counts.size() < transactionCount) {
                List<FeedMessage> messages = consumer.readTransaction();
                copy.applyTransaction(messages);
                counts.add(countChanges(messages));
            }
            consumer.finishStream();
        }
        assertThat(Set.copyOf(copy.listRows("seats")))
                .isEqualTo(Set.copyOf(listRows(writer, "SELECT id, code FROM seats")));
        return counts;
    }

    private static Map<Character, Long> countChanges(List<FeedMessage> messages) {
        return messages.stream()
                .filter(FeedMessage.Change.class::isInstance)
                .collect(
                        Collectors.groupingBy(message -> ((FeedMessage.Change) message).type(), Collectors.counting()));
    }

    private String getUrl() {
        return FeedConsumer.getJdbcUrl(cluster, 1, "tidemark") + "&options=-c%20tidemark.pipeline_mode=atomic";
    }
}
