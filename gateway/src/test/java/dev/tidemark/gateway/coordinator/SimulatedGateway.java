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
    private final ReadCaches caches;

    SimulatedGateway(
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            RequestLimits limits,
            Map<String, ExecutablePlan> plans) {
        this.platform = platform;
        this.cluster = cluster;
        this.limits = limits;
        this.plans = plans;
        caches = ReadCaches.create(QueryResources.createStandalone().memory(), platform);
    }

    Map<String, ExecutablePlan> getPlans() {
        return plans;
    }

    long getCacheHitCount() {
        return caches.results().getHitCount();
    }

    /** Each actor needs its own, because a refresh of a shared snapshot would block outside of the simulation. */
    ClusterCoordinator createCoordinator() {
        return new ClusterCoordinator(createServices());
    }

    TransactionServices createServices() {
        return TransactionServices.create(
                0, limits, QueryResources.createStandalone(), ClusterClient.create(platform, cluster), cluster, caches);
    }
}
