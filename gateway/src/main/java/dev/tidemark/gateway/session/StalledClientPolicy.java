package dev.tidemark.gateway.session;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.wire.FrontendConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a client that does not read keep its memory and permits until other statements need them, and then ends its session.
 * Cancelling its statement would not do, because the unsent output stays until the connection closes.
 */
record StalledClientPolicy(WorkAccount work, SessionActivity activity) implements FrontendConnection.OutputWaiter {
    /** Shorter than the timeout of the statements that wait. */
    private static final long STALL_TIMEOUT_MILLIS = 3_000;

    private static final long POLL_INTERVAL_MILLIS = 250;

    @Override
    public void awaitOutput(CompletableFuture<Boolean> sent, long unsentBytes, Cancellation cancellation) {
        try (MemoryContext output = work.getMemory().createChild()) {
            output.addBytes(unsentBytes);
            if (!isSentWithin(sent, STALL_TIMEOUT_MILLIS, cancellation)) {
                output.runStalled(blocksMemoryWaiter -> {
                    while (!blocksMemoryWaiter.getAsBoolean() && !work.blocksPermitWaiter()) {
                        if (isSentWithin(sent, POLL_INTERVAL_MILLIS, cancellation)) {
                            return;
                        }
                    }
                    activity.terminate(SqlError.of(
                            SqlState.INSUFFICIENT_RESOURCES,
                            "terminating connection because the client has not read its results for %d ms, and other statements wait for their resources"
                                    .formatted(STALL_TIMEOUT_MILLIS)));
                    cancellation.await(sent);
                });
            }
        }
    }

    @Override
    public long checkIdleClient(long idleMillis) {
        if (idleMillis >= STALL_TIMEOUT_MILLIS && work.blocksPermitWaiter()) {
            activity.terminate(SqlError.of(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "terminating connection because the client has left a cursor, portal or COPY idle for %d ms, and other statements wait for its resources"
                            .formatted(idleMillis)));
            activity.checkNotTerminated();
        }
        return work.hasStreamingPermit() ? POLL_INTERVAL_MILLIS : 0;
    }

    private static boolean isSentWithin(CompletableFuture<Boolean> sent, long waitMillis, Cancellation cancellation) {
        CompletableFuture<Boolean> timer =
                new CompletableFuture<Boolean>().completeOnTimeout(false, waitMillis, TimeUnit.MILLISECONDS);
        try {
            // Unlike a dependent stage, anyOf detaches from the future that it outlives.
            cancellation.await(CompletableFuture.anyOf(sent, timer));
        } finally {
            timer.complete(false);
        }
        return sent.isDone();
    }
}
