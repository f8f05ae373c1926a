package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.DamageReportCheck;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what the model cannot see: the work that a read does, the space that is freed, and the validation of stages. */
class ReplicaBehaviorTest {
    private static final long STAGE_ID = 7;
    private static final int ROW_COUNT = 20_000;
    private static final TableDefinition ITEMS = TestSchema.defineIndexedItems(AMOUNT);

    private final TestLog log = new TestLog(1);
    private TestReplica replica;

    @BeforeEach
    void loadItems() throws IOException {
        replica = new TestReplica();
        replica.useAllMemory();
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        applyEntry();
        replica.getReplica().writeCheckpoint();
    }

    @AfterEach
    void closeReplica() throws IOException {
        replica.close();
    }

    @Test
    void topRowsStopEarlyInEitherDirection() {
        for (boolean descending : List.of(false, true)) {
            var top = new ReadSpec.TopRows(List.of(new SortKey(AMOUNT, descending, descending)), 1, false);
            WorkerProtocol.Rows page = readFirstPage(new ReadSpec(ITEMS_ID, KeyCondition.ALL, null, top), null);
            assertThat(page.updates())
                    .containsExactly(new Update(TestSchema.createItem(descending ? ROW_COUNT - 1 : 0), 1));
            assertThat(page.unfinished()).isEmpty();
        }
    }

    @Test
    void repeatedExpiryScanSkipsEarlierTombstones() {
        long beforeDeletion = log.getLastTimestamp();
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(0, ROW_COUNT - 1));
        applyEntry();
        replica.getReplica().writeCheckpoint();
        ReadSpec spec = ReadSpec.of(
                ITEMS_ID, new KeyCondition.Range(List.of(AMOUNT), Bytes.EMPTY, KeyCodec.encode((long) ROW_COUNT)));
        var request = new WorkerProtocol.ReadRequest(
                spec,
                List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY)),
                null,
                log.getLastTimestamp(),
                false,
                0);
        assertThat(readFirstPage(spec, null).unfinished()).isNotEmpty();
        assertThat(new ReadExecution(replica, request).runTimeSlice(Long.MAX_VALUE / 2))
                .isTrue();

        log.addChanges(ITEMS_ID, TestSchema.createInsertions(5, 6));
        applyEntry();
        WorkerProtocol.Rows page = readFirstPage(spec, null);
        assertThat(page.unfinished()).isEmpty();
        assertThat(page.updates()).extracting(update -> update.row().getLong(0)).containsExactly(5L, ROW_COUNT - 1L);
        assertThat(replica.readPage(spec, Bytes.EMPTY, null, beforeDeletion, false)
                        .updates())
                .startsWith(new Update(TestSchema.createItem(0), 1));
    }

    @Test
    void changesOfFewKeysDoNotReadStagedCommit() {
        long before = log.getLastTimestamp();
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, ROW_COUNT, -1));
        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        for (int column : List.of(TestSchema.ID, AMOUNT)) {
            var condition = new KeyCondition.Equal(List.of(column), Set.of(KeyCodec.encode(42L)));
            WorkerProtocol.Rows page = readFirstPage(ReadSpec.of(ITEMS_ID, condition), before);
            assertThat(page.updates()).containsExactly(new Update(TestSchema.createItem(42), -1));
            assertThat(page.unfinished()).isEmpty();
        }
    }

    @Test
    void historyOfManySmallStagesIsMergedAndKeepsItsTimestamps() {
        int stageCount = 20;
        for (int id = stageCount - 1; id >= 0; id--) {
            log.addChunk(id, ITEMS, TestSchema.createUpdates(id, id + 1, -1));
        }
        applyEntry();
        // A checkpoint sorts the open stages into runs; otherwise stages of this size would go to the memtables.
        replica.getReplica().writeCheckpoint();
        long before = log.getLastTimestamp();
        for (int id = stageCount - 1; id >= 0; id--) {
            applyEntry(new ControlRecord.StageCommitted(id));
        }
        Keyspace history =
                replica.getReplica().resolveTable(ITEMS_ID).getHistory().keyspace();
        history.planCompaction(Horizon.INITIAL).run();
        assertThat(history.getLayers()).hasSizeLessThanOrEqualTo(3);
        WorkerProtocol.Rows page = replica.readPage(
                ReadSpec.of(ITEMS_ID, KeyCondition.ALL), Bytes.EMPTY, before, log.getLastTimestamp(), true);
        assertThat(page.updates())
                .isEqualTo(TestSchema.createUpdates(0, stageCount, -1).reversed());
        assertThat(page.timestamps())
                .isEqualTo(LongStream.rangeClosed(before + 1, before + stageCount)
                        .boxed()
                        .toList());
    }

    @Test
    void readBelowSinceIsRefused() {
        long since = applyEntry();
        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(since));
        assertThatThrownBy(() -> readFirstPage(ReadSpec.of(ITEMS_ID, KeyCondition.ALL), since - 1))
                .isInstanceOfSatisfying(
                        ReadRefusal.class,
                        refusal -> assertThat(refusal.getResponse())
                                .isEqualTo(new WorkerProtocol.HistoryDiscarded(since)));
    }

    @Test
    void droppedTableAndDroppedStageFreeTheirFiles() throws IOException {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, ROW_COUNT, -1));
        applyEntry();
        replica.getReplica().writeCheckpoint();
        applyEntry(TestSchema.createCatalogChange(), new ControlRecord.StageDropped(STAGE_ID));
        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        waitUntilEmpty();
        assertThatThrownBy(() -> readFirstPage(ReadSpec.of(ITEMS_ID, KeyCondition.ALL), null))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.UNDEFINED_TABLE));
    }

    @Test
    void plannedMergeKeepsItsInputsWhileTheirTableIsDropped() throws IOException {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(ROW_COUNT, 2 * ROW_COUNT, 1));
        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        Keyspace rows = replica.getReplica().resolveTable(ITEMS_ID).getKeyspace();
        List<Run> inputs = rows.getLayers().get(1).getRuns();
        Keyspace.Compaction merge = rows.planCompaction(Horizon.INITIAL);

        applyEntry(TestSchema.createCatalogChange());
        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        replica.getReplica().writeCheckpoint();
        replica.getReplica().runMaintenance();

        assertThatNoException().isThrownBy(() -> inputs.forEach(Run::verifyBlocks));
        merge.run();
        waitUntilEmpty();
    }

    @Test
    void stagedDeletionIsMergedOnlyOnceItCanBeDiscarded() {
        for (int index = 0; index < 2; index++) {
            log.addChanges(ITEMS_ID, TestSchema.createInsertions((1 + index) * ROW_COUNT, (2 + index) * ROW_COUNT));
            applyEntry();
            replica.getReplica().writeCheckpoint();
        }
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, 2 * ROW_COUNT, -1));
        long timestamp = applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        Keyspace rows = replica.getReplica().resolveTable(ITEMS_ID).getKeyspace();
        assertThat(rows.planCompaction(Horizon.INITIAL)).isNull();

        rows.planCompaction(new Horizon(timestamp, 0, 0)).run();

        assertThat(rows.getLayers().stream().mapToLong(Layer::getEntryCount).sum())
                .isEqualTo(ROW_COUNT);
    }

    @Test
    void commitOfPreparedStageWritesNoRun() {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, ROW_COUNT, -1));
        applyEntry();
        replica.getReplica().prepareStage(STAGE_ID, true).join();
        long byteCount = replica.getReplica().getDirectory().getByteCount();

        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));

        assertThat(replica.getReplica().getDirectory().getByteCount()).isEqualTo(byteCount);
    }

    @Test
    void applyThreadSortsTheSmallRestOfAPreparedStageItself() {
        PartitionReplica partition = replica.getReplica();
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(100, ROW_COUNT, -1));
        applyEntry();
        partition.prepareStage(STAGE_ID, true).join();
        long byteCount = partition.getDirectory().getByteCount();
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, 100, -1));
        List<ControlRecord> records = List.of(new ControlRecord.StageCommitted(STAGE_ID));
        log.appendEntry(records.getFirst());
        LogEntry entry = log.listEntriesAfter(partition.getAppliedTimestamp()).getFirst();

        partition.startEntry(entry, records);

        long sortedByteCount = partition.getDirectory().getByteCount();
        partition.finishEntry(entry, records);
        assertThat(sortedByteCount)
                .isGreaterThan(byteCount)
                .isEqualTo(partition.getDirectory().getByteCount());
    }

    @Test
    void deletedRowsAndExpiredOrPurgedOutcomesFreeTheirFiles() throws IOException {
        Row outcome = Row.of("request", 0L, log.getNextTimestamp(), Bytes.EMPTY);
        for (TableDefinition table : List.of(SystemTables.PERMANENT_OUTCOMES, SystemTables.EXPIRING_OUTCOMES)) {
            log.addChanges(table.id(), List.of(new RowChange(table.encodePrimaryKey(outcome), null, outcome)));
        }
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, ROW_COUNT, -1));
        long timestamp = applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        long expiryTimestamp = outcome.getLong(2) + OutcomeHorizon.MAX_ID_LEAD_MICROS;
        applyEntry(new ControlRecord.RetentionAdvanced(timestamp, 0, expiryTimestamp, 0));
        replica.getReplica().writeCheckpoint();
        assertThat(countRowsAfterMaintenance(SystemTables.EXPIRING_OUTCOMES)).isEqualTo(1);

        applyEntry(new ControlRecord.RetentionAdvanced(timestamp, 0, expiryTimestamp + timestamp, 0));
        assertThat(countRowsAfterMaintenance(SystemTables.EXPIRING_OUTCOMES)).isZero();
        assertThat(countRowsAfterMaintenance(SystemTables.PERMANENT_OUTCOMES)).isEqualTo(1);

        applyEntry(ControlRecord.RetentionAdvanced.ofPurge(timestamp + 1));
        waitUntilEmpty();
    }

    private int countRowsAfterMaintenance(TableDefinition table) throws IOException {
        replica.getReplica().runMaintenance();
        return readFirstPage(ReadSpec.of(table.id(), KeyCondition.ALL), null)
                .updates()
                .size();
    }

    @Test
    void tableHasChangedExactlyInRangesWithOneOfItsCommits() {
        long start = applyEntry();
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(ROW_COUNT, ROW_COUNT + 1));
        long inserted = applyEntry();
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, 10, -1));
        long staged = applyEntry();
        long committed = applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        long end = applyEntry();

        assertThat(List.of(hasChanged(start, inserted), hasChanged(staged, committed), hasChanged(start, end)))
                .containsOnly(true);
        assertThat(List.of(hasChanged(inserted, staged), hasChanged(committed, end)))
                .containsOnly(false);
    }

    private boolean hasChanged(long afterTimestamp, long timestamp) {
        var request = new WorkerProtocol.FindChangedTables(List.of(ITEMS_ID), List.of(0), afterTimestamp, timestamp);
        return !ChangedTableFinder.findChangedTables(replica, request).updates().isEmpty();
    }

    @Test
    void validationFindsDuplicatesInStageAndInTable() {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(ROW_COUNT, ROW_COUNT + 10, 1));
        log.addChunk(
                STAGE_ID,
                ITEMS,
                List.of(new Update(TestSchema.createItem(1), -1), new Update(Row.of(1L, 0L, 0L, ""), 1)));
        long validated = applyEntry();
        assertThat(findDuplicateIds(0)).isEmpty();

        log.addChunk(STAGE_ID, ITEMS, List.of(new Update(Row.of((long) ROW_COUNT, 0L, 0L, ""), 1)));
        applyEntry();
        assertThat(findDuplicateIds(validated, ROW_COUNT)).containsExactly((long) ROW_COUNT);

        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(ROW_COUNT, ROW_COUNT + 1, -1));
        validated = applyEntry();
        assertThat(findDuplicateIds(0)).isEmpty();

        log.addChanges(ITEMS_ID, TestSchema.createInsertions(ROW_COUNT + 5, ROW_COUNT + 6));
        applyEntry();
        assertThat(findDuplicateIds(validated)).containsExactly(ROW_COUNT + 5L);
        assertThat(findDuplicateIds(0)).containsExactly(ROW_COUNT + 5L);
    }

    @Test
    void validationChecksKeyWhoseLaterChunkCancelsAnEarlierOne() {
        Row stagedRow = Row.of((long) ROW_COUNT, 0L, 0L, "");
        log.addChunk(STAGE_ID, ITEMS, List.of(new Update(stagedRow, 1)));
        applyEntry(new ControlRecord.StageOpened(STAGE_ID, 1));
        assertThat(findDuplicateIds(0)).isEmpty();

        // Another replica validates at this timestamp, so this one sums the retraction with the next chunk.
        log.addChunk(STAGE_ID, ITEMS, List.of(new Update(stagedRow, -1)));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(ROW_COUNT, ROW_COUNT + 1));
        long validated = applyEntry();

        log.addChunk(STAGE_ID, ITEMS, List.of(new Update(stagedRow, 1)));
        applyEntry();
        assertThat(findDuplicateIds(validated, ROW_COUNT)).containsExactly((long) ROW_COUNT);
    }

    @Test
    void staleRetractionIsNoticed() {
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(0, 1));
        applyEntry();
        assertThat(DamageReportCheck.takeReports()).isEmpty();
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(0, 1));
        applyEntry();
        assertThat(DamageReportCheck.takeReports())
                .singleElement()
                .asString()
                .contains("may be damaged", "a row that is not stored");
        StoredTable table = replica.getReplica().resolveTable(ITEMS_ID);

        assertThat(table.applyChanges(TestSchema.createDeletions(1, 2), log.getNextTimestamp()))
                .isTrue();
        assertThat(table.applyChanges(TestSchema.createDeletions(0, 1), log.getNextTimestamp()))
                .isFalse();
    }

    private List<Long> findDuplicateIds(long afterTimestamp, long... stagedIds) {
        long last = log.getLastTimestamp();
        var request = new WorkerProtocol.ValidateStage(
                STAGE_ID,
                0,
                afterTimestamp,
                last,
                last,
                ITEMS_ID,
                Arrays.stream(stagedIds).mapToObj(KeyCodec::encode).toList());
        return StageValidator.validateStage(replica.getReplica(), request).updates().stream()
                .map(update -> update.row().getLong(0))
                .toList();
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }

    /** The page is the shortest possible, so a read that finishes in it has examined at most a few dozen entries. */
    private WorkerProtocol.Rows readFirstPage(ReadSpec spec, Long afterTimestamp) {
        return replica.readPage(spec, Bytes.EMPTY, afterTimestamp, log.getLastTimestamp(), false);
    }

    private void waitUntilEmpty() throws IOException {
        Instant deadline = Instant.now().plusSeconds(30);
        while (replica.getReplica().getDirectory().getByteCount() > 0
                && Instant.now().isBefore(deadline)) {
            replica.getReplica().writeCheckpoint();
            replica.getReplica().runMaintenance();
        }
        try (Stream<Path> files = Files.list(replica.getReplica().getDirectory().getPath())) {
            assertThat(files.map(file -> file.getFileName().toString())).containsExactly("manifest");
        }
    }
}
