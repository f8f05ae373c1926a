package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.table.StoredTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the layers that staged commits add to keyspaces in which they change little. */
class SmallCommitTest {
    private static final long STAGE_ID = 1;
    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(),
            List.of(new TableDefinition.LocalAccumulation(TestSchema.FIRST_FREE_ID, TestSchema.AMOUNT_BY_CATEGORY)));

    @AutoClose
    private final TestReplica replica = new TestReplica();

    private final TestLog log = new TestLog(1);

    SmallCommitTest() throws IOException {}

    @BeforeEach
    void createTable() {
        replica.useAllMemory();
        replica.getPools().setRetainsSortedChunks(true);
        applyEntry(TestSchema.createCatalogChange(ITEMS));
    }

    @Test
    void smallStageAddsNoLayerAfterAValidationAndACheckpoint() throws IOException {
        appendChunk(0, 200);
        validateStage();
        appendChunk(200, 400);
        replica.getReplica().writeCheckpoint();
        appendChunk(400, 600);

        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));

        assertThat(replica.getReplica().getKeyspaces())
                .allMatch(keyspace -> keyspace.getLayers().size() == 1);
        assertItemCount(600);
        replica.restart();
        log.applyTo(replica.getReplica());
        assertItemCount(600);
    }

    @Test
    void stageThatOutgrowsItsRetainedChunksCommitsAllRows() {
        appendChunk(0, 200);
        validateStage();
        appendChunk(200, 20_000);

        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));

        assertThat(getTable().getKeyspace().getLayers()).anyMatch(DeltaLayer.class::isInstance);
        assertThat(getAggregate().getLayers()).hasSize(1);
        assertItemCount(20_000);
    }

    @Test
    void sortedSmallStageOfADroppedTableReleasesItsRuns() {
        appendChunk(0, 200);
        validateStage();
        applyEntry(TestSchema.createCatalogChange());

        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));

        assertThat(replica.getReplica().getDirectory().getReleasedBytes())
                .isPositive()
                .isEqualTo(replica.getReplica().getDirectory().getByteCount());
    }

    @Test
    void largeRangeDeletionAddsNoLayerToAnAggregate() {
        replica.getPools().setMaxSmallRangeBytes(0);
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, 1_000));
        applyEntry();
        waitUntil(() -> getAggregate().getCoverage().contains(applyEntry()));
        int layerCount = getAggregate().getLayers().size();
        Bytes upperKey = KeyCodec.encode(300L);

        applyEntry(new ControlRecord.RangeStaged(
                STAGE_ID,
                ITEMS_ID,
                new RowRange(List.of(TestSchema.ID), Bytes.EMPTY, upperKey),
                log.getLastTimestamp(),
                new KeyBounds(KeyCodec.encode(0L), upperKey),
                List.of(300L)));
        applyEntry(new ControlRecord.StageCommitted(STAGE_ID));

        assertThat(getAggregate().getLayers()).hasSize(layerCount);
        assertItemCount(700);
    }

    private void appendChunk(long fromId, long toId) {
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(fromId, toId, 1));
        applyEntry();
    }

    private void validateStage() {
        long timestamp = log.getLastTimestamp();
        var request = new WorkerProtocol.ValidateStage(STAGE_ID, 0, 0, timestamp, timestamp, ITEMS_ID, List.of());
        assertThat(StageValidator.validateStage(replica.getReplica(), request).updates())
                .isEmpty();
    }

    private void assertItemCount(int expectedCount) {
        assertThat(listRows(getTable().getKeyspace())).hasSize(expectedCount);
        waitUntil(() -> getAggregate().getCoverage().contains(applyEntry()));
        assertThat(listRows(getAggregate()).stream()
                        .mapToLong(group -> group.getLong(1))
                        .sum())
                .isEqualTo(expectedCount);
    }

    private List<Row> listRows(Keyspace keyspace) {
        List<Row> rows = new ArrayList<>();
        Cursor entry = keyspace.openSnapshot(log.getLastTimestamp()).openCursor();
        for (boolean found = entry.seek(new byte[0]); found; found = entry.next()) {
            if (!entry.isTombstone()) {
                rows.add(Row.wrapEncoded(entry.copyValue()));
            }
        }
        return rows;
    }

    private StoredTable getTable() {
        return replica.getReplica().resolveTable(ITEMS_ID);
    }

    private Keyspace getAggregate() {
        return getTable().getDerivedKeyspaces().getFirst().getKeyspace();
    }

    private long applyEntry(ControlRecord... records) {
        long timestamp = log.appendEntry(records);
        log.applyTo(replica.getReplica());
        return timestamp;
    }
}
