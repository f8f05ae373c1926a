package dev.tidemark.gateway.admission;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The permits and the memory of the statements of one session: its transactions, subscriptions, computed values and unsent
 * results. They share one root context, so that they have one position in the pool's queue and never wait for each other. For the
 * session's thread only.
 */
public final class WorkAccount implements AutoCloseable {
    private static final int MIN_CONGESTED_WAITER_COUNT = 64;
    private static final long FIRST_BATCH_BYTES = 2 << 20;

    private final MemoryPool memoryPool;
    private final CapacityPool statementPool;
    private final Supplier<Cancellation> cancellation;
    private final MemoryContext memory;
    private final MemoryContext resultMemory;
    private final MemoryContext sessionMemory;
    private final Runnable waitListener;

    /** The pools of the permits that may be held while the client reads or sends, once for each permit. */
    private final List<CapacityPool> streamingPools = new ArrayList<>(0);

    /** The pool for small statements whose permit the running call holds. A helper thread that waits for memory clears it too. */
    private final AtomicReference<@Nullable CapacityPool> smallStatementPool = new AtomicReference<>();

    /** The pool of any other permit that the running call holds. */
    private @Nullable CapacityPool largeStatementPool;

    /** {@code waitListener} runs before each wait for a permit or for memory. */
    public WorkAccount(
            Admission admission,
            Supplier<Cancellation> cancellation,
            MemoryContext sessionMemory,
            Runnable waitListener) {
        this.sessionMemory = sessionMemory;
        this.waitListener = waitListener;
        this.cancellation = cancellation;
        memoryPool = admission.memory();
        memory = admission
                .memory()
                .openContext(cancellation, admission.getLargeWorkWaitMillis(), this::prepareMemoryWait, sessionMemory);
        resultMemory = memory.createChild();
        statementPool = admission.statements();
        memory.setBypassAllowed(true);
    }

    public MemoryContext getMemory() {
        return memory;
    }

    /** Returns the context of the rows that are computed and that the client has not fetched. */
    public MemoryContext getResultMemory() {
        return resultMemory;
    }

    /** Runs {@code call} with a permit of {@code pool}. A call that must wait for memory returns a permit for small statements first. */
    public <T> T runAdmitted(CapacityPool pool, Supplier<T> call) {
        CapacityPool enclosingPool = largeStatementPool;
        admitCall(pool);
        try {
            return pool.isForSmallStatements() || memoryPool.getWaiterCount() < MIN_CONGESTED_WAITER_COUNT
                    ? call.get()
                    : runAfterMemoryQueue(call);
        } finally {
            if (pool.isForSmallStatements()) {
                releaseSmallStatementPermit();
            } else {
                releaseLargeStatementPermit();
                largeStatementPool = enclosingPool;
            }
        }
    }

    /** Releases the permit of the running call for the duration of {@code wait}, which waits for another session, and then queues for it again. */
    public void runWithoutPermit(Runnable wait) {
        CapacityPool pool = smallStatementPool.get();
        if (pool != null) {
            releaseSmallStatementPermit();
        } else {
            pool = largeStatementPool;
            releaseLargeStatementPermit();
        }
        runQueued(wait);
        if (pool != null) {
            admitCall(pool);
        }
    }

    /** Waits until {@code queue} admits a bulk write of {@code byteCount}. */
    public void admitBulkWrite(BulkQueue queue, long byteCount) {
        if (!queue.tryAdmit(byteCount)) {
            runQueued(() -> queue.awaitAdmission(byteCount, cancellation.get()));
        }
    }

    private void admitCall(CapacityPool pool) {
        acquirePermit(pool);
        if (pool.isForSmallStatements()) {
            smallStatementPool.set(pool);
        } else {
            // A large COPY waits for its client during the call.
            addStreamingPermit(pool);
            largeStatementPool = pool;
        }
    }

    private void releaseLargeStatementPermit() {
        if (largeStatementPool != null) {
            releaseStreamingPermit(largeStatementPool);
            largeStatementPool = null;
        }
    }

    /** Acquires a permit that is held while the client reads, and returns the action that releases it. */
    public Runnable acquireStreamingPermit(CapacityPool pool) {
        acquirePermit(pool);
        addStreamingPermit(pool);
        return () -> releaseStreamingPermit(pool);
    }

    public boolean hasOpenLargeResult() {
        return !streamingPools.isEmpty() || resultMemory.getUsedBytes() > MemoryPool.SMALL_BYTES;
    }

    /** Returns whether another session waits for a permit of a kind that this one holds while it waits for its client. */
    public boolean blocksPermitWaiter() {
        return streamingPools.stream().anyMatch(CapacityPool::hasWaiters);
    }

    /** A statement that started at once would allocate its first batch and then wait with it, as would hundreds more. */
    private <T> T runAfterMemoryQueue(Supplier<T> call) {
        try (MemoryContext firstBatch = memory.createChild()) {
            if (memory.getUsedBytes() <= MemoryPool.SMALL_BYTES) {
                firstBatch.acquireBytes(FIRST_BATCH_BYTES);
            }
            return call.get();
        }
    }

    private void acquirePermit(CapacityPool pool) {
        if (!pool.tryAcquire(1)) {
            runQueued(() -> pool.acquire(1, cancellation.get()));
        }
    }

    private void runQueued(Runnable wait) {
        waitListener.run();
        try (MemoryContext.Suspension _ = memory.suspendInQueue();
                MemoryContext.Suspension _ = sessionMemory.suspendInQueue()) {
            wait.run();
        }
    }

    private void addStreamingPermit(CapacityPool pool) {
        streamingPools.add(pool);
        updateBypass();
    }

    private void releaseStreamingPermit(CapacityPool pool) {
        streamingPools.remove(pool);
        updateBypass();
        pool.release(1);
    }

    /** Scans, large results and streams keep their memory for as long as their client does not read. */
    private void updateBypass() {
        memory.setBypassAllowed(Collections.frequency(streamingPools, statementPool) == streamingPools.size());
    }

    private void prepareMemoryWait() {
        releaseSmallStatementPermit();
        waitListener.run();
    }

    private void releaseSmallStatementPermit() {
        if (smallStatementPool.getAndSet(null) instanceof CapacityPool pool) {
            pool.release(1);
        }
    }

    @Override
    public void close() {
        memory.close();
    }
}
