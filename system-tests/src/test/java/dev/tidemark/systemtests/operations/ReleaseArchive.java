package dev.tidemark.systemtests.operations;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.worker.partition.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The unpacked files of one node of an earlier release: {@code data}, and optionally {@code backup} and, since 0.5.0, {@code archive}. */
record ReleaseArchive(Path directory) {
    /** Holds sound databases. Its subdirectory {@code damaged} holds those that a bug of their release has damaged, and {@code outcomes} one with result rows. */
    static final Path ARCHIVE_DIRECTORY = Path.of("src", "test", "releases").toAbsolutePath();

    /** A data directory belongs to one address. This one is below the range of the other tests' ports. */
    private static final List<String> SETTINGS =
            List.of("cluster-name=release", "rpc-port=9871", "log-replicas=127.0.0.1:9871", "partitions=2");

    Path getBackup() {
        return directory.resolve("backup");
    }

    /** Returns the directory of the archive for point-in-time recovery. */
    Path getLogArchive() {
        return directory.resolve("archive");
    }

    /** Returns the checkpoint of partition 0. */
    Manifest readManifest() throws IOException {
        return Objects.requireNonNull(
                Manifest.getFile(directory.resolve("data/worker/partition-0")).read());
    }

    List<String> listSettings() {
        return Stream.concat(SETTINGS.stream(), Stream.of("data-dir=" + directory.resolve("data")))
                .toList();
    }

    /** Starts the classes under test on the data directory. */
    TestCluster startCluster(String... otherSettings) throws Exception {
        return TestCluster.start(
                1,
                Stream.concat(listSettings().stream(), Stream.of(otherSettings)).toArray(String[]::new));
    }

    void unpackFiles(Path archive) throws IOException, InterruptedException {
        CommandResult.run(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()))
                .getSuccessfulOutput();
    }

    /** Writes the archive {@code name}, relative to {@link #ARCHIVE_DIRECTORY} and without its extension. */
    void packFiles(String name) throws IOException, InterruptedException {
        Path archive = ARCHIVE_DIRECTORY.resolve(name + ".tar.gz");
        Files.createDirectories(archive.getParent());
        CommandResult.run(new ProcessBuilder(
                        "tar", "-czf", archive.toString(), "--exclude=reserve", "-C", directory.toString(), "."))
                .getSuccessfulOutput();
    }
}
