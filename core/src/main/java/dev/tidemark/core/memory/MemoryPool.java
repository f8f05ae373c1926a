package dev.tidemark.core.memory;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the {@link MemoryContext}s of one role share. What a root context may do depends on its size:
 *
 * <ul>
 *   <li>Up to {@link #GUARANTEED_BYTES} it is never delayed or refused. Admission bounds the number of such contexts.
 *   <li>Up to {@link #SMALL_BYTES} it can use the last eighth of the pool, which larger contexts cannot.
 *   <li>A larger one waits, oldest first, while the pool is {@linkplain MemoryContext#isScarce scarce}. One context at a time
 *       has <em>priority</em> and keeps growing, so waiters that hold memory cannot deadlock.
 * </ul>
 *
 * <p>It takes no lock, because event loops call it, and they are the carriers of the virtual threads that would hold the lock.
 */
public final class MemoryPool {
    public static final long GUARANTEED_BYTES = 32 << 10;
    public static final long SMALL_BYTES = 256 << 10;

    /** A context counts in multiples of this, rounded down, so a point statement touches no shared state. */
    private static final long GRANULE_BYTES = 8 << 10;

    /** Waiters hold permits for running statements, and must leave most of them to statements that stay small. */
    private static final int MAX_WAITER_COUNT = 384;

    /** Priority passes on once its holder has not grown for this long, for example because its client does not read. */
    private static final long PRIORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The holder of priority blocks all other waiters, so it gives up sooner than they do. */
    private static final long MAX_PRIORITY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FIRST_WAITER_POLL_MILLIS = 10;
    private static final long WAITER_POLL_MILLIS = 250;

    private final long capacityBytes;

    /** The usage above which large contexts wait. */
    private final long scarceBytes;

    /** The usage above which a large context without priority is refused, because waiters keep what they have allocated. */
    private final long overloadBytes;

    /** The usage above which only small contexts grow. */
    private final long largeLimitBytes;

    /** The most that large work may keep while its clients are idle. */
    private final long maxIdleBytes;

    private final AtomicLong idleBytes = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong smallBytes = new AtomicLong();
    private final AtomicLong sequence = new AtomicLong();
    private final AtomicLong refusalCount = new AtomicLong();
    private final AtomicInteger waiterCount = new AtomicInteger();
    private final AtomicReference<@Nullable Priority> priority = new AtomicReference<>();
    private final NavigableSet<Waiter> waiters = new ConcurrentSkipListSet<>(
            Comparator.<Waiter>comparingLong(waiter -> waiter.age).thenComparingLong(waiter -> waiter.id));

    private record Priority(Client holder, long renewalNanos) {}

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        scarceBytes = capacityBytes / 2;
        maxIdleBytes = capacityBytes / 2;
        overloadBytes = capacityBytes / 4 * 3;
        largeLimitBytes = capacityBytes / 8 * 7;
    }

    /** Returns a root context whose waits end after {@code maxWaitMillis}, or with the current {@code cancellation}. */
    public MemoryContext openContext(Supplier<Cancellation> cancellation, long maxWaitMillis) {
        return new MemoryContext(null, new Client(cancellation, TimeUnit.MILLISECONDS.toNanos(maxWaitMillis)));
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public int getWaiterCount() {
        return waiterCount.get();
    }

    public long getRefusalCount() {
        return refusalCount.get();
    }

    /** Returns whether a small context may grow by {@code byteCount}. */
    private boolean hasSmallRoomFor(long byteCount) {
        return smallBytes.get() + byteCount <= capacityBytes - largeLimitBytes
                || usedBytes.get() + byteCount <= capacityBytes;
    }

    private @Nullable Waiter findFirstWaiter() {
        Iterator<Waiter> iterator = waiters.iterator();
        return iterator.hasNext() ? iterator.next() : null;
    }

    private void wakeFirstWaiter() {
        if (waiterCount.get() > 0 && findFirstWaiter() instanceof Waiter first) {
            first.signal.complete(true);
        }
    }

    /** Refuses the youngest waiters of other clients if that frees {@code byteCount}, and otherwise none. */
    private void evictWaiters(Client beneficiary, long byteCount) {
        List<Waiter> victims = new ArrayList<>();
        long freedBytes = 0;
        for (Iterator<Waiter> youngest = waiters.descendingIterator(); freedBytes < byteCount && youngest.hasNext(); ) {
            Waiter waiter = youngest.next();
            if (waiter.client != beneficiary && waiter.heldBytes > GUARANTEED_BYTES) {
                victims.add(waiter);
                freedBytes += waiter.heldBytes;
            }
        }
        if (freedBytes >= byteCount) {
            victims.forEach(Waiter::evict);
        }
    }

    private SqlException createRefusal() {
        refusalCount.incrementAndGet();
        return SqlError.of(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the node is overloaded: other work holds most of its %d MiB for statements"
                                .formatted(capacityBytes >> 20))
                .withHint("Retry when fewer large statements, open transactions or unread results hold memory.")
                .toException();
    }

    private static long roundToGranule(long byteCount) {
        return Math.max(0, byteCount) & -GRANULE_BYTES;
    }

    private static final class Waiter {
        private final Client client;
        private final long age;
        private final long id;
        private final long heldBytes;
        private volatile CompletableFuture<Boolean> signal = new CompletableFuture<>();
        private volatile boolean evicted;

        Waiter(Client client, long age, long id, long heldBytes) {
            this.client = client;
            this.age = age;
            this.id = id;
            this.heldBytes = heldBytes;
        }

        void evict() {
            evicted = true;
            signal.complete(true);
        }
    }

    /** The state of one root context in the pool. */
    final class Client {
        private final Supplier<Cancellation> cancellation;
        private final long maxWaitNanos;

        /** The largest size that was granted. Work that streams in constant memory does not wait again. */
        private volatile long grantedBytes;

        /** The position of the first wait among those of all clients, or 0. */
        private volatile long age;

        private long retainedBytes;

        private Client(Supplier<Cancellation> cancellation, long maxWaitNanos) {
            this.cancellation = cancellation;
            this.maxWaitNanos = maxWaitNanos;
        }

        void recordChange(long previousBytes, long newBytes) {
            long previous = roundToGranule(previousBytes);
            long current = roundToGranule(newBytes);
            if (previous != current) {
                if (Math.min(previous, current) <= SMALL_BYTES) {
                    smallBytes.addAndGet(
                            (current <= SMALL_BYTES ? current : 0) - (previous <= SMALL_BYTES ? previous : 0));
                }
                if (usedBytes.addAndGet(current - previous) <= scarceBytes && current < previous) {
                    wakeFirstWaiter();
                }
            }
        }

        boolean isScarce() {
            return usedBytes.get() > scarceBytes;
        }

        boolean hasRoomFor(long heldBytes, long byteCount) {
            return isSmallWithRoom(heldBytes, byteCount)
                    || usedBytes.get() + byteCount <= (hasPriority() ? overloadBytes : scarceBytes);
        }

        /** Only the thread of the work calls this and {@link #releaseClaims}. */
        void retainBytes(long heldBytes) {
            long ownBytes = roundToGranule(heldBytes);
            if (ownBytes > retainedBytes) {
                long otherBytes = idleBytes.get() - retainedBytes;
                long limitBytes = ownBytes > SMALL_BYTES ? maxIdleBytes : overloadBytes;
                // One large transaction may exceed the limit, unless the others hold much.
                if (otherBytes + ownBytes > limitBytes && otherBytes > maxIdleBytes / 2) {
                    throw createRefusal();
                }
            }
            setRetainedBytes(ownBytes);
        }

        private void setRetainedBytes(long byteCount) {
            if (byteCount != retainedBytes) {
                idleBytes.addAndGet(byteCount - retainedBytes);
                retainedBytes = byteCount;
            }
        }

        /** Returns once {@code root} may hold its bytes and {@code pendingBytes} more, which it adds to {@code context}. */
        void awaitCapacity(MemoryContext root, MemoryContext context, long pendingBytes) {
            long heldBytes = root.getUsedBytes();
            if (isSmallWithRoom(heldBytes, pendingBytes)) {
                context.addBytes(pendingBytes);
                return;
            }
            long requiredBytes = heldBytes + pendingBytes;
            if (requiredBytes > largeLimitBytes) {
                throw SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                        .withDetail(
                                "The statement or its transaction needs more than " + (largeLimitBytes >> 20) + " MiB.")
                        .withHint("Select or write fewer rows.")
                        .toException();
            }
            boolean grows = requiredBytes > grantedBytes;
            long limitBytes = !grows ? overloadBytes : waiterCount.get() == 0 ? scarceBytes : 0;
            if (!tryGrant(context, pendingBytes, limitBytes)
                    && !(renewPriority() && tryGrant(context, pendingBytes, largeLimitBytes))) {
                waitInQueue(context, heldBytes, pendingBytes);
            }
            if (grows) {
                grantedBytes = requiredBytes;
            }
        }

        /** Gives up priority and the share for idle work. */
        void releaseClaims() {
            setRetainedBytes(0);
            Priority current = age == 0 ? null : priority.get();
            if (current != null && current.holder() == this && priority.compareAndSet(current, null)) {
                wakeFirstWaiter();
            }
        }

        private boolean isSmallWithRoom(long heldBytes, long byteCount) {
            long requiredBytes = heldBytes + byteCount;
            return requiredBytes <= GUARANTEED_BYTES || (requiredBytes <= SMALL_BYTES && hasSmallRoomFor(byteCount));
        }

        /** Adds before it checks, so that two threads cannot both take the last bytes. */
        private boolean tryGrant(MemoryContext context, long pendingBytes, long limitBytes) {
            if (usedBytes.get() + pendingBytes > limitBytes) {
                return false;
            }
            context.addBytes(pendingBytes);
            if (pendingBytes > 0 && usedBytes.get() > limitBytes + GRANULE_BYTES) {
                context.addBytes(-pendingBytes);
                return false;
            }
            return true;
        }

        private void waitInQueue(MemoryContext context, long heldBytes, long pendingBytes) {
            long startNanos = System.nanoTime();
            long id = sequence.incrementAndGet();
            age = age == 0 ? id : age;
            Waiter waiter = new Waiter(this, age, id, heldBytes);
            boolean isQueueFull = waiterCount.incrementAndGet() > MAX_WAITER_COUNT;
            waiters.add(waiter);
            try {
                for (boolean isNew = true; ; isNew = false) {
                    CompletableFuture<Boolean> signal = new CompletableFuture<>();
                    waiter.signal = signal;
                    boolean isFirst = findFirstWaiter() == waiter;
                    if (isFirst && tryGrant(context, pendingBytes, scarceBytes)) {
                        return;
                    }
                    boolean hasPriority = renewPriority() || (isFirst && tryTakePriority());
                    if (hasPriority && tryGrant(context, pendingBytes, largeLimitBytes)) {
                        return;
                    }
                    boolean isOverloaded = isQueueFull || (pendingBytes == 0 && usedBytes.get() > overloadBytes);
                    long timeoutNanos = hasPriority ? Math.min(maxWaitNanos, MAX_PRIORITY_WAIT_NANOS) : maxWaitNanos;
                    if (waiter.evicted
                            || (isNew && isOverloaded && !hasPriority)
                            || System.nanoTime() - startNanos >= timeoutNanos) {
                        throw createRefusal();
                    }
                    if (hasPriority) {
                        evictWaiters(this, usedBytes.get() + pendingBytes - largeLimitBytes);
                    }
                    long pollMillis = isFirst || hasPriority ? FIRST_WAITER_POLL_MILLIS : WAITER_POLL_MILLIS;
                    cancellation.get().await(signal.completeOnTimeout(false, pollMillis, TimeUnit.MILLISECONDS));
                }
            } finally {
                waiters.remove(waiter);
                waiterCount.decrementAndGet();
                wakeFirstWaiter();
            }
        }

        private boolean hasPriority() {
            return priority.get() instanceof Priority current && current.holder() == this;
        }

        private boolean renewPriority() {
            return priority.get() instanceof Priority current
                    && current.holder() == this
                    && priority.compareAndSet(current, new Priority(this, System.nanoTime()));
        }

        private boolean tryTakePriority() {
            Priority current = priority.get();
            long nowNanos = System.nanoTime();
            return (current == null || nowNanos - current.renewalNanos() > PRIORITY_TIMEOUT_NANOS)
                    && priority.compareAndSet(current, new Priority(this, nowNanos));
        }
    }
}
