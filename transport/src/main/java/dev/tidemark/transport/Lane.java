package dev.tidemark.transport;

/** A class of traffic with its own connection to each peer, so that large messages do not delay small ones. */
public enum Lane {
    /** Raft votes, heartbeats and cluster control. */
    CONTROL,
    /** Log entries between log replicas. */
    REPLICATION,
    /** Commits and selective reads. Its event loops also run the gateway's sessions. */
    INTERACTIVE,
    /** Scans, staged chunks and checkpoints. */
    BULK,
    /** Committed log entries for workers. No commit waits for them, so they must not delay {@link #REPLICATION}. */
    FEED
}
