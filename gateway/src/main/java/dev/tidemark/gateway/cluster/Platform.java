package dev.tidemark.gateway.cluster;

import dev.tidemark.core.Cancellation;
import dev.tidemark.transport.Empty;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Time, randomness and background work. The coordinator has no other source of them, so a simulation can replay it. */
public interface Platform {
    Platform SYSTEM = new Platform() {
        @Override
        public void awaitCompletion(CompletableFuture<?> future, Cancellation cancellation) {
            cancellation.await(future);
        }

        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public void sleep(long nanos, Cancellation cancellation) {
            cancellation.await(
                    new CompletableFuture<Empty>().completeOnTimeout(Empty.INSTANCE, nanos, TimeUnit.NANOSECONDS));
        }

        @Override
        public long generateRandom() {
            return ThreadLocalRandom.current().nextLong();
        }

        @Override
        public void runInBackground(Runnable task) {
            Thread.startVirtualThread(task);
        }
    };

    /** Returns the time of a monotonic clock. */
    long getNanos();

    void sleep(long nanos, Cancellation cancellation);

    /** Waits for {@code future}, which another statement completes. */
    void awaitCompletion(CompletableFuture<?> future, Cancellation cancellation);

    long generateRandom();

    void runInBackground(Runnable task);
}
