package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import java.util.function.Supplier;

/**
 * The memory of one session outside its {@link WorkAccount}: the connection, large messages, queued statements, prepared statements,
 * portals and cursors. It keeps some slack, so that a steady session touches no shared state. For one
 * thread at a time.
 */
public final class MemoryAccount {
    /** A smaller message is not counted while it arrives, because the connection's input queue bounds it. */
    public static final int BLOCK_BYTES = 64 << 10;

    /** The thread, the channel and the settings of an idle session. */
    public static final int SESSION_BYTES = 8 << 10;

    private static final int STEP_BYTES = 4 << 10;
    private static final int MAX_SLACK_BYTES = 16 << 10;
    private static final Cancellation NEVER_CANCELLED = new Cancellation();

    private final MemoryContext context;
    private final long maxInputBytes;
    private Supplier<Cancellation> cancellation = () -> NEVER_CANCELLED;
    private long usedBytes;
    private long reservedBytes;

    public MemoryAccount(Admission admission) {
        context = admission.memory().openContext(() -> cancellation.get(), admission.maxWaitMillis());
        context.addBytes(SESSION_BYTES);
        maxInputBytes = admission.memory().getCapacityBytes() / 16 * 5 + MemoryPool.SMALL_BYTES;
    }

    /** Sets what ends a wait for memory. {@code supplier} is called only if the account waits, and then repeatedly. */
    public void setCancellation(Supplier<Cancellation> supplier) {
        cancellation = supplier;
    }

    /** Returns the context for memory that does not count toward the session's limit on input. */
    public MemoryContext getContext() {
        return context;
    }

    /** Throws 53000 if the gateway has no memory to spare, or 54000 if the session's input would exceed its limit. */
    public void reserveBytes(long bytes) {
        long missingBytes = usedBytes + bytes - reservedBytes;
        if (missingBytes > 0) {
            if (usedBytes + bytes > maxInputBytes) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the session's messages, queued statements, prepared statements and portals exceed its limit of %d bytes"
                                .formatted(maxInputBytes));
            }
            long stepBytes = Math.max(STEP_BYTES, missingBytes);
            context.acquireBytes(stepBytes);
            reservedBytes += stepBytes;
        }
        usedBytes += bytes;
    }

    public void releaseBytes(long bytes) {
        usedBytes -= bytes;
        long excessBytes = reservedBytes - usedBytes - MAX_SLACK_BYTES;
        if (excessBytes > STEP_BYTES) {
            context.addBytes(-excessBytes);
            reservedBytes -= excessBytes;
        }
    }

    /** Counts bytes that were released and are retained again. It never fails; the next reservation covers them. */
    public void restoreBytes(long bytes) {
        usedBytes += bytes;
    }

    /** Ends the account. */
    public void releaseAll() {
        context.close();
    }
}
