package dev.tidemark.log.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the files that recovery cannot use, because they may be the last copy of their entries. */
final class Quarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);

    private final Path directory;
    private final ReplicaStateFile stateFile;

    Quarantine(Path directory, ReplicaStateFile stateFile) {
        this.directory = directory;
        this.stateFile = stateFile;
    }

    void moveFile(Path file, String reason) throws IOException {
        Files.move(file, prepareTarget(file, reason));
    }

    void copyFile(Path file, String reason) throws IOException {
        Files.copy(file, prepareTarget(file, reason));
    }

    void deleteFiles() throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Records the loss first, since a crash after the repair would otherwise leave a disk that looks intact. */
    private Path prepareTarget(Path file, String reason) throws IOException {
        stateFile.updateState(state -> state.withLostData(true));
        Path target = Files.createDirectories(directory).resolve(file.getFileName() + "." + UUID.randomUUID());
        LOGGER.error("{} is unusable because {}; keeping it as {}", file, reason, target);
        return target;
    }
}
