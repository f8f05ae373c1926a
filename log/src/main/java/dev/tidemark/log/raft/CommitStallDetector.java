package dev.tidemark.log.raft;

import java.time.Duration;

/** Detects a leader whose proposals do not commit. One thread records samples, and any thread may read. */
final class CommitStallDetector {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private long appliedIndex;
    private long progressNanos;
    private boolean isWaiting;
    private volatile boolean isStalled;

    void recordSample(long nowNanos, long newAppliedIndex, boolean hasProposals) {
        if (!isWaiting || !hasProposals || newAppliedIndex != appliedIndex) {
            progressNanos = nowNanos;
        }
        isWaiting = hasProposals;
        appliedIndex = newAppliedIndex;
        isStalled = nowNanos - progressNanos >= TIMEOUT.toNanos();
    }

    boolean isStalled() {
        return isStalled;
    }
}
