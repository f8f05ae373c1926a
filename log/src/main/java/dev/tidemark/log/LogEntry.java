package dev.tidemark.log;

import dev.tidemark.core.Bytes;
import java.util.List;

/**
 * The transactions with timestamps in {@code (previousTimestamp, lastTimestamp]}, which is never empty. The first
 * entry of a cluster has a {@code previousTimestamp} of 0.
 *
 * @param control bytes for the state machine and for every follower
 * @param sections bytes for the followers of each partition, in ascending order of partition
 */
public record LogEntry(long previousTimestamp, long lastTimestamp, Bytes control, List<Section> sections) {
    /** The part of an entry that concerns one partition. */
    public record Section(int partition, Bytes data) {}
}
