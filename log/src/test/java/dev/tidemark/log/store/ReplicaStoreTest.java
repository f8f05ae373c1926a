package dev.tidemark.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.core.Bytes;
import dev.tidemark.transport.NodeAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStoreTest {
    private static final NodeAddress ADDRESS = new NodeAddress("replica", 1);
    private static final Membership MEMBERSHIP = new Membership(List.of(ADDRESS), List.of());
    private static final int SEGMENT_BYTES = 4096;
    private static final int SECTOR_BYTES = 512;
    private static final int PAYLOAD_BYTES = 100;
    private static final int RECORD_BYTES = RecordHeader.BYTES + PAYLOAD_BYTES;

    @TempDir
    Path directory;

    @Property(tries = 15, seed = "7")
    void matchesAListUnderAppendsTruncationsAndRestarts(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        Path propertyDirectory = Files.createTempDirectory("replica-store");
        NavigableMap<Long, StoredEntry> expected = new TreeMap<>();
        long snapshotIndex = 0;
        ReplicaStore store = openStore(propertyDirectory);
        store.getStateFile().updateState(state -> state.withVote(1, ADDRESS));
        for (int term = 1; term <= 40; term++) {
            SegmentLog log = store.getLog();
            long lastIndex = log.getLastEntry().index();
            switch (random.nextInt(6)) {
                case 0 -> {
                    long lastKeptIndex = random.nextLong(snapshotIndex, lastIndex + 1);
                    log.truncateSuffix(lastKeptIndex);
                    expected.tailMap(lastKeptIndex, false).clear();
                }
                case 1 -> {
                    snapshotIndex = random.nextLong(snapshotIndex, lastIndex + 3);
                    saveSnapshot(store, snapshotIndex);
                    log.truncatePrefix(snapshotIndex + 1);
                    expected.headMap(snapshotIndex, true).clear();
                }
                case 2 -> {
                    store.close();
                    store = openStore(propertyDirectory);
                }
                default -> {
                    int maxPayloadBytes = random.nextBoolean() ? 300 : 2 * SEGMENT_BYTES;
                    appendBatch(log, term, 1 + random.nextInt(10), random.nextInt(maxPayloadBytes))
                            .forEach(entry -> expected.put(entry.index(), entry));
                }
            }
            assertLogHolds(store.getLog(), List.copyOf(expected.values()), snapshotIndex);
            assertThat(store.getStateFile().getState().hasLostData()).isFalse();
        }
        store.close();
        MoreFiles.deleteRecursively(propertyDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Test
    void cutsOffATornBatchWithoutReportingDamage() throws IOException {
        List<StoredEntry> entries = writeBatches(2, 5);
        flipByte(findFirstSegment(), Segment.HEADER_BYTES + 7 * RECORD_BYTES - 1);

        try (ReplicaStore store = openStore(directory)) {
            assertLogHolds(store.getLog(), entries.subList(0, 6), 0);
            assertThat(store.getStateFile().getState().hasLostData()).isFalse();
            appendBatch(store.getLog(), 2, 1, PAYLOAD_BYTES);
        }
        try (ReplicaStore store = openStore(directory)) {
            assertThat(store.getLastEntry())
                    .as("the intact end of the torn batch stays gone")
                    .isEqualTo(new EntryId(2, 7));
        }
    }

    @Test
    void detectsAFlippedBitInAnyByteOfADurableRecord() throws IOException {
        for (int offset = 0; offset < RECORD_BYTES; offset += offset < RecordHeader.BYTES ? 1 : 33) {
            MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            List<StoredEntry> entries = writeBatches(3, 1);
            flipByte(findFirstSegment(), Segment.HEADER_BYTES + RECORD_BYTES + offset);
            assertRecoversDamaged(entries.subList(0, 1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 9, 10})
    void skipsACorruptEntryThatTheSnapshotCovers(int corruptIndex) throws IOException {
        List<StoredEntry> entries = writeBatches(40, 1);
        try (ReplicaStore store = openStore(directory)) {
            saveSnapshot(store, 10);
        }
        flipByte(findFirstSegment(), Segment.HEADER_BYTES + corruptIndex * RECORD_BYTES - 1);

        for (int startCount = 0; startCount < 2; startCount++) {
            try (ReplicaStore store = openStore(directory)) {
                assertLogHolds(store.getLog(), entries.subList(10, entries.size()), 10);
                assertThat(store.getStateFile().getState().hasLostData()).isFalse();
                entries.addAll(appendBatch(store.getLog(), 1, 1, PAYLOAD_BYTES));
            }
        }
    }

    @Test
    void detectsDamageThatReachesPastTheSnapshot() throws IOException {
        List<StoredEntry> entries = writeBatches(20, 1);
        try (ReplicaStore store = openStore(directory)) {
            saveSnapshot(store, 10);
        }
        for (int corruptIndex : List.of(10, 11)) {
            flipByte(findFirstSegment(), Segment.HEADER_BYTES + corruptIndex * RECORD_BYTES - 1);
        }
        assertRecoversDamaged(entries.subList(0, 9));
    }

    @Test
    void detectsAMissingSegmentAndACorruptSegmentHeader() throws IOException {
        writeBatches(20, 5);
        Files.delete(findFirstSegment());
        assertRecoversDamaged(List.of());

        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        writeBatches(1, 5);
        flipByte(findFirstSegment(), Segment.HEADER_BYTES - 1);
        assertRecoversDamaged(List.of());
    }

    /** The log has recycled segments, a snapshot and several live segments. Only damage that reaches the last batch may pass for a crash. */
    @ParameterizedTest
    @ValueSource(bytes = {0, -1})
    void detectsDamageOfAnySectorThatLosesEntries(byte fillValue, @TempDir Path damagedDirectory) throws IOException {
        List<StoredEntry> entries = writeBatches(110, 1);
        try (ReplicaStore store = openStore(directory)) {
            saveSnapshot(store, 70);
            store.getLog().truncatePrefix(71);
        }
        List<Path> files = MoreFiles.listFiles(directory);
        for (Path file : files) {
            for (int offset = 0; offset < Files.size(file); offset += SECTOR_BYTES) {
                MoreFiles.deleteDirectoryContents(damagedDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
                for (Path source : files) {
                    byte[] bytes = Files.readAllBytes(source);
                    if (source.equals(file)) {
                        Arrays.fill(bytes, offset, Math.min(bytes.length, offset + SECTOR_BYTES), fillValue);
                    }
                    Files.write(damagedDirectory.resolve(source.getFileName()), bytes);
                }
                try (ReplicaStore store = openStore(damagedDirectory)) {
                    int keptCount = (int) store.getLastEntry().index();
                    if (!store.getStateFile().getState().hasLostData()) {
                        assertThat(keptCount)
                                .as("entries after damage at offset %d", offset)
                                .isGreaterThanOrEqualTo(entries.size() - 1 - Math.ceilDiv(SECTOR_BYTES, RECORD_BYTES));
                        assertLogHolds(store.getLog(), entries.subList(70, keptCount), 70);
                    }
                }
            }
        }
    }

    @Test
    void takesATornFirstBatchWithoutItsHeaderForASpare() throws IOException {
        writeBatches(1, 20);
        Path file = findFirstSegment();
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 0, SECTOR_BYTES, (byte) 0);
        Files.write(file, bytes);

        try (ReplicaStore store = openStore(directory)) {
            assertThat(store.getStateFile().getState().hasLostData()).isFalse();
        }
    }

    @Test
    void detectsACorruptSnapshot() throws IOException {
        writeBatches(20, 5);
        try (ReplicaStore store = openStore(directory)) {
            saveSnapshot(store, 80);
            store.getLog().truncatePrefix(81);
        }
        flipByte(directory.resolve("snapshot"), FileIo.FRAME_HEADER_BYTES);
        assertRecoversDamaged(List.of());
    }

    @Test
    void keepsThePreviousVoteAfterATornWrite() throws IOException {
        try (ReplicaStore store = openStore(directory)) {
            store.getStateFile().updateState(state -> state.withVote(1, ADDRESS));
            store.getStateFile().updateState(state -> state.withVote(2, null));
        }
        try (ReplicaStore store = openStore(directory)) {
            assertThat(store.getStateFile().getState().term()).isEqualTo(2);
        }
        flipByte(directory.resolve("replica.state"), FileIo.FRAME_HEADER_BYTES);
        try (ReplicaStore store = openStore(directory)) {
            assertThat(store.getStateFile().getState()).isEqualTo(new ReplicaState(ADDRESS, null, 1, ADDRESS, false));
        }
    }

    @Test
    void refusesADirectoryThatIsInUseOrHasAnotherFormatVersion() throws IOException {
        try (ReplicaStore store = openStore(directory)) {
            assertThatThrownBy(() -> openStore(directory)).hasMessageContaining("in use");
            saveSnapshot(store, 1);
        }
        Path file = directory.resolve("snapshot");
        ByteBuffer frame = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(Integer.BYTES, FileIo.FORMAT_VERSION + 1);
        CRC32C checksum = new CRC32C();
        checksum.update(frame.slice(Integer.BYTES, frame.capacity() - Integer.BYTES));
        Files.write(file, frame.putInt(0, (int) checksum.getValue()).array());

        assertThatThrownBy(() -> openStore(directory)).hasMessageContaining("format version");
        assertThat(file).exists();
    }

    private static ReplicaStore openStore(Path storeDirectory) throws IOException {
        return new ReplicaStore(storeDirectory, ADDRESS, SEGMENT_BYTES);
    }

    /** A process kill keeps the page cache, so this observes the file operations themselves, through Flight Recorder. */
    @Test
    void syncsEveryWriteBeforeAnAppendOrVoteReturns(@TempDir Path recordingDirectory) throws IOException {
        Path recordingFile = recordingDirectory.resolve("operations.jfr");
        try (ReplicaStore store = openStore(directory)) {
            List<Runnable> operations = List.of(
                    () -> store.getStateFile().updateState(state -> state.withVote(1, ADDRESS)),
                    () -> appendBatch(store.getLog(), 1, 3, PAYLOAD_BYTES),
                    () -> appendBatch(store.getLog(), 1, 3, SEGMENT_BYTES));
            for (Runnable operation : operations) {
                assertThat(recordLastFileEvents(operation, recordingFile).values())
                        .containsOnly("jdk.FileForce");
            }
        }
    }

    /** Returns, by path, the type of the last write or sync that {@code operation} makes on the current thread. */
    private static Map<String, String> recordLastFileEvents(Runnable operation, Path recordingFile) throws IOException {
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            operation.run();
            recording.stop();
            recording.dump(recordingFile);
        }
        long threadId = Thread.currentThread().threadId();
        return RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> event.getThread().getJavaThreadId() == threadId && event.getString("path") != null)
                .sorted(Comparator.comparing(RecordedEvent::getEndTime))
                .collect(Collectors.toMap(
                        event -> event.getString("path"),
                        event -> event.getEventType().getName(),
                        (_, later) -> later));
    }

    private static void saveSnapshot(ReplicaStore store, long index) {
        store.getSnapshotFile().replaceSnapshot(new LogSnapshot(new EntryId(1, index), MEMBERSHIP, index, Bytes.EMPTY));
    }

    private static List<StoredEntry> appendBatch(SegmentLog log, long term, int count, int payloadBytes) {
        List<StoredEntry> entries = new ArrayList<>();
        for (long index = log.getLastEntry().index() + 1; entries.size() < count; index++) {
            byte[] payload = new byte[payloadBytes];
            new Random(term * 1000 + index).nextBytes(payload);
            entries.add(new StoredEntry(term, index, false, payload));
        }
        log.appendEntries(entries);
        return entries;
    }

    private List<StoredEntry> writeBatches(int batchCount, int entriesPerBatch) throws IOException {
        List<StoredEntry> entries = new ArrayList<>();
        try (ReplicaStore store = openStore(directory)) {
            store.getStateFile().updateState(state -> state.withVote(1, ADDRESS));
            for (int index = 0; index < batchCount; index++) {
                entries.addAll(appendBatch(store.getLog(), 1, entriesPerBatch, PAYLOAD_BYTES));
            }
        }
        return entries;
    }

    private Path findFirstSegment() throws IOException {
        for (Path file : MoreFiles.listFiles(directory)) {
            if (file.toString().endsWith(SpareFiles.SUFFIX)) {
                try (Segment segment = Segment.openSegment(file, Files.readAllBytes(file))) {
                    if (segment != null && segment.getFirstIndex() == 1) {
                        return file;
                    }
                }
            }
        }
        throw new AssertionError("no segment starts at index 1");
    }

    private static void flipByte(Path file, int position) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[position] ^= 1;
        Files.write(file, bytes);
    }

    private void assertRecoversDamaged(List<StoredEntry> survivors) throws IOException {
        try (ReplicaStore store = openStore(directory)) {
            assertLogHolds(store.getLog(), survivors, 0);
            assertThat(store.getStateFile().getState().hasLostData()).isTrue();
        }
    }

    private static void assertLogHolds(SegmentLog log, List<StoredEntry> entries, long snapshotIndex) {
        long lastIndex = snapshotIndex + entries.size();
        assertThat(log.getLastEntry().index()).isEqualTo(lastIndex);
        assertThat(log.findEntry(lastIndex + 1)).isNull();
        for (StoredEntry expected : entries) {
            StoredEntry actual = Objects.requireNonNull(log.findEntry(expected.index()));
            assertThat(actual.getId()).isEqualTo(expected.getId());
            assertThat(actual.payload()).isEqualTo(expected.payload());
        }
    }
}
