package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;

import com.google.common.base.Verify;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.PhaseTimer;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures one replica with two indexes and an accumulation through a staged load, an index scan of half of the rows,
 * their staged deletion and single-row updates. It prints process CPU time per row. See docs/storage.md.
 */
public final class ReplicaBenchmark {
    /** One partition of 12 in a table of 10 million rows. */
    private static final int ROW_COUNT = 840_000;

    private static final int CHUNK_ROWS = 500;
    private static final int UPDATE_COUNT = 200_000;
    private static final int ROUND_COUNT = 5;
    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(
                    new TableDefinition.Index(TestSchema.FIRST_FREE_ID, "ascending", List.of(AMOUNT)),
                    new TableDefinition.Index(TestSchema.FIRST_FREE_ID + 1, "scattered", List.of(TestSchema.LABEL))),
            List.of(new TableDefinition.LocalAccumulation(
                    TestSchema.FIRST_FREE_ID + 2, TestSchema.AMOUNT_BY_CATEGORY)));

    private final TestLog log = new TestLog(1);
    private final TestReplica replica;

    private ReplicaBenchmark(TestReplica replica) {
        this.replica = replica;
    }

    /** The first round warms up the compiler. */
    public static void main(String[] arguments) throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            try (TestReplica replica = new TestReplica()) {
                System.out.println("round " + round + new ReplicaBenchmark(replica).runPhases());
            }
        }
    }

    private String runPhases() throws Exception {
        PhaseTimer timer = new PhaseTimer();
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        appendStage(ROW_COUNT, 1);
        timer.measurePhase("load", ROW_COUNT, () -> log.applyTo(replica.getReplica()));
        timer.measurePhase("merge", ROW_COUNT, this::mergeLayers);
        int half = ROW_COUNT / 2;
        var olderHalf = new KeyCondition.Range(List.of(AMOUNT), Bytes.EMPTY, KeyCodec.encode((long) half));
        timer.measurePhase("index-scan", half, () -> verifyRowCount(olderHalf, half));
        timer.measurePhase("scan", ROW_COUNT, () -> verifyRowCount(KeyCondition.ALL, ROW_COUNT));
        appendStage(half, -1);
        timer.measurePhase("sweep", half, () -> log.applyTo(replica.getReplica()));
        timer.measurePhase("merge", half, this::mergeLayers);
        appendUpdates();
        timer.measurePhase("update", UPDATE_COUNT, () -> log.applyTo(replica.getReplica()));
        timer.measurePhase("flush", UPDATE_COUNT, this::mergeLayers);
        verifyRowCount(KeyCondition.ALL, half);
        return timer.getReport();
    }

    private void appendStage(int rowCount, long diff) {
        long stageId = log.getNextTimestamp();
        for (long start = 0; start < rowCount; start += CHUNK_ROWS) {
            LongStream ids = LongStream.range(start, start + CHUNK_ROWS);
            log.addChunk(
                    stageId,
                    ITEMS,
                    ids.mapToObj(id -> new Update(createRow(id, 0), diff)).toList());
            log.appendEntry();
        }
        log.appendEntry(new ControlRecord.StageCommitted(stageId));
    }

    private void appendUpdates() {
        Random random = new Random();
        Map<Long, Integer> versions = new HashMap<>();
        for (int count = 0; count < UPDATE_COUNT; count++) {
            long id =
                    ROW_COUNT / 2 + (long) Math.pow(ROW_COUNT / 2.0, random.nextDouble()) * 1_000_003 % (ROW_COUNT / 2);
            int version = versions.merge(id, 1, Integer::sum);
            log.addChanges(
                    ITEMS_ID,
                    List.of(new RowChange(KeyCodec.encode(id), createRow(id, version - 1), createRow(id, version))));
            log.appendEntry();
        }
    }

    private static Row createRow(long id, int version) {
        return Row.of(id, (id + version) % 500, id, Long.toString(id * 1_000_003 % 30_000_000));
    }

    private void verifyRowCount(KeyCondition condition, long expectedCount) {
        long rowCount = 0;
        var cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        while (!cursors.isEmpty()) {
            var request = new WorkerProtocol.ReadRequest(
                    ReadSpec.of(ITEMS_ID, condition), cursors, null, log.getLastTimestamp(), false, 0);
            ReadExecution execution = new ReadExecution(replica, request);
            execution.runTimeSlice(TimeUnit.MILLISECONDS.toNanos(20));
            WorkerProtocol.Rows page = execution.finish();
            rowCount += page.updates().size();
            cursors = page.unfinished();
        }
        Verify.verify(rowCount == expectedCount, "read %s rows; expected %s", rowCount, expectedCount);
    }

    private void mergeLayers() {
        replica.getReplica().writeCheckpoint();
        for (Keyspace keyspace : replica.getReplica().getKeyspaces()) {
            Stream.generate(() -> keyspace.planCompaction(Horizon.INITIAL))
                    .takeWhile(Objects::nonNull)
                    .forEach(merge -> merge.run(_ -> {}));
        }
    }
}
