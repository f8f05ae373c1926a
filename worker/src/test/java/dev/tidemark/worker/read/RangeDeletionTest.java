package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.CATEGORY;
import static dev.tidemark.worker.TestSchema.ID;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Conditions;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.log.LogEntry;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.worker.DamageReportCheck;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.partition.SpaceMeter;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.table.ChangeHistory;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The states of a range deletion that a random history rarely reaches. The amount of an item is its id, and its category the last digit. */
class RangeDeletionTest {
    private static final int ROW_COUNT = 20_000;
    private static final int AMOUNT_INDEX_ID = TestSchema.FIRST_FREE_ID;
    private static final int CATEGORY_INDEX_ID = AMOUNT_INDEX_ID + 1;
    private static final int AGGREGATE_ID = AMOUNT_INDEX_ID + 2;
    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(
                    new TableDefinition.Index(AMOUNT_INDEX_ID, "amount", List.of(AMOUNT)),
                    new TableDefinition.Index(CATEGORY_INDEX_ID, "category", List.of(CATEGORY))),
            List.of(new TableDefinition.LocalAccumulation(AGGREGATE_ID, TestSchema.AMOUNT_BY_CATEGORY)));

    private final TestLog log = new TestLog(1);
    private final NavigableMap<Long, Row> items = new TreeMap<>();
    private TestReplica replica;
    private long stageId;
    private RowRange stagedRange;

    @BeforeEach
    void loadItems() throws IOException {
        replica = new TestReplica();
        replica.useAllMemory();
        applyEntry(TestSchema.createCatalogChange(ITEMS));
        for (long start = 0; start < ROW_COUNT; start += 1000) {
            writeItems(LongStream.range(start, start + 1000)
                    .mapToObj(RangeDeletionTest::createItem)
                    .toList());
        }
        Conditions.waitUntil(() -> replica.getReplica().getKeyspaces().stream().noneMatch(Keyspace::isBuilding));
        replica.getReplica().writeCheckpoint();
    }

    @AfterEach
    void closeReplica() throws IOException {
        replica.close();
    }

    @Test
    void pagesOfADeletionThroughAnIndexSortItsKeysOnce() {
        writeItems(LongStream.range(0, 500)
                .mapToObj(index -> Row.of(40 * index, 0L, -1 - index * 7 % 500, "old"))
                .toList());
        replica.getReplica().writeCheckpoint();
        long timestamp = deleteRange(selectAmountsBelow(0));
        List<Long> deletedIds = new ArrayList<>();
        int pageCount = 0;

        for (Bytes token = Bytes.EMPTY; token != null; pageCount++) {
            WorkerProtocol.Rows page =
                    replica.readPage(ReadSpec.of(ITEMS_ID, KeyCondition.ALL), token, timestamp - 1, timestamp, true);
            page.updates().forEach(update -> deletedIds.add(update.row().getLong(ID)));
            token = page.unfinished().isEmpty()
                    ? null
                    : page.unfinished().getFirst().token();
        }

        assertThat(deletedIds)
                .isEqualTo(
                        LongStream.range(0, 500).mapToObj(index -> 40 * index).toList());
        assertThat(pageCount).isBetween(10, 20);
        assertThat(getTable().getPageSetups().getMissCount()).isEqualTo(1);
    }

    @Test
    void pagesOfASkipScanShareTheirRanges() {
        List<Integer> columns = List.of(CATEGORY, AMOUNT);
        applyEntry(TestSchema.createCatalogChange(
                ITEMS.withIndexes(List.of(new TableDefinition.Index(AGGREGATE_ID + 1, "both", columns)))));
        Conditions.waitUntil(() -> replica.getReplica().getKeyspaces().stream().noneMatch(Keyspace::isBuilding));
        applyEntry();
        Expression filter = new Expression.Comparison(
                ComparisonOperator.LESS,
                new Expression.Column(AMOUNT, SqlType.INT8),
                new Expression.Constant(1_000L, SqlType.INT8));
        KeyCondition all = new KeyCondition.Range(columns, KeyRange.ALL.lower(), KeyRange.ALL.upper());

        assertThat(readRows(new ReadSpec(ITEMS_ID, all, filter, null)))
                .containsExactlyInAnyOrderElementsOf(items.headMap(1_000L).values());
        assertThat(getTable().getPageSetups().getMissCount()).isEqualTo(1);
    }

    @Test
    void reinsertedRowSurvivesTheMergeThatErasesItsTimestamp() throws IOException {
        writeItems(List.of(createItem(ROW_COUNT)));
        deleteRange(selectAmountsBelow(100));
        writeItems(List.of(createItem(5)));

        mergeNewestLayers(0);

        assertThat(getKeyspace(ITEMS_ID).getDeletions().listAll()).isNotEmpty();
        assertItemsMatch();
    }

    @Test
    void mergeWithoutTheOldestLayerHidesAnOlderVersionOutsideTheRange() throws IOException {
        writeItems(List.of(Row.of(500L, 0L, 7L, "moved into the range")));
        replica.getReplica().writeCheckpoint();
        deleteRange(selectAmountsBelow(100));
        replica.restart();
        applyEntry();

        mergeNewestLayers(ROW_COUNT);

        assertThat(getKeyspace(ITEMS_ID).getLayers().getLast().getPurgeTimestamp())
                .isZero();
        assertItemsMatch();
    }

    @Test
    void unfinishedIndexHidesTheOldEntryOfAReinsertedKeyAlsoAfterARestart() throws IOException {
        replica.setDeletionPassesPaused(true);
        deleteRange(selectAmountsBelow(ROW_COUNT / 2));
        writeItems(List.of(Row.of(5L, 6L, 5L, "another category"), createItem(7)));
        assertItemsMatch();

        // The rows before the deletion must outlive this horizon, because the index has yet to read them.
        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        replica.getReplica().writeCheckpoint();
        replica.restart();
        replica.getReplica().runMaintenance();
        replica.getReplica().writeCheckpoint();
        assertThat(getKeyspace(CATEGORY_INDEX_ID).getDeletions().listUnfinished())
                .hasSize(1);
        assertItemsMatch();

        waitForPasses();
        assertItemsMatch();
    }

    @Test
    void rowsAreKeptUntilEveryIndexHasItsTombstones() {
        replica.setDeletionPassesPaused(true);
        long timestamp = deleteRange(selectAmountsBelow(ROW_COUNT / 2));
        Horizon horizon = new Horizon(timestamp + 5, 0, 0);

        assertThat(getTable().getRowHorizon(horizon).since()).isEqualTo(timestamp - 1);
        waitForPasses();
        assertThat(getTable().getRowHorizon(horizon)).isEqualTo(horizon);
    }

    @Test
    void deletedRowsCountAsHistoryUntilAMergeFreesThem() throws IOException {
        replica.applyAndMerge(log, new Horizon(log.getLastTimestamp(), 0, 0));
        long loadedBytes = sumLayerBytes(ITEMS_ID);
        long timestamp = deleteRange(selectAmountsBelow(ROW_COUNT * 3 / 4));
        waitForPasses();
        replica.applyAndMerge(log, new Horizon(timestamp - 1, 0, 0));

        assertThat(sumLayerBytes(ITEMS_ID)).isGreaterThan(loadedBytes * 9 / 10);
        assertThat(sumLayerBytes(-ITEMS_ID)).isZero();
        assertThat(getTable().getHistory().estimateChangeCount(timestamp - 1, timestamp))
                .isEqualTo(ROW_COUNT * 3 / 4);
        assertThat(measureHistory().getByteCount()).isGreaterThan(loadedBytes * 2 / 3);
        assertThat(measureHistory().computeSince(0)).isEqualTo(timestamp);

        replica.applyAndMerge(log, new Horizon(timestamp, 0, 0));

        assertThat(sumLayerBytes(ITEMS_ID)).isLessThan(loadedBytes / 3);
        assertThat(replica.getReplica().getKeyspaces())
                .allMatch(keyspace -> keyspace.getDeletions().listAll().isEmpty());
        assertThat(measureHistory().getByteCount()).isZero();
        assertItemsMatch();
    }

    @Test
    void repeatedExpiryAddsNoLayersAndVisitsOnlyItsOwnRows() {
        int layerCount = countLayers();
        for (int bound = 100; bound <= 10_000; bound += 100) {
            var request = new WorkerProtocol.CountRange(
                    ITEMS_ID,
                    selectAmountsBelow(bound),
                    log.getLastTimestamp(),
                    new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
            WorkerProtocol.Rows page = RangeCounter.countPage(replica.getReplica(), request, 101);
            assertThat(RangeCount.fromPage(page).rowCount()).isEqualTo(100);
            assertThat(page.unfinished()).isEmpty();
            // A keyspace remembers one deleted range for each 16 ms.
            IntStream.range(0, 20_000).forEach(_ -> log.advanceTimestamp());
            deleteRange(selectAmountsBelow(bound));
        }

        assertThat(countLayers()).isEqualTo(layerCount);
        assertItemsMatch();
    }

    @Test
    void manyDisjointRangesAreDeclinedUntilTheyArePurged() throws IOException {
        for (long start = 0; start < 32 * 500; start += 500) {
            RowRange range = new RowRange(List.of(ID), KeyCodec.encode(start), KeyCodec.encode(start + 499));
            assertThat(replica.countRange(range, log.getLastTimestamp()).rowCount())
                    .isEqualTo(499);
            deleteRange(range);
        }
        RowRange all = selectAmountsBelow(ROW_COUNT);
        assertThat(replica.countRange(all, log.getLastTimestamp()).rowCount()).isEqualTo(RangeCount.DECLINED);

        replica.applyAndMerge(log, new Horizon(log.getLastTimestamp(), 0, 0));

        assertThat(replica.countRange(all, log.getLastTimestamp()).rowCount()).isEqualTo(items.size());
    }

    @Test
    void historyOfScatteredRowsVisitsOnlyThem() {
        List<Row> scattered = LongStream.range(0, 100)
                .mapToObj(index -> Row.of(index * 199, 1L, -index - 1, "scattered"))
                .toList();
        writeItems(scattered);
        long timestamp = deleteRange(selectAmountsBelow(0));

        List<Row> retracted = new ArrayList<>();
        getTable().getHistory().scanChanges(ChangeHistory.encodePosition(timestamp, new byte[0]), timestamp, change -> {
            assertThat(change.getValueLength()).isPositive();
            DiffList.forEach(change.readValue(), (row, _) -> retracted.add(Row.wrapEncoded(row)));
            return true;
        });

        assertThat(retracted).isEqualTo(scattered);
    }

    @Test
    void rollbackRestoresTheRows() throws IOException {
        deleteRange(selectAmountsBelow(100));
        ClusterState state = CheckpointRollbackTest.computeState(log);
        List<Row> expected = List.copyOf(items.values());
        deleteRange(selectAmountsBelow(200));

        assertThat(replica.tryRollBack(state)).isNull();
        LogEntry next = new LogEntry(state.lastTimestamp(), log.getLastTimestamp() + 1, Bytes.EMPTY, List.of());
        replica.getReplica().startEntry(next, List.of());
        replica.getReplica().finishEntry(next, List.of());

        assertThat(readRows(ReadSpec.of(ITEMS_ID, KeyCondition.ALL))).isEqualTo(expected);
    }

    /** Without a correction, an insertion changes the row count, and an update only the sums of the aggregate. */
    @ParameterizedTest
    @ValueSource(longs = {ROW_COUNT + 1, 5})
    void missedWriteIsReportedAndRepaired(long id) throws IOException {
        stageRange(selectAmountsBelow(100));
        writeItems(List.of(Row.of(id, 3L, 5L, "missed")));
        if (id > ROW_COUNT) {
            // Only the count remains to be compared.
            applyEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        }
        long timestamp = commitRange();
        // The row outside the logged bounds of the keys stays, on every replica.
        if (id > ROW_COUNT) {
            items.put(id, Row.of(id, 3L, 5L, "missed"));
        }

        Conditions.waitUntil(() -> !DamageReportCheck.takeReports().isEmpty());
        assertThat(replica.getReplica().listStaleCommits())
                .containsExactly(new StaleCommit(ITEMS_ID, ITEMS.name(), timestamp, false));
        Conditions.waitUntil(() -> !replica.getReplica().getDirectory().hasOwningTasks());
        applyEntry();
        assertItemsMatch();
    }

    private static Row createItem(long id) {
        return Row.of(id, id % 10, id, "x".repeat(80));
    }

    private static RowRange selectAmountsBelow(long bound) {
        return new RowRange(List.of(AMOUNT), Bytes.EMPTY, KeyCodec.encode(bound));
    }

    private long deleteRange(RowRange range) {
        stageRange(range);
        return commitRange();
    }

    private void stageRange(RowRange range) {
        stagedRange = range;
        List<Bytes> keys = items.values().stream()
                .filter(range::containsRow)
                .map(ITEMS::encodePrimaryKey)
                .toList();
        applyEntry(new ControlRecord.RangeStaged(
                ++stageId,
                ITEMS_ID,
                range,
                log.getLastTimestamp(),
                new KeyBounds(keys.getFirst(), keys.getLast()),
                List.of((long) keys.size())));
    }

    private long commitRange() {
        items.values().removeIf(stagedRange::containsRow);
        return applyEntry(new ControlRecord.StageCommitted(stageId));
    }

    private void writeItems(List<Row> rows) {
        log.addChanges(
                ITEMS_ID,
                rows.stream()
                        .map(row -> new RowChange(ITEMS.encodePrimaryKey(row), items.put(row.getLong(ID), row), row))
                        .toList());
        applyEntry();
    }

    /** Adds small layers with the ids from {@code firstId} on, and merges those of the rows with all history discarded. The loaded layer is too large to join. */
    private void mergeNewestLayers(long firstId) throws IOException {
        for (int index = 0; index < 4; index++) {
            writeItems(List.of(createItem(firstId + 1000 + index)));
            replica.getReplica().writeCheckpoint();
        }
        replica.applyAndMerge(log, new Horizon(log.getLastTimestamp(), 0, 0));
    }

    private void waitForPasses() {
        replica.setDeletionPassesPaused(false);
        Conditions.waitUntil(() ->
                getKeyspace(CATEGORY_INDEX_ID).getDeletions().listUnfinished().isEmpty());
    }

    /** Reads through the table, both indexes and the aggregate. */
    private void assertItemsMatch() {
        for (int column : List.of(ID, AMOUNT, CATEGORY)) {
            KeyCondition all = new KeyCondition.Range(List.of(column), Bytes.EMPTY, KeyCodec.encode(Long.MAX_VALUE));
            assertThat(readRows(ReadSpec.of(ITEMS_ID, all)).stream()
                            .sorted(Comparator.comparingLong(row -> row.getLong(ID)))
                            .toList())
                    .as("rows by column %s", column)
                    .isEqualTo(List.copyOf(items.values()));
        }
        var stored = new ReadSpec.StoredAccumulation(AGGREGATE_ID, KeyCondition.ALL, null);
        Map<Long, Long> counts = readRows(new ReadSpec(
                        ITEMS_ID,
                        KeyCondition.ALL,
                        null,
                        new ReadSpec.Accumulate(TestSchema.AMOUNT_BY_CATEGORY, stored)))
                .stream()
                .collect(Collectors.groupingBy(row -> row.getLong(0), Collectors.summingLong(row -> row.getLong(1))));
        assertThat(counts)
                .isEqualTo(items.values().stream()
                        .collect(Collectors.groupingBy(row -> row.getLong(CATEGORY), Collectors.counting())));
    }

    private List<Row> readRows(ReadSpec spec) {
        List<Row> rows = new ArrayList<>();
        for (Bytes token = Bytes.EMPTY; token != null; ) {
            WorkerProtocol.Rows page =
                    replica.readPage(spec, token, null, replica.getReplica().getAppliedTimestamp(), false);
            page.updates().forEach(update -> rows.add(update.row()));
            token = page.unfinished().isEmpty()
                    ? null
                    : page.unfinished().getFirst().token();
        }
        return rows;
    }

    private HistoryUsage measureHistory() {
        return SpaceMeter.measureReplicas(List.of(replica.getReplica()), replica.getPools(), 0, Set.of())
                .history();
    }

    private long sumLayerBytes(int keyspaceId) {
        return getKeyspace(keyspaceId).getLayers().stream()
                .flatMap(layer -> layer.getRuns().stream())
                .mapToLong(Run::getByteCount)
                .sum();
    }

    private int countLayers() {
        return replica.getReplica().getKeyspaces().stream()
                .mapToInt(keyspace -> keyspace.getLayers().size())
                .sum();
    }

    private Keyspace getKeyspace(int id) {
        if (Math.abs(id) == ITEMS_ID) {
            return id > 0 ? getTable().getKeyspace() : getTable().getHistory().keyspace();
        }
        return getTable().findDerivedKeyspace(id).getKeyspace();
    }

    private StoredTable getTable() {
        return replica.getReplica().resolveTable(ITEMS_ID);
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }
}
