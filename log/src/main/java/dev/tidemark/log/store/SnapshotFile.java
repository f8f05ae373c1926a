package dev.tidemark.log.store;

import dev.tidemark.core.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** Stores the latest {@link LogSnapshot} and replaces it atomically. Any thread may call any method. */
public final class SnapshotFile {
    private final Path directory;
    private final Path file;
    private volatile @Nullable LogSnapshot snapshot;

    SnapshotFile(Path directory, Quarantine quarantine) throws IOException {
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

    /** Makes {@code next} durable before it returns. */
    public synchronized void replaceSnapshot(LogSnapshot next) {
        Path temporaryFile = directory.resolve("snapshot.tmp");
        try (FileChannel channel = FileIo.openChannel(temporaryFile)) {
            FileIo.writeFully(channel.truncate(0), FileIo.encodeFrame(LogSnapshot.CODEC.encode(next)), 0);
            channel.force(true);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            FileSync.syncPath(directory);
        } catch (IOException failure) {
            throw FileIo.haltOnFailure("write " + file, failure);
        }
        snapshot = next;
    }
}
