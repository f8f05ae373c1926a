package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.transport.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of the cluster and the placement of partitions.
 *
 * @param version increases with every change; 0 before the cluster is initialized
 * @param replicas for each partition, the ids of the workers that host it or are copying it. The number of partitions never changes.
 */
public record Topology(long version, Map<Integer, Node> nodes, List<List<Integer>> replicas) {
    public static final Topology UNINITIALIZED = new Topology(0, Map.of(), List.of());

    /**
     * One process.
     *
     * @param configuredZone null if the node has no {@code zone} setting
     */
    public record Node(
            int id,
            NodeAddress address,
            Set<Role> roles,
            @Nullable String configuredZone) {
        public Node(int id, NodeAddress address, Set<Role> roles) {
            this(id, address, roles, null);
        }

        /** Returns the failure domain of this node: all nodes of one zone may fail together. */
        public String getZone() {
            return configuredZone == null ? address.host() : configuredZone;
        }

        public Node withRoles(Set<Role> newRoles) {
            return new Node(id, address, newRoles, configuredZone);
        }
    }

    /** A job that a node can have. */
    public enum Role {
        GATEWAY,
        LOG,
        WORKER
    }

    public int getPartitionCount() {
        return replicas.size();
    }

    public Node getNode(int nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId));
    }

    /** Prefers a node that has roles to a drained one. A founder of the log that has never registered is in the zone of its host. */
    public String getZoneOfAddress(NodeAddress address) {
        return nodes.values().stream()
                .filter(node -> node.address().equals(address))
                .max(Comparator.comparingInt(node -> node.roles().size()))
                .map(Node::getZone)
                .orElse(address.host());
    }

    /** Returns the nodes that should have {@code role}, in the order of their ids. */
    public List<Node> listNodes(Role role) {
        return nodes.values().stream()
                .filter(node -> node.roles().contains(role))
                .sorted(Comparator.comparingInt(Node::id))
                .toList();
    }

    /** Returns on how many hosts the nodes with {@code role} run. */
    public long countHosts(Role role) {
        return listNodes(role).stream()
                .map(node -> node.address().host())
                .distinct()
                .count();
    }

    /** Returns the partitions that node {@code nodeId} hosts or is copying. */
    public List<Integer> listPartitions(int nodeId) {
        return IntStream.range(0, replicas.size())
                .filter(partition -> replicas.get(partition).contains(nodeId))
                .boxed()
                .toList();
    }

    /** Returns the partition of the row with {@code primaryKey}, in any table. */
    public static int getPartition(Bytes primaryKey, int partitionCount) {
        return getPartitionOfHash(primaryKey.hashCode(), partitionCount);
    }

    /** Returns the partition of the rows whose primary key has the hash {@code keyHash}. */
    public static int getPartitionOfHash(int keyHash, int partitionCount) {
        return (int) ((Integer.toUnsignedLong(keyHash) * partitionCount) >>> Integer.SIZE);
    }
}
