package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.transport.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaChooserTest {
    private static final List<Integer> REPLICAS = List.of(8, 9, 7);
    private static final Topology SEPARATE_HOSTS = createTopology(nodeId -> "host" + nodeId);

    @Test
    void gatewaysOnSeparateHostsEachUseOneReplicaAndLoadAllEvenly() {
        assertThat(IntStream.rangeClosed(1, 6)
                        .boxed()
                        .flatMap(nodeId -> collectChoices(nodeId, SEPARATE_HOSTS, Set.of()).stream()))
                .containsExactlyInAnyOrder(7, 7, 8, 8, 9, 9);
        assertThat(collectChoices(8, SEPARATE_HOSTS, Set.of())).containsExactly(8);
    }

    @Test
    void gatewaysUseTheReplicaOfTheirZoneIfEveryZoneHasGateways() {
        Topology zones = createTopology(nodeId -> "zone" + nodeId % 3);
        assertThat(collectChoices(1, zones, Set.of())).containsExactly(7);
        assertThat(collectChoices(5, zones, Set.of())).containsExactly(8);
        assertThat(collectChoices(5, zones, Set.of(8))).containsExactlyInAnyOrder(7, 9);

        Map<Integer, Topology.Node> nodes = new HashMap<>(zones.nodes());
        nodes.replaceAll((nodeId, node) -> nodeId % 3 == 1 ? node : node.withRoles(Set.of(Topology.Role.WORKER)));
        Topology oneGatewayZone = new Topology(1, nodes, zones.replicas());
        assertThat(collectChoices(1, oneGatewayZone, Set.of())).containsExactlyInAnyOrder(7, 8, 9);
    }

    @Test
    void hedgesUseBothOtherReplicas() {
        assertThat(collectChoices(1, SEPARATE_HOSTS, Set.of(7))).containsExactlyInAnyOrder(8, 9);
    }

    @Test
    void gatewaysOnOneHostUseEveryReplica() {
        assertThat(collectChoices(1, createTopology(_ -> "host"), Set.of())).containsExactlyInAnyOrder(7, 8, 9);
    }

    @Test
    void aSilentReplicaIsOnlyProbedUntilItAnswersInTime() {
        ManualClock clock = new ManualClock();
        ReplicaChooser chooser = new ReplicaChooser(8, clock);
        long hedgeDelayNanos = TimeUnit.MILLISECONDS.toNanos(400);
        chooser.markSuspect(8);
        assertThat(chooser.claimProbe(8)).isFalse();

        clock.nowNanos = 100 * ReplicaChooser.PROBE_INTERVAL_NANOS;
        assertThat(List.of(chooser.claimProbe(8), chooser.claimProbe(8), chooser.claimProbe(7)))
                .containsExactly(true, false, false);
        chooser.recordAnswer(8, hedgeDelayNanos, hedgeDelayNanos);
        assertThat(chooser.chooseReplica(SEPARATE_HOSTS, REPLICAS, Set.of(), 0, true))
                .isNotEqualTo(8);
        assertThat(chooser.chooseReplica(SEPARATE_HOSTS, REPLICAS, Set.of(7, 9), 0, true))
                .isEqualTo(8);

        chooser.recordAnswer(8, hedgeDelayNanos - 1, hedgeDelayNanos);
        assertThat(chooser.chooseReplica(SEPARATE_HOSTS, REPLICAS, Set.of(), 0, true))
                .isEqualTo(8);
    }

    @Test
    void aboutTheSlowestThreePercentOfLookUpsAreHedged() {
        ReplicaChooser chooser = new ReplicaChooser(8, Platform.SYSTEM);
        long[] latencies =
                new SplittableRandom(1).longs(20_000, 2_000_000, 6_000_000).toArray();
        int hedgeCount = 0;
        for (long latencyNanos : latencies) {
            hedgeCount += latencyNanos > chooser.getLookUpHedgeDelayNanos() ? 1 : 0;
            chooser.recordLatency(latencyNanos);
        }
        assertThat(hedgeCount).isBetween(latencies.length / 50, latencies.length / 25);
    }

    private static Set<Integer> collectChoices(int nodeId, Topology topology, Set<Integer> excludedNodeIds) {
        ReplicaChooser chooser = new ReplicaChooser(nodeId, Platform.SYSTEM);
        return IntStream.range(0, 100)
                .mapToObj(rotation -> chooser.chooseReplica(topology, REPLICAS, excludedNodeIds, rotation, true))
                .collect(Collectors.toSet());
    }

    private static Topology createTopology(IntFunction<String> hostFunction) {
        return new Topology(
                1,
                IntStream.rangeClosed(1, 9)
                        .mapToObj(nodeId -> new Topology.Node(
                                nodeId,
                                new NodeAddress(hostFunction.apply(nodeId), nodeId),
                                Set.of(Topology.Role.GATEWAY, Topology.Role.WORKER)))
                        .collect(Collectors.toMap(Topology.Node::id, node -> node)),
                List.of(REPLICAS));
    }
}
