package dev.tidemark.worker.store;

import static dev.tidemark.worker.store.PrefixScanTest.flushMemtables;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.AdditiveRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@link GroupSums} over a {@link LayerSummary} with the sum of all changes, and counts the layers that it reads. */
class GroupSumsTest {
    private static final int KEY_WIDTH = 2;
    private static final KeyspaceOptions OPTIONS =
            new KeyspaceOptions(new ValueKind.Additive(KEY_WIDTH), true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
    private static final GroupSums.Limits NO_LIMITS =
            new GroupSums.Limits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);
    private static final List<Object> AMOUNTS = List.of(
            0L, 1L, -1L, 1L, -1L, Long.MAX_VALUE, -Long.MAX_VALUE, new BigDecimal("0.5"), new BigDecimal("-0.5"));

    /** The keys of the last two differ only between their first and last words. */
    private static final List<String> STATUSES =
            List.of("", "at depot", "waiting 1 for a truck", "waiting 2 for a truck");

    private final List<Change> changes = new ArrayList<>();
    private final List<Keyspace> partitions = new ArrayList<>();
    private RunDirectory directory;
    private long maxHeapBytes = 1 << 20;
    private long timestamp;

    private record Change(long timestamp, Row row) {}

    @BeforeEach
    void openPartitions(@TempDir Path path) throws IOException {
        directory = new RunDirectory(path, Set.of(), () -> maxHeapBytes);
        for (int partition = 0; partition < 2; partition++) {
            partitions.add(new Keyspace(directory, OPTIONS, List.of(), 0));
        }
    }

    @AfterEach
    void closeDirectory() {
        directory.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 1000000", "2, 1000000", "3, 1000000", "4, 30000", "5, 0"})
    void sumsMatchAllChanges(long seed, long heapBytes) throws IOException {
        maxHeapBytes = heapBytes;
        Random random = new Random(seed);
        List<Keyspace.Compaction> plannedTasks = new ArrayList<>();
        long since = 0;
        for (int step = 0; step < 1_200; step++) {
            Keyspace keyspace = partitions.get(random.nextInt(partitions.size()));
            switch (random.nextInt(30)) {
                case 0 -> keyspace.sealMemtable();
                case 1, 2 -> flushMemtables(keyspace);
                case 3 -> commitDelta(keyspace, drawRow(random));
                case 4 -> {
                    // A catch-up inserts its layer below layers that a summary may already stand for.
                    Row deferred = drawRow(random);
                    changes.add(new Change(++timestamp, deferred));
                    keyspace.deferChanges(timestamp);
                    keyspace.startCatchUp(timestamp);
                    for (int count = random.nextInt(3); count > 0; count--) {
                        addRow(keyspace, drawRow(random));
                        flushMemtables(keyspace);
                        sumGroups(Bytes.EMPTY, timestamp);
                        runCompactions(keyspace);
                    }
                    keyspace.finishCatchUp(List.of(writeDelta(deferred)));
                }
                case 5, 6, 7, 8, 9 -> {
                    since = Math.max(since, timestamp - 100);
                    Stream.ofNullable(keyspace.planCompaction(new Horizon(since, 0, 0)))
                            .forEach(plannedTasks::add);
                }
                case 10, 11, 12, 13, 14 -> {
                    if (!plannedTasks.isEmpty()) {
                        plannedTasks.remove(random.nextInt(plannedTasks.size())).run();
                    }
                }
                default -> addRow(keyspace, drawRow(random));
            }
            Bytes prefix = KeyCodec.encodeRow(drawRow(random).slice(0, random.nextInt(KEY_WIDTH + 1)));
            for (long readTimestamp : List.of(timestamp, Math.max(since, timestamp - random.nextInt(60)))) {
                assertThat(sumGroups(prefix, readTimestamp)).isEqualTo(sumChanges(prefix, readTimestamp));
            }
        }
        plannedTasks.forEach(Keyspace.Compaction::run);
        partitions.forEach(Keyspace::drop);
        directory.scheduleDeletion(directory.drainGarbage());
        directory.deleteUnpinnedRuns();
        assertThat(directory.tryReserveHeap(maxHeapBytes)).isTrue();
        assertThat(directory.tryReserveHeap(1)).isFalse();
    }

    @Test
    void frequentReadsPassOverFewLayersWhileStagesCommit() {
        Keyspace keyspace = partitions.getFirst();
        for (int round = 0; round < 100; round++) {
            for (long depot = 0; depot < 50; depot++) {
                addRow(keyspace, Row.of(depot, 0L, 1L, 1L));
            }
            commitDelta(keyspace, Row.of(1L, 0L, -1L, -1L));
            if (round % 8 == 7) {
                flushMemtables(keyspace);
            }

            // The writable memtable, the stage, the memtable that it sealed, and the sums.
            for (int count = 0; count < 10; count++) {
                assertThat(keyspace.selectScannedLayers(timestamp, null)).hasSizeLessThanOrEqualTo(4);
            }
            runCompactions(keyspace);
            assertThat(keyspace.selectScannedLayers(timestamp, null)).hasSize(2);
        }
        assertThat(keyspace.getLayers()).hasSizeLessThan(16);
        assertThat(sumGroups(Bytes.EMPTY, timestamp)).isEqualTo(sumChanges(Bytes.EMPTY, timestamp));
    }

    @Test
    void layersAreMergedWhileBuildsOfTheSummaryLackHeap() {
        Keyspace keyspace = partitions.getFirst();
        for (int round = 0; round < 100; round++) {
            commitDelta(keyspace, Row.of(1L, 0L, 1L, 1L));
            // Under frequent reads, a build is due whenever the worker plans a task.
            for (int taskCount = 0; taskCount < 2; taskCount++) {
                for (int count = 0; count < 10; count++) {
                    keyspace.selectScannedLayers(timestamp, null);
                }
                Stream.ofNullable(keyspace.planCompaction(Horizon.INITIAL)).forEach(Keyspace.Compaction::run);
            }
            maxHeapBytes = 0;
        }

        assertThat(keyspace.getLayers()).hasSizeLessThan(16);
        assertThat(sumGroups(Bytes.EMPTY, timestamp)).isEqualTo(sumChanges(Bytes.EMPTY, timestamp));
    }

    @ParameterizedTest
    @CsvSource({"21, 1000, 20, true", "20, 1000, 20, false", "21, 100, 20, false", "21, 1000, 19, false"})
    void readPastALimitIsDeclined(int maxVisitCount, int maxBytes, int maxSortedKeyCount, boolean isAnswered) {
        for (long status = 0; status < 20; status++) {
            addRow(partitions.getFirst(), Row.of(0L, status, 1L, 1L));
        }
        GroupSums sums = createSums(
                KeyCodec.encode(0L), timestamp, new GroupSums.Limits(maxVisitCount, maxBytes, maxSortedKeyCount));

        assertThat(sums.tryAddKeyspace(partitions.getFirst()) && sums.tryFinish())
                .isEqualTo(isAnswered);
    }

    @Test
    void reservedKeyIsFoundInMemtablesStagesAndCheckpoints() {
        byte[] key = Keyspace.RESERVED_KEY.getArray();
        byte[] counter = Row.of(null, null, 1L).getEncoded();
        Keyspace written = partitions.getFirst();
        written.add(key, 5, counter);
        DeltaBuffer buffer = new DeltaBuffer(0);
        buffer.add(key, counter);
        Keyspace staged = partitions.getLast();
        staged.commitDeltas(List.of(DeltaRuns.writeBuffer(directory, OPTIONS, buffer)), 5);
        Keyspace reopened = new Keyspace(directory, OPTIONS, staged.sealMemtable(), 0);

        assertThat(List.of(written, staged, reopened))
                .allMatch(keyspace -> keyspace.containsReservedKey(5) && !keyspace.containsReservedKey(4));
    }

    /** The first depot has enough groups for a long chain. */
    private static Row drawRow(Random random) {
        long depot = random.nextInt(4);
        return Row.of(
                depot,
                depot == 0 ? (Object) (long) random.nextInt(40) : STATUSES.get(random.nextInt(STATUSES.size())),
                random.nextBoolean() ? 1L : -1L,
                AMOUNTS.get(random.nextInt(depot == 1 ? AMOUNTS.size() : 5)));
    }

    private static Bytes encodeKey(Row row) {
        return KeyCodec.encodeRow(row.slice(0, KEY_WIDTH));
    }

    private void addRow(Keyspace keyspace, Row row) {
        changes.add(new Change(++timestamp, row));
        keyspace.add(encodeKey(row).getArray(), timestamp, row.getEncoded());
    }

    private void commitDelta(Keyspace keyspace, Row row) {
        changes.add(new Change(++timestamp, row));
        List<Run> runs = List.of(writeDelta(row));
        keyspace.commitDeltas(runs, timestamp);
        directory.releaseRuns(runs);
    }

    private Run writeDelta(Row row) {
        DeltaBuffer buffer = new DeltaBuffer(0);
        buffer.add(encodeKey(row).getArray(), row.getEncoded());
        return DeltaRuns.writeBuffer(directory, OPTIONS, buffer);
    }

    private static void runCompactions(Keyspace keyspace) {
        Stream.generate(() -> keyspace.planCompaction(Horizon.INITIAL))
                .takeWhile(Objects::nonNull)
                .forEach(Keyspace.Compaction::run);
    }

    private static GroupSums createSums(Bytes prefix, long readTimestamp, GroupSums.Limits limits) {
        return new GroupSums(prefix, KeyCodec.getPrefixEnd(prefix), readTimestamp, KEY_WIDTH, limits);
    }

    private Map<Bytes, Row> sumGroups(Bytes prefix, long readTimestamp) {
        GroupSums sums = createSums(prefix, readTimestamp, NO_LIMITS);
        partitions.forEach(keyspace -> assertThat(sums.tryAddKeyspace(keyspace)).isTrue());
        assertThat(sums.tryFinish()).isTrue();
        Map<Bytes, Row> rowsByKey = new TreeMap<>();
        for (byte[] encoded : sums.listRows()) {
            Row row = Row.wrapEncoded(encoded);
            assertThat(rowsByKey.put(encodeKey(row), row)).isNull();
        }
        return rowsByKey;
    }

    private Map<Bytes, Row> sumChanges(Bytes prefix, long readTimestamp) {
        TreeMap<Bytes, Row> rowsByKey = new TreeMap<>();
        for (Change change : changes) {
            if (change.timestamp() <= readTimestamp) {
                rowsByKey.merge(
                        encodeKey(change.row()),
                        change.row(),
                        (left, right) -> AdditiveRows.add(left, right, KEY_WIDTH));
            }
        }
        return rowsByKey.subMap(prefix, KeyCodec.getPrefixEnd(prefix));
    }
}
