package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.partition.SpaceMeter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The space of deleted rows counts as released until it is free. In between, a write would get 53100 instead of waiting for it. */
class ReleasedSpaceTest {
    private static final int ROW_COUNT = 50_000;
    private static final int LOG_NODE_ID = 1;
    private static final TableDefinition ITEMS = TestSchema.defineIndexedItems(TestSchema.AMOUNT);

    @AutoClose
    private final TestReplica fixture = new TestReplica();

    private final PartitionReplica replica = fixture.getReplica();
    private final TestLog log = new TestLog(1);

    ReleasedSpaceTest() throws IOException {}

    @Test
    void deletedRowsCountDuringTheirMergeAndWhileACheckpointIsRetained() throws IOException {
        applyEntry(TestSchema.createCatalogChange(ITEMS));
        commitStage(1, 1);
        commitStage(2, -1);
        replica.writeCheckpoint();
        replica.runMaintenance();
        waitUntil(() -> !replica.getDirectory().hasOwningTasks());
        replica.writeCheckpoint();
        replica.runMaintenance();
        replica.advanceRetainedCheckpoints(Map.of(LOG_NODE_ID, log.getLastTimestamp()));
        long minBytes = replica.getDirectory().getByteCount() / 2;

        applyEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        replica.runMaintenance();
        assertThat(measureUsage().releasedBytes()).as("during the merge").isGreaterThan(minBytes);

        waitUntil(() -> !replica.getDirectory().hasOwningTasks());
        Map<Integer, Long> laggingLog = Map.of(LOG_NODE_ID, log.getLastTimestamp() - 1);
        replica.setLogTimestampSource(() -> laggingLog);
        replica.writeCheckpoint();
        replica.runMaintenance();
        assertThat(fixture.getVolume().getUsedBytes()).isGreaterThan(minBytes);
        assertThat(measureUsage().releasedBytes())
                .as("while the checkpoint is retained")
                .isGreaterThan(minBytes);

        replica.advanceRetainedCheckpoints(Map.of(LOG_NODE_ID, log.getLastTimestamp()));
        assertThat(fixture.getVolume().getUsedBytes()).isLessThan(minBytes / 10);
        assertThat(measureUsage().releasedBytes()).isLessThan(minBytes / 10);
    }

    private void commitStage(long stageId, long diff) {
        log.addChunk(stageId, ITEMS, TestSchema.createUpdates(0, ROW_COUNT, diff));
        applyEntry();
        applyEntry(new ControlRecord.StageCommitted(stageId));
    }

    private void applyEntry(ControlRecord... records) {
        log.appendEntry(records);
        log.applyTo(replica);
    }

    private WorkerUsage measureUsage() {
        return SpaceMeter.measureReplicas(List.of(replica), fixture.getPools(), 0, Set.of());
    }
}
