package dev.tidemark.core.memory;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the errors of a {@link MemoryPool}, and counts those that other work has caused. Any thread may use it. */
final class Refusals {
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

    static SqlException createOutOfMemory(long limitBytes) {
        return SqlException.createAbort(SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                .withDetail("The statement or its transaction needs more than " + (limitBytes >> 20) + " MiB.")
                .withHint("Select or write fewer rows, or compute smaller values."));
    }
}
