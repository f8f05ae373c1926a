package dev.tidemark.server.support;

import dev.tidemark.core.FileSync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** Replaces files so that a crash leaves the old contents or the new. Only their owner can read them. */
public final class AtomicFiles {
    private AtomicFiles() {}

    /** Produces the contents of a file. */
    public interface Contents {
        void writeTo(OutputStream output) throws IOException;
    }

    /** The same, with access to the temporary file's channel. */
    public interface ChannelContents {
        void writeTo(FileChannel channel) throws IOException;
    }

    public static void write(Path file, String text) throws IOException {
        write(file, output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
    }

    public static void write(Path file, Contents contents) throws IOException {
        write(file, createTemporaryName(file), channel -> contents.writeTo(Channels.newOutputStream(channel)));
    }

    /** Returns an unused path beside {@code file}. */
    public static Path createTemporaryName(Path file) {
        return file.resolveSibling(file.getFileName() + "."
                + Long.toUnsignedString(ThreadLocalRandom.current().nextLong()) + ".tmp");
    }

    /** {@code temporaryFile} is from {@link #createTemporaryName}. */
    public static void write(Path file, Path temporaryFile, ChannelContents contents) throws IOException {
        Path directory = Files.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            contents.writeTo(channel);
            channel.force(true);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        FileSync.syncPath(directory);
    }
}
