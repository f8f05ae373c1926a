package dev.tidemark.core.memory;

import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request in the queue of a {@link MemoryPool}. */
final class Waiter {
    static final Comparator<Waiter> ARRIVAL_ORDER =
            Comparator.<Waiter>comparingLong(waiter -> waiter.age).thenComparingLong(waiter -> waiter.id);

    /** Only work that began to wait within this time after a waiter may pass it, so that it is passed a bounded number of times. */
    private static final long MAX_PASSING_NANOS = TimeUnit.SECONDS.toNanos(10);

    final MemoryPool.Client client;
    final long age;
    final long id;
    final long heldBytes;
    final long pendingBytes;
    final long passingDeadlineNanos;

    /** What the pool counts as attainable although this waiter holds it. */
    final long evictableBytes;

    volatile CompletableFuture<Boolean> signal = new CompletableFuture<>();
    volatile boolean evicted;
    private volatile long reservationDeadlineNanos = System.nanoTime();

    Waiter(MemoryPool.Client client, long id, long heldBytes, long pendingBytes) {
        this.client = client;
        this.age = client.age;
        this.id = id;
        this.heldBytes = heldBytes;
        this.pendingBytes = pendingBytes;
        passingDeadlineNanos = System.nanoTime() + Math.min(MAX_PASSING_NANOS, client.maxWaitNanos);
        evictableBytes = heldBytes > MemoryPool.SMALL_BYTES ? Math.max(0, heldBytes - client.retainedBytes) : 0;
    }

    /** Returns the oldest waiter that fits once the running work has ended, or else the oldest that fits if other waiters are evicted. */
    static @Nullable Waiter findFirstWaiter(Iterable<Waiter> waiters, long attainableBytes, long largeWaiterBytes) {
        Waiter fallback = null;
        long nowNanos = System.nanoTime();
        boolean isReserved = false;
        for (Waiter waiter : waiters) {
            if (fallback != null && waiter.client.firstWaitNanos - fallback.passingDeadlineNanos > 0) {
                break;
            }
            if (isReserved && waiter.heldBytes + waiter.client.sessionMemory.getUsedBytes() <= MemoryPool.SMALL_BYTES) {
                continue;
            }
            isReserved |= waiter.hasReservation(nowNanos);
            long roomBytes = waiter.getRoomBytes(attainableBytes);
            if (roomBytes >= largeWaiterBytes - waiter.evictableBytes) {
                return waiter;
            }
            fallback = fallback == null && roomBytes >= 0 ? waiter : fallback;
        }
        return fallback;
    }

    /** Returns what this waiter would leave of {@code attainableBytes}. It is negative if the waiter does not fit beside idle work. */
    long getRoomBytes(long attainableBytes) {
        return attainableBytes + client.retainedBytes - heldBytes - pendingBytes;
    }

    /** Keeps younger waiters that hold no large memory from passing this one, for {@link #MAX_PASSING_NANOS} at most. */
    void startReservation() {
        reservationDeadlineNanos = System.nanoTime() + MAX_PASSING_NANOS;
    }

    boolean hasReservation(long nowNanos) {
        return reservationDeadlineNanos - nowNanos > 0;
    }

    void evict() {
        evicted = true;
        signal.complete(true);
    }
}
