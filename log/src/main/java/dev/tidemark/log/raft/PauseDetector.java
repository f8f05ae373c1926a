package dev.tidemark.log.raft;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long this process has just failed to run, because of a collection, an overloaded machine or a suspended
 * VM. That time says nothing about the peers, whose messages may be waiting, so the Raft timeouts do not count it. One
 * thread records ticks, and any thread may read.
 */
final class PauseDetector {
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** How long a pause counts after its end, which is the time that the waiting messages get. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private volatile @Nullable Tick lastTick;

    private record Tick(long timeNanos, long pauseNanos, long pauseEndNanos) {}

    /** The owner calls this much more often than {@link #MIN_PAUSE_NANOS}. */
    void recordTick(long nowNanos) {
        Tick previous = lastTick;
        if (previous == null) {
            lastTick = new Tick(nowNanos, 0, nowNanos);
        } else if (getGapNanos(previous, nowNanos) > getEndedPauseNanos(previous, nowNanos)) {
            lastTick = new Tick(nowNanos, getGapNanos(previous, nowNanos), nowNanos);
        } else {
            lastTick = new Tick(nowNanos, previous.pauseNanos(), previous.pauseEndNanos());
        }
    }

    /** Includes a pause that no tick has ended yet, since the reader may wake up first. */
    int getPauseMillis(long nowNanos) {
        Tick tick = lastTick;
        return tick == null
                ? 0
                : (int) TimeUnit.NANOSECONDS.toMillis(
                        Math.max(getGapNanos(tick, nowNanos), getEndedPauseNanos(tick, nowNanos)));
    }

    private static long getGapNanos(Tick tick, long nowNanos) {
        long gapNanos = nowNanos - tick.timeNanos();
        return gapNanos < MIN_PAUSE_NANOS ? 0 : Math.min(gapNanos, MAX_PAUSE_NANOS);
    }

    private static long getEndedPauseNanos(Tick tick, long nowNanos) {
        return nowNanos - tick.pauseEndNanos() < GRACE_NANOS ? tick.pauseNanos() : 0;
    }
}
