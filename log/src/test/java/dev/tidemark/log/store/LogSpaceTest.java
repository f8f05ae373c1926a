package dev.tidemark.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.disk.Volume;
import dev.tidemark.transport.NodeAddress;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LogSpaceTest {
    private static final NodeAddress ADDRESS = new NodeAddress("replica", 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int SEGMENT_BYTES = 4096;
    private static final int VOLUME_BYTES = 16 * SEGMENT_BYTES;

    @TempDir
    Path directory;

    /** Holds only {@link #directory}. It lets a write exceed its size. */
    private final Volume volume = new Volume() {
        @Override
        public long getTotalBytes() {
            return VOLUME_BYTES;
        }

        @Override
        public long getFreeBytes() {
            return VOLUME_BYTES
                    - Arrays.stream(directory.toFile().listFiles())
                            .mapToLong(File::length)
                            .sum();
        }
    };

    /** The appends need the volume several times over, and only the snapshots tell the log what it may discard. */
    @Test
    void logThatFillsItsVolumeContinuesAfterEachSnapshot() throws IOException {
        List<StoredEntry> entries = LongStream.rangeClosed(1, 400)
                .mapToObj(LogSpaceTest::createEntry)
                .toList();
        long snapshotIndex = 0;
        try (ReplicaStore store = openStore()) {
            CompletableFuture<Void> appends =
                    runInBackground(() -> store.getLog().appendEntries(entries));
            while (true) {
                long previousIndex = snapshotIndex;
                await().atMost(TIMEOUT)
                        .until(() -> appends.isDone()
                                || (store.isWaitingForSpace()
                                        && store.getLastEntry().index() > previousIndex));
                if (appends.isDone()) {
                    break;
                }
                // A spare file that was being filled may take the space until the next attempt.
                await("space for the snapshot").atMost(TIMEOUT).until(() -> volume.getFreeBytes() > 0);
                snapshotIndex = store.getLastEntry().index();
                saveSnapshot(store, snapshotIndex);
            }
            assertThat(appends).isCompleted();
            assertThat(snapshotIndex).isGreaterThan(entries.size() / 2);
            assertThat(store.isWaitingForSpace()).isFalse();
        }

        try (ReplicaStore store = openStore()) {
            assertThat(store.getStateFile().getState().hasLostData()).isFalse();
            assertThat(entries.subList((int) snapshotIndex, entries.size()))
                    .allSatisfy(entry -> assertThat(
                                    store.getLog().findEntry(entry.index()).payload())
                            .isEqualTo(entry.payload()));
        }
    }

    /** Every write to {@code /dev/full} fails with ENOSPC. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void snapshotWaitsForSpace() throws IOException {
        try (ReplicaStore store = openStore()) {
            Path link = Files.createSymbolicLink(directory.resolve("snapshot.tmp"), Path.of("/dev/full"));
            CompletableFuture<Void> write = runInBackground(() -> saveSnapshot(store, 7));
            await().atMost(TIMEOUT).until(store::isWaitingForSpace);
            assertThat(store.getSnapshotFile().findSnapshot()).isNull();

            Files.delete(link);

            assertThat(write).succeedsWithin(TIMEOUT);
        }
        try (ReplicaStore store = openStore()) {
            assertThat(store.getLastEntry().index()).isEqualTo(7);
        }
    }

    @Test
    void otherErrorsAreNotRepeated() {
        IOException failure = new IOException("Input/output error");

        assertThatThrownBy(() -> new LogSpace(volume)
                        .runWrite(
                                () -> {
                                    throw failure;
                                },
                                () -> {}))
                .isSameAs(failure);
    }

    private ReplicaStore openStore() throws IOException {
        ReplicaStore store = new ReplicaStore(directory, ADDRESS, SEGMENT_BYTES, volume);
        store.getStateFile().updateState(state -> state.withVote(1, ADDRESS));
        return store;
    }

    private static StoredEntry createEntry(long index) {
        byte[] payload = new byte[500];
        Arrays.fill(payload, (byte) index);
        return new StoredEntry(1, index, false, payload);
    }

    private static void saveSnapshot(ReplicaStore store, long index) {
        store.getSnapshotFile()
                .replaceSnapshot(new LogSnapshot(
                        new EntryId(1, index), new Membership(List.of(ADDRESS), List.of()), index, Bytes.EMPTY));
    }

    private static CompletableFuture<Void> runInBackground(Runnable task) {
        return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
    }
}
