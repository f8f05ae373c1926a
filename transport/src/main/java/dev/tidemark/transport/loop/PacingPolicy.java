package dev.tidemark.transport.loop;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a loop pauses before its next poll. A busy loop that polls for each event is woken by every sender, often on the
 * sender's processor, and writes one packet for each message. At a fixed interval it needs fewer wake-ups and packets, which lowers
 * the p99 near the capacity; see journal/peak-mix-profile.md. Only the loop's thread may use it.
 */
final class PacingPolicy {
    static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Fewer sessions that keep a loop busy send their requests back to back, and each pause would lower their rate. */
    static final int MIN_SESSION_COUNT = 100;

    /** The period over which the sessions' share of the time is measured. */
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Sessions and their writes are about two thirds of a loop's work, so at this share it sleeps for half of the time. */
    private static final int MIN_SESSION_TIME_PERCENT = 33;

    /** A shorter pause would cost a wake-up and save none. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private long periodStartNanos;
    private long periodSessionNanos;
    private long nextPollNanos;
    private boolean isBusy;

    PacingPolicy(long nowNanos) {
        periodStartNanos = nowNanos;
        nextPollNanos = nowNanos;
    }

    /** Adds the elapsed time of the sessions of one turn, which includes their waits for a processor. */
    void recordSessionTime(long nanos) {
        periodSessionNanos += nanos;
    }

    /** Returns the pause before the poll that the loop is about to make, or 0. */
    long schedulePoll(long nowNanos, int sessionCount) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos >= PERIOD_NANOS) {
            isBusy = 100 * periodSessionNanos >= MIN_SESSION_TIME_PERCENT * periodNanos;
            periodStartNanos = nowNanos;
            periodSessionNanos = 0;
        }
        long remainingNanos = nextPollNanos - nowNanos;
        long pauseNanos =
                isBusy && sessionCount >= MIN_SESSION_COUNT && remainingNanos >= MIN_PAUSE_NANOS ? remainingNanos : 0;
        nextPollNanos = nowNanos + pauseNanos + POLL_INTERVAL_NANOS;
        return pauseNanos;
    }
}
