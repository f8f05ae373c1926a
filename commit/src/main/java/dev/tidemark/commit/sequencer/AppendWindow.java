package dev.tidemark.commit.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the sequencer may append another entry. Requests that arrive meanwhile share it. Thread-safe.
 *
 * <p>Two entries may always be in flight. Between hosts a commit mostly waits for the network, so further entries may follow
 * at a fraction of the commit latency. On one host they would only be smaller, and cost more CPU.
 */
final class AppendWindow {
    static final int MAX_ENTRY_COUNT = 16;
    static final long MAX_BYTES = 2 << 20;
    static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int UNPACED_ENTRY_COUNT = 2;
    private static final int ENTRIES_PER_COMMIT_LATENCY = 5;
    private static final int SMOOTHING_FACTOR = 16;

    private volatile int entryCount;
    private volatile long byteCount;
    private volatile long lastAppendNanos;
    private volatile long averageLatencyNanos;
    private volatile boolean spansHosts;

    /** Sets whether the log's replicas are on more than one host. */
    void setSpansHosts(boolean spansHosts) {
        this.spansHosts = spansHosts;
    }

    /** Returns the time until an entry may be appended: 0 for now, or {@link Long#MAX_VALUE} for after a commit. */
    long getDelayNanos(long nowNanos) {
        if (entryCount < UNPACED_ENTRY_COUNT) {
            return 0;
        }
        if (!spansHosts || entryCount >= MAX_ENTRY_COUNT || byteCount >= MAX_BYTES) {
            return Long.MAX_VALUE;
        }
        long intervalNanos = Math.max(MIN_INTERVAL_NANOS, averageLatencyNanos / ENTRIES_PER_COMMIT_LATENCY);
        return Math.max(0, lastAppendNanos + intervalNanos - nowNanos);
    }

    synchronized void recordAppend(long sizeBytes, long nowNanos) {
        entryCount++;
        byteCount += sizeBytes;
        lastAppendNanos = nowNanos;
    }

    synchronized void recordCompletion(long sizeBytes, long latencyNanos) {
        entryCount--;
        byteCount -= sizeBytes;
        averageLatencyNanos += (latencyNanos - averageLatencyNanos) / SMOOTHING_FACTOR;
    }
}
