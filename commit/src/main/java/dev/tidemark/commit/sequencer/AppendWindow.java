package dev.tidemark.commit.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the sequencer may append another entry. Requests that arrive meanwhile share it. Thread-safe.
 *
 * <p>Two entries may always be in flight. Between hosts a commit mostly waits for the network, so further entries may follow
 * at a fraction of the commit latency. On one host they follow at once while commits are fast. Slow commits there mean busy
 * processors, and more entries would only cost more CPU time. See journal/write-path.md.
 *
 * <p>Each entry wakes every worker, and costs most gateways a packet. With many workers and requests, an entry that is not full
 * therefore keeps a minimum distance from one that is in flight. See journal/overload.md.
 */
final class AppendWindow {
    static final int MAX_ENTRY_COUNT = 16;
    static final int MAX_LOCAL_ENTRY_COUNT = 8;
    static final long MAX_LOCAL_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    static final long MIN_WINDOW_BYTES = 2 << 20;
    static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    static final long MANY_WORKERS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final int MIN_MANY_WORKER_COUNT = 6;

    /** Fewer sessions that write back to back would lose a fifth of their rate. */
    static final int MIN_MANY_REQUEST_COUNT = 6;

    private static final int UNPACED_ENTRY_COUNT = 2;
    private static final int ENTRIES_PER_COMMIT_LATENCY = 5;
    private static final int SMOOTHING_FACTOR = 16;

    /** Each commit that is slower than {@link #minLatencyNanos} raises that by this fraction. */
    private static final int MIN_LATENCY_INCREASE_DIVISOR = 256;

    private volatile int entryCount;
    private volatile long byteCount;
    private volatile long windowBytes = MIN_WINDOW_BYTES;
    private volatile long lastAppendNanos;
    private volatile long averageLatencyNanos;
    private volatile boolean spansHosts;
    private volatile boolean hasManyWorkers;
    private volatile boolean hasManyRequests;
    private long averageByteCount;

    /** About the shortest recent commit latency. Unlike the average, it does not grow with the queue that the window allows. */
    private long minLatencyNanos = TimeUnit.SECONDS.toNanos(1);

    /** Sets whether the log's replicas are on more than one host. */
    void setSpansHosts(boolean spansHosts) {
        this.spansHosts = spansHosts;
    }

    void setWorkerCount(int workerCount) {
        hasManyWorkers = workerCount >= MIN_MANY_WORKER_COUNT;
    }

    /** Call it only with an append, because a thread that waits for the next one would not notice a longer delay. */
    void setUnansweredCount(int requestCount) {
        hasManyRequests = requestCount >= MIN_MANY_REQUEST_COUNT;
    }

    /** As {@link #getDelayNanos}, for an entry that further requests could still share. */
    long getOpenEntryDelayNanos(long nowNanos) {
        long delayNanos = getDelayNanos(nowNanos);
        return hasManyWorkers && hasManyRequests && entryCount > 0
                ? Math.max(delayNanos, lastAppendNanos + MANY_WORKERS_INTERVAL_NANOS - nowNanos)
                : delayNanos;
    }

    /** Returns the time until an entry may be appended: 0 for now, or {@link Long#MAX_VALUE} for after a commit. */
    long getDelayNanos(long nowNanos) {
        if (entryCount < UNPACED_ENTRY_COUNT) {
            return 0;
        }
        if (entryCount >= (spansHosts ? MAX_ENTRY_COUNT : MAX_LOCAL_ENTRY_COUNT) || byteCount >= windowBytes) {
            return Long.MAX_VALUE;
        }
        if (!spansHosts) {
            return averageLatencyNanos < MAX_LOCAL_LATENCY_NANOS ? 0 : Long.MAX_VALUE;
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
        averageByteCount += (byteCount - averageByteCount) / SMOOTHING_FACTOR;
        entryCount--;
        byteCount -= sizeBytes;
        averageLatencyNanos += (latencyNanos - averageLatencyNanos) / SMOOTHING_FACTOR;
        minLatencyNanos = Math.min(latencyNanos, minLatencyNanos + minLatencyNanos / MIN_LATENCY_INCREASE_DIVISOR + 1);
        // By Little's law, this is the rate in bytes per nanosecond. The window holds two commit latencies of it.
        double byteRate = (double) averageByteCount / Math.max(1, Math.max(minLatencyNanos, averageLatencyNanos));
        windowBytes = Math.max(MIN_WINDOW_BYTES, (long) (2 * byteRate * minLatencyNanos));
    }
}
