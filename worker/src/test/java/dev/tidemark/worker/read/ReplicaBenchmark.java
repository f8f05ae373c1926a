package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;

import com.google.common.base.Verify;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.PhaseTimer;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Horizon;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Measures one replica with two indexes and an accumulation through loads, reads, updates and repeated sweeps, and checks the
 * answers. It prints process CPU time per row or request in nanoseconds, and stored bytes per row.
 * See journal/row-store.md.
 */
public final class ReplicaBenchmark {
    /** One partition of 12 in a table of 10 million rows. */
    private static final int ROW_COUNT = 840_000;

    private static final int HALF = ROW_COUNT / 2;
    private static final int CHUNK_ROWS = 500;
    private static final int UPDATE_COUNT = 200_000;
    private static final int LOOK_UP_COUNT = 300_000;
    private static final int REPEATED_SWEEP_COUNT = 10;
    private static final int REPEATED_SWEEP_ROWS = 40_000;
    private static final int EMPTY_SCAN_COUNT = 20_000;
    private static final int ROUND_COUNT = 2;
    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(
                    new TableDefinition.Index(TestSchema.FIRST_FREE_ID, "ascending", List.of(AMOUNT)),
                    new TableDefinition.Index(TestSchema.FIRST_FREE_ID + 1, "scattered", List.of(TestSchema.LABEL))),
            List.of(new TableDefinition.LocalAccumulation(
                    TestSchema.FIRST_FREE_ID + 2, TestSchema.AMOUNT_BY_CATEGORY)));

    private final TestLog log = new TestLog(1);
    private final PhaseTimer timer = new PhaseTimer();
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
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        appendStage(0, ROW_COUNT, 1);
        timer.measurePhase("load", ROW_COUNT, () -> log.applyTo(replica.getReplica()));
        timer.measurePhase("load-merge", ROW_COUNT, this::mergeLayers);
        timer.addFigure("bytes", replica.getReplica().getDirectory().getByteCount() / ROW_COUNT);
        timer.measurePhase("first-scan", ROW_COUNT, () -> verifyRowCount(KeyCondition.ALL, ROW_COUNT));
        timer.measurePhase("scan", ROW_COUNT, () -> verifyRowCount(KeyCondition.ALL, ROW_COUNT));
        timer.measurePhase("index-scan", HALF, () -> verifyRowCount(selectAmounts(0, HALF), HALF));
        measureLookUps("get", TestSchema.ID, id -> id, 1);
        measureLookUps("miss", TestSchema.LABEL, id -> createLabel(id) + "x", 0);
        measureLookUps("index-get", TestSchema.LABEL, ReplicaBenchmark::createLabel, 1);
        appendStage(0, HALF, -1);
        timer.measurePhase("sweep", HALF, () -> log.applyTo(replica.getReplica()));
        timer.measurePhase("sweep-merge", HALF, this::mergeLayers);
        timer.measurePhase("scan-after-sweep", HALF, () -> verifyRowCount(KeyCondition.ALL, HALF));
        appendUpdates();
        timer.measurePhase("update", UPDATE_COUNT, () -> log.applyTo(replica.getReplica()));
        timer.measurePhase("update-merge", UPDATE_COUNT, this::mergeLayers);
        measureRepeatedSweeps();
        return timer.getReport();
    }

    private void measureLookUps(String name, int column, LongFunction<Object> createValue, int expectedCount)
            throws Exception {
        timer.measurePhase(
                name,
                LOOK_UP_COUNT,
                () -> new Random(1)
                        .longs(LOOK_UP_COUNT, 0, ROW_COUNT)
                        .mapToObj(id ->
                                new KeyCondition.Equal(List.of(column), Set.of(KeyCodec.encode(createValue.apply(id)))))
                        .forEach(condition -> verifyRowCount(condition, expectedCount)));
    }

    /** Each round inserts new rows and deletes those of the previous round, which it finds behind all earlier tombstones. */
    private void measureRepeatedSweeps() throws Exception {
        timer.measurePhase("repeated-sweep", REPEATED_SWEEP_COUNT * REPEATED_SWEEP_ROWS, () -> {
            for (long round = 0; round < REPEATED_SWEEP_COUNT; round++) {
                long start = ROW_COUNT + round * REPEATED_SWEEP_ROWS;
                appendStage(start, start + REPEATED_SWEEP_ROWS, 1);
                mergeLayers();
                for (int scan = 0; scan < 4; scan++) {
                    verifyRowCount(selectAmounts(ROW_COUNT, start + 1), 1);
                }
                verifyRowCount(selectAmounts(ROW_COUNT, Long.MAX_VALUE), REPEATED_SWEEP_ROWS);
                appendStage(start, start + REPEATED_SWEEP_ROWS, -1);
                mergeLayers();
            }
        });
        timer.measurePhase("empty-scan", EMPTY_SCAN_COUNT, () -> {
            for (int scan = 0; scan < EMPTY_SCAN_COUNT; scan++) {
                verifyRowCount(selectAmounts(ROW_COUNT, Long.MAX_VALUE), 0);
            }
        });
        verifyRowCount(KeyCondition.ALL, HALF);
        timer.addFigure("final-bytes", replica.getReplica().getDirectory().getByteCount() / HALF);
    }

    private static KeyCondition selectAmounts(long lower, long upper) {
        return new KeyCondition.Range(List.of(AMOUNT), KeyCodec.encode(lower), KeyCodec.encode(upper));
    }

    private void appendStage(long fromId, long toId, long diff) {
        long stageId = log.getNextTimestamp();
        for (long start = fromId; start < toId; start += CHUNK_ROWS) {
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
        Random random = new Random(1);
        Map<Long, Integer> versions = new HashMap<>();
        for (int count = 0; count < UPDATE_COUNT; count++) {
            long id = HALF + (long) Math.pow(HALF, random.nextDouble()) * 1_000_003 % HALF;
            int version = versions.merge(id, 1, Integer::sum);
            log.addChanges(
                    ITEMS_ID,
                    List.of(new RowChange(KeyCodec.encode(id), createRow(id, version - 1), createRow(id, version))));
            log.appendEntry();
        }
    }

    private static Row createRow(long id, int version) {
        return Row.of(id, (id + version) % 500, id, createLabel(id));
    }

    private static String createLabel(long id) {
        return Long.toString(id * 1_000_003 % 30_000_000);
    }

    private void verifyRowCount(KeyCondition condition, long expectedCount) {
        long rowCount = 0;
        var cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        while (!cursors.isEmpty()) {
            var request = new WorkerProtocol.ReadRequest(
                    ReadSpec.of(ITEMS_ID, condition), cursors, null, log.getLastTimestamp(), false, 0);
            ReadExecution execution = new ReadExecution(replica, request);
            execution.runTimeSlice(TimeUnit.MILLISECONDS.toNanos(20));
            WorkerProtocol.Rows page = execution.buildResponse();
            rowCount += page.updates().size();
            cursors = page.unfinished();
        }
        Verify.verify(rowCount == expectedCount, "read %s rows; expected %s", rowCount, expectedCount);
    }

    private void mergeLayers() throws IOException {
        replica.applyAndMerge(log, new Horizon(log.getLastTimestamp(), 0, 0));
    }
}
