package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DiskSpace;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The threads that sync runs are blocked, as behind the output of a large merge, while the log fills the memtables again and again. */
class SlowCheckpointTest {
    private static final int MEMTABLE_LIMIT_BYTES = 1 << 20;
    private static final int LABEL_LENGTH = 32 << 10;

    /** The rows and the history each store the label. */
    private static final int ROWS_PER_MEMTABLE = MEMTABLE_LIMIT_BYTES / (2 * LABEL_LENGTH);

    private final TestReplica replica = new TestReplica();
    private final TestLog log = new TestLog(1);
    private final CompletableFuture<Void> syncGate = new CompletableFuture<>();
    private final AtomicInteger appliedRowCount = new AtomicInteger();
    private Thread applyThread;

    SlowCheckpointTest() throws IOException {}

    @BeforeEach
    void createTableAndBlockSyncs() {
        log.appendEntry(
                TestSchema.createCatalogChange(TestSchema.defineItems(TestSchema.ITEM_COLUMNS, List.of(), List.of())));
        log.applyTo(replica.getReplica());
        replica.getReplica().writeCheckpoint();
        replica.getPools().getCheckpointPool().execute(syncGate::join);
        replica.getPools().getCheckpointPool().execute(syncGate::join);
    }

    @AfterEach
    void closeReplica() throws Exception {
        syncGate.complete(null);
        applyThread.join();
        replica.close();
    }

    @Test
    void logIsAppliedWhileACheckpointSyncs() throws IOException {
        int rowCount = 4 * ROWS_PER_MEMTABLE;
        long durableTimestamp = replica.getReplica().getDurableManifest().timestamp();

        startApplyThread(rowCount);

        waitUntil("the end of the log", () -> !applyThread.isAlive());
        assertThat(replica.getReplica().getDurableManifest().timestamp()).isEqualTo(durableTimestamp);
        assertThat(replica.getReplica().getMemtableBytes()).isLessThan(3 * MEMTABLE_LIMIT_BYTES);
        assertThat(countRows()).isEqualTo(rowCount);

        // The late checkpoint lists none of the early flushes, and a crash replays their entries.
        replica.getReplica().runMaintenance();
        syncGate.complete(null);
        waitUntil(() -> replica.getReplica().getDurableManifest().timestamp() > durableTimestamp);
        replica.restart();
        assertThat(countRows()).isLessThan(rowCount);
        log.applyTo(replica.getReplica());
        assertThat(countRows()).isEqualTo(rowCount);
    }

    @Test
    void earlyFlushesAreBounded() {
        assertApplyThreadWaitsWithin(20 * ROWS_PER_MEMTABLE);
    }

    @Test
    void diskThatIsLowOnSpaceGetsNoEarlyFlush() {
        replica.getPools().getDiskSpace().updatePressure(DiskSpace.Pressure.LOW_SPACE, 0);

        assertApplyThreadWaitsWithin(5 * ROWS_PER_MEMTABLE);
    }

    private void assertApplyThreadWaitsWithin(int rowCount) {
        startApplyThread(rowCount);

        waitUntil(
                "the wait of the apply thread for the checkpoint",
                () -> !applyThread.isAlive()
                        || Arrays.stream(applyThread.getStackTrace())
                                .anyMatch(frame -> frame.getMethodName().equals("awaitLastCheckpoint")));
        assertThat(appliedRowCount).hasValueLessThan(rowCount);
        syncGate.complete(null);
        waitUntil("the end of the log", () -> !applyThread.isAlive());
        assertThat(countRows()).isEqualTo(rowCount);
    }

    private void startApplyThread(int rowCount) {
        applyThread = Thread.ofPlatform().start(() -> {
            for (long id = 0; id < rowCount; id++) {
                Row item = Row.of(id, 0L, 0L, "x".repeat(LABEL_LENGTH));
                log.addChanges(ITEMS_ID, List.of(new RowChange(KeyCodec.encode(id), null, item)));
                log.appendEntry();
                replica.getReplica().checkpointIfDue();
                log.applyTo(replica.getReplica());
                appliedRowCount.incrementAndGet();
            }
        });
    }

    private int countRows() {
        Cursor rows = replica.getReplica()
                .resolveTable(ITEMS_ID)
                .getKeyspace()
                .openSnapshot(replica.getReplica().getAppliedTimestamp())
                .openCursor();
        int rowCount = 0;
        for (boolean found = rows.seek(new byte[0]); found; found = rows.next()) {
            rowCount++;
        }
        return rowCount;
    }
}
