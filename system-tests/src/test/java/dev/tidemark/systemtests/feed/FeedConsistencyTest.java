package dev.tidemark.systemtests.feed;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static dev.tidemark.systemtests.fixture.Queries.listRows;
import static dev.tidemark.systemtests.fixture.Queries.readLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Verify;
import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.tidemark.systemtests.feed.FeedReplica.TableDigest;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.views.ViewMetrics;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A consumer applies the feed of random writes and DDL, while it and the nodes fail. After each transaction it must equal what
 * queries returned at that time. {@code -Dfeed.seed} and {@code -Dfeed.absenceSeconds} select another run.
 */
class FeedConsistencyTest {
    private static final long SEED = Long.getLong("feed.seed", 1);
    private static final Duration ABSENCE = Duration.ofSeconds(Long.getLong("feed.absenceSeconds", 0));
    private static final int GATEWAY_COUNT = 3;
    private static final int STEPS_PER_PHASE = 14;

    private final Random random = new Random(SEED);
    private final FeedReplica replica = new FeedReplica();
    private final List<String> tableNames = new ArrayList<>();
    private final Queue<Sample> samples = new ArrayDeque<>();
    /** The hash of every message that any stream has delivered. */
    private final Map<Long, Integer> hashesByPosition = new HashMap<>();

    @AutoClose
    private TestCluster cluster;

    private int nameCount;
    private int nextId = 1;
    private int stepCount;
    private long appliedPosition;
    private int appliedStep;

    /** The tables after {@code step}, whose last transaction has set the counter in the table {@code progress} to that number. */
    private record Sample(int step, Map<Integer, TableDigest> digestsByTableId) {}

    @Test
    void consumerEqualsTheTablesAfterEveryStep() throws Exception {
        cluster = TestCluster.start(GATEWAY_COUNT, "history-retention-seconds=1", "partitions=4");
        try (Connection connection = cluster.connect()) {
            executeAll(
                    connection,
                    "CREATE TABLE progress (step int PRIMARY KEY)",
                    "CREATE PUBLICATION everything FOR ALL TABLES",
                    "SELECT pg_create_logical_replication_slot('replica', 'pgoutput')");
            createTable(connection);
            createTable(connection);
        }
        runSteps();
        consumeSteps(STEPS_PER_PHASE / 2);

        // The consumer is absent for longer than the retention, and the replicas that serve it afterwards are restarted
        // or copied.
        runSteps();
        try (Connection connection = cluster.connect()) {
            String name = tableNames.removeFirst();
            executeAll(connection, createSweep(name, "true"));
            executeAll(connection, "DROP TABLE " + name);
            createTable(connection);
        }
        runSteps();
        waitUntilHistoryIsOnlyHeld();
        cluster.killNodes(1, 2, 3);
        cluster.startStoppedNodes();
        consumeSteps(STEPS_PER_PHASE / 2);
        cluster.runClusterCommand("add-node", "--roles", "worker").getSuccessfulOutput();
        cluster.wipeNode(1 + random.nextInt(GATEWAY_COUNT));
        cluster.startStoppedNodes();
        runSteps();
        consumeSteps(STEPS_PER_PHASE);

        CompletableFuture<?> failover = CompletableFuture.runAsync(() -> cluster.killNodes(cluster.getLeaderId()));
        consumeSteps(samples.size());
        failover.join();
        runSteps();
        consumeSteps(samples.size());
        assertThat(appliedStep).isEqualTo(stepCount);
    }

    private void waitUntilHistoryIsOnlyHeld() throws Exception {
        long timestamp = cluster.getReport().lastTimestamp();
        Thread.sleep(ABSENCE);
        TestCluster.waitUntil(
                "the slot alone holds the history",
                () -> ViewMetrics.sumCounter(cluster, "tidemark_slot_retained_bytes") > 0);
        // Each replica writes a checkpoint and merges its layers with a since above the last write.
        long expiredTimestamp = Math.max(cluster.getReport().lastTimestamp(), timestamp + TimeUnit.SECONDS.toMicros(3));
        TestCluster.waitUntil(
                "all replicas have a later checkpoint",
                () -> cluster.getReport().nodes().values().stream()
                        .flatMap(node -> node.heartbeat().partitions().stream())
                        .allMatch(status -> status.durableTimestamp() > expiredTimestamp));
    }

    private void runSteps() throws SQLException {
        try (Connection connection = cluster.connect()) {
            for (int index = 0; index < STEPS_PER_PHASE; index++) {
                changeRandomTable(connection);
                executeAll(connection, "INSERT INTO progress VALUES (" + ++stepCount + ")");
                samples.add(new Sample(stepCount, computeDigests(connection)));
            }
        }
    }

    private void changeRandomTable(Connection connection) throws SQLException {
        String table = tableNames.get(random.nextInt(tableNames.size()));
        String other = tableNames.get(random.nextInt(tableNames.size()));
        String condition = "id %% %d = %d".formatted(2 + random.nextInt(200), random.nextInt(2));
        switch (random.nextInt(11)) {
            case 0 ->
                executeAll(connection, createInsert(table, 1 + random.nextInt(20)) + ";" + createInsert(other, 3));
            case 1 ->
                executeAll(
                        connection,
                        createInsert(table, 5_000) + "; DELETE FROM " + table + " WHERE id = " + (nextId - 1));
            case 2 -> executeAll(connection, createSweep(table, "id < " + (nextId + 20_000)));
            case 3 -> executeAll(connection, createSweep(table, "bucket < 45"));
            case 4 -> executeAll(connection, createSweep(table, "id % 20 <> 0"));
            case 5 ->
                executeAll(
                        connection,
                        createInsert(table, 12_000),
                        "UPDATE " + table + " SET bucket = bucket + id % 2",
                        "TRUNCATE " + other);
            case 6 ->
                executeAll(
                        connection,
                        "ALTER TABLE %s ADD COLUMN c%d int DEFAULT %s"
                                .formatted(table, ++nameCount, FeedReplica.ADDED_COLUMN_VALUE),
                        "UPDATE " + table + " SET bucket = 3 WHERE " + condition);
            case 7 ->
                executeAll(
                        connection,
                        "ALTER TABLE " + table + " DROP COLUMN IF EXISTS note",
                        "DELETE FROM " + table + " WHERE " + condition);
            case 8 -> {
                String name = "t" + ++nameCount;
                executeAll(connection, "ALTER TABLE " + table + " RENAME TO " + name, createInsert(name, 2));
                tableNames.set(tableNames.indexOf(table), name);
            }
            case 9 ->
                executeAll(
                        connection,
                        "BEGIN",
                        "SET LOCAL tidemark.pipeline_mode = 'atomic'",
                        createInsert(table, 50),
                        "UPDATE " + table + " SET bucket = bucket + 1 WHERE id > " + (nextId - 80),
                        "DELETE FROM " + table + " WHERE id % 3 = 0 AND id > " + (nextId - 80),
                        "UPDATE " + other + " SET id = -id WHERE " + condition,
                        "COMMIT");
            default ->
                executeAll(
                        connection,
                        "ALTER TABLE " + table + " REPLICA IDENTITY " + (random.nextBoolean() ? "FULL" : "DEFAULT"));
        }
    }

    /** Depending on {@code condition}, the deletion is a range of the primary key or of an index, or is staged. */
    private String[] createSweep(String table, String condition) {
        // The larger one exceeds the buffer of a stream.
        int rowCount = random.nextInt(4) == 0 ? 150_000 : 30_000;
        return new String[] {
            createInsert(table, rowCount),
            "DELETE FROM " + table + " WHERE " + condition,
            "DELETE FROM " + table + " WHERE id > " + (nextId - rowCount + 5_000)
        };
    }

    private String createInsert(String table, int rowCount) {
        nextId += rowCount;
        return "INSERT INTO %s (id, bucket) SELECT n, n %% 50 FROM generate_series(%d, %d) n"
                .formatted(table, nextId - rowCount, nextId - 1);
    }

    private void createTable(Connection connection) throws SQLException {
        String name = "t" + ++nameCount;
        executeAll(
                connection,
                "CREATE TABLE " + name + " (id int PRIMARY KEY, note text DEFAULT 'a note', bucket int)",
                "CREATE INDEX ON " + name + " (bucket)",
                "ALTER TABLE " + name + " REPLICA IDENTITY FULL");
        tableNames.add(name);
    }

    private Map<Integer, TableDigest> computeDigests(Connection connection) throws SQLException {
        Map<Integer, TableDigest> digests = new HashMap<>();
        for (String name : tableNames) {
            int tableId = (int) readLong(connection, "SELECT '" + name + "'::regclass::oid");
            List<String> columnNames = Lists.transform(
                    listRows(
                            connection,
                            "SELECT attname FROM pg_attribute WHERE attrelid = " + tableId + " ORDER BY attnum"),
                    List::getFirst);
            digests.put(tableId, TableDigest.computeDigest(columnNames, listRows(connection, "SELECT * FROM " + name)));
        }
        return digests;
    }

    /** Each stream uses a random gateway, and starts at the slot or at the consumer's own position. */
    private void consumeSteps(int count) {
        int endStep = appliedStep + count;
        Stopwatch withoutProgress = Stopwatch.createStarted();
        while (appliedStep < endStep) {
            String url = FeedConsumer.getJdbcUrl(cluster, 1 + random.nextInt(GATEWAY_COUNT), "tidemark");
            try (FeedConsumer consumer =
                    new FeedConsumer(url, "replica", "everything", random.nextBoolean() ? appliedPosition : 0, false)) {
                consumeUntilCrash(consumer, endStep);
                withoutProgress.reset().start();
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.toString()).matches("08...|57P0.|55006");
                assertThat(withoutProgress.elapsed()).as(e.toString()).isLessThan(Duration.ofMinutes(1));
            }
        }
    }

    private void consumeUntilCrash(FeedConsumer consumer, int endStep) throws SQLException {
        int remainingCount = 1 + random.nextInt(random.nextBoolean() ? 20_000 : 500_000);
        long previousPosition = 0;
        List<FeedMessage> transaction = new ArrayList<>();
        while (appliedStep < endStep && remainingCount > 0) {
            FeedMessage message = consumer.readMessage();
            transaction.add(message);
            long position = getPosition(message);
            if (position != 0) {
                Verify.verify(position > previousPosition, "%s follows position %s", message, previousPosition);
                Integer earlierHash = hashesByPosition.put(position, message.hashCode());
                Verify.verify(
                        earlierHash == null || earlierHash == message.hashCode(),
                        "another stream had another message in place of %s",
                        message);
                previousPosition = position;
                remainingCount -= position > appliedPosition ? 1 : 0;
            }
            if (message instanceof FeedMessage.Commit) {
                applyTransaction(transaction, position);
                transaction.clear();
                remainingCount = random.nextInt(12) == 0 ? 0 : remainingCount;
            }
            // Like pg_recvlogical, it also confirms positions within a transaction.
            if (random.nextInt(message instanceof FeedMessage.Commit ? 3 : 20_000) == 0) {
                consumer.confirmPosition(previousPosition);
            }
        }
    }

    private void applyTransaction(List<FeedMessage> messages, long endPosition) {
        if (endPosition <= appliedPosition) {
            replica.applyTransaction(
                    List.copyOf(Collections2.filter(messages, FeedMessage.Description.class::isInstance)));
            return;
        }
        replica.applyTransaction(messages);
        appliedPosition = endPosition;
        if (messages.get(messages.size() - 2) instanceof FeedMessage.Change change
                && List.of(Integer.toString(appliedStep + 1))
                        .equals(change.tuples().get('N'))) {
            Sample sample = samples.remove();
            appliedStep = sample.step();
            sample.digestsByTableId()
                    .forEach((tableId, digest) -> assertThat(replica.computeDigest(tableId, digest.columnNames()))
                            .as("table %d after step %d of seed %d", tableId, appliedStep, SEED)
                            .isEqualTo(digest));
        }
    }

    private static long getPosition(FeedMessage message) {
        return switch (message) {
            case FeedMessage.Begin begin -> begin.position();
            case FeedMessage.Change change -> change.position();
            case FeedMessage.Commit commit -> commit.position();
            case FeedMessage.Description _, FeedMessage.TypeName _ -> 0;
        };
    }
}
