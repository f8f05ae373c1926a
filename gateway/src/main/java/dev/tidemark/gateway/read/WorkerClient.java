package dev.tidemark.gateway.read;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Transport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway's access to the workers. Any thread may use it. {@link KeyChangeReader} describes {@code maxSentKeyCount}. */
public record WorkerClient(
        ClusterClient cluster,
        Transport transport,
        ReplicaChooser chooser,
        LookUpClient lookUps,
        ReadCaches caches,
        int maxSentKeyCount) {
    public static WorkerClient create(
            int nodeId, ClusterClient cluster, Transport network, ReadCaches caches, int maxSentKeyCount) {
        Transport transport = new OverrideFence(network, cluster.snapshots()::getOverrideTerm);
        ReplicaChooser chooser = new ReplicaChooser(nodeId, cluster.platform());
        return new WorkerClient(
                cluster,
                transport,
                chooser,
                new LookUpClient(transport, cluster.platform(), chooser),
                caches,
                maxSentKeyCount);
    }

    /** Returns the stored tables. {@code replicaIndex} is the only replica of each partition to read from, or null for any. */
    public ClusterSource openSource(
            Supplier<Cancellation> cancellation,
            Supplier<Catalog> catalog,
            @Nullable Integer replicaIndex,
            MemoryContext memory) {
        return new ClusterSource(
                transport,
                lookUps,
                new WorkerCall.Context(
                        cluster.platform(),
                        () -> cluster.snapshots().getSnapshot().topology(),
                        chooser,
                        cancellation,
                        replicaIndex,
                        memory),
                cluster.snapshots().getWrites(),
                caches.results(),
                caches.copies(),
                catalog,
                maxSentKeyCount);
    }

    /** Returns the stored tables under the latest known catalog, for a reader that counts its own memory. */
    public ClusterSource openSource(Cancellation cancellation) {
        return openSource(
                () -> cancellation, () -> cluster.snapshots().getSnapshot().catalog(), null, MemoryContext.UNTRACKED);
    }
}
