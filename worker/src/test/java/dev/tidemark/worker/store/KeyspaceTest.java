package dev.tidemark.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.primitives.Longs;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyspaceTest {
    private static final KeyspaceOptions OPTIONS =
            new KeyspaceOptions(ValueKind.REPLACING, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
    private static final int MAX_HEAP_BYTES = 200 << 10;
    /** Few distinct bytes, with both extremes, make shared prefixes and keys that are prefixes of others common. */
    private static final byte[] KEY_BYTES = {0, 1, Byte.MIN_VALUE, -1};

    private final Random random = new Random(1);
    private RunDirectory directory;
    private Keyspace keyspace;
    private long timestamp;

    /** Runs inside a flush or merge, when it reserves heap for its output. */
    private Runnable reservationListener = () -> {};

    @BeforeEach
    void openKeyspace(@TempDir Path path) throws IOException {
        directory = new RunDirectory(path, Set.of(), () -> {
            reservationListener.run();
            return MAX_HEAP_BYTES;
        });
        keyspace = new Keyspace(directory, OPTIONS, List.of(), 0);
    }

    @AfterEach
    void closeDirectory() {
        directory.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "300, 0", "3000, 0", "30000, 0", "30000, 5", "3000, 9"})
    void seeksInRunMatchSortedMap(int writeCount, int commonPrefixLength) {
        NavigableMap<Bytes, byte[]> expected = new TreeMap<>();
        for (int count = 0; count < writeCount; count++) {
            byte[] key = drawKey(commonPrefixLength);
            byte[] value = new byte[random.nextInt(40)];
            random.nextBytes(value);
            keyspace.put(key, ++timestamp, value);
            expected.put(Bytes.wrap(key), value);
        }
        flushMemtable();

        Snapshot snapshot = keyspace.openSnapshot(timestamp);
        Cursor cursor = snapshot.openCursor();
        for (int count = 0; count < 5_000; count++) {
            byte[] key = drawKey(random.nextInt(10) == 0 ? 0 : commonPrefixLength);
            Map.Entry<Bytes, byte[]> ceiling = expected.ceilingEntry(Bytes.wrap(key));
            assertThat(snapshot.get(key)).isEqualTo(expected.get(Bytes.wrap(key)));
            assertThat(cursor.seek(key) ? Bytes.wrap(cursor.copyKey()) : null)
                    .isEqualTo(ceiling == null ? null : ceiling.getKey());
        }
    }

    @Test
    void concurrentScansSortEachKeyOnce() {
        for (int round = 1; round <= 20; round++) {
            putNewRows(500);
            int rowCount = 500 * round;
            assertThat(keyspace.getUnorderedKeyCount()).isEqualTo(500);

            List<CompletableFuture<Integer>> scans = IntStream.range(0, 3)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(this::countRows, Thread.ofPlatform()::start))
                    .toList();

            assertThat(scans).extracting(CompletableFuture::join).containsOnly(rowCount);
        }
    }

    @Test
    void smallRunsHaveNoFileUntilTheyAreSyncedOrExceedTheHeapLimit() throws IOException {
        putNewRows(10_000);
        Run first = flushMemtable().newest();
        putNewRows(10_000);
        Run second = flushMemtable().newest();

        assertThat(first.getByteCount()).isBetween(MAX_HEAP_BYTES / 2L, (long) MAX_HEAP_BYTES);
        assertThat(directory.getFile(first.getId())).doesNotExist();
        assertThat(directory.getFile(second.getId())).exists();
        first.sync(directory.getSpace(), () -> false);
        try (RunDirectory reopened = new RunDirectory(directory.getPath(), Set.of(first.getId()), () -> 0)) {
            Run stored = reopened.openRun(first.getId());
            stored.verifyBlocks();
            assertThat(stored.getSummary()).isEqualTo(first.getSummary());
        }
    }

    @Test
    void scansCauseMergesInProportionToTheirNumber() {
        for (int rowCount : List.of(100_000, 100, 100)) {
            putNewRows(rowCount);
            flushMemtable();
        }

        assertThat(countLayersAfterScans(10)).isEqualTo(3);
        assertThat(countLayersAfterScans(1_000)).isEqualTo(2);
        assertThat(countLayersAfterScans(20_000)).isEqualTo(1);
        assertThat(countRows()).isEqualTo(100_200);
    }

    @Test
    void runningMergeDoesNotDelayDeletionOfOtherRuns() throws IOException {
        for (int layer = 0; layer < 4; layer++) {
            putNewRows(2_000);
            flushMemtable();
        }
        Keyspace other = new Keyspace(directory, OPTIONS, List.of(), 0);
        other.put(new byte[1], 1, new byte[1]);
        Run otherRun = other.flushMemtable((Memtable) other.sealMemtable().getFirst(), Horizon.INITIAL)
                .newest();

        reservationListener = () -> {
            reservationListener = () -> {};
            other.drop();
            directory.scheduleDeletion(directory.drainGarbage());
            assertThatCode(directory::deleteUnpinnedRuns).doesNotThrowAnyException();
        };

        try (RunDirectory.Pin _ = directory.tryPinOwnedRuns()) {
            keyspace.planCompaction(Horizon.INITIAL).run();
            assertThat(directory.findRun(otherRun.getId())).isNull();
        }
        assertThat(countRows()).isEqualTo(8_000);
    }

    /** Readers of different ages find the head of a queue, into whose deleted part keys are sometimes inserted again. */
    @Test
    void scansOfAQueueFindItsHeadAndSkipOldTombstones() {
        TreeSet<Long> keys = new TreeSet<>();
        List<Long> heads = new ArrayList<>();
        long visitedCount = 0;
        for (long key = 0; key < 10_000; key++) {
            keys.add(key);
            keyspace.put(KeyCodec.encode(key).getArray(), 0, new byte[1]);
        }
        for (int step = 0; step < 8_000; step++) {
            boolean inserts = random.nextInt(400) == 0;
            long key = inserts ? random.nextLong(keys.first() + 1) : keys.pollFirst();
            if (inserts) {
                keys.add(key);
            }
            keyspace.put(KeyCodec.encode(key).getArray(), (step + 1) * 1_000L, inserts ? new byte[1] : null);
            heads.add(keys.first());
            if (step % 3_000 == 2_999) {
                flushMemtable();
            }
            int readStep = Math.max(0, step - random.nextInt(60));
            try (RangeScan scan = keyspace.openScan((readStep + 1) * 1_000L)) {
                Cursor entry = scan.startRange(KeyCodec.encode(0L), KeyCodec.encode(Long.MAX_VALUE));
                for (; entry.isTombstone(); entry = scan.next()) {
                    visitedCount++;
                }
                assertThat(Bytes.wrap(entry.copyKey())).isEqualTo(KeyCodec.encode(heads.get(readStep)));
            }
        }
        assertThat(visitedCount / heads.size()).isLessThan(400);
    }

    @Test
    void descendingScansSkipTheDeletedTailOfEachGroup() {
        int groupCount = 20;
        long groupSize = 4_000;
        for (long id = 0; id < groupCount * groupSize; id++) {
            keyspace.put(KeyCodec.encode(id).getArray(), 1, new byte[40]);
        }
        flushMemtable();
        NavigableSet<Long> ids = new TreeSet<>();
        for (long id = 0; id < groupCount * groupSize; id++) {
            if (id % groupSize < 100) {
                ids.add(id);
            } else {
                keyspace.put(KeyCodec.encode(id).getArray(), 2, null);
            }
        }
        flushMemtable();
        long windowCount = 0;
        int scanCount = 600;
        for (int step = -groupCount; step < scanCount; step++) {
            long now = (step + groupCount + 1) * 20_000L;
            long changedId = random.nextLong(groupCount * groupSize);
            boolean isInserted = random.nextInt(4) == 0;
            changedId = isInserted ? changedId : Objects.requireNonNull(ids.floor(changedId));
            if (changedId % groupSize != 0) {
                keyspace.put(KeyCodec.encode(changedId).getArray(), now, isInserted ? new byte[40] : null);
                if (isInserted) {
                    ids.add(changedId);
                } else {
                    ids.remove(changedId);
                }
            }
            long firstId = Math.floorMod(step, groupCount) * groupSize;
            try (DescendingScan scan =
                    keyspace.openDescendingScan(now, KeyCodec.encode(firstId), KeyCodec.encode(firstId + groupSize))) {
                List<DescendingScan.Entry> entries = List.of();
                for (; entries.isEmpty(); entries = scan.readWindow()) {
                    windowCount += step < 0 ? 0 : 1;
                }
                assertThat(Bytes.wrap(entries.getFirst().key()))
                        .isEqualTo(KeyCodec.encode(ids.lower(firstId + groupSize)));
            }
        }
        assertThat(windowCount / scanCount).isLessThan(10);
    }

    private int countLayersAfterScans(int scanCount) {
        for (int count = 0; count < scanCount; count++) {
            keyspace.openScan(timestamp).close();
        }
        Keyspace.Compaction merge = keyspace.planCompaction(Horizon.INITIAL);
        if (merge != null) {
            merge.run();
        }
        return keyspace.getLayers().size() - 1;
    }

    private void putNewRows(int rowCount) {
        for (int count = 0; count < rowCount; count++) {
            timestamp++;
            keyspace.put(KeyCodec.encode(timestamp * 7_919 % 1_000_003).getArray(), timestamp, new byte[4]);
        }
    }

    private int countRows() {
        int rowCount = 0;
        Cursor cursor = keyspace.openSnapshot(timestamp).openCursor();
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
            rowCount++;
        }
        return rowCount;
    }

    @Test
    void ascendingLookUpsMatchPlainOnes() {
        for (long id = 0; id < 6000; id++) {
            keyspace.put(
                    KeyCodec.encode(id * 7 % 3000).getArray(),
                    ++timestamp,
                    random.nextInt(5) == 0 ? null : Longs.toByteArray(id));
            if (id % 2500 == 0) {
                flushMemtable();
            }
        }
        Snapshot plain = keyspace.openSnapshot(timestamp - 500);
        AscendingLookUps lookUps = new AscendingLookUps(keyspace.openSnapshot(timestamp - 500));
        long id = 0;
        for (int count = 0; count < 50_000; count++) {
            id = random.nextInt(150) == 0
                    ? random.nextInt(3100)
                    : id + 1 + random.nextInt(random.nextInt(40) == 0 ? 9 : 2);
            byte[] key = KeyCodec.encode(id).getArray();
            assertThat(lookUps.get(key)).as("value of %s", id).isEqualTo(plain.get(key));
        }
    }

    private RunLayer flushMemtable() {
        return keyspace.flushMemtable((Memtable) keyspace.sealMemtable().getFirst(), Horizon.INITIAL);
    }

    private byte[] drawKey(int commonPrefixLength) {
        byte[] key = new byte[commonPrefixLength + random.nextInt(14)];
        Arrays.fill(key, (byte) -1);
        for (int index = commonPrefixLength; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }
}
