package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares scans by {@link ScanPrefix}, and those of a {@link LayerSummary}, with a model of all versions. */
class PrefixScanTest {
    private static final KeyspaceOptions INDEX_OPTIONS =
            new KeyspaceOptions(ValueKind.REPLACING, false, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
    private static final KeyspaceOptions AGGREGATE_OPTIONS =
            new KeyspaceOptions(new ValueKind.Additive(2), true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);

    private static final List<Object> FIRST_VALUES = Arrays.asList(
            null,
            0L,
            -1L,
            255L,
            256L,
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            "",
            "a",
            "a\1",
            "fifteen letters",
            "sixteen letters.",
            "sixteen letters. and more",
            "sixteen letters. and others",
            BigDecimal.ZERO,
            new BigDecimal("-12.5"),
            new BigDecimal("0.25"),
            new UUID(-1, -1),
            new UUID(0, 1),
            Row.of(0L, "a"));

    @TempDir
    Path path;

    private Random random;
    private long timestamp;

    /** The state after each timestamp. A value is the count of a group, or the value of an index entry. */
    private final List<NavigableMap<Bytes, Long>> states = new ArrayList<>(List.of(new TreeMap<>()));

    @ParameterizedTest
    @CsvSource({"false, 1, 100000", "false, 2, 0", "true, 3, 100000", "true, 4, 100000", "true, 5, 12000"})
    void scansMatchModel(boolean isAdditive, long seed, long maxHeapBytes) throws IOException {
        random = new Random(seed);
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> maxHeapBytes)) {
            Keyspace keyspace = new Keyspace(directory, isAdditive ? AGGREGATE_OPTIONS : INDEX_OPTIONS, List.of(), 0);
            List<Keyspace.Compaction> plannedTasks = new ArrayList<>();
            for (int step = 0; step < 1_500; step++) {
                switch (random.nextInt(60)) {
                    case 0 -> keyspace.sealMemtable();
                    case 1 -> flushMemtables(keyspace);
                    case 2 -> commitDelta(directory, keyspace);
                    case 3, 4, 5, 6 -> plannedTasks.add(keyspace.planCompaction(Horizon.INITIAL));
                    case 7, 8, 9, 10, 11, 12 -> runTasks(plannedTasks);
                    default -> writeKey(keyspace);
                }
                checkScan(keyspace, timestamp);
                checkScan(keyspace, Math.max(0, timestamp - random.nextInt(100)));
            }
            runTasks(plannedTasks);
            keyspace.drop();
            directory.scheduleDeletion(directory.drainGarbage());
            directory.deleteUnpinnedRuns();
            assertThat(directory.tryReserveHeap(maxHeapBytes)).isTrue();
        }
    }

    @Test
    void filterOmitsMostAbsentPrefixesAndIsSizedByTheirNumber() throws IOException {
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> 0)) {
            Keyspace keyspace = new Keyspace(directory, INDEX_OPTIONS, List.of(), 0);
            for (long id = 0; id < 40_000; id++) {
                keyspace.put(KeyCodec.encodeRow(Row.of(id / 20 * 2, id)).getArray(), 1, new byte[1]);
            }
            flushMemtables(keyspace);
            RunLayer layer = (RunLayer) keyspace.getLayers().getLast();
            assertThat(LongStream.range(0, 2_000)).allMatch(value -> layer.mightContainPrefix(createPrefix(2 * value)));
            assertThat(LongStream.range(0, 2_000)
                            .filter(value -> layer.mightContainPrefix(createPrefix(2 * value + 1))))
                    .hasSizeLessThan(60);
            assertThat(layer.newest().getSummary().prefixWordCount()).isLessThan(2 * BloomFilter.getWordCount(2_000));
        }
    }

    @Test
    void frequentScansOfAnAggregateReadNoRun() throws IOException {
        random = new Random(1);
        try (RunDirectory directory = new RunDirectory(path, Set.of(), () -> 1 << 20)) {
            Keyspace keyspace = new Keyspace(directory, AGGREGATE_OPTIONS, List.of(), 0);
            for (long id = 0; id < 1_000; id++) {
                Row key = Row.of(id, 0L);
                addCount(startTransaction(), KeyCodec.encodeRow(key), 1);
                keyspace.add(KeyCodec.encodeRow(key).getArray(), timestamp, encodeValue(key, 1));
            }
            directory.tryReserveHeap(1 << 20);
            flushMemtables(keyspace);
            directory.releaseHeap(1 << 20);
            for (int count = 0; count < 20; count++) {
                checkScan(keyspace, timestamp);
            }
            keyspace.planCompaction(Horizon.INITIAL).run();
            // The run is mapped, so a scan that reads it would now find it damaged.
            Run run = keyspace.getLayers().getLast().getRuns().getFirst();
            Files.write(directory.getFile(run.getId()), new byte[(int) run.getByteCount()]);
            for (int count = 0; count < 200; count++) {
                writeKey(keyspace);
                checkScan(keyspace, timestamp);
            }
            assertThatThrownBy(run::verifyBlocks).isInstanceOf(CorruptDataException.class);
        }
    }

    private static ScanPrefix createPrefix(long value) {
        return ScanPrefix.findInRange(KeyCodec.encode(value), KeyCodec.getPrefixEnd(KeyCodec.encode(value)));
    }

    private static void runTasks(List<Keyspace.Compaction> tasks) {
        tasks.removeIf(task -> task == null);
        tasks.forEach(Keyspace.Compaction::run);
        tasks.clear();
    }

    static void flushMemtables(Keyspace keyspace) {
        for (Layer layer : keyspace.sealMemtable()) {
            if (layer instanceof Memtable memtable) {
                keyspace.flushMemtable(memtable, Horizon.INITIAL);
            }
        }
    }

    /** The first value has enough keys for a long chain. */
    private Row drawKey() {
        int index = Math.max(0, random.nextInt(-10, FIRST_VALUES.size()));
        return Row.of(FIRST_VALUES.get(index), (long) random.nextInt(index == 0 ? 60 : 4));
    }

    private void writeKey(Keyspace keyspace) {
        Row key = drawKey();
        Bytes encodedKey = KeyCodec.encodeRow(key);
        long amount = random.nextBoolean() ? 1 : -1;
        NavigableMap<Bytes, Long> state = startTransaction();
        if (keyspace.getOptions() == AGGREGATE_OPTIONS) {
            keyspace.add(encodedKey.getArray(), timestamp, encodeValue(key, amount));
            addCount(state, encodedKey, amount);
        } else {
            keyspace.put(encodedKey.getArray(), timestamp, amount < 0 ? null : encodeValue(key, timestamp));
            state.compute(encodedKey, (_, _) -> amount < 0 ? null : timestamp);
        }
    }

    private void commitDelta(RunDirectory directory, Keyspace keyspace) {
        Row key = drawKey();
        Bytes encodedKey = KeyCodec.encodeRow(key);
        NavigableMap<Bytes, Long> state = startTransaction();
        DeltaBuffer buffer = new DeltaBuffer(0);
        if (keyspace.getOptions() == AGGREGATE_OPTIONS) {
            buffer.add(encodedKey.getArray(), encodeValue(key, 5));
            addCount(state, encodedKey, 5);
        } else {
            ByteWriter delta = new ByteWriter(0);
            DiffList.write(delta, encodeValue(key, timestamp), 1);
            buffer.add(encodedKey.getArray(), delta.toByteArray());
            state.put(encodedKey, timestamp);
        }
        List<Run> runs = List.of(DeltaRuns.writeBuffer(directory, keyspace.getOptions(), buffer));
        keyspace.commitDeltas(runs, timestamp);
        directory.releaseRuns(runs);
    }

    private NavigableMap<Bytes, Long> startTransaction() {
        timestamp++;
        states.add(new TreeMap<>(states.getLast()));
        return states.getLast();
    }

    private static void addCount(Map<Bytes, Long> state, Bytes key, long amount) {
        state.merge(key, amount, (left, right) -> left + right == 0 ? null : left + right);
    }

    private static byte[] encodeValue(Row key, long amount) {
        return key.concat(Row.of(amount)).getEncoded();
    }

    private void checkScan(Keyspace keyspace, long readTimestamp) {
        Row key = drawKey();
        Bytes lower = KeyCodec.encodeRow(key.slice(0, random.nextInt(3)));
        Bytes upper = KeyCodec.getPrefixEnd(random.nextBoolean() ? lower : KeyCodec.encodeRow(key.slice(0, 1)));
        Map<Bytes, Long> actual = new TreeMap<>();
        try (RangeScan scan = keyspace.openScan(readTimestamp, ScanPrefix.findInRange(lower, upper))) {
            for (Cursor entry = scan.startRange(lower, upper); entry != null; entry = scan.next()) {
                if (!entry.isTombstone()) {
                    actual.put(
                            Bytes.wrap(entry.copyKey()),
                            Row.wrapEncoded(entry.copyValue()).getLong(2));
                }
            }
        }
        assertThat(actual).isEqualTo(states.get((int) readTimestamp).subMap(lower, upper));
    }
}
