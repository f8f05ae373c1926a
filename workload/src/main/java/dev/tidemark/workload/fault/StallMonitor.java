package dev.tidemark.workload.fault;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Measures the intervals in which no session received a commit. Thread-safe. */
public final class StallMonitor {
    /** An interval without a commit counts as an outage from this length on. */
    private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long lastCommitNanos;
    private long servingNanos;
    private long commitCount;
    private long windowStallNanos;
    private long longestStallNanos;

    /** Records that a write was acknowledged. */
    public synchronized void recordCommit() {
        long nowNanos = System.nanoTime();
        recordStall(nowNanos);
        servingNanos += commitCount == 0 ? 0 : Math.min(nowNanos - lastCommitNanos, MIN_OUTAGE_NANOS);
        lastCommitNanos = nowNanos;
        commitCount++;
    }

    public synchronized long getLongestStallMillis() {
        return TimeUnit.NANOSECONDS.toMillis(longestStallNanos);
    }

    /** Returns a clock that stops during outages, as the retentions of the cluster do. */
    public synchronized Duration getServingTime() {
        return Duration.ofNanos(servingNanos);
    }

    synchronized long getCommitCount() {
        return commitCount;
    }

    /** Returns the longest stall since the previous call, including one that has not ended. */
    synchronized long takeWindowStallMillis() {
        recordStall(System.nanoTime());
        long stallMillis = TimeUnit.NANOSECONDS.toMillis(windowStallNanos);
        windowStallNanos = 0;
        return stallMillis;
    }

    private void recordStall(long nowNanos) {
        if (commitCount > 0) {
            windowStallNanos = Math.max(windowStallNanos, nowNanos - lastCommitNanos);
            longestStallNanos = Math.max(longestStallNanos, windowStallNanos);
        }
    }
}
