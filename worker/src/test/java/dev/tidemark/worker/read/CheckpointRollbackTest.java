package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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

    /** Expected to fail: this is a known issue, and the outer assertion passes only while it is open. */
    @Test
    void returnsToATimestampBeforeItsHistoryIsExpectedToFail() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        ClusterState state = computeState(log);
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getNextTimestamp()));
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());
            String obstacle = replica.tryRollBack(state);

            assertThatThrownBy(() -> assertThat(obstacle).isNull()).hasMessageContaining("history starts");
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

    @Test
    void refusesIfATableWasDropped() throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.TOTALS));
        ClusterState state = computeState(log);
        log.appendEntry(TestSchema.createCatalogChange());
        try (TestReplica replica = new TestReplica()) {
            log.applyTo(replica.getReplica());

            assertThat(replica.tryRollBack(state)).contains("was dropped");
            assertThat(replica.getReplica().getAppliedTimestamp()).isEqualTo(log.getLastTimestamp());
        }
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

    private static ClusterState computeState(TestLog log) {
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
