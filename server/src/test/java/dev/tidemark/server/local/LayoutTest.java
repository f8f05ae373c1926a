package dev.tidemark.server.local;

import static dev.tidemark.commit.format.Topology.Role.GATEWAY;
import static dev.tidemark.commit.format.Topology.Role.LOG;
import static dev.tidemark.commit.format.Topology.Role.WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutTest {
    @Test
    void givesEveryRoleToEachNodeOfASmallCluster() {
        for (int nodeCount = 1; nodeCount <= 5; nodeCount++) {
            assertThat(Layout.assignRoles(nodeCount, null, null, null))
                    .hasSize(nodeCount)
                    .containsOnly(EnumSet.allOf(Role.class));
        }
    }

    @Test
    void dedicatesNodesToTheLogOfALargeCluster() {
        List<Set<Role>> layout = Layout.assignRoles(10, null, null, null);
        assertThat(layout.getFirst()).containsOnly(GATEWAY);
        assertThat(layout.subList(1, 7)).containsOnly(Set.of(GATEWAY, WORKER));
        assertThat(layout.subList(7, 10)).containsOnly(Set.of(LOG));
    }

    @Test
    void leavesThreeWorkersToFiveLogReplicasWhenAZoneFails() {
        for (int nodeCount = 5; nodeCount <= 15; nodeCount++) {
            List<Set<Role>> layout = Layout.assignRoles(nodeCount, 5, null, null);
            for (int failedZone = 0; failedZone < 3; failedZone++) {
                int zone = failedZone;
                assertThat(IntStream.range(0, nodeCount)
                                .filter(index ->
                                        index % 3 != zone && layout.get(index).contains(WORKER)))
                        .as("workers of %s outside zone %d", layout, zone)
                        .hasSizeGreaterThanOrEqualTo(3);
            }
        }
    }

    @Test
    void dealsNodesToZonesInTurn() {
        assertThat(Layout.assignZones(List.of(1, 2, 4, 5), 3))
                .extracting(override -> override.nodeId() + ":" + override.value())
                .containsExactly("1:zone-1", "2:zone-2", "4:zone-3", "5:zone-1");
        assertThatThrownBy(() -> Layout.assignZones(List.of(1, 2), 3)).hasMessageContaining("--zones is 3");
    }

    @Test
    void choosesTheZoneWithTheFewestNodesOfTheRole() {
        NodeAddress address = new NodeAddress("localhost", 1);
        List<Node> nodes = List.of(new Node(1, address, Set.of(WORKER), "a"), new Node(2, address, Set.of(LOG), "b"));
        assertThat(Layout.chooseZone(nodes, Set.of(GATEWAY, WORKER))).isEqualTo("b");
        assertThat(Layout.chooseZone(nodes, Set.of(LOG))).isEqualTo("a");
        assertThat(Layout.chooseZone(List.of(new Node(1, address, Set.of(LOG))), Set.of(LOG)))
                .isNull();
    }

    @Test
    void separatesAllRolesOnRequest() {
        assertThat(Layout.assignRoles(7, 3, 3, 1))
                .containsExactly(
                        Set.of(GATEWAY),
                        Set.of(WORKER),
                        Set.of(WORKER),
                        Set.of(WORKER),
                        Set.of(LOG),
                        Set.of(LOG),
                        Set.of(LOG));
        assertThatThrownBy(() -> Layout.assignRoles(8, 3, 3, 1)).hasMessageContaining("no role");
        assertThatThrownBy(() -> Layout.assignRoles(3, 4, null, null)).hasMessageContaining("--log-replicas is 4");
    }
}
