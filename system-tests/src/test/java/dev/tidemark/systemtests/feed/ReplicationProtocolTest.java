package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.postgres.PostgresServer;
import dev.tidemark.systemtests.views.ViewMetrics;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.replication.LogSequenceNumber;

/** Slots and streams on one cluster whose ordinary history lasts a second. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReplicationProtocolTest {
    /** Each statement is one transaction that publishes a change, or is DDL. */
    private static final List<String> SCRIPT = List.of(
            "INSERT INTO items VALUES (1, 'a''\u00e9', 1.50, '2026-01-02 03:04:05.678+00', '{1,2}', '{\"a\": 1}', '\\x00ff', true)",
            "INSERT INTO items (id) SELECT generate_series(2, 40)",
            "UPDATE items SET name = 'b' WHERE id < 5",
            "DELETE FROM items WHERE id = 2",
            "ALTER TABLE items REPLICA IDENTITY FULL",
            "UPDATE items SET price = 2 WHERE id = 1",
            "ALTER TABLE items ADD COLUMN weight int DEFAULT 7",
            "DELETE FROM items WHERE id = 3",
            "ALTER TABLE items DROP COLUMN tags",
            "ALTER TABLE items RENAME COLUMN name TO title",
            "ALTER TABLE items RENAME TO goods",
            "UPDATE goods SET weight = 8 WHERE id = 4",
            "CREATE TABLE notes (code int NOT NULL, body text)",
            "ALTER TABLE notes ADD PRIMARY KEY (code)",
            "ALTER PUBLICATION compared ADD TABLE notes",
            "INSERT INTO notes VALUES (1, 'x'); INSERT INTO goods (id) VALUES (50)",
            "UPDATE notes SET body = 'z'",
            "ALTER PUBLICATION compared SET (publish = 'delete, truncate')",
            "UPDATE notes SET body = 'y'; DELETE FROM goods WHERE id = 50",
            "DELETE FROM goods WHERE id = 6; ALTER PUBLICATION compared DROP TABLE goods",
            "DELETE FROM notes; DROP TABLE notes");

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private Connection connection;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.start(3, "history-retention-seconds=1", "partitions=3");
        cluster.runBackupCommand(
                        "restore",
                        Path.of("src/test/backups/keyless-tables-0.4.0.backup").toAbsolutePath())
                .getSuccessfulOutput();
        connection = cluster.connect(1);
    }

    @AfterEach
    void dropSlots() throws SQLException {
        for (List<String> slot : listRows(connection, "SELECT slot_name FROM pg_replication_slots")) {
            executeAll(connection, "SELECT pg_drop_replication_slot('" + slot.getFirst() + "')");
        }
    }

    @Test
    void sendsTheSameMessagesAsPostgres() throws Exception {
        assertThat(recordScript(getUrl(2) + "&options=-c%20tidemark.pipeline_mode=atomic"))
                .isEqualTo(recordScript(PostgresServer.getShared().createDatabase()));
    }

    @Test
    void describesEnumsAndSendsTheirLabels() throws Exception {
        executeAll(
                connection,
                "CREATE TYPE side AS ENUM ('north')",
                "CREATE TABLE docks (side side PRIMARY KEY, others side[])",
                "CREATE PUBLICATION docks FOR TABLE docks",
                "SELECT tidemark.create_slot('docks', 'docks')",
                "ALTER TYPE side ADD VALUE 'east' BEFORE 'north'",
                "INSERT INTO docks VALUES ('east', '{north}')");
        int oid = Integer.parseInt(readText("SELECT 'side'::regtype::oid"));
        try (FeedConsumer consumer = new FeedConsumer(getUrl(2), "docks", "docks", 0, false)) {
            List<FeedMessage> messages = consumer.readTransaction();
            assertThat(messages.subList(1, 3))
                    .containsExactly(
                            new FeedMessage.TypeName(oid, "public.side"),
                            new FeedMessage.TypeName(oid + 1, "public._side"));
            assertThat(((FeedMessage.Description) messages.get(3)).columns())
                    .extracting(FeedMessage.DescribedColumn::typeOid)
                    .containsExactly(oid, oid + 1);
            assertThat(((FeedMessage.Change) messages.get(4)).tuples().get('N')).containsExactly("east", "{north}");
            consumer.finishStream();
        }
    }

    @Test
    void pgRecvlogicalCreatesReadsAndDropsASlot(@TempDir Path directory) throws Exception {
        executeAll(
                connection,
                "CREATE TABLE received (id int PRIMARY KEY, body text)",
                "CREATE PUBLICATION received FOR TABLE received");
        runRecvlogical(1, "--create-slot", "--plugin=pgoutput");
        runRecvlogical(2, "--create-slot", "--plugin=pgoutput", "--if-not-exists");
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            executeAll(
                    connection,
                    "INSERT INTO received SELECT %d * 100000 + n, 'round%d' FROM generate_series(1, 20000) n"
                            .formatted(nodeId, nodeId));
            Path file = directory.resolve("round" + nodeId);
            runRecvlogical(
                    nodeId,
                    "--start",
                    "--no-loop",
                    "--file=" + file,
                    "--endpos=" + readText("SELECT pg_current_wal_lsn()"),
                    "--option=proto_version=1",
                    "--option=publication_names=received");
            assertThat(Pattern.compile("round\\d")
                            .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                            .results()
                            .map(MatchResult::group))
                    .hasSize(20_000)
                    .containsOnly("round" + nodeId);
        }
        runRecvlogical(3, "--drop-slot");
        assertThat(readLong(connection, "SELECT count(*) FROM pg_replication_slots"))
                .isZero();
    }

    @Test
    void exportsTheSnapshotAtWhichTheStreamStarts() throws Exception {
        executeAll(
                connection,
                "CREATE TABLE copied (id int PRIMARY KEY)",
                "CREATE PUBLICATION copied FOR TABLE copied",
                "INSERT INTO copied VALUES (1)");
        try (Connection replication = FeedConsumer.connectForReplication(getUrl(2))) {
            String snapshotName = listRows(replication, "CREATE_REPLICATION_SLOT copied LOGICAL pgoutput")
                    .getFirst()
                    .get(2);
            executeAll(connection, "INSERT INTO copied VALUES (2)");
            executeAll(
                    connection,
                    "BEGIN ISOLATION LEVEL REPEATABLE READ",
                    "SET TRANSACTION SNAPSHOT '" + snapshotName + "'");
            assertThat(listRows(connection, "SELECT id FROM copied")).containsExactly(List.of("1"));
            assertFailure("INSERT INTO copied VALUES (3)", "25006");
            executeAll(connection, "ROLLBACK");
        }
        try (FeedConsumer consumer = new FeedConsumer(getUrl(3), "copied", "copied")) {
            assertThat(listNewIds(consumer.readTransaction())).containsExactly("2");
        }
    }

    /** Debezium copies the tables in this way if its slot exists already. */
    @Test
    void streamContinuesTheSnapshotOfATransactionFromItsCurrentPosition() throws Exception {
        createSlot("continued");
        executeAll(connection, "INSERT INTO continued VALUES (1)", "BEGIN");
        assertThat(readLong(connection, "SELECT count(*) FROM continued")).isOne();
        try (Connection writer = cluster.connect(2)) {
            executeAll(writer, "INSERT INTO continued VALUES (2)");
        }
        long position = LogSequenceNumber.valueOf(readText("SELECT pg_current_wal_lsn()"))
                .asLong();
        executeAll(connection, "COMMIT");
        try (FeedConsumer consumer = new FeedConsumer(getUrl(3), "continued", "continued", position, false)) {
            assertThat(listNewIds(consumer.readTransaction())).containsExactly("2");
        }
    }

    @Test
    void advanceKeepsThePositionsAfterALargeTransaction() throws Exception {
        createSlot("advanced");
        // The two statements commit at consecutive timestamps.
        executeAll(
                connection, "INSERT INTO advanced SELECT generate_series(1, 5000); DELETE FROM advanced WHERE id = 1");
        FeedMessage.Commit first;
        List<FeedMessage> second;
        try (FeedConsumer consumer = new FeedConsumer(getUrl(2), "advanced", "advanced")) {
            first = (FeedMessage.Commit) consumer.readTransaction().getLast();
            second = consumer.readTransaction();
            assertThat(((FeedMessage.Begin) second.getFirst()).position()).isEqualTo(first.endPosition() + 1);
            assertThat(readText("SELECT active FROM pg_replication_slots")).isEqualTo("t");
            assertFailure("SELECT pg_drop_replication_slot('advanced')", "55006");
            assertFailure(() -> new FeedConsumer(getUrl(3), "advanced", "advanced"), "55006");
        }
        String position = LogSequenceNumber.valueOf(first.endPosition()).asString();
        assertThat(readText("SELECT end_lsn FROM pg_replication_slot_advance('advanced', '" + position + "')"))
                .isEqualTo(position);
        assertFailure("SELECT pg_replication_slot_advance('advanced', '0/1')", "55000");
        try (FeedConsumer consumer = new FeedConsumer(getUrl(3), "advanced", "advanced")) {
            assertThat(consumer.readTransaction())
                    .filteredOn(message -> !(message instanceof FeedMessage.Description))
                    .isEqualTo(second);
        }
    }

    /** Adding the key rewrites the published table. One that a view of release 0.4.0 reads keeps its hidden row ids instead. */
    @ParameterizedTest
    @CsvSource({"50, true", "70000, true", "50, false", "70000, false"})
    void changesOfAnAddedPrimaryKeyApplyInOrder(int rowCount, boolean isRewritten) throws Exception {
        String table = (isRewritten ? "keyed" : "viewed") + rowCount;
        if (isRewritten) {
            executeAll(connection, "CREATE TABLE " + table + " (id int NOT NULL, version int)");
        } else {
            assertThatThrownBy(() -> executeAll(connection, "ALTER TABLE " + table + " ALTER id TYPE text"))
                    .hasMessageContaining("of an earlier release reads it");
        }
        executeAll(
                connection,
                "CREATE PUBLICATION " + table + " FOR TABLE " + table,
                "ALTER TABLE " + table + " ADD PRIMARY KEY (id)",
                "SELECT tidemark.create_slot('keyed', '" + table + "')",
                "INSERT INTO %s SELECT n, 1 FROM generate_series(1, %d) n".formatted(table, rowCount),
                "UPDATE " + table + " SET id = id + 1",
                "BEGIN",
                "SET LOCAL tidemark.pipeline_mode = 'atomic'",
                "DELETE FROM " + table + " WHERE id % 2 = 0",
                "UPDATE " + table + " SET version = 2",
                "INSERT INTO %s SELECT n, 3 FROM generate_series(2, %d, 2) n".formatted(table, rowCount),
                "COMMIT");
        FeedReplica replica = new FeedReplica();
        try (FeedConsumer consumer = new FeedConsumer(getUrl(2), "keyed", table)) {
            for (int count = 0; count < 3; count++) {
                replica.applyTransaction(consumer.readTransaction());
            }
        }
        List<String> columnNames = List.of("id", "version");
        assertThat(replica.computeDigest(
                        (int) readLong(connection, "SELECT '" + table + "'::regclass::oid"), columnNames))
                .isEqualTo(FeedReplica.TableDigest.computeDigest(
                        columnNames, listRows(connection, "SELECT * FROM " + table)));
    }

    @Test
    void subscriptionResumesFromASlotThatHoldsNoOtherTable() throws Exception {
        executeAll(
                connection, "CREATE TABLE unheld (id int PRIMARY KEY)", "CREATE PUBLICATION unheld FOR TABLE unheld");
        createSlot("subscribed");
        executeAll(
                connection,
                "CREATE MATERIALIZED VIEW pairs AS SELECT a.id + b.id AS total FROM subscribed a JOIN subscribed b ON a.id = b.id + 1");
        long start = Queries.readLatestTimestamp(connection);
        executeAll(connection, "SELECT pg_replication_slot_advance('subscribed', timestamp_to_lsn(" + start + "))");
        executeAll(connection, "INSERT INTO subscribed VALUES (1)", "INSERT INTO subscribed VALUES (2)");
        long end = Queries.readLatestTimestamp(connection);
        TestCluster.waitUntil(
                "the other table has discarded its history",
                () -> "72000".equals(findSqlState("SELECT * FROM unheld AS OF " + end)));

        List<List<String>> changes = listRows(connection, "SUBSCRIBE subscribed WITH (slot 'subscribed') UP TO " + end);
        assertThat(changes).extracting(List::getLast).containsExactly("1", "2");
        assertThat(listRows(connection, "SUBSCRIBE pairs WITH (slot 'subscribed') UP TO " + end))
                .extracting(List::getLast)
                .containsExactly("3");
        executeAll(
                connection,
                "SELECT pg_replication_slot_advance('subscribed', timestamp_to_lsn("
                        + changes.getFirst().getFirst() + "))");
        assertThat(listRows(connection, "SUBSCRIBE subscribed WITH (slot 'subscribed') UP TO " + end))
                .containsExactly(changes.getLast());
        assertFailure("SUBSCRIBE subscribed WITH (slot 'subscribed') AS OF " + start, "72000");
        assertFailure("SUBSCRIBE unheld WITH (slot 'subscribed')", "55000");
        assertFailure(() -> new FeedConsumer(getUrl(2), "subscribed", "subscribed,unheld"), "55000");
    }

    @Test
    void slotOverItsLimitIsInvalidatedAndAnIdleOneIsNot() throws Exception {
        createSlot("idle");
        createSlot("stalled");
        executeAll(connection, "INSERT INTO stalled SELECT generate_series(1, 200000)");
        TestCluster.waitUntil(
                "the workers report the slot's history",
                () -> ViewMetrics.sumCounter(cluster, "tidemark_slot_retained_bytes{slot=\"stalled\"}") > 3 << 20);
        assertThat(ViewMetrics.sumCounter(cluster, "tidemark_slot_lag_seconds{slot=\"stalled\"}"))
                .isGreaterThan(1);
        executeAll(connection, "ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'");
        try {
            TestCluster.waitUntil(
                    "the slot is invalid", () -> ViewMetrics.sumCounter(cluster, "tidemark_slot_invalidated") == 3);
            assertThat(listRows(
                            connection,
                            "SELECT slot_name, wal_status, invalidation_reason FROM pg_replication_slots ORDER BY 1"))
                    .containsExactly(
                            Arrays.asList("idle", "reserved", null), List.of("stalled", "lost", "wal_removed"));
            assertFailure(() -> new FeedConsumer(getUrl(2), "stalled", "stalled"), "55000");
            assertFailure("SUBSCRIBE stalled WITH (slot 'stalled')", "55000");
            TestCluster.waitUntil(
                    "the history is released",
                    () -> ViewMetrics.sumCounter(cluster, "tidemark_worker_history_bytes") < 1 << 20);
        } finally {
            executeAll(connection, "ALTER SYSTEM RESET max_slot_wal_keep_size");
        }
    }

    @Test
    void onlyAUserWithThePrivilegeUsesSlots() throws Exception {
        createSlot("guarded");
        executeAll(connection, "CREATE USER consumer READ WRITE");
        String url = FeedConsumer.getJdbcUrl(cluster, 2, "consumer");
        assertFailure(() -> FeedConsumer.connectForReplication(url), "42501");
        try (Connection unprivileged = DriverManager.getConnection(url)) {
            for (String sql : List.of(
                    "SUBSCRIBE guarded WITH (slot 'guarded')",
                    "SELECT pg_drop_replication_slot('guarded')",
                    "SELECT pg_replication_slot_advance('guarded', '7FFFFFFF/0')",
                    "SELECT pg_create_logical_replication_slot('other', 'pgoutput')")) {
                assertFailure(() -> executeAll(unprivileged, sql), "42501");
            }
        }
        executeAll(connection, "ALTER USER consumer READ ONLY REPLICATION", "INSERT INTO guarded VALUES (1)");
        try (FeedConsumer consumer = new FeedConsumer(url, "guarded", "guarded")) {
            assertThat(listNewIds(consumer.readTransaction())).containsExactly("1");
            executeAll(connection, "ALTER USER consumer NOREPLICATION", "INSERT INTO guarded VALUES (2)");
            assertFailure(consumer::readMessage, "42501");
        }
    }

    @Test
    void silentClientLosesItsSlotAfterTheTimeout() throws Exception {
        createSlot("silent");
        try (FeedConsumer _ = new FeedConsumer(getUrl(2) + "&options=-c%20wal_sender_timeout=500", "silent", "silent");
                Connection replication = FeedConsumer.connectForReplication(getUrl(3) + "&socketTimeout=30")) {
            executeAll(replication, "DROP_REPLICATION_SLOT silent WAIT");
        }
        assertThat(readLong(connection, "SELECT count(*) FROM pg_replication_slots"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE_REPLICATION_SLOT existing LOGICAL pgoutput                                     | 42710
            CREATE_REPLICATION_SLOT "Upper" LOGICAL pgoutput                                      | 42602
            CREATE_REPLICATION_SLOT other LOGICAL wal2json                                        | 0A000
            CREATE_REPLICATION_SLOT other PHYSICAL                                                | 0A000
            CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')                       | 25001
            CREATE_REPLICATION_SLOT other LOGICAL pgoutput extra                                  | 42601
            DROP_REPLICATION_SLOT missing                                                         | 42704
            START_REPLICATION 0/0                                                                 | 0A000
            START_REPLICATION SLOT existing LOGICAL zero                                          | 22P02
            START_REPLICATION SLOT existing LOGICAL 0/0 (proto_version '1')                       | 22023
            START_REPLICATION SLOT existing LOGICAL 0/0 (proto_version '9', publication_names 'p') | 22023
            START_REPLICATION SLOT existing LOGICAL 0/0 (proto_version '1', publication_names 'p') | 42704
            START_REPLICATION SLOT missing LOGICAL 0/0 (proto_version '1', publication_names 'p')  | 42704
            SET max_slot_wal_keep_size = 1                                                        | 55P02
            ALTER SYSTEM SET max_slot_wal_keep_size = 'large'                                     | 22023
            CREATE PUBLICATION p FOR TABLE missing                                                | 42P01
            CREATE PUBLICATION p FOR TABLE missing WHERE (id > 0)                                 | 0A000
            CREATE PUBLICATION p WITH (publish = 'select')                                        | 42601
            CREATE PUBLICATION p WITH (publish = 'delete')                                        | 0A000
            ALTER PUBLICATION missing SET (publish = 'insert')                                    | 42704
            """)
    void refusesInvalidCommands(String command, String sqlState) throws SQLException {
        executeAll(connection, "SELECT pg_create_logical_replication_slot('existing', 'pgoutput')");
        try (Connection replication = FeedConsumer.connectForReplication(getUrl(2))) {
            assertFailure(() -> executeAll(replication, command), sqlState);
            assertThat(listRows(replication, "IDENTIFY_SYSTEM")).hasSize(1);
        }
        assertThat(readLong(connection, "SELECT count(*) FROM pg_replication_slots"))
                .isOne();
    }

    /** Returns the changes of each transaction of {@link #SCRIPT}, in text and in binary, with the description of their tables. */
    private static List<Set<String>> recordScript(String url) throws SQLException {
        List<Set<String>> transactions = new ArrayList<>();
        try (Connection writer = DriverManager.getConnection(url)) {
            executeAll(
                    writer,
                    "CREATE TABLE items (id int PRIMARY KEY, name varchar(9), price numeric(6, 2), seen timestamptz, tags int[], data jsonb, image bytea, sold bool)",
                    "CREATE PUBLICATION compared FOR TABLE items",
                    "SELECT pg_create_logical_replication_slot('compared', 'pgoutput')");
            for (String statements : SCRIPT) {
                executeAll(writer, "BEGIN", statements, "COMMIT");
            }
            for (boolean isBinary : List.of(false, true)) {
                try (FeedConsumer consumer = new FeedConsumer(url, "compared", "compared", 0, isBinary)) {
                    Map<Integer, FeedMessage.Description> descriptions = new HashMap<>();
                    for (String _ : Iterables.filter(SCRIPT, sql -> sql.matches("(INSERT|UPDATE|DELETE).*"))) {
                        transactions.add(describeChanges(consumer.readTransaction(), descriptions));
                    }
                    consumer.finishStream();
                }
            }
            executeAll(writer, "SELECT pg_drop_replication_slot('compared')");
        }
        return transactions;
    }

    private static Set<String> describeChanges(
            List<FeedMessage> messages, Map<Integer, FeedMessage.Description> descriptions) {
        FeedMessage.Commit commit = (FeedMessage.Commit) messages.getLast();
        assertThat(commit.commitPosition()).isEqualTo(((FeedMessage.Begin) messages.getFirst()).commitPosition());
        assertThat(commit.position()).isEqualTo(commit.endPosition()).isGreaterThan(commit.commitPosition());
        Set<String> changes = new TreeSet<>();
        for (FeedMessage message : messages) {
            if (message instanceof FeedMessage.Description description) {
                descriptions.put(description.tableId(), description);
            } else if (message instanceof FeedMessage.Change change) {
                FeedMessage.Description table = Objects.requireNonNull(descriptions.get(change.tableId()));
                changes.add(List.of(change.type(), table.name(), change.tuples(), table.identity(), table.columns())
                        .toString());
            }
        }
        return changes;
    }

    private static List<String> listNewIds(List<FeedMessage> messages) {
        return Streams.stream(Iterables.filter(messages, FeedMessage.Change.class))
                .map(change -> String.valueOf(
                        Objects.requireNonNull(change.tuples().get('N')).getFirst()))
                .toList();
    }

    /** Creates a table, a publication and a slot, which all have {@code name}. */
    private void createSlot(String name) throws SQLException {
        executeAll(
                connection,
                "CREATE TABLE " + name + " (id int PRIMARY KEY)",
                "CREATE PUBLICATION " + name + " FOR TABLE " + name,
                "SELECT tidemark.create_slot('" + name + "', '" + name + "')");
    }

    private void runRecvlogical(int nodeId, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                PostgresServer.findProgram("pg_recvlogical").toString(),
                "--dbname=postgresql://tidemark@127.0.0.1:" + cluster.getSqlPort(nodeId) + "/tidemark",
                "--slot=received"));
        command.addAll(List.of(arguments));
        CommandResult.run(new ProcessBuilder(command)).getSuccessfulOutput();
    }

    private String getUrl(int nodeId) {
        return FeedConsumer.getJdbcUrl(cluster, nodeId, "tidemark");
    }

    private String readText(String sql) throws SQLException {
        return listRows(connection, sql).getFirst().getFirst();
    }

    private @Nullable String findSqlState(String sql) {
        try {
            executeAll(connection, sql);
            return null;
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private void assertFailure(String sql, String sqlState) {
        assertFailure(() -> executeAll(connection, sql), sqlState);
    }

    private static void assertFailure(ThrowingCallable call, String sqlState) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
