package dev.tidemark.commit.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the sequencer may append another entry. Requests that arrive meanwhile share it. Thread-safe.
 *
 * <p>An idle log takes an entry at once. Between hosts a commit mostly waits for the network, so a second entry may follow at
 * once, and further ones at a fraction of the commit latency. On one host a commit mostly waits for threads, of which each entry
 * wakes dozens, so a second entry follows only a slow one. See journal/single-machine-latency.md.
 */
final class AppendWindow {
    static final int MAX_ENTRY_COUNT = 16;
    static final long MAX_BYTES = 2 << 20;
    static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    static final long SINGLE_HOST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int BASE_ENTRY_COUNT = 2;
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
        int count = entryCount;
        if (count == 0 || (spansHosts && count < BASE_ENTRY_COUNT)) {
            return 0;
        }
        if (count >= BASE_ENTRY_COUNT && (!spansHosts || count >= MAX_ENTRY_COUNT || byteCount >= MAX_BYTES)) {
            return Long.MAX_VALUE;
        }
        long intervalNanos = spansHosts
                ? Math.max(MIN_INTERVAL_NANOS, averageLatencyNanos / ENTRIES_PER_COMMIT_LATENCY)
                : SINGLE_HOST_INTERVAL_NANOS;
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
