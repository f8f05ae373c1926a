package dev.tidemark.server.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A temporary directory for rebuilding a state from the archive, and the option that says where. Closing it deletes it. */
final class WorkDirectory implements AutoCloseable {
    @Option(
            names = "--work-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Needs room for two copies of the data (default: ${DEFAULT-VALUE}).")
    private Path parent = Path.of("");

    private @Nullable Path directory;

    Path createDirectory() throws IOException {
        directory = Files.createTempDirectory(parent, "tidemark-restore-");
        return directory;
    }

    @Override
    public void close() throws IOException {
        if (directory != null) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
