package dev.tidemark.worker.read;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.RunDirectory;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Guards a read of one replica against the replica closing, lagging, discarding history or being corrupt. */
final class ReplicaAccess {
    private ReplicaAccess() {}

    /** Applies {@code reader} to the replica of {@code partition}, or throws {@link ReadRefusal}. */
    static <T extends @Nullable Object> T read(
            ReplicaLookup replicas,
            int partition,
            long oldestTimestamp,
            long newestTimestamp,
            Function<PartitionReplica, T> reader) {
        return read(replicas, partition, PartitionReplica::getSince, oldestTimestamp, newestTimestamp, reader);
    }

    /** The same for a reader of tables that are readable from the timestamp that {@code since} returns. */
    static <T extends @Nullable Object> T read(
            ReplicaLookup replicas,
            int partition,
            ToLongFunction<PartitionReplica> since,
            long oldestTimestamp,
            long newestTimestamp,
            Function<PartitionReplica, T> reader) {
        PartitionReplica replica = replicas.findServingReplica(partition);
        try (RunDirectory.Pin pin =
                replica == null ? null : replica.getDirectory().tryPin()) {
            if (replica == null || pin == null || replica.getAppliedTimestamp() < newestTimestamp) {
                throw createNotServing(partition);
            }
            checkRetained(since.applyAsLong(replica), oldestTimestamp);
            try {
                return reader.apply(replica);
            } catch (CorruptDataException e) {
                replica.getFailure().complete(e.getMessage());
                throw ReadRefusal.createUnavailable("the replica of partition " + partition + " is corrupt");
            } finally {
                // A compaction may have discarded versions during the read, which invalidates its result or failure.
                checkRetained(since.applyAsLong(replica), oldestTimestamp);
            }
        }
    }

    static ReadRefusal createNotServing(int partition) {
        return ReadRefusal.createUnavailable("partition " + partition + " is not being served by this worker");
    }

    private static void checkRetained(long since, long timestamp) {
        if (timestamp < since) {
            throw new ReadRefusal(new WorkerProtocol.HistoryDiscarded(since));
        }
    }
}
