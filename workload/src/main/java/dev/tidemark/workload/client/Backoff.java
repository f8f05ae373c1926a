package dev.tidemark.workload.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Exponential backoff with jitter and an overall timeout, for one request. */
public final class Backoff {
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final long deadlineNanos;
    private long delayNanos = TimeUnit.MILLISECONDS.toNanos(1);

    public Backoff(Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Sleeps before the next attempt. Returns false, without sleeping, once the timeout has elapsed. */
    public boolean awaitNextAttempt() {
        if (System.nanoTime() - deadlineNanos >= 0) {
            return false;
        }
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(delayNanos / 2, delayNanos));
        delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
        return true;
    }
}
