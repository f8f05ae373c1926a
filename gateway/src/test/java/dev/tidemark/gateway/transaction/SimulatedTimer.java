package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs the timeouts of sessions in simulated time, each followed by {@code listener}. */
record SimulatedTimer(SimulatedPlatform platform, Runnable listener) implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        PendingTimeout timeout = new PendingTimeout(this, task, new CompletableFuture<>());
        platform.schedule(unit.toNanos(delay), () -> {
            if (timeout.expiry().complete(true)) {
                assertThatCode(() -> task.run(timeout)).doesNotThrowAnyException();
                listener.run();
            }
        });
        return timeout;
    }

    @Override
    public Set<Timeout> stop() {
        return Set.of();
    }

    private record PendingTimeout(Timer timer, TimerTask task, CompletableFuture<Boolean> expiry) implements Timeout {
        @Override
        public boolean isExpired() {
            return expiry.isDone() && !expiry.isCancelled();
        }

        @Override
        public boolean isCancelled() {
            return expiry.isCancelled();
        }

        @Override
        public boolean cancel() {
            return expiry.cancel(false);
        }
    }
}
