package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The rule by which the controller chooses the members of the log's Raft group. */
final class LogMembership {
    static final int MIN_REPLICA_COUNT = 3;

    private LogMembership() {}

    /**
     * Returns the next Raft membership. Live nodes with the log role are added before drained ones are removed, a
     * drained one stays while too few others are members, and so does a founding replica that has never sent a heartbeat.
     */
    static List<NodeAddress> computeNext(Topology topology, NodeHealth health, List<NodeAddress> current) {
        List<Node> logNodes = topology.listNodes(Role.LOG);
        List<NodeAddress> next = new ArrayList<>(current);
        logNodes.stream()
                .filter(node -> health.isLive(node.id()) && !current.contains(node.address()))
                .forEach(node -> next.add(node.address()));
        if (next.size() == current.size()) {
            current.stream()
                    .filter(address -> hasAddress(topology.nodes().values(), address) && !hasAddress(logNodes, address))
                    .limit(Math.max(0, current.size() - MIN_REPLICA_COUNT))
                    .forEach(next::remove);
        }
        return next;
    }

    private static boolean hasAddress(Collection<Node> nodes, NodeAddress address) {
        return nodes.stream().anyMatch(node -> node.address().equals(address));
    }
}
