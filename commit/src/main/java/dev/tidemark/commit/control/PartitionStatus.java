package dev.tidemark.commit.control;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The progress of one partition replica.
 *
 * @param appliedTimestamp the last timestamp that the replica has applied
 * @param durableTimestamp the timestamp after which the replica needs the log if it restarts now; 0 until it has a
 *     complete checkpoint
 * @param topologyVersion the version of the topology that the worker had acted on, so that only a later one deletes the replica
 * @param copiedBytes while it copies, how much it has received from other replicas since its start
 */
public record PartitionStatus(
        int partition,
        State state,
        long appliedTimestamp,
        long durableTimestamp,
        long topologyVersion,
        long copiedBytes,
        List<StaleCommit> staleCommits) {
    /** A replica that is further behind refuses reads. */
    public static final long MAX_LAG_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** The phases of a replica, in order. */
    public enum State {
        /** Copying a checkpoint from another replica. */
        COPYING,
        /** Replaying the log, and too far behind to answer reads. */
        CATCHING_UP,
        SERVING
    }

    public PartitionStatus(
            int partition, State state, long appliedTimestamp, long durableTimestamp, long topologyVersion) {
        this(partition, state, appliedTimestamp, durableTimestamp, topologyVersion, 0, List.of());
    }

    public boolean isServing() {
        return state == State.SERVING;
    }

    /** Returns this status with the state that it has beside a log that ends at {@code lastTimestamp}. A worker cannot tell its own lag. */
    public PartitionStatus adjustForLag(long lastTimestamp) {
        return isServing() && lastTimestamp - appliedTimestamp > MAX_LAG_MICROS
                ? new PartitionStatus(
                        partition,
                        State.CATCHING_UP,
                        appliedTimestamp,
                        durableTimestamp,
                        topologyVersion,
                        copiedBytes,
                        staleCommits)
                : this;
    }
}
