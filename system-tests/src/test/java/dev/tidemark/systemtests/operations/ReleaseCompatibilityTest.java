package dev.tidemark.systemtests.operations;

import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directory and the backup that each release has written. To record those of a new release, run {@code
 * bin/test -pl system-tests -am -Dtest=ReleaseCompatibilityTest#recordRelease -Dtidemark.release=VERSION}.
 */
class ReleaseCompatibilityTest {
    private static final Path ARCHIVE_DIRECTORY =
            Path.of("src", "test", "releases").toAbsolutePath();

    /** A data directory belongs to one address. This one is below the range of the other tests' ports. */
    private static final String[] SETTINGS = {
        "cluster-name=release", "rpc-port=9871", "log-replicas=127.0.0.1:9871", "partitions=2"
    };

    @TempDir
    Path directory;

    @ParameterizedTest
    @MethodSource("listArchives")
    void opensTheFilesOfARelease(Path archive) throws Exception {
        CommandResult.run(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()))
                .getSuccessfulOutput();
        boolean isFirstRelease = archive.endsWith("0.1.0.tar.gz");
        ThrowingConsumer<Connection> verifier =
                isFirstRelease ? SampleDatabase::verifyFirstRelease : SampleDatabase::verify;
        try (TestCluster cluster = startOnDataDirectory();
                Connection connection = cluster.connect()) {
            verifier.accept(connection);
            if (!isFirstRelease) {
                SampleDatabase.verifyOutcomes(connection);
            }
        }
        try (TestCluster cluster = TestCluster.start(1);
                Connection connection = cluster.connect()) {
            BackupTest.runBackupCommand("restore", directory.resolve("backup"), cluster)
                    .getSuccessfulOutput();
            verifier.accept(connection);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "tidemark.release", matches = ".+")
    void recordRelease() throws Exception {
        try (TestCluster cluster = startOnDataDirectory();
                Connection connection = cluster.connect()) {
            SampleDatabase.create(connection);
            BackupTest.runBackupCommand("create", directory.resolve("backup"), cluster)
                    .getSuccessfulOutput();
            long timestamp = cluster.getReport().lastTimestamp();
            TestCluster.waitUntil(
                    "the worker has stored all rows",
                    () -> cluster.getReport().nodes().get(1).heartbeat().partitions().stream()
                            .allMatch(partition -> partition.durableTimestamp() >= timestamp));
        }
        Path archive =
                Files.createDirectories(ARCHIVE_DIRECTORY).resolve(System.getProperty("tidemark.release") + ".tar.gz");
        CommandResult.run(new ProcessBuilder(
                        "tar", "-czf", archive.toString(), "-C", directory.toString(), "data", "backup"))
                .getSuccessfulOutput();
    }

    static Stream<Path> listArchives() throws IOException {
        return Files.list(ARCHIVE_DIRECTORY);
    }

    private TestCluster startOnDataDirectory() throws Exception {
        return TestCluster.start(
                1,
                Stream.concat(Stream.of(SETTINGS), Stream.of("data-dir=" + directory.resolve("data")))
                        .toArray(String[]::new));
    }
}
