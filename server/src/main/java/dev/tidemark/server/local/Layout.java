package dev.tidemark.server.local;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.support.OperatorException;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns roles to the nodes of a new local cluster. */
public final class Layout {
    private static final int MAX_UNIFORM_NODE_COUNT = 5;
    private static final int MAX_NODE_COUNT = 200;
    private static final int WORKER_GROUP_SIZE = 3;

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

    private static int checkCount(String option, int count, int maximum) {
        if (count < 1 || count > maximum) {
            throw new OperatorException("%s is %d; choose a number from 1 to %d", option, count, maximum);
        }
        return count;
    }
}
