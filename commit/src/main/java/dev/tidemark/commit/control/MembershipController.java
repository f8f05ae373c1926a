package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link LogMembership} to the log, one change at a time. Only the thread of the {@link ClusterController} calls it. */
final class MembershipController {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipController.class);

    private final ControlledLog log;
    private final PausedNodes pausedMembers;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    MembershipController(ControlledLog log) {
        this.log = log;
        pausedMembers = new PausedNodes(log::probeRoute);
    }

    void recordHeartbeat(int nodeId) {
        pausedMembers.recordHeartbeat(nodeId);
    }

    void clearObservations() {
        pausedMembers.clearProbes();
        log.setLearners(List.of());
    }

    void advanceMembership(Topology topology, NodeHealth health, long nowMillis) {
        // Read before the members, so that they reflect a change that has completed.
        boolean mayChange = change.isDone();
        List<NodeAddress> current = log.getReplicas();
        LogMembership membership =
                new LogMembership(topology, current, health.downTimeout(), createObservations(health, nowMillis));
        log.setLearners(membership.listLearners());
        List<NodeAddress> next = mayChange ? membership.computeNext() : current;
        if (!next.equals(current)) {
            LOGGER.info("changing the log replicas from {} to {}", current, next);
            change = log.changeReplicas(next).exceptionally(failure -> {
                LOGGER.warn("cannot change the log replicas to {}: {}", next, failure.toString());
                return null;
            });
        }
    }

    private LogMembership.Observations createObservations(NodeHealth health, long nowMillis) {
        return new LogMembership.Observations() {
            @Override
            public boolean isLive(Node node) {
                return health.isLive(node.id());
            }

            @Override
            public boolean hasCopiedLog(Node node) {
                return log.hasCopiedLog(node.address());
            }

            @Override
            public long getSilenceMillis(Node node) {
                return log.isReplicating(node.address()) ? 0 : health.getSilenceMillis(node.id());
            }

            @Override
            public boolean mayBePaused(Node node) {
                return pausedMembers.mayBePaused(node, nowMillis);
            }
        };
    }
}
