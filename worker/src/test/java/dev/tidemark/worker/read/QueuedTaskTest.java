package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.DamageReportCheck;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks and builds that wait for a thread retain no memtable, and have the right result when they start late. */
class QueuedTaskTest {
    private static final TableDefinition ITEMS = TestSchema.defineItems(TestSchema.ITEM_COLUMNS, List.of(), List.of());
    private static final int ITEM_COUNT = 1_000;

    private final TestReplica replica = new TestReplica();
    private final TestLog log = new TestLog(1);
    private final CompletableFuture<Void> gate = new CompletableFuture<>();
    private long stageId;

    QueuedTaskTest() throws IOException {}

    @BeforeEach
    void blockPoolsAndLoadItems() {
        applyEntry();
        replica.getPools().getCheckPool().execute(gate::join);
        replica.getPools().getBuildPool().execute(gate::join);
        applyEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ITEM_COUNT));
        applyEntry();
    }

    @AfterEach
    void closeReplica() throws IOException {
        gate.complete(null);
        replica.close();
    }

    @Test
    void queuedTasksRetainNoFlushedMemtable() {
        List<WeakReference<Layer>> memtables = List.of(
                new WeakReference<>(getTable().getKeyspace().getLayers().getFirst()),
                new WeakReference<>(getHistory().getLayers().getFirst()));
        commitSortedStage(ITEM_COUNT, ITEM_COUNT + 10, 1);
        deleteFirstItems(10);
        applyEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(AMOUNT)));
        replica.getReplica().writeCheckpoint();

        assertThat(replica.getReplica().getQueuedCheckCount()).isEqualTo(2);
        waitUntil("the collection of the memtables", () -> {
            System.gc();
            return memtables.stream().allMatch(memtable -> memtable.refersTo(null));
        });
    }

    @Test
    void queueOfChecksIsBounded() {
        IntStream.range(0, 1_100).forEach(_ -> deleteFirstItems(0));

        assertThat(replica.getReplica().getQueuedCheckCount()).isEqualTo(1_024);
        finishTasks();
        assertThat(replica.getReplica().getQueuedCheckCount()).isZero();
    }

    @Test
    void lateCheckFindsAMissedWriteInMergedHistory() {
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(ITEM_COUNT - 1, ITEM_COUNT));
        long timestamp = commitSortedStage(0, ITEM_COUNT, -1);
        IntStream.range(0, 16).forEach(index -> commitSortedStage(index, index + 1, 1));
        replica.getReplica().writeCheckpoint();
        getHistory().planCompaction(Horizon.INITIAL).run();
        assertThat(getHistory().getLayers()).noneMatch(DeltaLayer.class::isInstance);

        finishTasks();

        assertThat(DamageReportCheck.takeReports()).hasSize(1);
        assertThat(replica.getReplica().listStaleCommits())
                .containsExactly(new StaleCommit(ITEMS_ID, ITEMS.name(), timestamp, false));
    }

    @Test
    void lateCheckIgnoresChangesWhoseRowsHaveExpired() {
        deleteFirstItems(100);
        long expiredTimestamp = commitSortedStage(100, ITEM_COUNT, -1);
        IntStream.range(0, 16).forEach(index -> commitSortedStage(index, index + 1, 1));
        replica.getReplica().writeCheckpoint();
        getHistory().planCompaction(Horizon.INITIAL).run();
        expireVersions(expiredTimestamp);
        waitUntil("the merge of the rows", () -> {
            runMaintenance();
            return countEntries(getTable().getKeyspace()) < ITEM_COUNT;
        });

        finishTasks();

        DamageReportCheck.assertNoReports();
    }

    @Test
    void lateBuildReadsTheRowsAtItsTimestamp() {
        long buildTimestamp = applyEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(AMOUNT)));
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(10, ITEM_COUNT));
        expireVersions(applyEntry());

        finishTasks();

        Keyspace index = getTable().getDerivedKeyspaces().getFirst().getKeyspace();
        assertThat(countKeys(index, buildTimestamp)).isEqualTo(ITEM_COUNT);
        Horizon horizon = new Horizon(log.getLastTimestamp(), 0, 0);
        assertThat(getTable().getRowHorizon(horizon)).isEqualTo(horizon);
        waitUntil("the catch-up of the index", () -> index.getCoverage().contains(applyEntry()));
        assertThat(countKeys(index, log.getLastTimestamp())).isEqualTo(10);
    }

    /** Capturing sorts the stage, however small it is. */
    private long commitSortedStage(long fromId, long toId, long diff) {
        log.addChunk(++stageId, ITEMS, TestSchema.createUpdates(fromId, toId, diff));
        applyEntry();
        replica.getReplica().captureStage(stageId, ITEMS.id()).join();
        return applyEntry(new ControlRecord.StageCommitted(stageId));
    }

    private void deleteFirstItems(long rowCount) {
        Bytes upperKey = KeyCodec.encode(rowCount);
        applyEntry(new ControlRecord.RangeStaged(
                ++stageId,
                ITEMS_ID,
                new RowRange(List.of(TestSchema.ID), Bytes.EMPTY, upperKey),
                log.getLastTimestamp(),
                new KeyBounds(KeyCodec.encode(0L), upperKey),
                List.of(rowCount)));
        applyEntry(new ControlRecord.StageCommitted(stageId));
    }

    private void expireVersions(long since) {
        applyEntry(new ControlRecord.RetentionAdvanced(since, 0, 0, 0));
        replica.getReplica().writeCheckpoint();
    }

    private void runMaintenance() {
        assertThatCode(replica.getReplica()::runMaintenance).doesNotThrowAnyException();
    }

    private void finishTasks() {
        gate.complete(null);
        waitUntil(() -> !replica.getReplica().getDirectory().hasOwningTasks());
    }

    private static long countEntries(Keyspace keyspace) {
        return keyspace.getLayers().stream().mapToLong(Layer::getEntryCount).sum();
    }

    private static int countKeys(Keyspace keyspace, long timestamp) {
        int keyCount = 0;
        Cursor entry = keyspace.openSnapshot(timestamp).openCursor();
        for (boolean found = entry.seek(new byte[0]); found; found = entry.next()) {
            keyCount += entry.isTombstone() ? 0 : 1;
        }
        return keyCount;
    }

    private StoredTable getTable() {
        return replica.getReplica().resolveTable(ITEMS_ID);
    }

    private Keyspace getHistory() {
        return getTable().getHistory().keyspace();
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }
}
