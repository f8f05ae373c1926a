package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSizeLimit;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the heap of a replica does not follow the size of what its views and indexes derive from the log. */
class WideningViewTest {
    private static final int VIEW_ID = TestSchema.FIRST_FREE_ID;
    private static final int INDEX_ID = VIEW_ID + 1;
    private static final long STAGE_ID = 7;
    private static final int ROW_COUNT = 300;
    private static final long BAR_LENGTH = 100_000;

    /** The rows {@code (id, repeat(label, amount))}. */
    private static final Accumulation BARS = new Accumulation(
            null,
            List.of(
                    TestSchema.createColumn(TestSchema.ID),
                    Functions.BUILT_IN.resolveFunction(
                            "repeat",
                            List.of(
                                    new Expression.Column(TestSchema.LABEL, SqlType.TEXT),
                                    new Expression.Column(TestSchema.AMOUNT, SqlType.INT4)))),
            List.of());

    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(new TableDefinition.Index(INDEX_ID, "index", List.of(TestSchema.LABEL))),
            List.of(new TableDefinition.LocalAccumulation(VIEW_ID, BARS)));

    private final TestLog log = new TestLog(1);
    private TestReplica replica;

    @BeforeEach
    void createTable() throws IOException {
        replica = new TestReplica();
        applyEntry(TestSchema.createCatalogChange(ITEMS));
    }

    @AfterEach
    void closeReplica() throws IOException {
        replica.close();
    }

    @Test
    void wideningTransactionBypassesMemtables() {
        insertItems(0, ROW_COUNT, BAR_LENGTH);
        long timestamp = applyEntry();

        assertThat(replica.getReplica().getMemtableBytes()).isLessThan(1 << 20);
        assertThat(getCoverage(INDEX_ID).contains(timestamp)).isTrue();
        assertThat(readBarLengths(KeyCondition.ALL, timestamp))
                .hasSize(ROW_COUNT)
                .containsOnly(BAR_LENGTH);
        waitForView(timestamp);
        assertThat(readBarLengths(KeyCondition.ALL, timestamp))
                .hasSize(ROW_COUNT)
                .containsOnly(BAR_LENGTH);
    }

    @Test
    void catchUpThatIsRefusedMemoryRepeatsOnlyTheRefusedRow() {
        long largeLength = 4_000_000;
        MemoryPool pool = replica.getStatementMemory();
        insertItems(0, ROW_COUNT, BAR_LENGTH);
        insertItems(ROW_COUNT, ROW_COUNT + 1, largeLength);
        long timestamp;
        try (MemoryContext otherWork = pool.openNonBlockingContext()) {
            otherWork.addBytes(pool.getCapacityBytes());
            timestamp = applyEntry();
            waitUntil(() -> pool.getRefusalCount() > 1);
        }
        waitForView(timestamp);

        assertThat(readBarLengths(KeyCondition.ALL, timestamp))
                .hasSize(ROW_COUNT + 1)
                .containsOnlyOnce(largeLength);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void timestampsInsideDeferredRangeAreReadFromTable() {
        long first = log.getNextTimestamp();
        insertItems(0, ROW_COUNT, BAR_LENGTH);
        log.advanceTimestamp();
        insertItems(ROW_COUNT, ROW_COUNT + 1, 1);
        long last = applyEntry();
        waitForView(last);

        assertThat(getCoverage(VIEW_ID).contains(first - 1)).isTrue();
        assertThat(getCoverage(VIEW_ID).contains(first)).isFalse();
        assertThat(readBarLengths(KeyCondition.ALL, first)).hasSize(ROW_COUNT);
        assertThat(readBarLengths(KeyCondition.ALL, last)).hasSize(ROW_COUNT + 1);
    }

    @Test
    void wideningStageIsDerivedAfterItsCommit() {
        log.addChunk(
                STAGE_ID,
                ITEMS,
                LongStream.range(0, ROW_COUNT)
                        .mapToObj(id -> new Update(createItem(id, BAR_LENGTH), 1))
                        .toList());
        applyEntry();
        replica.getReplica().writeCheckpoint();
        assertThat(replica.getReplica()
                        .getDurableManifest()
                        .stages()
                        .getFirst()
                        .batches()
                        .getFirst()
                        .runIds())
                .containsOnlyKeys(ITEMS_ID, INDEX_ID);

        long timestamp = applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        waitForView(timestamp);
        assertThat(readBarLengths(KeyCondition.ALL, timestamp))
                .hasSize(ROW_COUNT)
                .containsOnly(BAR_LENGTH);
    }

    @Test
    void historyOutlivesRetentionWhileChangesAreDeferred() throws IOException {
        insertItems(0, 1, 1);
        long timestamp = applyEntry();
        StoredTable table = replica.getReplica().resolveTable(ITEMS_ID);
        table.findDerivedKeyspace(VIEW_ID).getKeyspace().deferChanges(timestamp);
        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(timestamp));
        replica.getReplica().writeCheckpoint();
        replica.getReplica().runMaintenance();

        assertThat(table.getHistory().estimateChangeCount(0, timestamp)).isPositive();
        assertThat(replica.getReplica().getDurableManifest().keyspaces()).doesNotContainKey(VIEW_ID);
        replica.restart();
        waitForView(log.getLastTimestamp());
        assertThat(readBarLengths(KeyCondition.ALL, log.getLastTimestamp())).containsExactly(1L);
    }

    @Test
    void oversizedRowFailsOnlyReadsThatSelectItUntilItIsDeleted() {
        long oversizedLength = RowSizeLimit.VIEW.getMaxBytes() + 1;
        insertItems(0, 1, 1);
        insertItems(1, 2, oversizedLength);
        long inserted = applyEntry();
        waitForView(inserted);
        log.addChanges(ITEMS_ID, List.of(new RowChange(KeyCodec.encode(1L), createItem(1, oversizedLength), null)));
        long deleted = applyEntry();
        waitForView(deleted);

        assertThatThrownBy(() -> readBarLengths(KeyCondition.ALL, inserted))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
        assertThat(readBarLengths(new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(0L))), inserted))
                .containsExactly(1L);
        assertThat(readBarLengths(KeyCondition.ALL, deleted)).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, DerivedKeys.MAX_COLUMN_BYTES})
    void upgradeRebuildsOnlyKeyspacesThatMayDiffer(int labelLength) throws IOException {
        log.addChanges(
                ITEMS_ID,
                List.of(new RowChange(KeyCodec.encode(0L), null, Row.of(0L, 0L, 1L, "x".repeat(labelLength)))));
        long timestamp = applyEntry();
        replica.getReplica().writeCheckpoint();
        Manifest current = replica.getReplica().getDurableManifest();
        Manifest.getFile(replica.getReplica().getDirectory().getPath())
                .write(new Manifest(
                        0,
                        timestamp,
                        current.catalog(),
                        current.horizon(),
                        current.keyspaces(),
                        current.stages(),
                        0,
                        List.of(),
                        List.of()));
        replica.restart();

        Set<Integer> retainedIds =
                replica.getReplica().getDurableManifest().keyspaces().keySet();
        assertThat(retainedIds).contains(ITEMS_ID).doesNotContain(VIEW_ID);
        assertThat(retainedIds.contains(INDEX_ID)).isEqualTo(labelLength == 1);
        waitForView(timestamp);
        assertThat(readBarLengths(KeyCondition.ALL, timestamp)).containsExactly((long) labelLength);
    }

    private static Row createItem(long id, long barLength) {
        return Row.of(id, 0L, barLength, "#");
    }

    private void insertItems(long fromId, long toId, long barLength) {
        log.addChanges(
                ITEMS_ID,
                LongStream.range(fromId, toId)
                        .mapToObj(id -> new RowChange(KeyCodec.encode(id), null, createItem(id, barLength)))
                        .toList());
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }

    private Coverage getCoverage(int keyspaceId) {
        return replica.getReplica()
                .resolveTable(ITEMS_ID)
                .findDerivedKeyspace(keyspaceId)
                .getKeyspace()
                .getCoverage();
    }

    private void waitForView(long timestamp) {
        waitUntil(() -> getCoverage(VIEW_ID).contains(timestamp));
    }

    /** Throws the first error that the selected rows count, and checks the size of each page. */
    private List<Long> readBarLengths(KeyCondition condition, long timestamp) {
        var stored = new ReadSpec.StoredAccumulation(VIEW_ID, condition, null);
        ReadSpec spec = new ReadSpec(ITEMS_ID, condition, null, new ReadSpec.Accumulate(BARS, stored));
        List<Long> lengths = new ArrayList<>();
        Bytes token = Bytes.EMPTY;
        while (token != null) {
            WorkerProtocol.Rows page = replica.readPage(spec, token, null, timestamp, false);
            assertThat(page.updates().size() * BAR_LENGTH).isLessThan(2 << 20);
            for (Update update : page.updates()) {
                AdditiveRows.getCount(update.row(), 2).forEachError((error, _) -> {
                    throw error.toException();
                });
                assertThat(update.row().get(2)).isEqualTo(1L);
                lengths.add((long) ((String) update.row().get(1)).length());
            }
            token = page.unfinished().isEmpty()
                    ? null
                    : page.unfinished().getFirst().token();
        }
        return lengths;
    }
}
