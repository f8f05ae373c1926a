package dev.tidemark.systemtests.operations;

import static dev.tidemark.systemtests.fixture.Queries.executeAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.local.SettingOverride;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of one node that must neither damage the archive nor stop a node. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchiveFaultTest {
    private static final int ROW_COUNT = 20_000;

    @TempDir
    Path directory;

    @Test
    void baseBackupAvoidsADamagedWorkerAndTheLogAvoidsAnEmptyMountPoint() throws Exception {
        Path shared = Files.createDirectory(directory.resolve("shared"));
        try (TestCluster cluster = TestCluster.start(3, "partitions=3")) {
            execute(cluster, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
            execute(
                    cluster,
                    "INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, %d) n".formatted(ROW_COUNT));
            LocalNode.stopAll(cluster.getLocalCluster().getNodes());
            for (int index = 0; index < 3; index++) {
                damageLargestRun(
                        cluster.getLocalCluster().getNode(1).getDataDirectory().resolve("worker/partition-" + index));
                Path mountPoint = Files.createSymbolicLink(getMountPoint(index + 1), shared);
                cluster.getLocalCluster()
                        .applyOverrides(List.of(SettingOverride.parse((index + 1) + ":archive=" + mountPoint)));
            }
            cluster.startStoppedNodes();
            Archives.waitUntilRestorable(cluster);

            Path mountPoint = getMountPoint(Archives.findArchiverId(cluster));
            Files.delete(mountPoint);
            Files.createDirectory(mountPoint);
            execute(cluster, "CREATE TABLE marker AS SELECT 1 AS id");
            Archives.waitUntilRestorable(cluster);

            Path file = directory.resolve("exported");
            CommandResult.runTidemark("backup", "export", file, "--until", "latest", "--archive", shared)
                    .getSuccessfulOutput();
            assertThat(Archives.readTables(file).get("notes")).hasSize(ROW_COUNT);
            assertThat(Archives.readTables(file).get("marker")).containsExactly("[1]");
        }
    }

    @Test
    void nodeServesWithoutZstdAndReportsWhatTheArchiveLostWhileItWasDown() throws Exception {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        Path libraryDirectory = directory.resolve("zstd");
        try (TestCluster cluster = TestCluster.start(1, "partitions=2", "archive=" + archive)) {
            Archives.waitUntilRestorable(cluster);
            Path statusFile =
                    cluster.getLocalCluster().getNode(1).getDataDirectory().resolve("archive-status");
            TestCluster.waitUntil("the status is saved", () -> Files.exists(statusFile));
            cluster.killNodes(1);
            MoreFiles.deleteDirectoryContents(archive);
            Files.write(
                    cluster.getLocalCluster().getDirectory().resolve("conf/node-1.jvm.options"),
                    List.of("-DZstdTempFolder=" + libraryDirectory),
                    StandardOpenOption.APPEND);
            cluster.startStoppedNodes();

            Archives.waitForStatus(
                    cluster, "a failure", status -> status.failure().contains("cannot archive the log"));
            execute(cluster, "CREATE TABLE notes (id int)");
            Files.createDirectory(libraryDirectory);

            assertThat(Archives.waitUntilRestorable(cluster).gapTimestamp()).isPositive();
        }
    }

    private Path getMountPoint(int nodeId) {
        return directory.resolve("mount-" + nodeId);
    }

    private static void damageLargestRun(Path partitionDirectory) throws IOException {
        Path run = MoreFiles.listFiles(partitionDirectory).stream()
                .filter(file -> file.toString().endsWith(".run"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        byte[] contents = Files.readAllBytes(run);
        contents[contents.length / 3] ^= 1;
        Files.write(run, contents);
    }

    private static void execute(TestCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect()) {
            executeAll(connection, sql);
        }
    }
}
