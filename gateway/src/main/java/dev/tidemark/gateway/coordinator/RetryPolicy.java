package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.Empty;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Paces the retries of one operation while part of the cluster is unavailable, and ends them after a limit. */
final class RetryPolicy {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Cancellation cancellation;
    private final long startNanos = System.nanoTime();
    private long delayNanos = TimeUnit.MICROSECONDS.toNanos(500);

    RetryPolicy(Cancellation cancellation) {
        this.cancellation = cancellation;
    }

    void waitBeforeRetry(RuntimeException failure) {
        waitBeforeRetry(String.valueOf(failure.getMessage()));
    }

    /** Waits, or throws 57P03 with {@code reason} if the operation has been retried for too long. */
    void waitBeforeRetry(String reason) {
        if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the cluster is unavailable: " + reason);
        }
        sleep(delayNanos, cancellation);
        delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    }

    static void sleep(long nanos, Cancellation cancellation) {
        cancellation.await(
                new CompletableFuture<Empty>().completeOnTimeout(Empty.INSTANCE, nanos, TimeUnit.NANOSECONDS));
    }
}
