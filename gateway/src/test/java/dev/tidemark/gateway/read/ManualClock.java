package dev.tidemark.gateway.read;

import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.Platform;
import java.util.concurrent.CompletableFuture;

/** A platform whose time the test sets. */
final class ManualClock implements Platform {
    volatile long nowNanos;

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void sleep(long nanos, Cancellation cancellation) {
        throw new AssertionError("a call to a worker does not sleep");
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future, Cancellation cancellation) {
        cancellation.await(future);
    }

    @Override
    public long generateRandom() {
        return 0;
    }

    @Override
    public void runInBackground(Runnable task) {
        task.run();
    }
}
