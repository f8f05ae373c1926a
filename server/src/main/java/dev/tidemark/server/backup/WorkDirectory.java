package dev.tidemark.server.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A temporary directory for rebuilding a state from the archive, and the option that says where. Closing it deletes it, and so does SIGTERM. */
final class WorkDirectory implements AutoCloseable {
    @Option(
            names = "--work-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Needs room for two copies of the data (default: ${DEFAULT-VALUE}).")
    private Path parent = Path.of("");

    private volatile @Nullable Path directory;

    Path createDirectory() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::deleteOnExit));
        Path created = Files.createTempDirectory(parent, "tidemark-restore-");
        directory = created;
        return created;
    }

    @Override
    public void close() throws IOException {
        if (directory instanceof Path path && Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void deleteOnExit() {
        try {
            close();
        } catch (IOException failure) {
            System.err.println("warning: cannot delete " + directory + ": " + failure);
        }
    }
}
