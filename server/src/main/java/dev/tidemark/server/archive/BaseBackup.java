package dev.tidemark.server.archive;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.partition.Manifest;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Describes a complete base backup. It is written after the parts that hold the files.
 *
 * @param id starts with the timestamp of {@code state}, and is unique
 * @param state where a replay starts; no checkpoint is older
 * @param checkpoints by partition
 */
public record BaseBackup(String id, ClusterState state, List<ArchivedCheckpoint> checkpoints) {
    /** A checkpoint whose runs are in {@code partCount} objects. */
    public record ArchivedCheckpoint(Manifest manifest, int partCount) {}

    /** The next bytes of a run's file. */
    public record RunData(long runId, Bytes data) {}

    /** Returns the oldest timestamp that can be restored from this backup. */
    public long getTimestamp() {
        return collectTimestamps().last();
    }

    /** Returns the timestamps that the log must continue. */
    NavigableSet<Long> collectTimestamps() {
        NavigableSet<Long> timestamps = new TreeSet<>(List.of(state.lastTimestamp()));
        checkpoints.forEach(checkpoint -> timestamps.add(checkpoint.manifest().timestamp()));
        return timestamps;
    }
}
