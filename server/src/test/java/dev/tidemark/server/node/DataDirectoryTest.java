package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.config.NodeSetting;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.config.TestSettings;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.worker.replication.UnidentifiedReplicas.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    @BeforeEach
    void createDataDirectory() throws IOException {
        try (DataDirectory directory = open(TestSettings.create(path))) {
            Files.createFile(Files.createDirectory(directory.getLogDirectory()).resolve("replica.state"));
        }
    }

    @Test
    void refusesTheDataOfAnotherClusterOrNode() {
        assertThatThrownBy(() -> open(TestSettings.create(path).set(NodeSetting.CLUSTER_NAME, "other")))
                .hasMessageContainingAll("cluster-name=test", "cluster-name=other");
        assertThatThrownBy(() -> open(TestSettings.create(path).set(NodeSetting.ID, 2)))
                .hasMessageContainingAll("id=1", "id=2");
    }

    @Test
    void closesNewAndExistingDirectoriesToOtherUsers(@TempDir Path otherDisk) throws IOException {
        Files.createSymbolicLink(path.resolve("worker"), otherDisk);
        List<Path> existing = List.of(path, otherDisk);
        for (Path directory : existing) {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        open(TestSettings.create(path)).close();
        open(TestSettings.create(path.resolve("new"))).close();
        for (Path directory : List.of(path, otherDisk, path.resolve("new"))) {
            assertThat(Files.getPosixFilePermissions(directory))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
    }

    @Test
    void repairsOneDamagedCopyOfTheIdentity() throws IOException {
        String intact = Files.readString(path.resolve("identity"));
        Files.writeString(path.resolve("identity"), intact.replace("id=1", "id=3"));
        open(TestSettings.create(path)).close();
        assertThat(path.resolve("identity")).hasContent(intact);
    }

    @Test
    void refusesDataThatNeverHadAnIdentity() throws IOException {
        Files.delete(path.resolve("identity"));
        Files.delete(path.resolve("identity.copy"));
        assertThatThrownBy(() -> open(TestSettings.create(path))).hasMessageContaining("no identity file");
    }

    @Test
    void startsWithEmptyDisksForTheLogAndTheWorker(@TempDir Path newPath, @TempDir Path logDisk) throws IOException {
        Files.createSymbolicLink(newPath.resolve("log"), logDisk);
        Files.createDirectories(newPath.resolve("worker/lost+found"));
        open(TestSettings.create(newPath)).close();
        assertThat(newPath.resolve("identity")).exists();
        assertThat(newPath.resolve("worker/lost+found")).exists();
    }

    @Test
    void keepsTheWorkerDataOnlyWhileItsOriginCanBeChecked() throws IOException {
        try (DataDirectory directory = open(TestSettings.create(path))) {
            directory.checkLogId("first");
            Files.writeString(
                    Files.createDirectory(directory.getWorkerDirectory()).resolve("rows"), "rows");
        }
        openAfterDamage("identity", "identity.copy");
        assertThat(path.resolve("worker/rows")).exists();
        openAfterDamage("identity", "identity.copy", "log-id");
        assertThat(path.resolve("worker")).doesNotExist();
        assertThat(path).isDirectoryRecursivelyContaining("glob:**/worker-unidentified-*/rows");
        assertThat(path.resolve("log")).exists();
    }

    private void openAfterDamage(String... fileNames) throws IOException {
        for (String fileName : fileNames) {
            Files.writeString(path.resolve(fileName), "damaged");
        }
        open(TestSettings.create(path)).close();
    }

    @Test
    void refusesALogThatWasFoundedAgain() throws IOException {
        try (DataDirectory directory = open(TestSettings.create(path))) {
            directory.checkLogId("first");
        }
        try (DataDirectory directory = open(TestSettings.create(path))) {
            assertThatThrownBy(() -> directory.checkLogId("second"))
                    .hasMessageContaining("holds data from the log first");
            directory.checkLogId("first");
        }
    }

    @Test
    void refusesTheWorkerDirectoryOfAnotherLog(@TempDir Path otherPath) throws IOException {
        for (Path nodePath : List.of(path, otherPath)) {
            try (DataDirectory directory = open(TestSettings.create(nodePath))) {
                directory.prepareWorkerDirectory();
                directory.checkLogId(nodePath.toString());
            }
        }
        Files.move(path.resolve("worker"), path.resolve("own-worker"));
        Files.move(otherPath.resolve("worker"), path.resolve("worker"));

        assertThatThrownBy(() -> open(TestSettings.create(path))).hasMessageContaining("another cluster's log");

        Files.delete(path.resolve("log-id"));
        try (DataDirectory directory = open(TestSettings.create(path))) {
            assertThatThrownBy(() -> directory.checkLogId(path.toString()))
                    .hasMessageContaining("may be the only copy");
        }
    }

    @Test
    void tiesAWorkerDirectoryWithoutALogIdToTheLogOnlyIfItsTopologyFits() throws IOException {
        NodeConfig config = NodeConfig.parse(TestSettings.create(path));
        DataDirectory.open(config).close();
        Path logIdFile = Files.createDirectory(path.resolve("worker")).resolve("log-id");
        Topology current = createTopology(config.id(), config.address(), 4);
        try (DataDirectory directory = DataDirectory.open(config)) {
            directory.prepareWorkerDirectory();
            directory.checkLogId("first");
            for (Topology foreign : List.of(
                    createTopology(config.id(), config.address(), 6),
                    createTopology(config.id(), new NodeAddress("other", 1), 4))) {
                assertThatThrownBy(() -> directory.verifyWorkerDirectory(
                                foreign, current, config, () -> Origin.THIS_LOG, () -> path))
                        .hasMessageContaining("another cluster");
            }
            assertThat(directory.verifyWorkerDirectory(
                            current, Topology.UNINITIALIZED, config, () -> Origin.THIS_LOG, () -> path))
                    .isFalse();
            Topology later = new Topology(current.version() + 1, current.nodes(), current.replicas());
            assertThatThrownBy(() ->
                            directory.verifyWorkerDirectory(later, current, config, () -> Origin.UNKNOWN, () -> path))
                    .hasMessageContaining("another cluster");
            assertThat(directory.verifyWorkerDirectory(current, current, config, () -> Origin.NO_ANSWER, () -> path))
                    .isFalse();
            assertThat(logIdFile).doesNotExist();

            assertThat(directory.verifyWorkerDirectory(current, current, config, () -> Origin.THIS_LOG, () -> path))
                    .isTrue();
            assertThat(logIdFile).content().startsWith("first");
        }
    }

    private static Topology createTopology(int nodeId, NodeAddress address, int partitionCount) {
        return new Topology(
                1,
                Map.of(nodeId, new Topology.Node(nodeId, address, Set.of(Topology.Role.WORKER))),
                Collections.nCopies(partitionCount, List.of(nodeId)));
    }

    private static DataDirectory open(Settings settings) throws IOException {
        return DataDirectory.open(NodeConfig.parse(settings));
    }
}
