package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;

/**
 * The bytes of client input that one session retains: large messages, queued statements, prepared statements and portals.
 * Up to an allowance they touch no shared state; the excess comes from the gateway's pool. For one thread at a time.
 */
public final class MemoryAccount {
    /** The size of one unit of the pool. */
    public static final int BLOCK_BYTES = 64 << 10;

    private static final long ALLOWANCE_BYTES = 4L * BLOCK_BYTES;

    private final CapacityPool pool;
    private long usedBytes;
    private int blockCount;

    public MemoryAccount(CapacityPool pool) {
        this.pool = pool;
    }

    /** Throws 53000 if the gateway has no memory to spare, or 54000 if the session alone would take half of the pool. */
    public void reserveBytes(long bytes) {
        int requiredBlockCount = countBlocks(usedBytes + bytes);
        if (requiredBlockCount > blockCount) {
            if (requiredBlockCount > pool.getCapacity() / 2) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the session's messages, queued statements, prepared statements and portals exceed its limit of %d bytes"
                                .formatted((long) pool.getCapacity() / 2 * BLOCK_BYTES));
            }
            pool.acquire(requiredBlockCount - blockCount, new Cancellation());
            blockCount = requiredBlockCount;
        }
        usedBytes += bytes;
    }

    public void releaseBytes(long bytes) {
        usedBytes -= bytes;
        int requiredBlockCount = countBlocks(usedBytes);
        if (requiredBlockCount < blockCount) {
            pool.release(blockCount - requiredBlockCount);
            blockCount = requiredBlockCount;
        }
    }

    /** Counts bytes that were released and are retained again. It never fails; the next reservation covers them. */
    public void restoreBytes(long bytes) {
        usedBytes += bytes;
    }

    public void releaseAll() {
        releaseBytes(usedBytes);
    }

    private static int countBlocks(long bytes) {
        return Math.toIntExact(Math.ceilDiv(Math.max(0, bytes - ALLOWANCE_BYTES), BLOCK_BYTES));
    }
}
