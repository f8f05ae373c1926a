package dev.tidemark.gateway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.Set;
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
    void hedgesUseBothOtherReplicas() {
        assertThat(collectChoices(1, SEPARATE_HOSTS, Set.of(7))).containsExactlyInAnyOrder(8, 9);
    }

    @Test
    void gatewaysOnOneHostUseEveryReplica() {
        assertThat(collectChoices(1, createTopology(_ -> "host"), Set.of())).containsExactlyInAnyOrder(7, 8, 9);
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
