package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.ChangePage.KeyChange;
import dev.tidemark.commit.protocol.ChangePage.LargeChanges;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Conditions;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slot that lags behind a random history reads exactly its changes, in the shortest pages, across merges, restarts and drops. */
class ChangeFeedModelTest {
    private static final String SLOT_NAME = "lagging";
    private static final int STEP_COUNT = 150;
    private static final int KEY_COUNT = 300;

    private final TestLog log = new TestLog(1);
    private final NavigableMap<Integer, TableDefinition> tables = new TreeMap<>();
    private final Map<Integer, NavigableMap<Long, Row>> rowsByTableId = new HashMap<>();
    private final List<KeyChange> expected = new ArrayList<>();

    private final Map<Integer, List<PublishedTable.PublishedColumn>> addedKeys = new HashMap<>();

    @AutoClose
    private final TestReplica replica = new TestReplica();

    private ClusterState state = ClusterState.INITIAL;
    private int nextId = SystemTables.FIRST_USER_ID;
    private long stageId;

    ChangeFeedModelTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void slotReadsEveryChangeInOrder(long seed) throws IOException {
        Random random = new Random(seed);
        createSlot();
        IntStream.range(0, 3).forEach(_ -> createTable());
        for (int step = 0; step < STEP_COUNT; step++) {
            int tableId = Iterables.get(tables.keySet(), random.nextInt(tables.size()));
            switch (random.nextInt(16)) {
                case 0, 1 ->
                    deleteRange(
                            tableId,
                            random.nextBoolean() ? TestSchema.ID : TestSchema.AMOUNT,
                            random.nextInt(KEY_COUNT));
                case 2, 3 -> discardUnheldHistory();
                case 4 -> {
                    replica.getReplica().writeCheckpoint();
                    replica.restart();
                }
                case 5 -> {
                    dropTable(tableId);
                    createTable();
                }
                case 6 ->
                    readAndConfirm(
                            random.nextLong(getSlot().restart().timestamp(), log.getLastTimestamp() + 1),
                            random.nextInt(300));
                default -> writeRows(random);
            }
        }
        appendEntry();
        readAndConfirm(log.getLastTimestamp(), 1);
        discardUnheldHistory();

        assertThat(expected).isEmpty();
        assertThat(IntStream.range(SystemTables.FIRST_USER_ID, nextId)
                        .filter(id -> replica.getReplica().findRetainedTable(id) != null))
                .as("the dropped tables are released")
                .containsExactlyElementsOf(tables.keySet());
    }

    @Test
    void slotHoldsAnyNumberOfDroppedTables() throws IOException {
        createSlot();
        Random random = new Random(1);
        for (int count = 0; count < 80; count++) {
            createTable();
            writeRows(random);
            dropTable(tables.lastKey());
        }
        discardUnheldHistory();

        readAndConfirm(log.getLastTimestamp(), 1_000);
    }

    @Test
    void readBeforeTheSlotIsRefused() throws IOException {
        createSlot();
        createTable();
        long start = log.getLastTimestamp();
        writeRows(new Random(1));
        readAndConfirm(log.getLastTimestamp(), 1_000);
        discardUnheldHistory();

        assertThatThrownBy(() -> readChanges(List.copyOf(tables.keySet()), start, log.getLastTimestamp(), 1))
                .isInstanceOfSatisfying(
                        ReadRefusal.class,
                        refusal ->
                                assertThat(refusal.getResponse()).isInstanceOf(WorkerProtocol.HistoryDiscarded.class));
    }

    /** Such a table is stored by a hidden id, so another row can take the former value of its key. */
    @Test
    void updateOfAnAddedKeyIsADeletionAndAnInsertion() throws IOException {
        createSlot();
        createTable();
        int tableId = tables.firstKey();
        List<Row> rows = List.of(Row.of(1L, 0L, 5L, "a"), Row.of(1L, 0L, 5L, "b"), Row.of(1L, 0L, 6L, "b"));
        long start = log.getLastTimestamp();
        for (int index = 0; index < rows.size(); index++) {
            log.addChanges(
                    tableId,
                    List.of(new RowChange(
                            KeyCodec.encode(1L), index == 0 ? null : rows.get(index - 1), rows.get(index))));
            appendEntry();
        }
        addedKeys.put(
                tableId,
                List.of(new PublishedTable.PublishedColumn(TestSchema.AMOUNT, "", SqlType.INT8, null, true, null)));

        assertThat(readChanges(List.of(tableId), start, log.getLastTimestamp(), 1))
                .extracting(KeyChange::phase)
                .containsExactly(FeedPhase.INSERT, FeedPhase.UPDATE, FeedPhase.DELETE, FeedPhase.INSERT);
    }

    private void writeRows(Random random) {
        for (int count = 1 + random.nextInt(5); count > 0; count--) {
            for (int tableId : tables.keySet()) {
                List<RowChange> changes = new ArrayList<>();
                for (long id : random.longs(random.nextInt(30), 0, KEY_COUNT)
                        .distinct()
                        .sorted()
                        .toArray()) {
                    Row newRow = random.nextInt(4) == 0
                            ? null
                            : Row.of(id, 0L, random.nextLong(KEY_COUNT), "at " + log.getNextTimestamp());
                    Row oldRow = getRows(tableId).get(id);
                    getRows(tableId).compute(id, (_, _) -> newRow);
                    if (oldRow != null || newRow != null) {
                        changes.add(new RowChange(KeyCodec.encode(id), oldRow, newRow));
                        expected.add(new KeyChange(log.getNextTimestamp(), tableId, oldRow, newRow));
                    }
                }
                log.addChanges(tableId, changes);
            }
            log.advanceTimestamp();
        }
        appendEntry();
    }

    private void deleteRange(int tableId, int column, long bound) {
        RowRange range = new RowRange(List.of(column), Bytes.EMPTY, KeyCodec.encode(bound));
        List<Row> deleted =
                getRows(tableId).values().stream().filter(range::containsRow).toList();
        if (deleted.isEmpty()) {
            return;
        }
        KeyBounds keys = new KeyBounds(
                KeyCodec.encode(deleted.getFirst().getLong(0)),
                KeyCodec.encode(deleted.getLast().getLong(0)));
        appendEntry(new ControlRecord.RangeStaged(
                ++stageId, tableId, range, log.getLastTimestamp(), keys, List.of((long) deleted.size())));
        appendEntry(new ControlRecord.StageCommitted(stageId));
        deleted.forEach(row -> expected.add(new KeyChange(log.getLastTimestamp(), tableId, row, null)));
        getRows(tableId).values().removeIf(range::containsRow);
    }

    private void discardUnheldHistory() throws IOException {
        appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        replica.getReplica().writeCheckpoint();
        replica.getReplica().runMaintenance();
        Conditions.waitUntil(() -> !replica.getReplica().getDirectory().hasOwningTasks());
    }

    private void readAndConfirm(long timestamp, int pageBytes) {
        List<KeyChange> changes = new ArrayList<>();
        for (long start = getSlot().restart().timestamp(); start < timestamp; ) {
            long end = Math.min(timestamp, state.getFeed().findNextVersionTimestamp(start + 1) - 1);
            changes.addAll(readChanges(
                    List.copyOf(
                            state.getFeed().collectTables(getSlot(), start + 1).keySet()),
                    start,
                    end,
                    pageBytes + 1));
            start = end;
        }
        assertThat(changes)
                .isEqualTo(expected.stream()
                        .filter(change -> change.timestamp() <= timestamp)
                        .toList());
        expected.subList(0, changes.size()).clear();
        RestartPoint restart = RestartPoint.createAfter(timestamp);
        changeSlot(new SlotChange.Confirm(restart, restart.position()));
    }

    private List<KeyChange> readChanges(List<Integer> tableIds, long afterTimestamp, long timestamp, int pageBytes) {
        List<KeyChange> changes = readPages(tableIds, afterTimestamp, timestamp, pageBytes, LargeChanges.DEFER_ALL);
        assertThat(readPages(tableIds, afterTimestamp, timestamp, pageBytes, null))
                .as("the changes that a reader below cluster version 6 gets")
                .isEqualTo(changes);
        return changes;
    }

    private List<KeyChange> readPages(
            List<Integer> tableIds,
            long afterTimestamp,
            long timestamp,
            int pageBytes,
            @Nullable LargeChanges pageMode) {
        List<KeyChange> changes = new ArrayList<>();
        List<WorkerProtocol.PartitionCursor> cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        LargeChanges largeChanges = pageMode;
        while (!cursors.isEmpty()) {
            var request = new WorkerProtocol.ReadChanges(
                    tableIds,
                    Set.of(),
                    addedKeys,
                    null,
                    afterTimestamp,
                    timestamp,
                    pageBytes,
                    cursors.getFirst(),
                    Map.of(),
                    largeChanges);
            WorkerProtocol.Rows response = new ChangePageReader(request, -1).readPage(replica);
            ChangePage page = ChangePage.fromResponse(response);
            int startCount = changes.size();
            for (ByteReader reader = new ByteReader(page.changes().getArray()); reader.hasRemaining(); ) {
                changes.add(ChangePage.readChange(reader));
            }
            if (largeChanges == LargeChanges.DEFER_ALL) {
                assertThat(changes.subList(startCount, changes.size()))
                        .allMatch(change -> change.getByteCount() <= pageBytes);
            }
            if (largeChanges == null) {
                assertThat(page.deferred()).isNull();
            }
            largeChanges = page.deferred() == null ? pageMode : LargeChanges.DEFER_ALL_BUT_FIRST;
            cursors = page.deferred() instanceof ChangePage.DeferredChange deferred
                    ? List.of(new WorkerProtocol.PartitionCursor(0, deferred.token()))
                    : response.unfinished();
        }
        return changes;
    }

    private void createTable() {
        int id = nextId++;
        tables.put(
                id,
                TableDefinition.create(
                                id, "table" + id, TableKind.BASE, TestSchema.ITEM_COLUMNS, List.of(TestSchema.ID), "")
                        .withIndexes(List.of(
                                new TableDefinition.Index(nextId++, "index" + id, List.of(TestSchema.AMOUNT)))));
        rowsByTableId.put(id, new TreeMap<>());
        changeCatalog();
    }

    private void dropTable(int tableId) {
        tables.remove(tableId);
        changeCatalog();
    }

    private void changeCatalog() {
        Map<Integer, TableDefinition> allTables = new TreeMap<>(Catalog.INITIAL.tables());
        allTables.putAll(tables);
        Publication everything =
                new Publication(0, "everything", true, Set.of(), Set.of(Publication.Operation.values()));
        appendEntry(new ControlRecord.CatalogChanged(state.catalog()
                .withDefinitions(nextId, allTables, Map.of())
                .withPublications(Publications.NONE.withPublication(everything.name(), everything))
                .withNextVersion()));
    }

    private void createSlot() {
        changeSlot(new SlotChange.Create(Set.of(), 1, log.getNextTimestamp()));
    }

    private void changeSlot(SlotChange.Step step) {
        appendEntry(new ControlRecord.SlotChanged(new SlotChange(SLOT_NAME, 1, step)));
    }

    /** Adds the holds that the sequencer would. */
    private void appendEntry(ControlRecord... records) {
        state = state.applyRecords(log.getNextTimestamp(), List.of(records));
        log.appendEntry(ObjectArrays.concat(
                records, new ControlRecord.HistoryHeld(state.getFeed().computeHolds())));
        log.applyTo(replica.getReplica());
    }

    private Slot getSlot() {
        return Objects.requireNonNull(state.getFeed().slots().get(SLOT_NAME));
    }

    private NavigableMap<Long, Row> getRows(int tableId) {
        return Objects.requireNonNull(rowsByTableId.get(tableId));
    }
}
