package dev.tidemark.systemtests.operations;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.Queries;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForeignWorkerDirectoryTest {
    private static final int WORKER_ID = 2;

    /** Both clusters have the same addresses and topology. */
    @Test
    void neverOverwritesADirectoryWithoutALogId() throws Exception {
        List<Set<Role>> layout = List.of(Set.of(Role.LOG, Role.GATEWAY), Set.of(Role.WORKER), Set.of(Role.WORKER));
        try (TestCluster cluster =
                TestCluster.start(layout, false, "partitions=1", "replication-factor=2", "worker-down-seconds=3600")) {
            LocalNode node = cluster.getLocalCluster().getNode(WORKER_ID);
            Path workerDirectory = node.getDataDirectory().resolve("worker");
            Path clusterDirectory = cluster.getLocalCluster().getDirectory();
            LocalNode.stopAll(List.of(node));
            Path foreignDirectory = Files.move(workerDirectory, clusterDirectory.resolve("foreign"));
            Files.delete(foreignDirectory.resolve("log-id"));
            byte[] manifest = Files.readAllBytes(foreignDirectory.resolve("partition-0/manifest"));
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                cluster.wipeNode(nodeId);
            }

            // Node 2 registers and stops before the partition exists, so it has no checkpoint and the log stays
            // complete.
            cluster.launchNode(1);
            cluster.launchNode(WORKER_ID);
            TestCluster.waitUntil("node 2 has the new log id", () -> Files.exists(workerDirectory.resolve("log-id")));
            cluster.killNodes(WORKER_ID);
            Files.move(workerDirectory, clusterDirectory.resolve("own"));
            Files.move(foreignDirectory, workerDirectory);
            cluster.launchNode(3);
            CommandResult result =
                    CommandResult.runTidemark("node", "--config", clusterDirectory.resolve("conf/node-2.properties"));

            assertThat(result.errorOutput()).contains("holds data from another cluster");
            assertThat(result.exitStatus()).isOne();
            assertThat(workerDirectory.resolve("log-id")).doesNotExist();

            Files.move(workerDirectory, foreignDirectory);
            cluster.startStoppedNodes();
            try (Connection connection = cluster.connect(1)) {
                Queries.executeAll(connection, "CREATE TABLE parcels (id int)");
            }
            cluster.waitUntilLogSnapshotContains(1, "parcels");
            // A restarted log replica serves no entry from before its snapshot.
            cluster.killNodes(1, WORKER_ID);
            Path copiedDirectory = Files.move(workerDirectory, clusterDirectory.resolve("copied"));
            // The version of a topology depends on the order of the first heartbeats, and a higher one is refused.
            Files.copy(copiedDirectory.resolve("topology"), foreignDirectory.resolve("topology"), REPLACE_EXISTING);
            Files.move(foreignDirectory, workerDirectory);
            cluster.startStoppedNodes();

            assertThat(MoreFiles.listFiles(workerDirectory))
                    .filteredOn(path -> path.getFileName().toString().startsWith("unidentified-"))
                    .singleElement()
                    .satisfies(path ->
                            assertThat(path.resolve("partition-0/manifest")).hasBinaryContent(manifest));
        }
    }
}
