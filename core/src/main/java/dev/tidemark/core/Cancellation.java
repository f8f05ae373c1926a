package dev.tidemark.core;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The cancellation state of one statement at a time. Any thread may cancel; the threads that run the statement poll or wait. */
public final class Cancellation {
    /** Operators poll once per row, so this is the cost of passing a row through an operator. */
    private static final int STEPS_PER_POLL = 4;

    /** Usually only one thread waits, and it need not update a set. */
    private final AtomicReference<@Nullable CompletableFuture<?>> firstWaiter = new AtomicReference<>();

    private final Set<CompletableFuture<?>> otherWaiters = ConcurrentHashMap.newKeySet(1);
    private final AtomicReference<@Nullable SqlError> reason = new AtomicReference<>();
    private final @Nullable WorkBudget budget;

    public Cancellation() {
        budget = null;
    }

    /** Creates the state of a statement that runs on one thread, and also ends when its polls have used up {@code budget}. */
    public Cancellation(WorkBudget budget) {
        this.budget = budget;
    }

    public void cancel(SqlError error) {
        reason.set(error);
        abortWaiter(firstWaiter.get());
        otherWaiters.forEach(this::abortWaiter);
    }

    /** The statement can end during {@link #cancel}, and a waiter from after the reset belongs to the next one. */
    private void abortWaiter(@Nullable CompletableFuture<?> waiter) {
        if (waiter != null && reason.get() instanceof SqlError current) {
            waiter.completeExceptionally(SqlException.createAbort(current));
        }
    }

    /** Ends the cancellation, for the next statement of a session. Cursors and dataflows of earlier ones can then continue. */
    public void reset() {
        reason.set(null);
    }

    /** As {@link #reset}, but only if the cancellation has the reason {@code expected}. */
    public void resetReason(SqlError expected) {
        reason.compareAndSet(expected, null);
    }

    public boolean isCancelled() {
        return reason.get() != null;
    }

    public void throwIfCancelled() {
        SqlError error = reason.get();
        if (error != null) {
            throw SqlException.createAbort(error);
        }
        if (budget != null) {
            budget.chargeSteps(STEPS_PER_POLL);
        }
    }

    /** Blocks until {@code future} completes or the statement is cancelled, and rethrows an unchecked failure. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        CompletableFuture<T> waiter = future.copy();
        boolean isFirst = firstWaiter.compareAndSet(null, waiter);
        if (!isFirst) {
            otherWaiters.add(waiter);
        }
        try {
            throwIfCancelled();
            return waiter.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            if (isFirst) {
                firstWaiter.set(null);
            } else {
                otherWaiters.remove(waiter);
            }
        }
    }
}
