package dev.tidemark.worker.replication;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.core.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Removes and replaces the directories of replicas. */
final class Directories {
    private Directories() {}

    static void deleteRecursively(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Deletes {@code directory} under the name {@code temporaryPath}, so that a crash leaves no part of it. */
    static void deleteAtomically(Path directory, Path temporaryPath) throws IOException {
        if (Files.exists(directory)) {
            replaceDirectory(directory, temporaryPath);
            deleteRecursively(temporaryPath);
        }
    }

    /** Renames {@code source} to {@code target} durably, after deleting {@code target}. */
    static void replaceDirectory(Path source, Path target) throws IOException {
        deleteRecursively(target);
        Files.move(source, target);
        FileSync.syncPath(Objects.requireNonNull(target.getParent()));
    }
}
