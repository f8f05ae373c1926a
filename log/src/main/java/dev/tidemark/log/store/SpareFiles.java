package dev.tidemark.log.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.FileSync;
import dev.tidemark.core.disk.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Supplies files whose blocks are already written, because fdatasync on such a file needs no file system journal
 * commit. A background thread recycles discarded segments and otherwise fills new files with zeros. A spare file is one
 * whose segment header is zero.
 */
final class SpareFiles implements AutoCloseable {
    static final String SUFFIX = ".segment";

    private static final int MIN_SPARE_COUNT = 1;
    private static final int MAX_SPARE_COUNT = 8;
    /** With less free space, appends go to a file that grows, which is slower but takes only what they need. */
    private static final int MIN_FREE_SEGMENT_COUNT = 4;

    private static final int FILL_CHUNK_BYTES = 512 << 10;

    /** Linux sizes a page-cache folio by the write that creates it, and each append later dirties a whole folio. */
    private static final int FILL_WRITE_BYTES = 4 << 10;
    /** Limits zero filling to about 100 MB/s, so that it takes little from appends. */
    private static final Duration FILL_PAUSE = Duration.ofMillis(4);

    private final Path directory;
    private final int segmentBytes;
    private final Volume volume;
    private final Queue<Path> spares = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-spare-files").daemon().factory());
    private volatile boolean isClosed;

    @FunctionalInterface
    private interface FileTask {
        void run() throws IOException;
    }

    private interface FileInitializer {
        void initializeFile(FileChannel channel) throws IOException;
    }

    SpareFiles(Path directory, int segmentBytes, Volume volume) {
        this.volume = volume;
        this.directory = directory;
        this.segmentBytes = segmentBytes;
    }

    /** Adopts a file with a zero header, or deletes it if it is incomplete or not needed. */
    void adoptFile(Path file) throws IOException {
        if (isReusable(file)) {
            spares.add(file);
        } else {
            Files.delete(file);
        }
    }

    /** Blocks until a spare file exists, unless the disk is nearly full. */
    void prepareFirstFile() throws IOException {
        fillFile(Duration.ZERO);
    }

    /** Returns a spare file or null, and prepares the next one. */
    @Nullable
    Path pollSpare() {
        Path file = spares.poll();
        runInBackground(() -> fillFile(FILL_PAUSE));
        return file;
    }

    void deleteSpares() throws IOException {
        for (Path file = spares.poll(); file != null; file = spares.poll()) {
            Files.delete(file);
        }
    }

    /** Returns an empty file, whose name is not durable yet. */
    Path createFile() throws IOException {
        return Files.createFile(createFileName());
    }

    /** Closes {@code segment} and recycles or deletes its file in the background. */
    void discardSegment(Segment segment) {
        runInBackground(() -> {
            segment.close();
            if (isReusable(segment.getFile())) {
                prepareFile(segment.getFile(), channel -> {
                    FileIo.writeFully(channel, ByteBuffer.allocate(Segment.HEADER_BYTES), 0);
                    channel.force(false);
                });
            } else {
                Files.delete(segment.getFile());
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        executor.close();
    }

    private boolean isReusable(Path file) throws IOException {
        return spares.size() < MAX_SPARE_COUNT && Files.size(file) == segmentBytes;
    }

    private void fillFile(Duration pause) throws IOException {
        if (isClosed
                || spares.size() >= MIN_SPARE_COUNT
                || volume.getFreeBytes() < (long) MIN_FREE_SEGMENT_COUNT * segmentBytes) {
            return;
        }
        ByteBuffer zeros = ByteBuffer.allocateDirect(FILL_WRITE_BYTES);
        prepareFile(createFileName(), channel -> {
            for (int position = 0; position < segmentBytes && !isClosed; position += FILL_WRITE_BYTES) {
                FileIo.writeFully(
                        channel, zeros.clear().limit(Math.min(FILL_WRITE_BYTES, segmentBytes - position)), position);
                if (pause.isPositive() && position % FILL_CHUNK_BYTES == 0) {
                    channel.force(false);
                    Uninterruptibles.sleepUninterruptibly(pause);
                }
            }
            channel.force(true);
        });
    }

    /** The log needs no spare, so a lack of space only deletes {@code file}. */
    private void prepareFile(Path file, FileInitializer initializer) throws IOException {
        try (FileChannel channel = FileIo.openChannel(file)) {
            initializer.initializeFile(channel);
        } catch (IOException failure) {
            if (!volume.isSpaceError(failure)) {
                throw failure;
            }
            Files.deleteIfExists(file);
            return;
        }
        FileSync.syncPath(directory);
        adoptFile(file);
    }

    private Path createFileName() {
        return directory.resolve(UUID.randomUUID() + SUFFIX);
    }

    private void runInBackground(FileTask task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (IOException failure) {
                throw FileIo.haltOnFailure("prepare a log segment in " + directory, failure);
            }
        });
    }
}
