package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.dataflow.QueryResources;
import java.util.Map;

/** What the clients of one simulated gateway share: the caches of changes and results, and the plans, which remember the progress of views. */
final class SimulatedGateway {
    private final SimulatedPlatform platform;
    private final SimulatedCluster cluster;
    private final RequestLimits limits;
    private final Map<String, ExecutablePlan> plans;
    private Services shared;

    SimulatedGateway(
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            RequestLimits limits,
            Map<String, ExecutablePlan> plans) {
        this.platform = platform;
        this.cluster = cluster;
        this.limits = limits;
        this.plans = plans;
    }

    Map<String, ExecutablePlan> getPlans() {
        return plans;
    }

    long getCacheHitCount() {
        return shared.results().getHitCount();
    }

    /** Each actor needs its own, because a refresh of a shared snapshot would block outside of the simulation. */
    ClusterCoordinator createCoordinator() {
        Services own = Services.create(0, platform, limits, QueryResources.createStandalone(), cluster, cluster);
        shared = shared == null ? own : shared;
        return new ClusterCoordinator(new Services(
                own.instanceId(),
                own.platform(),
                own.limits(),
                own.resources(),
                own.transport(),
                own.leader(),
                own.snapshots(),
                own.snapshotDelay(),
                own.throttle(),
                own.sequencer(),
                own.lockLeases(),
                own.chooser(),
                shared.sequences(),
                own.sentPlans(),
                shared.recentChanges(),
                own.cheapPlans(),
                shared.results(),
                shared.copies(),
                shared.queries(),
                own.holds(),
                own.shutdown()));
    }
}
