package dev.tidemark.workload.fault;

import java.util.concurrent.TimeUnit;

/** Measures the intervals in which no session received a commit. Thread-safe. */
public final class StallMonitor {
    private long lastCommitNanos;
    private long commitCount;
    private long windowStallNanos;
    private long longestStallNanos;

    /** Records that a write was acknowledged. */
    public synchronized void recordCommit() {
        long nowNanos = System.nanoTime();
        recordStall(nowNanos);
        lastCommitNanos = nowNanos;
        commitCount++;
    }

    public synchronized long getLongestStallMillis() {
        return TimeUnit.NANOSECONDS.toMillis(longestStallNanos);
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
