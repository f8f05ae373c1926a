package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointRollbackTest {
    /** Compares a replica that was rolled back with one that never had the later entries. */
    @Property(tries = 25, seed = "3", shrinking = ShrinkingMode.OFF)
    void equalsAReplicaThatStoppedEarlier(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomHistory history = new RandomHistory(random, false);
        try (TestReplica ahead = new TestReplica();
                TestReplica reference = new TestReplica()) {
            appendEntries(history, ahead, random, 30);
            history.log.applyTo(reference.getReplica());
            ClusterState state = computeState(history.log);
            appendEntries(history, ahead, random, 1 + random.nextInt(12));

            String obstacle = ahead.tryRollBack(state);

            if (history.getSince() > state.lastTimestamp()) {
                assertThat(obstacle).contains("history starts");
                return;
            }
            assertThat(obstacle).isNull();
            assertThat(ahead.getReplica().getAppliedTimestamp()).isEqualTo(state.lastTimestamp());
            for (int tableId : List.of(TestSchema.ITEMS_ID, TestSchema.TOTALS_ID)) {
                long earlier = random.nextLong(history.getSince(), state.lastTimestamp() + 1);
                assertThat(readTable(ahead, tableId, null, earlier))
                        .isEqualTo(readTable(reference, tableId, null, earlier));
            }
            // Later entries of the surviving log must not reveal a discarded version.
            long end = history.log.getLastTimestamp() + 1;
            LogEntry next = new LogEntry(state.lastTimestamp(), end, Bytes.EMPTY, List.of());
            for (TestReplica replica : List.of(ahead, reference)) {
                replica.getReplica().startEntry(next, List.of());
                replica.getReplica().finishEntry(next, List.of());
            }
            for (int tableId : List.of(TestSchema.ITEMS_ID, TestSchema.TOTALS_ID)) {
                assertThat(readTable(ahead, tableId, null, end)).isEqualTo(readTable(reference, tableId, null, end));
                assertThat(readTable(ahead, tableId, state.lastTimestamp(), end))
                        .isEmpty();
            }
        }
    }

    /** Log replica 1 stops at {@code state}, and replica 2 continues with entries that discard the history and drop all tables. */
    @Property(tries = 15, seed = "4", shrinking = ShrinkingMode.OFF)
    void replaysTheSurvivingLogFromARetainedCheckpoint(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomHistory history = new RandomHistory(random, false);
        try (TestReplica replica = new TestReplica()) {
            appendEntries(history, replica, random, 20);
            replica.getReplica().writeCheckpoint();
            long truncationTimestamp = history.log.getLastTimestamp();
            Map<Integer, Long> logTimestamps = Map.of(1, truncationTimestamp, 2, Long.MAX_VALUE);
            replica.getReplica().advanceRetainedCheckpoints(logTimestamps);
            appendEntries(history, replica, random, random.nextInt(8));
            ClusterState state = computeState(history.log);
            for (int round = 0; round < 4; round++) {
                appendEntries(history, replica, random, 6);
                replica.getReplica().advanceRetainedCheckpoints(logTimestamps);
                replica.restart();
            }
            dropTablesAndHistory(history.log);
            history.log.applyTo(replica.getReplica());
            replica.getReplica().writeCheckpoint();
            replica.restart();

            assertThat(replica.tryRollBack(state, truncationTimestamp)).isNull();

            long restoredTimestamp = replica.getReplica().getAppliedTimestamp();
            assertThat(restoredTimestamp).isBetween(truncationTimestamp, state.lastTimestamp());
            for (LogEntry entry : history.log.listEntriesAfter(restoredTimestamp)) {
                if (entry.lastTimestamp() <= state.lastTimestamp()) {
                    replica.getReplica().startEntry(entry, LogFormat.decodeControl(entry.control()));
                    replica.getReplica().finishEntry(entry, LogFormat.decodeControl(entry.control()));
                }
            }
            assertItemsMatchHistory(replica, history, state.lastTimestamp());
        }
    }

    @Property(tries = 10, seed = "5", shrinking = ShrinkingMode.OFF)
    void undoesADropWithinTheHistory(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomHistory history = new RandomHistory(random, false);
        try (TestReplica replica = new TestReplica()) {
            appendEntries(history, replica, random, 25);
            ClusterState state = computeState(history.log);
            history.log.appendEntry(TestSchema.createCatalogChange());
            history.log.applyTo(replica.getReplica());
            replica.getReplica().writeCheckpoint();
            replica.restart();

            assertThat(replica.tryRollBack(state)).isNull();

            assertItemsMatchHistory(replica, history, state.lastTimestamp());
        }
    }

    /** Ignores the columns that were added, because {@code history} also has the later ones. */
    private static void assertItemsMatchHistory(TestReplica replica, RandomHistory history, long timestamp) {
        int columnCount = TestSchema.ITEM_COLUMNS.size();
        Function<Row, Row> projection = row -> Row.of(Arrays.copyOf(row.getValues(), columnCount));
        assertThat(readTable(replica, TestSchema.ITEMS_ID, null, timestamp).keySet().stream()
                        .map(projection))
                .containsExactlyInAnyOrderElementsOf(history.getRows(TestSchema.ITEMS_ID, timestamp).stream()
                        .map(projection)
                        .toList());
    }

    @Test
    void deletesARetainedCheckpointOnceItsLogReplicaHasCaughtUpOrLeft() throws IOException {
        Random random = new Random(1);
        RandomHistory history = new RandomHistory(random, false);
        try (TestReplica replica = new TestReplica()) {
            appendEntries(history, replica, random, 10);
            replica.getReplica().writeCheckpoint();
            replica.getReplica().advanceRetainedCheckpoints(Map.of(1, Long.MAX_VALUE, 2, Long.MAX_VALUE));
            history.endOpenStages();
            dropTablesAndHistory(history.log);
            history.log.applyTo(replica.getReplica());
            replica.getReplica().writeCheckpoint();
            replica.restart();
            Path directory = replica.getReplica().getDirectory().getPath();

            replica.getReplica().advanceRetainedCheckpoints(Map.of(1, Long.MAX_VALUE, 2, 0L));
            assertThat(directory).isDirectoryContaining("glob:**.retained");
            replica.getReplica().advanceRetainedCheckpoints(Map.of(1, Long.MAX_VALUE));
            assertThat(directory.toFile().list()).containsExactlyInAnyOrder("manifest", "retained-1");
        }
    }

    @Test
    void keepsItsCheckpointIfTheLogDoesNotReachTheRetainedOne() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());
            replica.getReplica().writeCheckpoint();
            replica.getReplica().advanceRetainedCheckpoints(Map.of(1, log.getLastTimestamp()));
            log.appendEntry();
            ClusterState state = computeState(log);
            dropTablesAndHistory(log);
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state, state.lastTimestamp())).contains("history starts");
            assertThat(replica.getReplica().getAppliedTimestamp()).isEqualTo(log.getLastTimestamp());
        }
    }

    /** Each report of log replica 1 is two entries older than the current checkpoint, and it truncates its log up to that report. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void returnsToALogReplicaThatNeverReachesTheCurrentCheckpoint(int unreportedEntryCount) throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        List<ClusterState> states = new ArrayList<>();
        try (TestReplica replica = new TestReplica()) {
            long reportedTimestamp = 0;
            for (int round = 0; round < 5; round++) {
                states.clear();
                for (int index = 0; index < 4; index++) {
                    log.appendEntry(new ControlRecord.RetentionAdvanced(0, 0, 61_000_000 + 4 * round + index, 0));
                    states.add(computeState(log));
                    if (index == 2) {
                        log.applyTo(replica.getReplica());
                        replica.getReplica().writeCheckpoint();
                    }
                }
                reportedTimestamp = states.getFirst().lastTimestamp();
                replica.getReplica().advanceRetainedCheckpoints(Map.of(1, reportedTimestamp));
                replica.restart();
            }
            dropTablesAndHistory(log);
            log.applyTo(replica.getReplica());
            ClusterState state = states.get(unreportedEntryCount);

            assertThat(replica.tryRollBack(state, reportedTimestamp)).isNull();

            assertThat(replica.getReplica().getAppliedTimestamp()).isBetween(reportedTimestamp, state.lastTimestamp());
            assertThat(readTable(
                            replica,
                            TestSchema.TOTALS_ID,
                            null,
                            replica.getReplica().getAppliedTimestamp()))
                    .isEmpty();
        }
    }

    @Test
    void retainsACheckpointThatMaintenanceHasNotSeen() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        ClusterState state = computeState(log);
        try (TestReplica replica = new TestReplica()) {
            replica.getReplica().setLogTimestampSource(() -> Map.of(1, state.lastTimestamp()));
            log.applyTo(replica.getReplica());
            replica.getReplica().writeCheckpoint();
            dropTablesAndHistory(log);
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state, state.lastTimestamp())).isNull();
            assertThat(replica.getReplica().getAppliedTimestamp()).isEqualTo(state.lastTimestamp());
        }
    }

    @Test
    void undoesAPurge() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry();
        ClusterState state = computeState(log);
        log.appendEntry(ControlRecord.RetentionAdvanced.ofPurge(1));
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state)).isNull();
        }
    }

    @Test
    void refusesATimestampBeforeItsHistory() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        ClusterState state = computeState(log);
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getNextTimestamp()));
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());
            String obstacle = replica.tryRollBack(state);

            assertThat(obstacle).contains("history starts");
        }
    }

    @Test
    void refusesIfOutcomesThatTheSurvivingLogRetainsHaveExpired() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        ClusterState state = computeState(log);
        log.appendEntry(new ControlRecord.RetentionAdvanced(0, 0, state.expiryTimestamp() + 61_000_000, 0));
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state)).contains("outcomes have expired");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 30_000_000, 60_000_000, 60_000_001, 90_000_000})
    void returnsOnlyIfTheLogWillRefuseEveryIdThatTheLostEntriesExpired(long lostMicros) throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(new ControlRecord.RetentionAdvanced(0, 0, 100_000_000, 0));
        ClusterState state = computeState(log);
        long lostExpiryTimestamp = state.expiryTimestamp() + lostMicros;
        log.appendEntry(new ControlRecord.RetentionAdvanced(0, 0, lostExpiryTimestamp, 0));
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state) == null)
                    .isEqualTo(lostExpiryTimestamp
                            <= state.getOutcomeHorizon().computeExpiryAfterOverride(Long.MAX_VALUE));
        }
    }

    @Test
    void refusesIfMoreTablesWereDroppedThanItKeeps() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        ClusterState state = computeState(log);
        for (int id = TestSchema.FIRST_FREE_ID; id < TestSchema.FIRST_FREE_ID + 64; id++) {
            log.appendEntry(TestSchema.createCatalogChange(TableDefinition.create(
                    id, "scratch", TableKind.BASE, TestSchema.ITEM_COLUMNS, List.of(TestSchema.ID), "scratch_pkey")));
        }
        log.appendEntry(TestSchema.createCatalogChange());
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state)).contains("was dropped");
            assertThat(replica.getReplica().getAppliedTimestamp()).isEqualTo(log.getLastTimestamp());
        }
    }

    private static void dropTablesAndHistory(TestLog log) {
        log.appendEntry(TestSchema.createCatalogChange());
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
    }

    private static void appendEntries(RandomHistory history, TestReplica replica, Random random, int entryCount)
            throws IOException {
        for (int entry = 0; entry < entryCount; entry++) {
            history.appendRandomEntry();
            history.log.applyTo(replica.getReplica());
            if (random.nextInt(6) == 0) {
                replica.getReplica().writeCheckpoint();
            }
            replica.getReplica().runMaintenance();
        }
    }

    static ClusterState computeState(TestLog log) {
        ClusterState state = ClusterState.INITIAL;
        for (LogEntry entry : log.listEntriesAfter(0)) {
            state = state.applyEntry(entry.lastTimestamp(), entry.control());
        }
        return state;
    }

    private static Map<Row, Long> readTable(
            TestReplica replica, int tableId, @Nullable Long afterTimestamp, long timestamp) {
        Map<Row, Long> counts = new HashMap<>();
        List<WorkerProtocol.PartitionCursor> cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        while (!cursors.isEmpty()) {
            WorkerProtocol.Rows page = replica.readPage(
                    ReadSpec.of(tableId, KeyCondition.ALL),
                    cursors.getFirst().token(),
                    afterTimestamp,
                    timestamp,
                    false);
            page.updates().forEach(update -> counts.merge(update.row(), update.diff(), Long::sum));
            cursors = page.unfinished();
        }
        return counts;
    }
}
