package dev.tidemark.systemtests.feed;

import static dev.tidemark.core.ExpectedFailure.expectFailure;
import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.systemtests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A publication of only some operations selects among those of each statement, and a stream of all operations beside it is unaffected. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartialPublicationTest {
    private static final Map<String, String> OPERATIONS_BY_SLOT = Map.of(
            "inserts",
            "insert",
            "updates",
            "update",
            "upserts",
            "insert, update",
            "reloads",
            "insert, delete, truncate",
            "everything",
            "insert, update, delete, truncate");

    private static final int FIRST_PADDING_ID = 100_000;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection writer;

    private String url;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(1, "partitions=3");
        url = FeedConsumer.getJdbcUrl(cluster, 1, "tidemark");
        writer = DriverManager.getConnection(url + "&options=-c%20tidemark.pipeline_mode=atomic");
    }

    @AfterEach
    void dropObjects() throws SQLException {
        executeAll(writer, "ROLLBACK");
        for (String name : OPERATIONS_BY_SLOT.keySet()) {
            executeAll(writer, "SELECT pg_drop_replication_slot('" + name + "')", "DROP PUBLICATION " + name);
        }
        executeAll(writer, "DROP TABLE docks");
    }

    @Test
    void largeTransactionSendsAnUpdateBeforeADeletion() throws SQLException {
        createDocks("PRIMARY KEY", 1, 76);
        executeAll(
                writer,
                "BEGIN",
                "UPDATE docks SET note = 'closed' WHERE id = 1",
                "DELETE FROM docks WHERE note <> ''",
                "COMMIT");

        assertThat(readChanges("upserts")).containsExactly("U N1:closed");
        assertThat(readChanges("reloads")).containsExactly("D K1:null");
        assertThat(readChanges("everything")).containsExactly("D K1:null");
    }

    /** The old and the new row of an update are logged apart, and are all that the transaction logs for the feed. */
    @Test
    void smallUpdateInALargeStatementIsSentAsAnUpdate() throws SQLException {
        createDocks("PRIMARY KEY", 2, 0);
        executeAll(
                writer,
                "CREATE TABLE manifests AS SELECT repeat('x', 1000000) AS note FROM generate_series(1, 38)",
                "BEGIN",
                "INSERT INTO docks VALUES (3, 'open')",
                "WITH signed AS (UPDATE manifests SET note = note || '!') UPDATE docks SET note = 'closed'",
                "COMMIT",
                "DROP TABLE manifests");

        assertThat(readChanges("upserts"))
                .containsExactlyInAnyOrder("I N3:open", "U N1:closed", "U N2:closed", "U N3:closed");
    }

    @Test
    void largeReloadSendsAnIdenticalRow() throws SQLException {
        createDocks("PRIMARY KEY", 2, 76);
        executeAll(
                writer,
                "BEGIN",
                "DELETE FROM docks WHERE note <> ''",
                "INSERT INTO docks SELECT n, 'open' FROM generate_series(2, 3) n",
                "COMMIT");

        List<String> changes = readChanges("reloads");
        assertThat(changes.subList(0, 2)).containsExactlyInAnyOrder("D K1:null", "D K2:null");
        assertThat(changes.subList(2, changes.size())).containsExactlyInAnyOrder("I N2:open", "I N3:open");
        assertThat(readChanges("inserts")).containsExactlyInAnyOrder("I N2:open", "I N3:open");
        assertThat(readChanges("everything")).containsExactly("D K1:null", "I N3:open");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "70, false", "70, true"})
    void keyThatOneStatementDeletesAndInsertsIsNoUpdate(int paddingCount, boolean isCorrected) throws SQLException {
        createDocks("PRIMARY KEY", 3, paddingCount);
        executeAll(writer, "BEGIN", """
                WITH closed AS (DELETE FROM docks WHERE id <> 3 RETURNING id, left(note, 9) AS note)
                INSERT INTO docks SELECT id, CASE id WHEN 1 THEN note ELSE note || '!' END FROM closed""");
        String note = isCorrected ? "full" : "open";
        if (isCorrected) {
            try (Connection other = DriverManager.getConnection(url)) {
                executeAll(other, "UPDATE docks SET note = 'full' WHERE id < 3");
            }
        }
        executeAll(writer, "COMMIT", "UPDATE docks SET note = 'busy' WHERE id = 3");

        List<String> changes = readChanges("reloads");
        assertThat(changes).hasSize(4);
        assertThat(changes.subList(0, 2)).containsExactlyInAnyOrder("D K1:null", "D K2:null");
        assertThat(changes.subList(2, 4)).containsExactlyInAnyOrder("I N1:" + note, "I N2:" + note + "!");
        if (!isCorrected) {
            assertThat(readChanges("updates")).containsExactly("U N3:busy");
            assertThat(readChanges("everything")).containsExactly("U N2:open!");
        }
    }

    @Test
    void largeTransactionSendsOnlyTheCorrectedOperations() throws SQLException {
        createDocks("PRIMARY KEY", 3, 38);
        executeAll(writer, "BEGIN", "INSERT INTO docks VALUES (9, 'new')");
        executeAll(
                writer,
                "UPDATE docks SET note = note || '!', id = CASE WHEN id = 1 THEN -1 ELSE id END WHERE note <> ''");
        try (Connection other = DriverManager.getConnection(url)) {
            executeAll(other, "UPDATE docks SET note = 'busy' WHERE id < 3");
        }
        executeAll(writer, "COMMIT");

        try (FeedConsumer consumer = new FeedConsumer(url, "upserts", "upserts")) {
            consumer.readTransaction();
            assertThat(formatChanges(consumer.readTransaction()))
                    .startsWith("I N9:new")
                    .containsExactlyInAnyOrder(
                            "I N9:new", "U K1:null N-1:busy!", "U N2:busy!", "U N3:open!", "U N9:new!");
            consumer.finishStream();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id = 10                              | U K1:null N10:closed
            id = 10 + length(note)               | U K1:null N16:closed
            id = 7 - length(note), note = 'full' | U N1:full
            id = length(note) - 3                | U K1:null N3:closed
            """)
    void correctedKeyChangeSendsOnlyItsLastEvaluation(String assignment, String expectedChange) throws SQLException {
        createDocks("PRIMARY KEY", 1, 0);
        executeAll(writer, "BEGIN", "UPDATE docks SET " + assignment + " WHERE id = 1");
        try (Connection other = DriverManager.getConnection(url)) {
            executeAll(other, "UPDATE docks SET note = 'closed'");
        }
        executeAll(writer, "COMMIT", "INSERT INTO docks VALUES (7, 'new')");

        try (FeedConsumer consumer = new FeedConsumer(url, "upserts", "upserts")) {
            consumer.readTransaction();
            assertThat(formatChanges(consumer.readTransaction())).containsExactly(expectedChange);
            consumer.finishStream();
        }
        assertThat(readChanges("reloads")).containsExactly("I N7:new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changedPrimaryKeyIsAnUpdate(boolean isKeyAdded) throws SQLException {
        createDocks(isKeyAdded ? "" : "PRIMARY KEY", 2, 0);
        if (isKeyAdded) {
            executeAll(writer, "ALTER TABLE docks ADD PRIMARY KEY (id)");
        }
        executeAll(writer, "UPDATE docks SET id = -2 WHERE id = 2", "INSERT INTO docks VALUES (7, 'new')");

        assertThat(readChanges("updates")).containsExactly("U K2:null N-2:open");
        assertThat(readChanges("upserts")).containsExactly("U K2:null N-2:open");
        assertThat(readChanges("reloads")).containsExactly("I N7:new");
        assertThat(readChanges("everything")).containsExactly("D K2:null", "I N-2:open");
    }

    @Test
    void keyChangeIsEvaluatedAgainOnceItsPublicationOmitsOperations() throws SQLException {
        createDocks("PRIMARY KEY", 2, 0);
        for (String name : List.of("inserts", "updates", "upserts", "reloads")) {
            executeAll(writer, "ALTER PUBLICATION " + name + " SET (publish = 'insert, update, delete, truncate')");
        }
        String move = "UPDATE docks SET id = 9 WHERE id = 1";
        try (Connection other = DriverManager.getConnection(url + "&options=-c%20tidemark.pipeline_mode=atomic");
                Connection administrator = DriverManager.getConnection(url)) {
            executeAll(writer, "BEGIN", move);
            executeAll(other, "BEGIN", "UPDATE docks SET note = 'busy' WHERE id = 2");
            executeAll(administrator, "ALTER PUBLICATION upserts SET (publish = 'insert, update')");

            assertThatThrownBy(() -> executeAll(writer, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
            executeAll(writer, move);
            executeAll(other, "COMMIT");
        }

        assertThat(readChanges("upserts")).containsExactly("U K1:null N9:open");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shiftedKeysAreFreeWhenTheyAreTaken(boolean isLarge) throws SQLException {
        int rowCount = 6_000;
        createDocks("PRIMARY KEY", rowCount, isLarge ? 38 : 0);
        executeAll(writer, "BEGIN", "UPDATE docks SET id = id + 1", "COMMIT");

        assertThat(readChanges("updates"))
                .isEqualTo(IntStream.range(0, rowCount)
                        .mapToObj(index -> "U K%d:null N%d:open".formatted(rowCount - index, rowCount - index + 1))
                        .toList());
    }

    /** The old and new rows of 200 moves exceed the memory of a statement. MERGE logs halves, and UPDATE logs none. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE docks SET id = id + 1",
                "MERGE INTO docks USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET id = id + 1"
            })
    void unpublishedKeyChangesDoNotStayInMemory(String write) throws SQLException {
        createDocks("PRIMARY KEY", 3, 200);
        executeAll(
                writer,
                "ALTER PUBLICATION updates SET (publish = 'delete, truncate')",
                "ALTER PUBLICATION upserts SET (publish = 'insert')",
                write,
                "INSERT INTO docks VALUES (7, 'new')");

        assertThat(readChanges("reloads")).containsExactly("I N7:new");
    }

    @Test
    void transactionWithUnpublishedKeyChangesSendsOnlyItsOtherOperations() throws SQLException {
        createDocks("PRIMARY KEY", 4, 38);
        executeAll(
                writer,
                "ALTER PUBLICATION updates SET (publish = 'delete, truncate')",
                "ALTER PUBLICATION upserts SET (publish = 'insert')",
                "BEGIN",
                "INSERT INTO docks VALUES (9, 'new')",
                """
                MERGE INTO docks USING (SELECT 1) s ON true
                WHEN MATCHED AND id = 4 THEN DELETE
                WHEN MATCHED THEN UPDATE SET id = CASE WHEN id < 3 THEN 3 - id ELSE id + 1000 END, note = note || id""");
        try (Connection other = DriverManager.getConnection(url)) {
            executeAll(other, "UPDATE docks SET note = 'busy' WHERE id < 5");
        }
        executeAll(writer, "COMMIT");

        try (FeedConsumer consumer = new FeedConsumer(url, "reloads", "reloads")) {
            List<FeedMessage> messages = consumer.readTransaction();
            consumer.finishStream();
            assertThat(formatChanges(messages)).containsExactly("I N9:new", "D K4:null");
            assertThat(messages)
                    .filteredOn(FeedMessage.Change.class::isInstance)
                    .hasSize(2);
        }
    }

    @Test
    void publishedKeyChangesDoNotStayInMemory() throws Exception {
        createDocks("PRIMARY KEY", 3, 200);

        expectFailure(
                "K934",
                () -> assertThatCode(() -> executeAll(writer, "UPDATE docks SET id = id + 1"))
                        .doesNotThrowAnyException());
    }

    @Test
    void keysOfACycleKeepTheirRowsAndAnUndoneChangeIsNotSent() throws SQLException {
        createDocks("PRIMARY KEY", 3, 0);
        executeAll(
                writer,
                "BEGIN",
                "SAVEPOINT moved",
                "UPDATE docks SET id = 8 WHERE id = 3",
                "ROLLBACK TO moved",
                "UPDATE docks SET id = 3 - id, note = id::text",
                "COMMIT");

        assertThat(readChanges("updates")).containsExactlyInAnyOrder("U N1:2", "U N2:1", "U K3:null N0:3");
    }

    /** Each padding row has 1 MB, so 76 deletions or 38 updates of them exceed the 64 MiB that a transaction keeps in memory. */
    private void createDocks(String constraint, int rowCount, int paddingCount) throws SQLException {
        executeAll(
                writer,
                "CREATE TABLE docks (id int " + constraint + ", note text)",
                "INSERT INTO docks SELECT n, 'open' FROM generate_series(1, " + rowCount + ") n",
                "INSERT INTO docks SELECT %d + n, repeat('x', 1000000) FROM generate_series(1, %d) n"
                        .formatted(FIRST_PADDING_ID, paddingCount));
        for (Map.Entry<String, String> slot : OPERATIONS_BY_SLOT.entrySet()) {
            executeAll(
                    writer,
                    "CREATE PUBLICATION %s FOR TABLE docks WITH (publish = '%s')"
                            .formatted(slot.getKey(), slot.getValue()),
                    "SELECT * FROM tidemark.create_slot('%s', '%<s')".formatted(slot.getKey()));
        }
    }

    /** Returns the changes of the first transaction that the slot {@code name} sends. */
    private List<String> readChanges(String name) throws SQLException {
        try (FeedConsumer consumer = new FeedConsumer(url, name, name)) {
            List<FeedMessage> messages = consumer.readTransaction();
            consumer.finishStream();
            return formatChanges(messages);
        }
    }

    private static List<String> formatChanges(List<FeedMessage> messages) {
        return messages.stream()
                .filter(FeedMessage.Change.class::isInstance)
                .map(FeedMessage.Change.class::cast)
                .filter(change -> change.tuples().values().stream()
                        .allMatch(
                                tuple -> Integer.parseInt(Objects.requireNonNull(tuple.getFirst())) < FIRST_PADDING_ID))
                .map(change -> change.tuples().entrySet().stream()
                        .map(tuple -> tuple.getKey()
                                + Objects.requireNonNull(tuple.getValue().getFirst()) + ":"
                                + tuple.getValue().getLast())
                        .sorted()
                        .collect(Collectors.joining(" ", change.type() + " ", "")))
                .toList();
    }
}
