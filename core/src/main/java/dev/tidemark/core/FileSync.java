package dev.tidemark.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Durability for paths that are not open. */
public final class FileSync {
    private FileSync() {}

    /** Makes the contents of a file, or the entries of a directory, durable. */
    public static void syncPath(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
            channel.force(true);
        }
    }
}
