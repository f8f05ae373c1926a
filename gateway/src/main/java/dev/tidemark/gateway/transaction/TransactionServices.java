package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.admission.LargeWriteQueue;
import dev.tidemark.gateway.admission.WorkerLagLimit;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.SnapshotDelay;
import dev.tidemark.gateway.outcome.ClusterOutcomeStore;
import dev.tidemark.gateway.read.ReadCaches;
import dev.tidemark.gateway.read.WorkerClient;
import dev.tidemark.gateway.stage.StageClient;
import dev.tidemark.gateway.stage.StagingThrottle;
import dev.tidemark.transport.Transport;

/** What all transactions of one gateway share. Any thread may use it. */
public record TransactionServices(
        QueryResources resources,
        ClusterClient cluster,
        WorkerClient workers,
        StageClient stages,
        ClusterOutcomeStore outcomes,
        LockLeaseRenewer lockLeases,
        SnapshotDelay snapshotDelay,
        SentPlans sentPlans,
        CheapPlans cheapPlans,
        LargePlans largePlans,
        LargeWriteQueue largeWrites,
        WorkerLagLimit workerLag) {
    public static TransactionServices create(
            int nodeId,
            RequestLimits limits,
            QueryResources resources,
            ClusterClient cluster,
            Transport transport,
            ReadCaches caches,
            LargeWriteQueue largeWrites,
            WorkerLagLimit workerLag) {
        Platform platform = cluster.platform();
        WorkerClient workers = WorkerClient.create(nodeId, cluster, transport, caches, limits.getMaxSentKeyCount());
        return new TransactionServices(
                resources,
                cluster,
                workers,
                new StageClient(cluster, workers, limits, new StagingThrottle(), platform.generateRandom()),
                new ClusterOutcomeStore(cluster, workers),
                new LockLeaseRenewer(cluster.sequencer(), platform, cluster.shutdown()),
                new SnapshotDelay(),
                new SentPlans(),
                new CheapPlans(),
                new LargePlans(),
                largeWrites,
                workerLag);
    }

    /** Returns the snapshot at which to evaluate a write of a session that last committed at {@code sessionTimestamp}. */
    ClusterSnapshot getDelayedSnapshot(long sessionTimestamp, boolean isPointAccess) {
        return snapshotDelay.chooseSnapshot(
                cluster.snapshots().getSnapshot(),
                sessionTimestamp,
                isPointAccess,
                workers.chooser().getSlowLatencyNanos(),
                cluster.platform().getNanos());
    }
}
