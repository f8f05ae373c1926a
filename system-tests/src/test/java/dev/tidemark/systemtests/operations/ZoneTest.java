package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.systemtests.fixture.CommandResult;
import dev.tidemark.systemtests.fixture.TestCluster;
import dev.tidemark.systemtests.views.ViewMetrics;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ZoneTest {
    private static final Set<Role> ALL = EnumSet.allOf(Role.class);
    private static final Set<Role> WORKER = EnumSet.of(Role.WORKER);

    /** The nodes 1 and 4, 2 and 5, and 3 and 6 share a zone. */
    @Test
    void movesCopiesOutOfAFailedZoneAndBackAndGivesUpAStalledWorker() throws Exception {
        List<Set<Role>> layout = List.of(ALL, ALL, ALL, WORKER, WORKER, WORKER);
        try (TestCluster cluster = TestCluster.start(layout, false, "worker-down-seconds=5", "partitions=4")) {
            CounterLoad load = new CounterLoad(cluster, 1);
            assertThat(cluster.runClusterCommand("status").getSuccessfulOutput())
                    .contains("zone failures survived: 0", "zone 127.0.0.1 holds a majority of the log replicas");
            load.stopAndVerify();
            cluster.runClusterCommand("stop").getSuccessfulOutput();
            cluster.runClusterCommand("start", "--zones", 3).getSuccessfulOutput();
            waitUntilPlacedIn(cluster, 3);
            JsonNode status = new ObjectMapper()
                    .readTree(cluster.runClusterCommand("status", "--json").getSuccessfulOutput());
            assertThat(status.get("zone_failures_survived").asInt()).isOne();
            assertThat(status.get("warnings")).isEmpty();
            assertThat(status.at("/nodes/4/zone").asText()).isEqualTo("zone-2");
            assertThat(ViewMetrics.sumCounter(cluster, "tidemark_cluster_zone_failures_survived"))
                    .isEqualTo(layout.size());

            cluster.killNodes(3, 6);
            waitUntilPlacedIn(cluster, 2);
            assertThat(ViewMetrics.sumCounter(cluster, "tidemark_cluster_zone_failures_survived"))
                    .isZero();
            cluster.startStoppedNodes();
            waitUntilPlacedIn(cluster, 3);

            blockCheckpoints(cluster, 4);
            TestCluster.waitUntil(
                    "node 4 hosts nothing",
                    () -> cluster.getReport().topology().listPartitions(4).isEmpty());
            waitUntilPlacedIn(cluster, 3);
            assertThat(cluster.runClusterCommand("status").getSuccessfulOutput())
                    .contains("worker 4 counts as down", "catching_up");

            cluster.wipeNode(2);
            cluster.wipeNode(5);
            load.stopAndVerify();
        }
    }

    private static void waitUntilPlacedIn(TestCluster cluster, int zoneCount) {
        TestCluster.waitUntil("every partition is in " + zoneCount + " zones", () -> {
            var report = cluster.getReport();
            Topology topology = report.topology();
            return report.balanced()
                    && topology.replicas().stream()
                            .allMatch(hosts -> hosts.stream()
                                            .map(id -> topology.getNode(id).getZone())
                                            .distinct()
                                            .count()
                                    == zoneCount);
        });
    }

    /** The next checkpoint of one replica hangs, because it opens a named pipe that has no reader. */
    private static void blockCheckpoints(TestCluster cluster, int nodeId) throws Exception {
        int partition = cluster.getReport().topology().listPartitions(nodeId).getFirst();
        Path directory = cluster.getLocalCluster().getNode(nodeId).getDataDirectory();
        String path = directory
                .resolve("worker/partition-" + partition + "/manifest.tmp")
                .toString();
        CommandResult.run(new ProcessBuilder("sh", "-c", "until mkfifo \"$0\"; do sleep 0.1; done", path))
                .getSuccessfulOutput();
    }
}
