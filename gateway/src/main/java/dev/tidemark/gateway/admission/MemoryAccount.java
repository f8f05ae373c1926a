package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import java.util.concurrent.atomic.AtomicLong;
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
    private final AtomicLong gatewayTransactionBytes;
    private Supplier<Cancellation> cancellation = () -> NEVER_CANCELLED;
    private long usedBytes;
    private long reservedBytes;
    /** The part of {@link #usedBytes} that evaluated statements keep until their transaction ends. */
    private long transactionBytes;

    public MemoryAccount(Admission admission) {
        context = admission.memory().openContext(() -> cancellation.get(), admission.maxWaitMillis());
        context.addBytes(SESSION_BYTES);
        maxInputBytes = admission.memory().getCapacityBytes() / 16 * 5 + MemoryPool.SMALL_BYTES;
        gatewayTransactionBytes = admission.transactionInputBytes();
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

    /** Throws 53000 if, with {@code bytes} more, the gateway's large transactions would keep over twice the limit of one session. */
    public void checkTransactionBytes(long bytes) {
        long growthBytes = computeSharedChangeBytes(transactionBytes + bytes);
        if (growthBytes > 0 && gatewayTransactionBytes.get() + growthBytes > 2 * maxInputBytes) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the gateway is overloaded: the statements and parameters of open transactions exceed their limit of %d bytes"
                            .formatted(2 * maxInputBytes));
        }
    }

    /** As {@link #restoreBytes}, for a statement that its transaction keeps. */
    public void addTransactionBytes(long bytes) {
        restoreBytes(bytes);
        setTransactionBytes(transactionBytes + bytes);
    }

    public void releaseTransactionBytes(long bytes) {
        releaseBytes(bytes);
        setTransactionBytes(transactionBytes - bytes);
    }

    private void setTransactionBytes(long bytes) {
        long changeBytes = computeSharedChangeBytes(bytes);
        transactionBytes = bytes;
        if (changeBytes != 0) {
            gatewayTransactionBytes.addAndGet(changeBytes);
        }
    }

    /** Returns how {@code newBytes} as {@link #transactionBytes} change the gateway's total, which omits small transactions. */
    private long computeSharedChangeBytes(long newBytes) {
        return (newBytes > MemoryPool.SMALL_BYTES ? newBytes : 0)
                - (transactionBytes > MemoryPool.SMALL_BYTES ? transactionBytes : 0);
    }

    /** Ends the account. */
    public void releaseAll() {
        setTransactionBytes(0);
        context.close();
    }
}
