package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.CATEGORY;
import static dev.tidemark.worker.TestSchema.ID;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static dev.tidemark.worker.TestSchema.LABEL;

import com.google.common.base.Verify;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.LookUpTarget;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.PhaseTimer;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the 12 partitions of one worker: ingest into a table with an index and an aggregate, and then each kind of small read, while the
 * table has many layers. It checks the answers, and prints process CPU time per row or request in nanoseconds. See journal/worker-costs.md.
 */
public final class WorkerBenchmark implements ReplicaLookup {
    private static final int PARTITION_COUNT = 12;
    private static final int BATCH_ROWS = 200;
    private static final int CHECKPOINT_ROWS = 400_000;
    private static final int CHECKPOINT_COUNT = 15;
    private static final int RETAINED_CHECKPOINT_COUNT = 6;
    private static final int READ_COUNT = 50_000;
    private static final int ROWS_PER_AMOUNT = 20;
    private static final int CATEGORY_COUNT = 500;
    private static final int LABEL_COUNT = 4;
    private static final int PAGE_ROWS = 50;
    private static final int AGGREGATE_ID = TestSchema.FIRST_FREE_ID + 1;
    private static final Accumulation COUNTS = new Accumulation(
            null, List.of(TestSchema.createColumn(CATEGORY), new Expression.Column(LABEL, SqlType.TEXT)), List.of());
    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(new TableDefinition.Index(TestSchema.FIRST_FREE_ID, "amounts", List.of(AMOUNT))),
            List.of(new TableDefinition.LocalAccumulation(AGGREGATE_ID, COUNTS)));

    private final TestLog log = new TestLog(PARTITION_COUNT);
    private final PhaseTimer timer = new PhaseTimer();
    private final List<PartitionReplica> replicas = new ArrayList<>();
    private final List<Long> checkpointTimestamps = new ArrayList<>(List.of(0L));
    private final Random random = new Random(1);
    private long rowCount;
    private boolean usesLookUps;

    private WorkerBenchmark() {}

    /** The first round warms up the compiler. */
    public static void main(String[] arguments) throws Exception {
        for (int round = 0; round < 2; round++) {
            Path directory = Files.createTempDirectory("tidemark-worker");
            WorkerBenchmark benchmark = new WorkerBenchmark();
            try (BackgroundPools pools =
                    new BackgroundPools(2, 2L << 30, new MemoryPool(256 << 20), new TestVolume(directory))) {
                pools.setReplicaCount(PARTITION_COUNT);
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    benchmark.replicas.add(PartitionReplica.open(partition, directory.resolve("p" + partition), pools));
                }
                benchmark.measureIngest();
                benchmark.measureReads();
                System.out.println("round " + round + benchmark.timer.getReport());
                benchmark.replicas.forEach(PartitionReplica::close);
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Override
    public PartitionReplica findServingReplica(int partition) {
        return replicas.get(partition);
    }

    @Override
    public int getPartitionCount() {
        return PARTITION_COUNT;
    }

    private void measureIngest() throws Exception {
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        long applyNanos = 0;
        long flushNanos = 0;
        long mergeNanos = 0;
        for (int checkpoint = 0; checkpoint < CHECKPOINT_COUNT; checkpoint++) {
            appendRows(CHECKPOINT_ROWS);
            applyNanos += PhaseTimer.measureCpuNanos(this::applyLog);
            flushNanos += PhaseTimer.measureCpuNanos(() -> replicas.forEach(PartitionReplica::writeCheckpoint));
            checkpointTimestamps.add(log.getLastTimestamp());
            mergeNanos += PhaseTimer.measureCpuNanos(this::mergeLayers);
        }
        timer.addFigure("apply", applyNanos / rowCount);
        timer.addFigure("flush", flushNanos / rowCount);
        timer.addFigure("merge", mergeNanos / rowCount);
    }

    /** The first reads let the store adapt, as it does within one checkpoint interval of a running worker. */
    private void measureReads() throws Exception {
        for (int count = 0; count < 2; count++) {
            for (int read = 0; read < READ_COUNT / 10; read++) {
                readGroups();
                readAbsentAmount();
            }
            mergeLayers();
            if (count == 0) {
                replicas.forEach(PartitionReplica::writeCheckpoint);
                appendRows(CHECKPOINT_ROWS / 2);
                applyLog();
            }
        }
        measureSmallReads("");
        measureRead("page", READ_COUNT / 10, this::readPage);
        usesLookUps = true;
        measureSmallReads("-look-up");
    }

    private void measureSmallReads(String suffix) throws Exception {
        measureRead("key" + suffix, this::readKey);
        measureRead(
                "index" + suffix,
                () -> checkRowCount(
                        readRows(ReadSpec.of(ITEMS_ID, selectValue(AMOUNT, 2 * drawAmountIndex()))), ROWS_PER_AMOUNT));
        measureRead("index-miss" + suffix, this::readAbsentAmount);
        measureRead("groups" + suffix, this::readGroups);
    }

    private void measureRead(String name, Runnable read) throws Exception {
        measureRead(name, READ_COUNT, read);
    }

    private void measureRead(String name, int readCount, Runnable read) throws Exception {
        timer.measurePhase(name, readCount, () -> IntStream.range(0, readCount).forEach(_ -> read.run()));
    }

    private void readKey() {
        long id = random.nextLong(rowCount);
        int partition = Topology.getPartition(KeyCodec.encode(id), PARTITION_COUNT);
        checkRowCount(readRows(ReadSpec.of(ITEMS_ID, selectValue(ID, id)), IntStream.of(partition)), 1);
    }

    private void readAbsentAmount() {
        checkRowCount(readRows(ReadSpec.of(ITEMS_ID, selectValue(AMOUNT, 2 * drawAmountIndex() + 1))), 0);
    }

    private void readGroups() {
        long category = random.nextInt(CATEGORY_COUNT);
        var stored = new ReadSpec.StoredAccumulation(AGGREGATE_ID, selectValue(0, category), null);
        long count = readRows(new ReadSpec(
                        ITEMS_ID, selectValue(CATEGORY, category), null, new ReadSpec.Accumulate(COUNTS, stored)))
                .stream()
                .mapToLong(update -> update.row().getLong(2))
                .sum();
        Verify.verify(count == rowCount / CATEGORY_COUNT, "category %s has %s rows", category, count);
    }

    private void readPage() {
        long firstAmount = drawAmountIndex();
        KeyCondition range =
                new KeyCondition.Range(List.of(AMOUNT), KeyCodec.encode(firstAmount), KeyCodec.encode(Long.MAX_VALUE));
        var firstRows = new ReadSpec.TopRows(List.of(new SortKey(AMOUNT, false, false)), PAGE_ROWS, false);
        List<Update> rows = readRows(new ReadSpec(ITEMS_ID, range, null, firstRows));
        checkRowCount(rows, PAGE_ROWS);
        Verify.verify(rows.stream().allMatch(update -> update.row().getLong(AMOUNT) <= firstAmount + 5));
    }

    private long drawAmountIndex() {
        return random.nextLong(rowCount / ROWS_PER_AMOUNT);
    }

    private static KeyCondition selectValue(int column, long value) {
        return new KeyCondition.Equal(List.of(column), Set.of(KeyCodec.encode(value)));
    }

    private static void checkRowCount(List<Update> rows, int expectedCount) {
        Verify.verify(rows.size() == expectedCount, "read %s rows; expected %s", rows.size(), expectedCount);
    }

    private List<Update> readRows(ReadSpec spec) {
        return readRows(spec, IntStream.range(0, PARTITION_COUNT));
    }

    private List<Update> readRows(ReadSpec spec, IntStream partitions) {
        if (usesLookUps) {
            LookUpTarget target = LookUpTarget.find(spec, ITEMS);
            LookUp lookUp = target.createLookUp(
                    target.condition().keys().iterator().next(),
                    LookUp.encodePartitions(partitions.boxed().toList()),
                    log.getLastTimestamp(),
                    0);
            LookUpResult result = new LookUpReader(lookUp, lookUp.timestamp()).readResult(this);
            Verify.verify(!result.isDeclined(), "%s was declined", lookUp);
            return target.selectRows(result.rows());
        }
        var cursors = partitions
                .mapToObj(partition -> new WorkerProtocol.PartitionCursor(partition, Bytes.EMPTY))
                .toList();
        var execution = new ReadExecution(
                this, new WorkerProtocol.ReadRequest(spec, cursors, null, log.getLastTimestamp(), false, 0));
        Verify.verify(execution.runTimeSlice(TimeUnit.MINUTES.toNanos(1)));
        return execution.buildResponse().updates();
    }

    private void appendRows(int count) {
        for (long end = rowCount + count; rowCount < end; rowCount += BATCH_ROWS) {
            log.addChanges(
                    ITEMS_ID,
                    LongStream.range(rowCount, rowCount + BATCH_ROWS)
                            .mapToObj(id -> new RowChange(KeyCodec.encode(id), null, createRow(id)))
                            .toList());
            log.appendEntry();
        }
        long since = checkpointTimestamps.get(Math.max(0, checkpointTimestamps.size() - RETAINED_CHECKPOINT_COUNT));
        log.appendEntry(new ControlRecord.RetentionAdvanced(since, 0, 0, 0));
    }

    private Row createRow(long id) {
        return Row.of(
                id, id * 7_919 % CATEGORY_COUNT, id / ROWS_PER_AMOUNT * 2, "status " + random.nextInt(LABEL_COUNT));
    }

    private void applyLog() {
        log.applyTo(replicas);
        log.truncate(log.getLastTimestamp());
    }

    private void mergeLayers() throws IOException {
        for (PartitionReplica replica : replicas) {
            Horizon horizon = new Horizon(replica.getSince(), 0, 0);
            for (Keyspace keyspace : replica.getKeyspaces()) {
                Stream.generate(() -> keyspace.planCompaction(horizon))
                        .takeWhile(Objects::nonNull)
                        .forEach(Keyspace.Compaction::run);
            }
            replica.getDirectory().deleteUnpinnedRuns();
        }
    }
}
