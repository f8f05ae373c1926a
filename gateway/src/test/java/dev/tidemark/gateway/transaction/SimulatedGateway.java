package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.dataflow.QueryExecutors;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.admission.LargeWriteQueue;
import dev.tidemark.gateway.admission.WorkerLagLimit;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.SequenceClient;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.gateway.read.ReadCaches;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Map;
import java.util.function.Supplier;

/** What the clients of one simulated gateway share: the caches of changes and results, and the plans, which remember the progress of views. */
final class SimulatedGateway {
    private final SimulatedPlatform platform;
    private final SimulatedCluster cluster;
    private final RequestLimits limits;
    private final Map<String, ExecutablePlan> plans;
    private final ReadCaches caches;
    private final LargeWriteQueue largeWrites;
    private final SequenceClient sequences;
    private Supplier<QueryResources> resources = QueryResources::createStandalone;

    SimulatedGateway(
            SimulatedPlatform platform,
            SimulatedCluster cluster,
            RequestLimits limits,
            Map<String, ExecutablePlan> plans) {
        this.platform = platform;
        this.cluster = cluster;
        this.limits = limits;
        this.plans = plans;
        sequences = new SequenceClient(cluster, platform);
        caches = ReadCaches.create(QueryResources.createStandalone().memory(), platform);
        largeWrites =
                new LargeWriteQueue(platform, QueryResources.createStandalone().memory(), 2);
    }

    Map<String, ExecutablePlan> getPlans() {
        return plans;
    }

    /** Gives each later coordinator {@code heapBytes}, from which the limits of its joins follow. */
    void setHeapBytes(long heapBytes) {
        resources = () -> QueryResources.create(heapBytes, QueryExecutors.INLINE);
    }

    long getCacheHitCount() {
        return caches.results().getHitCount();
    }

    /** Each actor needs its own, because a refresh of a shared snapshot would block outside of the simulation. */
    ClusterCoordinator createCoordinator() {
        return new ClusterCoordinator(createServices());
    }

    /** Returns a limit that knows no worker. */
    static WorkerLagLimit createUnlimitedLag(Platform platform) {
        return new WorkerLagLimit(
                platform, () -> new ClusterSnapshot(0, Catalog.INITIAL, Topology.UNINITIALIZED, null), null);
    }

    TransactionServices createServices() {
        ClusterClient own = ClusterClient.create(platform, cluster);
        ClusterClient client = new ClusterClient(
                platform, cluster, own.snapshots(), own.sequencer(), sequences, own.holds(), own.shutdown());
        return TransactionServices.create(
                0, limits, resources.get(), client, cluster, caches, largeWrites, createUnlimitedLag(platform));
    }
}
