package dev.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReusedAddressTest {
    private static final NodeAddress ADDRESS = new NodeAddress("host", 1);
    private static final Topology.Node DRAINED = new Topology.Node(4, ADDRESS, Set.of());
    private static final Topology.Node SUCCESSOR = new Topology.Node(5, ADDRESS, Set.of(Role.LOG));

    @Test
    void drainedNodeDoesNotGetTheStatusOfItsSuccessor() {
        NodeStatus status = new NodeStatus(
                5, SUCCESSOR.roles(), null, 1, NodeStatus.State.SERVING, "", false, 2, 3, "data", null, List.of());

        assertThat(NodeSummary.describeRemote(DRAINED, status).state()).isEqualTo(NodeStatus.State.REMOVED);
        assertThat(NodeSummary.describeRemote(SUCCESSOR, status).state()).isEqualTo(NodeStatus.State.SERVING);
    }

    @Test
    void drainedNodeDoesNotGetTheVoteOfItsSuccessor() {
        Topology topology = new Topology(1, Map.of(4, DRAINED, 5, SUCCESSOR), List.of());
        ClusterReport report = new ClusterReport(
                topology, List.of(ADDRESS), Map.of(), 0, true, List.of(), FaultTolerance.NONE, 0, "", null);

        assertThat(report.isLogReplica(4)).isFalse();
        assertThat(report.isLogReplica(5)).isTrue();
    }
}
