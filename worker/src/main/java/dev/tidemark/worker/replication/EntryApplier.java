package dev.tidemark.worker.replication;

import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.log.LogEntry;
import dev.tidemark.worker.partition.PartitionReplica;
import java.util.List;
import java.util.function.Consumer;

/** Applies log entries to the replicas that lack them, and reports the topologies that they carry. */
public record EntryApplier(Consumer<Topology> topologyListener) {
    void applyEntry(LogEntry entry, List<PartitionReplica> replicas) {
        List<ControlRecord> controlRecords = LogFormat.decodeControl(entry.control());
        for (PartitionReplica replica : replicas) {
            if (replica.getAppliedTimestamp() < entry.lastTimestamp()) {
                replica.checkpointIfDue();
                replica.startEntry(entry, controlRecords);
            }
        }
        for (PartitionReplica replica : replicas) {
            if (replica.getAppliedTimestamp() < entry.lastTimestamp()) {
                replica.finishEntry(entry, controlRecords);
            }
        }
        for (ControlRecord record : controlRecords) {
            if (record instanceof ControlRecord.TopologyChanged changed) {
                topologyListener.accept(changed.topology());
            }
        }
    }
}
