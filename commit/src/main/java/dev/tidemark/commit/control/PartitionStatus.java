package dev.tidemark.commit.control;

/**
 * The progress of one partition replica.
 *
 * @param appliedTimestamp the last timestamp that the replica has applied
 * @param durableTimestamp the timestamp after which the replica needs the log if it restarts now; 0 until it has a
 *     complete checkpoint
 */
public record PartitionStatus(int partition, State state, long appliedTimestamp, long durableTimestamp) {
    /** The phases of a replica, in order. */
    public enum State {
        /** Copying a checkpoint from another replica. */
        COPYING,
        /** Replaying the log, and too far behind to answer reads. */
        CATCHING_UP,
        SERVING
    }

    public boolean isServing() {
        return state == State.SERVING;
    }
}
