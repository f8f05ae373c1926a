package dev.tidemark.gateway.session;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.admission.WorkAccount;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.wire.FrontendConnection;
import dev.tidemark.gateway.wire.MessageReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Lets a client that does not read, fetch or complete its request keep its memory and permits until other statements need them, and then ends its session.
 * Cancelling its statement would not do, because the unsent output stays until the connection closes.
 */
record StalledClientPolicy(WorkAccount work, MemoryContext inputMemory, MessageReader reader, SessionActivity activity)
        implements FrontendConnection.OutputWaiter {
    /** Shorter than the timeout of the statements that wait. */
    private static final long STALL_TIMEOUT_MILLIS = 3_000;

    private static final long POLL_INTERVAL_MILLIS = 250;

    @Override
    public void awaitOutput(CompletableFuture<Boolean> sent, long unsentBytes, Cancellation cancellation) {
        try (MemoryContext output = work.getMemory().createChild()) {
            output.addBytes(unsentBytes);
            if (!isSentWithin(sent, STALL_TIMEOUT_MILLIS, cancellation)) {
                waitWhileStalled(waitMillis -> isSentWithin(sent, waitMillis, cancellation), "read its results");
                cancellation.await(sent);
            }
        }
    }

    @Override
    public void awaitInput(LongPredicate isReceivedWithin) {
        boolean isInRequest = !activity.getPhase().isIdle() || reader.isReceivingLargeMessage();
        boolean mayBlockOthers = isInRequest || work.hasOpenLargeResult();
        boolean isReceived;
        try (MemoryContext.Suspension _ = work.getMemory().suspendForClient(mayBlockOthers);
                MemoryContext.Suspension _ = inputMemory.suspendForClient(mayBlockOthers)) {
            isReceived = isReceivedWithin.test(mayBlockOthers ? STALL_TIMEOUT_MILLIS : FrontendConnection.NO_TIMEOUT);
        }
        if (!isReceived) {
            waitWhileStalled(isReceivedWithin, isInRequest ? "continued its request" : "fetched from its open cursor");
            activity.checkNotTerminated();
        }
    }

    /** Returns once {@code isResumedWithin} does, or terminates the session when it blocks another statement. */
    private void waitWhileStalled(LongPredicate isResumedWithin, String expectedAction) {
        work.getMemory()
                .runStalled(workBlocksWaiter -> inputMemory.runStalled(inputBlocksWaiter -> {
                    while (!workBlocksWaiter.getAsBoolean()
                            && !inputBlocksWaiter.getAsBoolean()
                            && !work.blocksPermitWaiter()) {
                        if (isResumedWithin.test(POLL_INTERVAL_MILLIS)) {
                            return;
                        }
                    }
                    activity.terminate(SqlError.of(
                            SqlState.INSUFFICIENT_RESOURCES,
                            "terminating connection because the client has not %s for %d ms, and other statements wait for its resources"
                                    .formatted(expectedAction, STALL_TIMEOUT_MILLIS)));
                }));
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
