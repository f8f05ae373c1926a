package dev.tidemark.log.rejoin;

import dev.tidemark.core.FailStop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The thread of a {@link RejoinGate}. Tasks that arrive after {@link #close} are discarded. */
public final class RejoinDriver implements AutoCloseable {
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("log-rejoin").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    /** Only the executor uses this. */
    private boolean isRunningRounds;

    public Executor getExecutor() {
        return executor;
    }

    /** Runs the rounds of {@code gate} until it needs no more, unless they are running. */
    public void startRounds(RejoinGate gate) {
        executor.execute(() -> {
            if (!isRunningRounds) {
                isRunningRounds = true;
                runRound(gate);
            }
        });
    }

    /** Waits for the running task, which may be starting Raft. */
    @Override
    public void close() {
        executor.close();
    }

    private void runRound(RejoinGate gate) {
        CompletableFuture.completedFuture(gate)
                .thenCompose(RejoinGate::runRound)
                .whenComplete((needsRound, failure) -> {
                    if (failure != null) {
                        FailStop.halt("the rejoin gate failed", failure);
                    } else if (needsRound) {
                        executor.schedule(
                                () -> runRound(gate), RejoinGate.ROUND_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    } else {
                        isRunningRounds = false;
                    }
                });
    }
}
