package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static dev.tidemark.worker.TestSchema.createItem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.DamageReportCheck;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.table.HistoryCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A committed change that does not fit the stored rows stops no replica, and leaves replicas equal and indexes exact. */
class InvalidChangeTest {
    private static final TableDefinition ITEMS = TestSchema.defineIndexedItems(TestSchema.AMOUNT);
    private static final long STAGE_ID = 7;
    private static final int TWO_SECONDS_MICROS = 2_000_000;

    /** A stage of this many rows is committed as sorted runs. */
    private static final int SORTED_ROW_COUNT = 20_000;

    /** Has the key of item 1, and another amount. */
    private static final Row WRONG_ITEM = Row.of(1L, 1L, 99L, "item 1");

    @AutoClose
    private final TestReplica replica = new TestReplica();

    private TestLog log = new TestLog(1);

    InvalidChangeTest() throws IOException {}

    @Test
    void noticedRetractionRebuildsTheIndex() {
        loadItems();
        log.addChanges(ITEMS_ID, List.of(new RowChange(KeyCodec.encode(1L), WRONG_ITEM, null)));

        assertIndexLacksFirstItem(applyEntry());
        assertThat(DamageReportCheck.takeReports()).hasSize(1);
    }

    @Test
    void insertionOfAStoredKeyIsReportedAndSurvivesRestartAndDrop() throws IOException {
        loadItems();
        log.addChanges(ITEMS_ID, List.of(new RowChange(KeyCodec.encode(1L), null, WRONG_ITEM)));
        long timestamp = applyEntry();
        assertThat(DamageReportCheck.takeReports()).hasSize(1);

        replica.getReplica().writeCheckpoint();
        replica.restart();
        assertThat(replica.getReplica().listStaleCommits())
                .containsExactly(new StaleCommit(ITEMS_ID, ITEMS.name(), timestamp, false));

        applyEntry(TestSchema.createCatalogChange());
        assertThat(replica.getReplica().listStaleCommits())
                .containsExactly(new StaleCommit(ITEMS_ID, ITEMS.name(), timestamp, true));
    }

    @Test
    void sortedStageThatMissedAWriteIsReported() {
        loadItems(SORTED_ROW_COUNT);
        advanceTimestamp(TWO_SECONDS_MICROS);
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, SORTED_ROW_COUNT, -1));
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(SORTED_ROW_COUNT - 1, SORTED_ROW_COUNT));
        applyEntry();

        assertStaleCommitIsReported(applyEntry(new ControlRecord.StageCommitted(STAGE_ID)));
    }

    @Test
    void sortedStageWithFewerChangesThanTheWindowThatMissedAWriteIsReported() {
        int rowCount = (int) HistoryCheck.MAX_WINDOW_CHANGE_COUNT / 2;
        loadItems(rowCount);
        replica.getReplica().writeCheckpoint();
        advanceTimestamp(TWO_SECONDS_MICROS);
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, rowCount, -1));
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(rowCount - 1, rowCount));
        applyEntry();

        assertStaleCommitIsReported(applyEntry(new ControlRecord.StageCommitted(STAGE_ID)));
    }

    @Test
    void sortedStageOfRowsThatAreNotStoredIsReported() {
        loadItems();
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(100, SORTED_ROW_COUNT, -1));

        assertStaleCommitIsReported(applyEntry(new ControlRecord.StageCommitted(STAGE_ID)));
    }

    @Test
    void writeThatMissedASortedStageIsReported() {
        loadItems(SORTED_ROW_COUNT);
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, SORTED_ROW_COUNT, -1));
        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(SORTED_ROW_COUNT - 1, SORTED_ROW_COUNT));
        long timestamp = applyEntry();
        advanceTimestamp(TWO_SECONDS_MICROS);
        applyEntry();

        assertStaleCommitIsReported(timestamp);
    }

    @Test
    void upgradeRebuildsAnIndexThatWasSilentlyDamagedDuringReplay() throws IOException {
        log = new TestLog(1, false);
        loadItems();
        replica.getReplica().writeCheckpoint();
        log.addChanges(ITEMS_ID, List.of(new RowChange(KeyCodec.encode(1L), WRONG_ITEM, null)));
        long damaged = applyEntry();
        assertThat(readRows(replica, selectAmount(1), damaged)).isEmpty();

        replica.getReplica().writeCheckpoint();
        replica.restart();
        DamageReportCheck.assertNoReports();
        assertIndexLacksFirstItem(
                applyEntry(new ControlRecord.DataUpgraded(ControlRecord.DataUpgraded.DERIVED_KEYSPACES_REBUILT)));
        assertThat(readRows(replica, selectAmount(1), damaged)).isEmpty();
        waitUntil(() -> !DamageReportCheck.takeReports().isEmpty());
    }

    /** Whether a small stage is sorted depends on the moments of each replica's checkpoints. */
    @Test
    void sortedAndUnsortedInvalidStagesLeaveTheSameRows() throws IOException {
        Random random = new Random(1);
        loadItems();
        try (TestReplica sortingReplica = new TestReplica()) {
            for (long stageId = 1; stageId <= 20; stageId++) {
                log.addChunk(
                        stageId,
                        ITEMS,
                        Stream.generate(() -> new Update(
                                        Row.of(random.nextLong(10), 0L, random.nextLong(3), ""),
                                        random.nextBoolean() ? 1 : -1))
                                .limit(30)
                                .toList());
                applyEntry();
                log.applyTo(sortingReplica.getReplica());
                sortingReplica.getReplica().writeCheckpoint();
                long timestamp = applyEntry(new ControlRecord.StageCommitted(stageId));
                log.applyTo(sortingReplica.getReplica());

                assertThat(readRows(sortingReplica, KeyCondition.ALL, timestamp))
                        .isNotEmpty()
                        .isEqualTo(readRows(replica, KeyCondition.ALL, timestamp));
            }
            List<String> reports = new ArrayList<>();
            waitUntil(() -> {
                reports.addAll(DamageReportCheck.takeReports());
                return reports.size() == 2;
            });
        }
    }

    @Test
    void validationRefusesRetractionsOfRowsThatAreNotStored() {
        loadItems();
        List<List<Update>> invalidStages = List.of(
                List.of(new Update(WRONG_ITEM, -1)),
                List.of(new Update(createItem(50), -1)),
                List.of(new Update(createItem(1), -1), new Update(createItem(1), -1)));
        long stageId = STAGE_ID;
        for (List<Update> updates : invalidStages) {
            long invalidStageId = stageId++;
            assertThatThrownBy(() -> validateStage(invalidStageId, updates))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            e -> assertThat(e.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
        }
        assertThat(validateStage(stageId, List.of(new Update(createItem(1), -1), new Update(WRONG_ITEM, 1))))
                .isEmpty();
    }

    private List<Update> validateStage(long stageId, List<Update> updates) {
        log.addChunk(stageId, ITEMS, updates);
        long timestamp = applyEntry();
        return StageValidator.validateStage(
                        replica.getReplica(),
                        new WorkerProtocol.ValidateStage(stageId, 0, 0, timestamp, timestamp, ITEMS_ID, List.of()))
                .updates();
    }

    private void assertIndexLacksFirstItem(long timestamp) {
        waitUntil(() -> replica.getReplica()
                .resolveTable(ITEMS_ID)
                .getReadSources()
                .getLast()
                .getKeyspace()
                .getCoverage()
                .contains(timestamp));
        assertThat(readRows(replica, selectAmount(1), timestamp)).isEmpty();
        WorkerProtocol.Rows page =
                replica.readPage(ReadSpec.of(ITEMS_ID, selectAmount(2)), Bytes.EMPTY, null, timestamp, false);
        assertThat(page.updates()).containsExactly(new Update(createItem(2), 1));
        assertThat(page.scannedRowCount()).isEqualTo(1);
    }

    private void assertStaleCommitIsReported(long timestamp) {
        waitUntil(() -> !DamageReportCheck.takeReports().isEmpty());
        assertThat(replica.getReplica().listStaleCommits())
                .containsExactly(new StaleCommit(ITEMS_ID, ITEMS.name(), timestamp, false));
    }

    private void advanceTimestamp(int micros) {
        IntStream.range(0, micros).forEach(_ -> log.advanceTimestamp());
    }

    private void loadItems() {
        loadItems(20);
    }

    private void loadItems(int rowCount) {
        applyEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, rowCount));
        applyEntry();
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }

    private static KeyCondition selectAmount(long amount) {
        return new KeyCondition.Equal(List.of(TestSchema.AMOUNT), Set.of(KeyCodec.encode(amount)));
    }

    private static List<Update> readRows(TestReplica source, KeyCondition condition, long timestamp) {
        List<Update> rows = new ArrayList<>();
        for (Bytes token = Bytes.EMPTY; token != null; ) {
            WorkerProtocol.Rows page = source.readPage(ReadSpec.of(ITEMS_ID, condition), token, null, timestamp, false);
            rows.addAll(page.updates());
            token = page.unfinished().isEmpty()
                    ? null
                    : page.unfinished().getFirst().token();
        }
        return rows;
    }
}
