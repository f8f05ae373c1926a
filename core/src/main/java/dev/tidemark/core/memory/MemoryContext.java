package dev.tidemark.core.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one piece of work holds. A root context belongs to a transaction, a stream or a session, and a child to a
 * part of it with a shorter life. Closing a context releases its bytes and those of its children, and turns later changes into
 * no-ops. Any thread may use it.
 */
public final class MemoryContext implements AutoCloseable {
    /** Counts nothing and never refuses, for work whose size is bounded otherwise. */
    public static final MemoryContext UNTRACKED = new MemoryContext(null, null);

    /** Far enough below zero that no sequence of changes reopens the context. */
    private static final long CLOSED = Long.MIN_VALUE / 2;

    private final AtomicLong usedBytes = new AtomicLong();
    private final @Nullable MemoryContext parent;
    private final MemoryPool.@Nullable Client client;

    MemoryContext(@Nullable MemoryContext parent, MemoryPool.@Nullable Client client) {
        this.parent = parent;
        this.client = client;
    }

    public MemoryContext createChild() {
        return client == null ? this : new MemoryContext(this, client);
    }

    public MemoryContext getRoot() {
        return parent == null ? this : parent.getRoot();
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
            client.awaitCapacity(getRoot(), this, 0);
        }
    }

    /** Blocks until the pool has room for {@code byteCount} bytes that are not allocated yet, and counts them unless it throws. */
    public void acquireBytes(long byteCount) {
        if (client != null) {
            client.awaitCapacity(getRoot(), this, byteCount);
        }
    }

    /** Returns whether {@code byteCount} more bytes need no wait. Work that can do without them should not take them otherwise. */
    public boolean hasRoomFor(long byteCount) {
        return client == null || client.hasRoomFor(getRoot().getUsedBytes(), byteCount);
    }

    /** Throws 53000 unless this work may keep its memory for as long as its client is idle. Only its own thread may call it. */
    public void checkRetention() {
        if (client != null) {
            client.retainBytes(getRoot().getUsedBytes());
        }
    }

    /** Returns whether the pool is so full that operators should spill what they can. */
    public boolean isScarce() {
        return client != null && client.isScarce();
    }

    @Override
    public void close() {
        if (client != null) {
            long previousBytes = usedBytes.getAndSet(CLOSED);
            if (previousBytes > CLOSED / 2) {
                propagateChange(client, previousBytes, 0);
            }
            if (parent == null) {
                client.releaseClaims();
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
