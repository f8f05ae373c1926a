package dev.tidemark.worker.replication;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.partition.PartitionReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Applies log entries to the replicas that lack them, and reports the topologies that they carry. */
public record EntryApplier(Consumer<Topology> topologyListener, Executor pool) {
    /** A few milliseconds of work. Below it, waiting for other threads on a busy machine costs more than it saves. */
    private static final int MIN_PARALLEL_BYTES = 128 << 10;

    void applyEntry(LogEntry entry, List<PartitionReplica> replicas) {
        List<ControlRecord> controlRecords = LogFormat.decodeControl(entry.control());
        List<PartitionReplica> pending = new ArrayList<>(replicas);
        pending.removeIf(replica -> replica.getAppliedTimestamp() >= entry.lastTimestamp()
                || replica.getFailure().isDone());
        pending.forEach(PartitionReplica::checkpointIfDue);
        if (pending.size() > 1 && hasManyChanges(entry, controlRecords)) {
            runInParallel(pending, replica -> replica.startEntry(entry, controlRecords));
        } else {
            pending.forEach(replica -> replica.startEntry(entry, controlRecords));
        }
        pending.forEach(replica -> replica.finishEntry(entry, controlRecords));
        for (ControlRecord record : controlRecords) {
            if (record instanceof ControlRecord.TopologyChanged changed) {
                topologyListener.accept(changed.topology());
            }
        }
    }

    private void runInParallel(List<PartitionReplica> replicas, Consumer<PartitionReplica> action) {
        CompletableFuture.allOf(replicas.stream()
                        .map(replica -> CompletableFuture.runAsync(() -> action.accept(replica), pool))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /** Staged chunks do not count, because applying them only queues them until their stage commits. */
    private static boolean hasManyChanges(LogEntry entry, List<ControlRecord> controlRecords) {
        long byteCount = 0;
        for (LogEntry.Section section : entry.sections()) {
            byteCount += section.data().getLength();
        }
        return controlRecords.stream().anyMatch(ControlRecord.StageCommitted.class::isInstance)
                || (byteCount >= MIN_PARALLEL_BYTES
                        && controlRecords.stream().noneMatch(ControlRecord.ChunkAppended.class::isInstance));
    }
}
