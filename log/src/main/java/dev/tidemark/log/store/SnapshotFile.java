package dev.tidemark.log.store;

import dev.tidemark.core.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** Stores the latest {@link LogSnapshot} and replaces it atomically. Any thread may call any method. */
public final class SnapshotFile {
    private final Path directory;
    private final Path file;
    private final LogSpace space;
    private final SpareFiles spareFiles;
    private volatile @Nullable LogSnapshot snapshot;

    SnapshotFile(Path directory, Quarantine quarantine, LogSpace space, SpareFiles spareFiles) throws IOException {
        this.space = space;
        this.spareFiles = spareFiles;
        this.directory = directory;
        file = directory.resolve("snapshot");
        if (Files.exists(file)) {
            byte[] body = FileIo.decodeFrame(Files.readAllBytes(file), file);
            if (body == null) {
                quarantine.moveFile(file, "its checksum is wrong");
            } else {
                snapshot = LogSnapshot.CODEC.decode(body);
            }
        }
    }

    public @Nullable LogSnapshot findSnapshot() {
        return snapshot;
    }

    /** Returns the id of the last entry that the snapshot covers. */
    public EntryId getLastEntry() {
        LogSnapshot current = snapshot;
        return current == null ? EntryId.ORIGIN : current.lastEntry();
    }

    /** Returns about the size of the file. */
    long getStateBytes() {
        LogSnapshot current = snapshot;
        return current == null ? 0 : current.state().getLength();
    }

    /** Makes {@code next} durable before it returns. */
    public synchronized void replaceSnapshot(LogSnapshot next) {
        Path temporaryFile = directory.resolve("snapshot.tmp");
        ByteBuffer frame = FileIo.encodeFrame(LogSnapshot.CODEC.encode(next));
        try (FileChannel channel =
                space.runWrite(() -> writeFile(temporaryFile, frame.rewind()), spareFiles::deleteSpares)) {
            channel.force(true);
            space.runWrite(
                    () -> Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE), spareFiles::deleteSpares);
            FileSync.syncPath(directory);
        } catch (IOException failure) {
            throw FileIo.haltOnFailure("write " + file, failure);
        }
        snapshot = next;
    }

    /** Returns the open file, which has not been synced. */
    private static FileChannel writeFile(Path path, ByteBuffer contents) throws IOException {
        FileChannel channel = FileIo.openChannel(path);
        try {
            FileIo.writeFully(channel.truncate(0), contents, 0);
            return channel;
        } catch (IOException failure) {
            channel.close();
            throw failure;
        }
    }
}
