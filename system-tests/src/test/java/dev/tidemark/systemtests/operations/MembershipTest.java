package dev.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.local.Layout;
import dev.tidemark.server.local.LocalCluster;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.local.SettingOverride;
import dev.tidemark.server.node.NodeStatus.State;
import dev.tidemark.systemtests.fixture.TestCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void replacesEveryFoundingNodeUnderLoad() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            assertThat(cluster.runClusterCommand("drain", 1).errorOutput()).contains("add a node first");
            cluster.runClusterCommand("replace", 1).getSuccessfulOutput();
            CounterLoad load = new CounterLoad(cluster, 4);
            cluster.runClusterCommand("replace", 2).getSuccessfulOutput();
            cluster.wipeNode(3);
            cluster.runClusterCommand("replace", 3).getSuccessfulOutput();
            load.stopAndVerify();
            assertThat(cluster.getReport().topology().replicas())
                    .allSatisfy(hosts -> assertThat(hosts).containsExactlyInAnyOrder(4, 5, 6));

            cluster.killNodes(4, 5, 6);
            cluster.startStoppedNodes();
            cluster.wipeNode(5);
            cluster.startStoppedNodes();
            load.stopAndVerify();
        }
    }

    @Test
    void copiesThePartitionsOfAWorkerThatStaysDown() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, "worker-down-seconds=5")) {
            CounterLoad load = new CounterLoad(cluster, 1);
            cluster.runClusterCommand("add-node", "--roles", "worker").getSuccessfulOutput();
            assertThat(cluster.getReport().topology().listPartitions(4)).hasSize(9);
            cluster.wipeNode(2);
            TestCluster.waitUntil(
                    "node 2 hosts nothing",
                    () -> cluster.getReport().topology().listPartitions(2).isEmpty());
            assertThat(cluster.getReport().topology().replicas())
                    .allSatisfy(hosts -> assertThat(hosts).containsExactlyInAnyOrder(1, 3, 4));
            load.stopAndVerify();
        }
    }

    @Test
    void restartsALogReplicaWhileAnotherIsAwayWhichServesOnlyOnceItVotes() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, "worker-down-seconds=10")) {
            CounterLoad load = new CounterLoad(cluster, 1);
            cluster.pauseNode(3);
            TestCluster.waitUntil(
                    "two log members", () -> cluster.getReport().logReplicas().size() == 2);
            cluster.killNodes(2);
            cluster.startStoppedNodes();

            cluster.resumeNode(3);
            TestCluster.waitUntil(
                    "node 3 serves", () -> cluster.describeNodes().getLast().state() == State.SERVING);
            cluster.killNodes(2);
            load.stopAndVerify();
        }
    }

    @Test
    void pausedLogReplicaStaysAMemberAndReplacesALostLeader() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, "worker-down-seconds=600")) {
            int leaderId = cluster.getLeaderId();
            int pausedId = leaderId % 3 + 1;
            int survivorId = pausedId % 3 + 1;
            CounterLoad load = new CounterLoad(cluster, survivorId);
            cluster.pauseNode(pausedId);
            Thread.sleep(Duration.ofSeconds(8));

            cluster.killNodes(leaderId);
            TestCluster.waitUntil(
                    "the status says why nothing commits",
                    () -> cluster.describeNodes()
                            .get(survivorId - 1)
                            .detail()
                            .matches("the log has no leader, and its members \\[.+, .+] do not answer.*"));
            cluster.resumeNode(pausedId);

            TestCluster.waitUntil(
                    "node " + survivorId + " serves",
                    () -> cluster.describeNodes().get(survivorId - 1).state() == State.SERVING);
            load.stopAndVerify();
        }
    }

    @Test
    void recoversANodeWhoseFilesAreAllTruncated() throws Exception {
        try (TestCluster cluster = TestCluster.start(3)) {
            CounterLoad load = new CounterLoad(cluster, 1);
            cluster.killNodes(2);
            try (Stream<Path> paths =
                    Files.walk(cluster.getLocalCluster().getNode(2).getDataDirectory())) {
                for (Path file : paths.filter(Files::isRegularFile).toList()) {
                    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                        channel.truncate(channel.size() / 2);
                    }
                }
            }
            cluster.startStoppedNodes();
            load.stopAndVerify();
            cluster.killNodes(1);
            load.stopAndVerify();
        }
    }

    @Test
    void nodeWithTheIdOfAnotherAcceptsNoSession() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            LocalCluster local = cluster.getLocalCluster();
            local.addNode(2, Set.of(Role.GATEWAY));
            local.applyOverrides(List.of(SettingOverride.parse("2:id=1")));
            cluster.launchNode(2);

            TestCluster.waitUntil(
                    "the controller refuses the node",
                    () -> cluster.describeNodes().getLast().detail().contains("id 1 belongs to"));
            assertThatThrownBy(() -> cluster.connect(2).close())
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            refusal -> assertThat(refusal.getSQLState()).isEqualTo("57P03"));
        }
    }

    @Test
    void onlyOneOfTwoNodesThatJoinWithTheSameIdAcceptsSessions() throws Exception {
        try (TestCluster cluster =
                TestCluster.start(List.of(Set.of(Role.LOG), Set.of(Role.GATEWAY), Set.of(Role.WORKER)), false)) {
            cluster.killNodes(1, 2, 3);
            for (int nodeId : List.of(1, 2, 3)) {
                cluster.wipeNode(nodeId);
            }
            cluster.getLocalCluster().addNode(4, Set.of(Role.GATEWAY));
            cluster.getLocalCluster().applyOverrides(List.of(SettingOverride.parse("4:id=2")));
            for (int nodeId : List.of(1, 2, 4)) {
                cluster.launchNode(nodeId);
            }
            TestCluster.waitUntil(
                    "the controller answers both gateways", () -> countNodes(cluster, "waiting for 1 workers") == 3);
            cluster.launchNode(3);
            TestCluster.waitUntil(
                    "the controller refuses one gateway", () -> countNodes(cluster, "id 2 belongs to") == 1);

            boolean isLastRefused = cluster.describeNodes().getLast().detail().contains("id 2 belongs to");
            TestCluster.waitUntil(
                    "the other gateway serves",
                    () -> cluster.describeNodes().get(isLastRefused ? 1 : 3).state() == State.SERVING);
            cluster.connect(isLastRefused ? 2 : 4).close();
            assertThatThrownBy(() -> cluster.connect(isLastRefused ? 4 : 2).close())
                    .hasFieldOrPropertyWithValue("SQLState", "57P03");
        }
    }

    private static long countNodes(TestCluster cluster, String detail) {
        return cluster.describeNodes().stream()
                .filter(node -> node.detail().contains(detail))
                .count();
    }

    @Test
    void stopsAWorkerWhoseLogWasFoundedAgain() throws Exception {
        try (TestCluster cluster = TestCluster.start(Layout.assignRoles(2, 1, 1, 1), false)) {
            LocalNode worker = cluster.getLocalCluster().getNode(1);
            cluster.wipeNode(2);
            cluster.launchNode(2);
            TestCluster.waitUntil("the worker exits", () -> worker.findProcess().isEmpty());
            assertThat(worker.getLogFile()).content().contains("have founded the new log");
        }
    }
}
