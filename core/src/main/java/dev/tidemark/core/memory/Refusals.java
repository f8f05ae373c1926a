package dev.tidemark.core.memory;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the errors of a {@link MemoryPool}, and counts those that other work has caused. Any thread may use it. */
final class Refusals {
    /** Other threads may still release some of what a waiter or its session holds. */
    private static final long MIN_STALLED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final long capacityBytes;
    private final AtomicLong refusalCount = new AtomicLong();

    Refusals(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    long getCount() {
        return refusalCount.get();
    }

    SqlException createRefusal(String reason) {
        refusalCount.incrementAndGet();
        return SqlException.createAbort(SqlError.of(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the node is overloaded: other work holds most of its %d MiB for statements"
                                .formatted(capacityBytes >> 20))
                .withDetail(reason)
                .withHint("Retry when fewer large statements, open transactions or unread results hold memory."));
    }

    /**
     * Throws 53200 if {@code waiter} and its own session exceed {@code maxGrantBytes}, so that a retry would fail too. It is overload
     * instead if other sessions keep {@code maxGrantBytes} more than a 64th of the pool below {@code largeLimitBytes}.
     */
    void checkOwnSize(Waiter waiter, long stalledNanos, long maxGrantBytes, long largeLimitBytes) {
        long sessionBytes = waiter.client.sessionMemory.getUsedBytes();
        // A smaller session uses the share of small contexts, or is already deducted from maxGrantBytes.
        long ownBytes =
                waiter.heldBytes + waiter.pendingBytes + (sessionBytes > MemoryPool.SMALL_BYTES ? sessionBytes : 0);
        if (stalledNanos >= MIN_STALLED_NANOS
                && ownBytes > Math.max(maxGrantBytes, largeLimitBytes - capacityBytes / 64)) {
            throw createOutOfMemory(largeLimitBytes);
        }
    }

    static SqlException createOutOfMemory(long limitBytes) {
        return SqlException.createAbort(SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                .withDetail("The statement or its transaction needs more than " + (limitBytes >> 20) + " MiB.")
                .withHint("Select or write fewer rows, or compute smaller values."));
    }
}
