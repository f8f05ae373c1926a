package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The rules by which nodes join the cluster and give up roles. */
final class MembershipPolicy {
    private MembershipPolicy() {}

    /** Refuses a node whose configuration contradicts what the topology records for its id or address. */
    static void checkConfiguration(Topology topology, Node node) {
        for (Node known : topology.nodes().values()) {
            boolean sameId = known.id() == node.id();
            boolean sameAddress = known.address().equals(node.address());
            if (sameId && !sameAddress) {
                throw createRefusal(
                        "id %d belongs to the node at %s; set 'id' to an unused number", known.id(), known.address());
            }
            if (!sameId && sameAddress && !known.roles().isEmpty()) {
                throw createRefusal(
                        "%s belongs to node %d; set 'id' to %2$d or drain that node", known.address(), known.id());
            }
            if (sameId && !node.roles().containsAll(known.roles())) {
                throw createRefusal(
                        "node %d has the roles %s; add them to 'roles' or drain it", known.id(), known.roles());
            }
        }
    }

    /** Returns the nodes of {@code topology} after node {@code nodeId} is given {@code roles}. */
    static Map<Integer, Node> assignRoles(
            Topology topology, NodeHealth health, int replicationFactor, int nodeId, Set<Role> roles) {
        Node node = topology.nodes().get(nodeId);
        if (node == null) {
            throw createRefusal("the cluster has no node %d", nodeId);
        }
        for (Role role : node.roles()) {
            long otherLiveCount = topology.listNodes(role).stream()
                    .filter(other -> other.id() != nodeId && health.isLive(other.id()))
                    .count();
            int requiredCount = switch (role) {
                case GATEWAY -> 1;
                case LOG ->
                    Math.min(
                            LogMembership.MIN_REPLICA_COUNT,
                            topology.listNodes(role).size());
                case WORKER -> replicationFactor;
            };
            if (!roles.contains(role) && otherLiveCount < requiredCount) {
                throw createRefusal(
                        "without node %d, %d live nodes would have the %s role and %d are required; add a node first",
                        nodeId, otherLiveCount, role.name().toLowerCase(Locale.ROOT), requiredCount);
            }
        }
        Map<Integer, Node> nodes = new TreeMap<>(topology.nodes());
        nodes.put(nodeId, node.withRoles(roles));
        return nodes;
    }

    private static SqlException createRefusal(String format, Object... arguments) {
        return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, format.formatted(arguments));
    }
}
