package dev.tidemark.gateway.cluster;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.TransportException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Paces the retries of one operation while part of the cluster is unavailable, and ends them after a limit. */
public final class RetryPolicy {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Platform platform;
    private final Cancellation cancellation;
    private final long startNanos;
    private long delayNanos = TimeUnit.MICROSECONDS.toNanos(500);

    public RetryPolicy(Platform platform, Cancellation cancellation) {
        this.platform = platform;
        this.cancellation = cancellation;
        startNanos = platform.getNanos();
    }

    /** Returns the result of {@code call}, which must be safe to repeat, as soon as an attempt reaches its handler. */
    public <T> T repeatUntilAnswered(Supplier<CompletableFuture<T>> call) {
        while (true) {
            try {
                return cancellation.await(call.get());
            } catch (TransportException e) {
                waitBeforeRetry(e);
            }
        }
    }

    public void waitBeforeRetry(RuntimeException failure) {
        waitBeforeRetry(String.valueOf(failure.getMessage()));
    }

    /** Waits, or throws 57P03 with {@code reason} if the operation has been retried for too long. */
    public void waitBeforeRetry(String reason) {
        if (platform.getNanos() - startNanos > TIMEOUT_NANOS) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the cluster is unavailable: " + reason);
        }
        platform.sleep(delayNanos, cancellation);
        delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    }
}
