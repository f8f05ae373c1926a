package dev.tidemark.server.local;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.config.NodeSetting;
import dev.tidemark.server.support.OperatorException;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns roles and zones to the nodes of a local cluster. */
public final class Layout {
    private static final int MAX_UNIFORM_NODE_COUNT = 5;
    private static final int MAX_NODE_COUNT = 200;
    private static final int WORKER_GROUP_SIZE = 3;

    /** Truncating such a log needs three checkpoints, so three workers must remain when a node or a zone fails. */
    private static final int LARGE_LOG_REPLICA_COUNT = 5;

    private Layout() {}

    /**
     * Returns the roles of each node. Up to 5 nodes have all roles. In a larger cluster the log has 3 nodes to itself, and
     * the others are gateways and, in a multiple of 3, workers. Gateways come first, so the base port always serves SQL.
     */
    public static List<Set<Role>> assignRoles(
            int nodeCount, @Nullable Integer logReplicas, @Nullable Integer workers, @Nullable Integer gateways) {
        checkCount("--nodes", nodeCount, MAX_NODE_COUNT);
        boolean uniform = nodeCount <= MAX_UNIFORM_NODE_COUNT;
        int logCount = checkCount(
                "--log-replicas", Objects.requireNonNullElse(logReplicas, uniform ? nodeCount : 3), nodeCount);
        int otherCount = uniform ? nodeCount : Math.max(WORKER_GROUP_SIZE, nodeCount - logCount);
        int gatewayCount = checkCount("--gateways", Objects.requireNonNullElse(gateways, otherCount), nodeCount);
        int defaultWorkerCount =
                uniform || gatewayCount < otherCount ? otherCount : otherCount - otherCount % WORKER_GROUP_SIZE;
        if (logCount >= LARGE_LOG_REPLICA_COUNT) {
            defaultWorkerCount = Math.clamp(2 * WORKER_GROUP_SIZE, defaultWorkerCount, nodeCount);
        }
        int workerCount = checkCount("--workers", Objects.requireNonNullElse(workers, defaultWorkerCount), nodeCount);
        if (logCount + workerCount + gatewayCount < nodeCount) {
            throw new OperatorException(
                    "some of the %d nodes would have no role; raise --gateways or --workers", nodeCount);
        }
        int workerStart = Math.max(0, nodeCount - logCount - workerCount);
        List<Set<Role>> layout = Stream.<Set<Role>>generate(() -> EnumSet.noneOf(Role.class))
                .limit(nodeCount)
                .toList();
        layout.subList(0, gatewayCount).forEach(roles -> roles.add(Role.GATEWAY));
        layout.subList(workerStart, workerStart + workerCount).forEach(roles -> roles.add(Role.WORKER));
        layout.subList(nodeCount - logCount, nodeCount).forEach(roles -> roles.add(Role.LOG));
        return layout;
    }

    /** Deals {@code nodeIds} to {@code zoneCount} zones in turn. The nodes of each role are consecutive, so they are spread evenly. */
    public static List<SettingOverride> assignZones(List<Integer> nodeIds, int zoneCount) {
        checkCount("--zones", zoneCount, nodeIds.size());
        return IntStream.range(0, nodeIds.size())
                .mapToObj(index ->
                        new SettingOverride(nodeIds.get(index), NodeSetting.ZONE, "zone-" + (index % zoneCount + 1)))
                .toList();
    }

    /** Returns the zone among those of {@code nodes} that has the fewest nodes with {@code roles}, or null if none sets a zone. */
    static @Nullable String chooseZone(List<Topology.Node> nodes, Set<Role> roles) {
        Role role = Stream.of(Role.LOG, Role.WORKER)
                .filter(roles::contains)
                .findFirst()
                .orElse(Role.GATEWAY);
        return nodes.stream()
                .map(Topology.Node::configuredZone)
                .filter(Objects::nonNull)
                .min(Comparator.comparingLong(zone -> nodes.stream()
                        .filter(node ->
                                node.getZone().equals(zone) && node.roles().contains(role))
                        .count()))
                .orElse(null);
    }

    private static int checkCount(String option, int count, int maximum) {
        if (count < 1 || count > maximum) {
            throw new OperatorException("%s is %d; choose a number from 1 to %d", option, count, maximum);
        }
        return count;
    }
}
