package dev.tidemark.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * Detects a leader whose disk is much slower than its followers' disks. The followers commit without it, so nothing else
 * notices until its unwritten entries fill their memory limit and it has to refuse every append. Not thread-safe.
 */
final class DiskLagDetector {
    static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long sampledIndex;
    private long sampleNanos;

    /** Returns whether an entry that was applied more than {@link #MAX_LAG_NANOS} ago is still not on the local disk. */
    boolean detectLag(long nowNanos, long appliedIndex, long durableIndex) {
        boolean isBehind = durableIndex < sampledIndex;
        if (isBehind && nowNanos - sampleNanos <= MAX_LAG_NANOS) {
            return false;
        }
        sampledIndex = appliedIndex;
        sampleNanos = nowNanos;
        return isBehind;
    }
}
