package dev.tidemark.transport;

/** A class of traffic with its own connection to each peer, so that large messages do not delay small ones. */
public enum Lane {
    /** Raft votes, heartbeats and cluster control. */
    CONTROL,
    /** Log entries, between log replicas and to workers. */
    REPLICATION,
    /** Commits and selective reads. */
    INTERACTIVE,
    /** Scans, staged chunks and checkpoints. */
    BULK
}
