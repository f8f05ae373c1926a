package dev.tidemark.core;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The cancellation state of one statement. Any thread may cancel; the threads that run the statement poll or wait. */
public final class Cancellation {
    private final Set<CompletableFuture<?>> waiters = ConcurrentHashMap.newKeySet(1);
    private volatile @Nullable SqlError reason;

    public void cancel(SqlError error) {
        reason = error;
        waiters.forEach(waiter -> waiter.completeExceptionally(error.toException()));
    }

    public boolean isCancelled() {
        return reason != null;
    }

    public void throwIfCancelled() {
        SqlError error = reason;
        if (error != null) {
            throw error.toException();
        }
    }

    /** Blocks until {@code future} completes or the statement is cancelled, and rethrows an unchecked failure. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        CompletableFuture<T> waiter = future.copy();
        waiters.add(waiter);
        try {
            throwIfCancelled();
            return waiter.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            waiters.remove(waiter);
        }
    }
}
