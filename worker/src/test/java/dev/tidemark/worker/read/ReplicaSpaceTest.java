package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.partition.SpaceMeter;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Layer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what a replica reports about its disk space, and how it works with little of it. */
class ReplicaSpaceTest {
    private static final long STAGE_ID = 7;
    private static final int ROW_COUNT = 150_000;
    private static final TableDefinition ITEMS = TestSchema.defineItems(TestSchema.ITEM_COLUMNS, List.of(), List.of());

    private final TestLog log = new TestLog(1);
    private TestReplica replica;

    @BeforeEach
    void loadItems() throws IOException {
        replica = new TestReplica();
        replica.useAllMemory();
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        replica.applyAndMerge(log, new Horizon(log.appendEntry(), 0, 0));
    }

    @AfterEach
    void closeReplica() throws IOException {
        replica.close();
    }

    @Test
    void deletedRowsAndDroppedTablesCountAsHistoryUntilSincePassesThem() throws IOException {
        long tableBytes = measureUsage().tableBytes();
        assertThat(measureUsage().history().getByteCount()).isZero();
        assertThat(tableBytes)
                .isBetween(
                        replica.getVolume().getUsedBytes() * 9 / 10,
                        replica.getVolume().getUsedBytes());

        long deletionTimestamp = deleteRows(ROW_COUNT / 2);
        assertThat(measureUsage().history().getByteCount()).isBetween(tableBytes / 3, tableBytes);
        assertThat(measureUsage().history().computeSince(0)).isEqualTo(deletionTimestamp);
        replica.applyAndMerge(log, new Horizon(deletionTimestamp, 0, 0));
        assertThat(measureUsage().history().getByteCount()).isZero();

        long dropTimestamp = applyEntry(TestSchema.createCatalogChange());
        assertThat(measureUsage().tableBytes()).isZero();
        assertThat(measureUsage().history().getByteCount()).isBetween(tableBytes / 3, tableBytes);
        assertThat(measureUsage().history().computeSince(0)).isEqualTo(dropTimestamp);
    }

    @Test
    void smallDeletionIsReclaimedOnlyWhenSpaceIsLow() throws IOException {
        Horizon horizon = new Horizon(deleteRows(ROW_COUNT / 20), 0, 0);
        replica.applyAndMerge(log, horizon);
        assertThat(countStoredEntries()).isGreaterThan(ROW_COUNT);

        replica.getPools().getDiskSpace().updatePressure(DiskSpace.Pressure.LOW_SPACE, 0);
        replica.applyAndMerge(log, horizon);

        assertThat(countStoredEntries()).isEqualTo(ROW_COUNT - ROW_COUNT / 20);
    }

    @Test
    void mergeThatDoesNotFitWaitsAndOneThatFillsTheDiskIsUndone() {
        Horizon horizon = new Horizon(deleteRows(ROW_COUNT / 2), 0, 0);
        long usedBytes = replica.getVolume().getUsedBytes();
        replica.getVolume().setFreeBytes(1 << 20);
        assertThat(getRows().planCompaction(horizon)).isNull();

        replica.getVolume().setFreeBytes(TestVolume.UNLIMITED_BYTES);
        Keyspace.Compaction merge = getRows().planCompaction(horizon);
        replica.getVolume().setFreeBytes(1 << 20);
        merge.run();
        assertThat(replica.getVolume().getUsedBytes()).isEqualTo(usedBytes);
        assertThat(replica.getReplica().getFailure()).isNotDone();

        // This is less than the inputs take, and below the watermark of growth.
        replica.getVolume().setFreeBytes(usedBytes * 9 / 10);
        getRows().planCompaction(horizon).run();
        assertThat(countStoredEntries()).isEqualTo(ROW_COUNT / 2);
    }

    @Test
    void indexThatDoesNotFitIsBuiltOnceItDoes() {
        replica.getVolume().setFreeBytes(8 << 20);
        applyEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(TestSchema.LABEL)));
        waitUntil(() -> getIndex().getCoverage().isAbandoned());
        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(0));
        assertThat(getIndex().getCoverage().isAbandoned()).isTrue();

        replica.getVolume().setFreeBytes(TestVolume.UNLIMITED_BYTES);
        // The delay is a multiple of the duration of the first build, which depends on the load of the machine.
        Awaitility.await().atMost(Duration.ofMinutes(5)).pollInSameThread().until(() -> {
            long timestamp = applyEntry(ControlRecord.RetentionAdvanced.ofHistory(0));
            return getIndex().getCoverage().contains(timestamp);
        });
        assertThat(getIndex().getLayers().stream()
                        .mapToLong(Layer::getEntryCount)
                        .sum())
                .isEqualTo(ROW_COUNT);
    }

    private long deleteRows(int rowCount) {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, rowCount, -1));
        long timestamp = applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        replica.getReplica().writeCheckpoint();
        return timestamp;
    }

    private long applyEntry(ControlRecord record) {
        long timestamp = log.appendEntry(record);
        log.applyTo(replica.getReplica());
        return timestamp;
    }

    private WorkerUsage measureUsage() {
        return SpaceMeter.measureReplicas(List.of(replica.getReplica()), replica.getPools(), 0, Set.of());
    }

    private long countStoredEntries() {
        return getRows().getLayers().stream().mapToLong(Layer::getEntryCount).sum();
    }

    private Keyspace getRows() {
        return replica.getReplica().resolveTable(ITEMS_ID).getKeyspace();
    }

    private Keyspace getIndex() {
        return replica.getReplica()
                .resolveTable(ITEMS_ID)
                .getDerivedKeyspaces()
                .getFirst()
                .getKeyspace();
    }
}
