package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.HistoryCheck;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Batches of upserts commit many times a second, so the searches that each one causes may cost only its own rows and the recent layers. */
class RecentVersionsTest {
    private static final TableDefinition ITEMS = TestSchema.defineIndexedItems(TestSchema.AMOUNT);
    private static final int STORED_ROW_COUNT = 10;
    private static final int STAGED_ROW_COUNT = 500;

    @AutoClose
    private final TestReplica replica = new TestReplica();

    private final TestLog log = new TestLog(1);

    RecentVersionsTest() throws IOException {}

    @BeforeEach
    void loadItems() {
        replica.useAllMemory();
        applyEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, STORED_ROW_COUNT));
        applyEntry();
    }

    @Test
    void searchForStaleCommitsVisitsOnlyTheChangesOfTheStage() {
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(STORED_ROW_COUNT, 20_000));
        log.addChunk(1, ITEMS, TestSchema.createUpdates(20_000, 20_000 + STAGED_ROW_COUNT, 1));
        applyEntry();
        replica.getReplica().writeCheckpoint();
        long timestamp = applyEntry(new ControlRecord.StageCommitted(1));

        try (HistoryCheck check = new HistoryCheck(getItems())) {
            assertThat(check.findInvalidStage(0, timestamp)).isEmpty();
            assertThat(check.getVisitedChangeCount()).isEqualTo(STAGED_ROW_COUNT);
        }
    }

    @Test
    void searchForNewVersionsSkipsTheEarlierLayers() {
        long afterTimestamp = log.getLastTimestamp();
        replica.getReplica().writeCheckpoint();
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(3, 4));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(15, 16));
        long timestamp = applyEntry();
        Snapshot rows = getItems().getKeyspace().openSnapshot(timestamp);

        assertThat(LongStream.range(0, 20).filter(id -> rows.mayHaveNewVersion(encodeKey(id), afterTimestamp)))
                .containsExactly(3L, 15L);
    }

    private StoredTable getItems() {
        return replica.getReplica().resolveTable(ITEMS_ID);
    }

    private static byte[] encodeKey(long id) {
        return KeyCodec.encode(id).getArray();
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }
}
