package dev.tidemark.worker.store;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the merges of a worker over time. A large staged commit makes every partition merge at the same moment, which would
 * take the processors and the disk from the statements that wait for that commit. Any thread may use it.
 */
public final class MergePacer {
    /** The work of merging an entry, counted as bytes in addition to its own. */
    static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Merging this much takes about a twentieth of a second. */
    private static final double BYTES_PER_CORE_SECOND = 32 << 20;

    private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RateLimiter rateLimiter;
    private volatile long suspendedUntilNanos = System.nanoTime();

    public MergePacer(int coreCount) {
        // Without a warm-up period, the limiter would save a second of permits for a burst.
        rateLimiter = RateLimiter.create(BYTES_PER_CORE_SECOND * coreCount, Duration.ofMillis(1));
    }

    /** Lets merges run at full speed for the next second, because layers are accumulating. */
    public void suspend() {
        suspendedUntilNanos = System.nanoTime() + SUSPENSION_NANOS;
    }

    /** Blocks in proportion to {@code byteCount}, the work that the caller has just done. */
    public void pause(int byteCount) {
        if (System.nanoTime() - suspendedUntilNanos >= 0) {
            rateLimiter.acquire(byteCount);
        }
    }
}
