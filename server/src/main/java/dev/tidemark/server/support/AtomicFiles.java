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
import java.util.Objects;

/** Replaces files so that a crash leaves the old contents or the new. Only their owner can read them. */
public final class AtomicFiles {
    private AtomicFiles() {}

    /** Produces the contents of a file. */
    public interface Contents {
        void writeTo(OutputStream output) throws IOException;
    }

    /** The same, with access to the temporary file that {@code channel} writes. */
    public interface ChannelContents {
        void writeTo(FileChannel channel, Path temporaryFile) throws IOException;
    }

    public static void write(Path file, String text) throws IOException {
        write(file, output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
    }

    public static void write(Path file, Contents contents) throws IOException {
        write(file, (channel, _) -> contents.writeTo(Channels.newOutputStream(channel)));
    }

    public static void write(Path file, ChannelContents contents) throws IOException {
        Path directory = Files.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".tmp");
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            contents.writeTo(channel, temporaryFile);
            channel.force(true);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        FileSync.syncPath(directory);
    }
}
