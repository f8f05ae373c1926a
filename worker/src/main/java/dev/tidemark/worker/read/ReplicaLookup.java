package dev.tidemark.worker.read;

import dev.tidemark.worker.partition.PartitionReplica;
import org.jspecify.annotations.Nullable;

/** The replicas that a worker serves. Any thread may use it. */
public interface ReplicaLookup {
    /** Returns the replica of {@code partition}, or null if it is absent or has not caught up. */
    @Nullable
    PartitionReplica findServingReplica(int partition);

    int getPartitionCount();
}
