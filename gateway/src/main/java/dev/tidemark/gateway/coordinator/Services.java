package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Transport;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all transactions of one gateway share.
 *
 * @param instanceId identifies this process, so that the cluster can drop its stages when it dies
 * @param shutdown cancelled when the coordinator is closed, which ends its background work
 */
record Services(
        long instanceId,
        Platform platform,
        RequestLimits limits,
        QueryResources resources,
        Transport transport,
        LeaderCaller leader,
        SnapshotTracker snapshots,
        SnapshotDelay snapshotDelay,
        StagingThrottle throttle,
        SequencerClient sequencer,

        LockLeaseRenewer lockLeases,
        ReplicaChooser chooser,
        SequenceClient sequences,
        SentPlans sentPlans,
        RecentChanges recentChanges,
        CheapPlans cheapPlans,
        ResultCache results,
        SharedCopies copies,
        SharedQueries queries,
        Set<HistoryHold> holds,
        Cancellation shutdown) {
    static Services create(
            int nodeId,
            Platform platform,
            RequestLimits limits,
            QueryResources resources,
            Transport transport,
            LeaderCaller leader) {
        SequencerClient sequencer = new SequencerClient(leader, platform);
        RecentChanges recentChanges = new RecentChanges(resources.memory());
        Cancellation shutdown = new Cancellation();
        return new Services(
                platform.generateRandom(),
                platform,
                limits,
                resources,
                transport,
                leader,
                new SnapshotTracker(leader, platform),
                new SnapshotDelay(),
                new StagingThrottle(),
                sequencer,
                new LockLeaseRenewer(sequencer, platform, shutdown),
                new ReplicaChooser(nodeId, platform),
                new SequenceClient(leader, platform),
                new SentPlans(),
                recentChanges,
                new CheapPlans(),
                new ResultCache(resources.memory(), recentChanges),
                new SharedCopies(resources.memory(), platform),
                new SharedQueries(platform),
                ConcurrentHashMap.newKeySet(),
                shutdown);
    }

    /** Returns the view at which to evaluate a write of a session that last committed at {@code sessionTimestamp}. */
    ClusterSnapshot getDelayedSnapshot(long sessionTimestamp) {
        return snapshotDelay.chooseSnapshot(
                snapshots.getSnapshot(), sessionTimestamp, chooser.getSlowLatencyNanos(), platform.getNanos());
    }

    ClusterSource openSource(
            Supplier<Cancellation> cancellation,
            Supplier<Catalog> catalog,
            @Nullable Integer replicaIndex,
            MemoryContext memory) {
        return new ClusterSource(
                transport,
                new WorkerCall.Context(
                        platform,
                        () -> snapshots.getSnapshot().topology(),
                        chooser,
                        cancellation,
                        replicaIndex,
                        memory),
                results,
                copies,
                catalog);
    }
}
