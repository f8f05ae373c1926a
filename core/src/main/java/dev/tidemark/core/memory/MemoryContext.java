package dev.tidemark.core.memory;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one piece of work holds. A root context belongs to a session or a background task, and a child to a
 * part of it with a shorter life. Closing a context releases its bytes and those of its children, and turns later changes into
 * no-ops. Any thread may use it.
 */
public final class MemoryContext implements AutoCloseable {
    /** Counts nothing and never refuses, for work whose size is bounded otherwise. */
    public static final MemoryContext UNTRACKED = new MemoryContext(null, null);

    private static final ScopedValue<MemoryContext> CURRENT = ScopedValue.newInstance();

    /** Far enough below zero that no sequence of changes reopens the context. */
    private static final long CLOSED = Long.MIN_VALUE / 2;

    private final AtomicLong usedBytes = new AtomicLong();
    private final @Nullable MemoryContext parent;
    private final MemoryPool.@Nullable Client client;
    private final boolean isNestedRoot;

    MemoryContext(@Nullable MemoryContext parent, MemoryPool.@Nullable Client client) {
        this(parent, client, false);
    }

    private MemoryContext(@Nullable MemoryContext parent, MemoryPool.@Nullable Client client, boolean isNestedRoot) {
        this.isNestedRoot = isNestedRoot;
        this.parent = parent;
        this.client = client;
    }

    /** Returns the context of the innermost {@link #run} on the calling thread, or {@link #UNTRACKED}. */
    public static MemoryContext getCurrent() {
        return CURRENT.orElse(UNTRACKED);
    }

    /** Runs {@code work} with this as the {@linkplain #getCurrent current} context, in which computed values count. */
    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }

    /** As {@link #run}, for work with a result. */
    public <T extends @Nullable Object, X extends Throwable> T call(ScopedValue.CallableOp<T, X> work) throws X {
        return ScopedValue.where(CURRENT, this).call(work);
    }

    /** Throws if the statement that this context belongs to has been cancelled. */
    public void throwIfCancelled() {
        if (client != null) {
            client.throwIfCancelled();
        }
    }

    public MemoryContext createChild() {
        return client == null ? this : new MemoryContext(this, client);
    }

    /** Returns a child that is the {@linkplain #getRoot root} of its own descendants, such as the context of a session's transaction. */
    public MemoryContext createNestedRoot() {
        return client == null ? this : new MemoryContext(this, client, true);
    }

    /** Returns the context of the whole transaction or stream. */
    public MemoryContext getRoot() {
        return parent == null || isNestedRoot ? this : parent.getRoot();
    }

    private MemoryContext getPoolRoot() {
        return parent == null ? this : parent.getPoolRoot();
    }

    public long getUsedBytes() {
        return Math.max(0, usedBytes.get());
    }

    /** Counts {@code byteCount} more bytes, or fewer if it is negative. It never blocks or fails. */
    public void addBytes(long byteCount) {
        if (client != null && byteCount != 0) {
            long previousBytes = usedBytes.getAndAdd(byteCount);
            if (previousBytes > CLOSED / 2) {
                propagateChange(client, previousBytes, previousBytes + byteCount);
            }
        }
    }

    /** As {@link #addBytes}, for memory that is already allocated, and then {@link #awaitCapacity} if it grew. */
    public void reserveBytes(long byteCount) {
        addBytes(byteCount);
        if (byteCount > 0) {
            awaitCapacity();
        }
    }

    /**
     * Blocks while the pool is too full for this work to grow further. After an exception the bytes stay counted.
     *
     * @throws dev.tidemark.core.SqlException 53000 if other work leaves no room, and 53200 if this work alone is too large
     */
    public void awaitCapacity() {
        if (client != null) {
            client.awaitCapacity(getPoolRoot(), this, 0);
        }
    }

    /** Blocks until the pool has room for {@code byteCount} bytes that are not allocated yet, and counts them unless it throws. */
    public void acquireBytes(long byteCount) {
        if (client != null) {
            client.awaitCapacity(getPoolRoot(), this, byteCount);
        }
    }

    /** As {@link #acquireBytes(long)}, with up to {@code spareBytes} more unless the work is large already. Returns the sum. */
    public long acquireBytes(long byteCount, long spareBytes) {
        if (client == null) {
            return byteCount + spareBytes;
        }
        long roomBytes = client.getSpareLimitBytes() - getPoolRoot().getUsedBytes() - byteCount;
        long totalBytes = byteCount + Math.clamp(roomBytes, 0, spareBytes);
        acquireBytes(totalBytes);
        return totalBytes;
    }

    /**
     * Blocks until the pool has room for {@code byteCount} bytes of temporary copies, and returns a child that counts them. The child
     * is smaller if the work is large, and shrinks as it grows, so that an estimate never makes the work too large for the pool.
     */
    public MemoryContext acquireHeadroom(long byteCount) {
        MemoryContext headroom = createChild();
        if (client != null) {
            headroom.acquireBytes(0, byteCount);
            client.headrooms.addHeadroom(headroom);
        }
        return headroom;
    }

    /** Returns whether {@code byteCount} more bytes need no wait. Work that can do without them should not take them otherwise. */
    public boolean hasCapacityFor(long byteCount) {
        return client == null || client.hasCapacityFor(getPoolRoot().getUsedBytes(), byteCount);
    }

    /** As {@link #hasCapacityFor}, for bytes that the work would keep while its client is idle. */
    public boolean mayRetain(long byteCount) {
        return client == null || client.mayRetain(getPoolRoot().getUsedBytes(), byteCount);
    }

    /** As {@link #mayRetain} with a higher limit, for a few bytes without which the work may fail. The caller bounds their sum. */
    public boolean mayRetainBeyondShare(long byteCount) {
        return client == null || client.mayRetainBeyondShare(byteCount);
    }

    /** Throws 53000 unless this work may keep its memory for as long as its client is idle. Only its own thread may call it. */
    public void checkRetention() {
        if (client != null) {
            client.retainBytes(getPoolRoot().getUsedBytes());
        }
    }

    /**
     * Runs {@code wait}, during which the client does not read or send, and counts the work as idle meanwhile. Only its own thread may
     * call it.
     *
     * @param wait receives a test of whether idle work keeps other work waiting, and this work should therefore end
     */
    public void runStalled(Consumer<BooleanSupplier> wait) {
        MemoryPool.Client owner = Objects.requireNonNull(client);
        long retainedBytes = owner.getRetainedBytes();
        try {
            wait.accept(() -> owner.recordStall(getPoolRoot().getUsedBytes()));
        } finally {
            owner.endStall(retainedBytes);
        }
    }

    /** A period in which a context cannot release its memory, so that waiters that need it do not block the others. */
    public interface Suspension extends AutoCloseable {
        @Override
        void close();
    }

    /** Begins a wait of this work for its client. {@code mayStall} is whether {@link #runStalled} follows if the wait is long. */
    public Suspension suspendForClient(boolean mayStall) {
        return client == null ? () -> {} : client.suspendWork(getPoolRoot().getUsedBytes(), false, mayStall);
    }

    /** Begins a wait of this work for other work. */
    public Suspension suspendInQueue() {
        return client == null ? () -> {} : client.suspendWork(getPoolRoot().getUsedBytes(), true, false);
    }

    /** Sets whether the work is likely to be short, so that it may pass larger waiters while it is of moderate size. */
    public void setBypassAllowed(boolean allowed) {
        if (client != null) {
            client.mayBypass = allowed;
        }
    }

    /** Ends the position in the queue and the claims of the work so far, in a root context that outlives it. Only its own thread may call it. */
    public void resetPriority() {
        if (client != null) {
            client.resetPriority(getUsedBytes());
        }
    }

    /** Makes the next request of this root context a newcomer in the queue. */
    void releaseQueuePosition() {
        if (client != null) {
            client.releaseQueuePosition();
        }
    }

    /** Returns whether the pool is so full that operators should spill what they can. */
    public boolean isUnderPressure() {
        return client != null && client.isUnderPressure();
    }

    @Override
    public void close() {
        if (client != null) {
            long previousBytes = usedBytes.getAndSet(CLOSED);
            if (previousBytes > CLOSED / 2) {
                propagateChange(client, previousBytes, 0);
            }
            if (parent == null) {
                resetPriority();
            }
        }
    }

    private void propagateChange(MemoryPool.Client owner, long previousBytes, long newBytes) {
        if (parent != null) {
            parent.addBytes(newBytes - previousBytes);
        } else {
            owner.recordChange(previousBytes, newBytes);
        }
    }
}
