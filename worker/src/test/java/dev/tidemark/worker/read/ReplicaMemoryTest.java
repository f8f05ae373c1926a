package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.slot.HistoryHolds;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.LiveHeap;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.table.ChangeHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica with 64 MiB for its worker stays within that for a stage of hundreds of tables, and maps few files for a stalled slot. */
class ReplicaMemoryTest {
    private static final long STAGE_ID = 1;

    @AutoClose
    private final TestReplica replica = new TestReplica();

    private final TestLog log = new TestLog(1);

    ReplicaMemoryTest() throws IOException {}

    @Test
    void unsortedChunksOfManyTablesAreBounded() {
        List<TableDefinition> tables = createTables(300);
        List<Update> updates = List.of(new Update(createWideItem(0, 200 << 10), 1));

        long retainedBytes = LiveHeap.measureRetainedBytes(() -> {
            for (TableDefinition table : tables) {
                log.addChunk(STAGE_ID, table, updates);
                applyEntry();
            }
            replica.getReplica().prepareStage(STAGE_ID, false).join();
            return replica;
        });

        assertThat(retainedBytes).isLessThan(24 << 20);
        assertCommitAddsRows(tables, 1);
    }

    @Test
    void commitOfManySmallTablesFitsTheMemtables() {
        List<TableDefinition> tables = createTables(100);
        tables.forEach(table -> log.addChunk(STAGE_ID, table, TestSchema.createUpdates(0, 2_000, 1)));
        applyEntry();

        assertCommitAddsRows(tables, 2_000);

        assertThat(replica.getReplica().getMemtableBytes()).isLessThan(2 << 20);
    }

    @Test
    void historyThatASlotHoldsIsMerged() throws IOException {
        createTables(1);
        applyEntry(new ControlRecord.HistoryHeld(new HistoryHolds(Map.of("stalled", Map.of(ITEMS_ID, 0L)))));
        List<Long> timestamps = new ArrayList<>();
        for (long id = 0; id < 35; id++) {
            log.addChanges(ITEMS_ID, List.of(new RowChange(KeyCodec.encode(id), null, createWideItem(id, 1 << 20))));
            timestamps.add(applyEntry());
            replica.getReplica().writeCheckpoint();
        }
        ChangeHistory history = replica.getReplica().resolveTable(ITEMS_ID).getHistory();
        runMerges();
        assertThat(history.keyspace().getLayers()).hasSize(1 + 35);

        applyEntry(new ControlRecord.RetentionAdvanced(log.getLastTimestamp(), 0, 0, 0));
        runMerges();

        assertThat(history.keyspace().getLayers()).hasSize(1 + 3 + 2);
        List<Long> retainedTimestamps = new ArrayList<>();
        history.scanChanges(
                ChangeHistory.encodePosition(1, new byte[0]),
                log.getLastTimestamp(),
                change -> retainedTimestamps.add(change.getTimestamp()));
        assertThat(retainedTimestamps).isEqualTo(timestamps);
    }

    private void runMerges() throws IOException {
        for (int round = 0; round < 4; round++) {
            replica.getReplica().runMaintenance();
            waitUntil(() -> !replica.getReplica().getDirectory().hasOwningTasks());
        }
    }

    private void assertCommitAddsRows(List<TableDefinition> tables, int expectedRowCount) {
        long timestamp = applyEntry(new ControlRecord.StageCommitted(STAGE_ID));
        for (TableDefinition table : tables) {
            int rowCount = 0;
            Cursor rows = replica.getReplica()
                    .resolveTable(table.id())
                    .getKeyspace()
                    .openSnapshot(timestamp)
                    .openCursor();
            for (boolean found = rows.seek(new byte[0]); found; found = rows.next()) {
                rowCount++;
            }
            assertThat(rowCount).isEqualTo(expectedRowCount);
        }
    }

    private List<TableDefinition> createTables(int tableCount) {
        TableDefinition[] tables = IntStream.range(ITEMS_ID, ITEMS_ID + tableCount)
                .mapToObj(id -> TableDefinition.create(
                        id, "table" + id, TableKind.BASE, TestSchema.ITEM_COLUMNS, List.of(TestSchema.ID), "key" + id))
                .toArray(TableDefinition[]::new);
        applyEntry(TestSchema.createCatalogChange(tables));
        return List.of(tables);
    }

    private static Row createWideItem(long id, int labelLength) {
        return Row.of(id, 0L, 0L, "x".repeat(labelLength));
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        log.truncate(timestamp);
        return timestamp;
    }
}
