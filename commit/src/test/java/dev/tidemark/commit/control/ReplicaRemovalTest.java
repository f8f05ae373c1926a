package dev.tidemark.commit.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.ClusterReport.NodeReport;
import dev.tidemark.commit.control.ControlProtocol.AssignRoles;
import dev.tidemark.commit.control.SimulatedController.FakeNode;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link SimulatedController} checks at every removal that the remaining replicas would survive a restart of all nodes. */
class ReplicaRemovalTest {
    private static final Duration SETTLE_TIME = ofSeconds(15);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOldReplicasUntilTheNewOnesHaveCheckpoints(boolean changesLeader) {
        SimulatedController cluster = startCluster(3);
        for (int count = 0; count < 3; count++) {
            cluster.addNode(EnumSet.of(Role.WORKER)).checkpointDelaySteps = 200;
        }
        cluster.runFor(ofSeconds(2));
        cluster.leading = !changesLeader;
        cluster.runFor(ofSeconds(1));
        cluster.leading = true;
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsExactly(12, 12, 12, 1, 1, 1);
        assertThat(cluster.controller.createReport().balanced()).isFalse();

        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.listPartitionCounts()).containsOnly(6);
    }

    @Test
    void ignoresReplicasThatReturningWorkersAreAboutToDelete() {
        SimulatedController cluster = startCluster(6);
        List<FakeNode> returning = List.of(cluster.nodes.get(1), cluster.nodes.get(2), cluster.nodes.get(3));
        for (FakeNode node : returning) {
            node.running = false;
            cluster.runFor(SimulatedController.DOWN_TIMEOUT.plus(SETTLE_TIME));
        }
        assertThat(cluster.listPartitionCounts()).containsExactly(0, 0, 0, 12, 12, 12);

        for (FakeNode node : returning) {
            node.running = true;
            node.adoptingTopologies = false;
        }
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsExactly(1, 1, 1, 12, 12, 12);

        returning.forEach(node -> node.adoptingTopologies = true);
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsOnly(6);
    }

    @Test
    void replicaThatIsFarBehindDoesNotServe() {
        SimulatedController cluster = startCluster(3);
        cluster.nodes.get(2).lagMicros = PartitionStatus.MAX_LAG_MICROS + 1;
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.controller.createReport().nodes())
                .allSatisfy((nodeId, report) -> assertThat(report.heartbeat().partitions())
                        .hasSize(12)
                        .allMatch(status -> status.isServing() == (nodeId != 2)));
    }

    @Test
    void keepsADrainedVoterUntilItsReplacementVotes() {
        SimulatedController cluster = startCluster(3);
        FakeNode replacement = cluster.addNode(EnumSet.allOf(Role.class));
        cluster.addNode(EnumSet.of(Role.WORKER));
        cluster.runFor(ofSeconds(1));
        cluster.controller.assignRoles(new AssignRoles(1, Set.of()));
        replacement.running = false;
        cluster.leading = false;
        cluster.runFor(ofSeconds(1));
        // The replacement died while it caught up, so Raft abandoned its addition.
        cluster.changeReplicas(cluster.getReplicas().subList(0, 3));
        cluster.leading = true;
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.getReplicas()).extracting(NodeAddress::port).containsExactly(1, 2, 3);

        replacement.running = true;
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.getReplicas()).extracting(NodeAddress::port).containsExactly(2, 3, 4);
    }

    @Test
    void supersedesTopologiesThatTheLogHasLostAndKeepsTheirReplicas() {
        SimulatedController cluster = startCluster(4);
        Topology surviving = cluster.getState().topology();
        int partition = findPartitionWithout(surviving, 4);
        long lastTimestamp = cluster.getState().lastTimestamp();
        long lostVersion = surviving.version() + 5;
        var status = new PartitionStatus(
                partition, PartitionStatus.State.CATCHING_UP, lastTimestamp, lastTimestamp, lostVersion);
        cluster.hasMajority = false;
        cluster.controller.acceptHeartbeat(new Heartbeat(
                cluster.nodes.get(4).identity,
                0,
                lostVersion,
                lostVersion,
                List.of(status),
                null,
                0,
                DiskReport.EMPTY));

        cluster.controller.tick();

        assertThat(cluster.proposedTopology.version()).isEqualTo(lostVersion + 1);
        assertThat(cluster.proposedTopology.replicas().get(partition)).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    @Test
    void assignsTheOnlyServingReplicaOfAPartitionToItsWorker() {
        SimulatedController cluster = startCluster(4);
        Topology topology = cluster.getState().topology();
        int partition = findPartitionWithout(topology, 4);
        List.of(1, 2, 3).forEach(nodeId -> cluster.nodes.get(nodeId).running = false);
        cluster.runFor(ofMillis(2 * NodeReport.LIVENESS_TIMEOUT_MILLIS));
        long lastTimestamp = cluster.getState().lastTimestamp();
        long version = topology.version();
        var status =
                new PartitionStatus(partition, PartitionStatus.State.SERVING, lastTimestamp, lastTimestamp, version);
        cluster.hasMajority = false;
        cluster.controller.acceptHeartbeat(new Heartbeat(
                cluster.nodes.get(4).identity, version, version, version, List.of(status), null, 0, DiskReport.EMPTY));

        cluster.controller.tick();

        assertThat(cluster.proposedTopology.replicas().get(partition)).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    @Test
    void registersAnAddedRoleUnlessTheNodeIsDrained() {
        SimulatedController cluster = startCluster(3);
        FakeNode node = cluster.addNode(EnumSet.of(Role.GATEWAY));
        cluster.runFor(ofSeconds(1));

        cluster.nodes.put(
                4,
                cluster
                .new FakeNode(new Topology.Node(4, node.identity.address(), EnumSet.of(Role.GATEWAY, Role.WORKER))));
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsOnly(9);

        cluster.controller.assignRoles(new AssignRoles(4, Set.of()));
        cluster.runFor(SETTLE_TIME);
        assertThat(cluster.listPartitionCounts()).containsExactly(12, 12, 12, 0);
    }

    @Property(tries = 15, seed = "1")
    void removesOnlyBesideDurableReplicasUnderRandomDelays(@ForAll long seed) {
        Random random = new Random(seed);
        SimulatedController cluster = startCluster(4 + random.nextInt(3));
        for (int event = 0; event < 40; event++) {
            FakeNode node = cluster.nodes.get(1 + random.nextInt(cluster.nodes.size()));
            switch (random.nextInt(8)) {
                case 0 -> cluster.addNode(EnumSet.of(Role.WORKER)).checkpointDelaySteps = random.nextInt(30);
                case 1 -> node.heartbeatDelaySteps = random.nextInt(100);
                case 2 -> node.adoptingTopologies ^= true;
                case 3 -> node.checkpointing ^= true;
                case 4 -> {
                    cluster.leading = false;
                    cluster.runFor(ofMillis(200));
                    cluster.leading = true;
                }
                default -> node.running ^= true;
            }
            cluster.runFor(ofMillis(random.nextInt(random.nextBoolean() ? 1_000 : 30_000)));
        }
        for (FakeNode node : cluster.nodes.values()) {
            node.running = true;
            node.adoptingTopologies = true;
            node.checkpointing = true;
            node.heartbeatDelaySteps = 0;
        }
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(cluster.controller.createReport().balanced()).isTrue();
        assertThat(cluster.getState().topology().replicas())
                .allSatisfy(hosts -> assertThat(hosts).hasSize(3));
    }

    private static int findPartitionWithout(Topology topology, int nodeId) {
        return IntStream.range(0, topology.getPartitionCount())
                .filter(index -> !topology.replicas().get(index).contains(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private static SimulatedController startCluster(int nodeCount) {
        SimulatedController cluster = new SimulatedController(nodeCount, 3);
        cluster.runFor(SETTLE_TIME);
        return cluster;
    }
}
