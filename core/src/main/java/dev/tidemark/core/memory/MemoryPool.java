package dev.tidemark.core.memory;

import dev.tidemark.core.Cancellation;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the {@link MemoryContext}s of one node share. What a root context may do depends on its size:
 *
 * <ul>
 *   <li>Up to {@link #GUARANTEED_BYTES} it is never delayed or refused. Admission bounds the number of such contexts.
 *   <li>Up to {@link #SMALL_BYTES} it can use the last eighth of the pool, which larger contexts cannot.
 *   <li>A larger one waits, oldest first, while the pool is {@linkplain MemoryContext#isUnderPressure scarce}. One context at a time
 *       has <em>priority</em> and keeps growing, so waiters that hold memory cannot deadlock. A few pass through the {@link BypassQueue}.
 * </ul>
 *
 * <p>It takes no lock, because event loops call it, and waiting for a lock would delay all of their connections.
 */
public final class MemoryPool {
    public static final long GUARANTEED_BYTES = 32 << 10;
    public static final long SMALL_BYTES = 256 << 10;

    /** A context counts in multiples of this, rounded down, so a point statement touches no shared state. */
    private static final long GRANULE_BYTES = 8 << 10;

    /** Priority passes on once its holder has not grown for this long, for example because it streams in constant memory. */
    private static final long PRIORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The holder of priority blocks all other waiters, so it gives up sooner than they do. */
    private static final long MAX_PRIORITY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A shorter wait ends no stalled work. */
    private static final long MIN_BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long FIRST_WAITER_POLL_MILLIS = 10;
    private static final long WAITER_POLL_MILLIS = 250;

    private final long capacityBytes;

    /** The most that large contexts without priority take the usage to, however many small ones there are. */
    private final long overloadBytes;

    /** The pool without the share of small contexts. */
    private final long largeLimitBytes;

    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong idleBytes = new AtomicLong();

    /** The part of {@link #idleBytes} whose work ends if it blocks a waiter. */
    private final AtomicLong stalledBytes = new AtomicLong();

    /** What large contexts hold beyond {@link #idleBytes} while they wait for their clients. */
    private final AtomicLong inactiveBytes = new AtomicLong();

    /** The part of {@link #inactiveBytes} that joins {@link #stalledBytes} if its clients stay idle. */
    private final AtomicLong stallingBytes = new AtomicLong();

    /** What large contexts hold while their sessions wait for a permit, or for memory in another context. */
    private final AtomicLong queuedBytes = new AtomicLong();

    /** The one client whose idle memory does not count in {@link #getMaxIdleBytes}, because it takes most of that alone. */
    private final AtomicReference<@Nullable Client> largeIdleClient = new AtomicReference<>();

    /** The sum of {@link Waiter#evictableBytes}. */
    private final AtomicLong waitingBytes = new AtomicLong();

    /** The contexts of up to {@link #GUARANTEED_BYTES}. */
    private final AtomicLong guaranteedBytes = new AtomicLong();

    /** The other contexts of up to {@link #SMALL_BYTES}. */
    private final AtomicLong smallBytes = new AtomicLong();

    private final AtomicLong sequence = new AtomicLong();
    private final Refusals refusals;
    private final AtomicInteger waiterCount = new AtomicInteger();
    private final AtomicReference<@Nullable Priority> priority = new AtomicReference<>();
    private final NavigableSet<Waiter> waiters = new ConcurrentSkipListSet<>(Waiter.ARRIVAL_ORDER);
    private final BypassQueue bypass;

    private volatile long lastGrantNanos = System.nanoTime();

    /** A waiter that fits only if stalled work ends. */
    private final AtomicReference<@Nullable Waiter> blockedWaiter = new AtomicReference<>();

    private record Priority(Client holder, long renewalNanos) {}

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        refusals = new Refusals(capacityBytes);
        overloadBytes = capacityBytes / 4 * 3;
        largeLimitBytes = capacityBytes / 8 * 7;
        bypass = new BypassQueue(capacityBytes - largeLimitBytes);
    }

    /** Returns a root context whose waits end with the current {@code cancellation}, or once no waiter has advanced for {@code maxWaitMillis}. */
    public MemoryContext openContext(Supplier<Cancellation> cancellation, long maxWaitMillis) {
        return openContext(cancellation, maxWaitMillis, () -> {}, MemoryContext.UNTRACKED);
    }

    /**
     * As {@link #openContext(Supplier, long)}.
     *
     * @param waitListener runs before each wait, on the waiting thread
     * @param sessionMemory another root context, which cannot be released while this one waits
     */
    public MemoryContext openContext(
            Supplier<Cancellation> cancellation,
            long maxWaitMillis,
            Runnable waitListener,
            MemoryContext sessionMemory) {
        return new MemoryContext(
                null,
                new Client(cancellation, TimeUnit.MILLISECONDS.toNanos(maxWaitMillis), waitListener, sessionMemory));
    }

    /** Returns a root context for a shared thread. It passes the waiters, which may depend on its work, or is refused at once. */
    public MemoryContext openNonBlockingContext() {
        return openContext(Cancellation::new, 0);
    }

    /** Counts bytes outside any context for work that waits in another queue, or releases them if {@code byteCount} is negative. */
    public void addQueuedBytes(long byteCount) {
        queuedBytes.addAndGet(byteCount);
        usedBytes.addAndGet(byteCount);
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

    /** Returns the {@link System#nanoTime} at which a waiter last got its memory. */
    public long getLastGrantNanos() {
        return lastGrantNanos;
    }

    public long getRefusalCount() {
        return refusals.getCount();
    }

    /** Returns the usage above which large contexts wait. */
    private long getPressureThresholdBytes() {
        return Math.min(overloadBytes, capacityBytes / 2 + guaranteedBytes.get() + smallBytes.get());
    }

    /** Returns what large contexts could hold if all running ones ended. */
    private long getAttainableBytes() {
        return Math.min(capacityBytes, largeLimitBytes + smallBytes.get())
                - idleBytes.get()
                - inactiveBytes.get()
                - queuedBytes.get()
                - guaranteedBytes.get()
                - smallBytes.get();
    }

    /** Returns the usage up to which large contexts grow. It leaves free what small contexts do not use of their share. */
    private long getGrowthLimitBytes() {
        return Math.min(capacityBytes, largeLimitBytes + smallBytes.get() + bypass.getRunningBytes());
    }

    /** Returns the most that large work may keep while its clients are idle: a quarter of what the sessions leave. */
    private long getMaxIdleBytes() {
        return (capacityBytes - guaranteedBytes.get()) / 4;
    }

    /** Returns the memory of idle clients whose work ends if it blocks a waiter. */
    private long getReclaimableBytes() {
        return stalledBytes.get() + stallingBytes.get();
    }

    private boolean isSmallWithRoom(long heldBytes, long byteCount) {
        long requiredBytes = heldBytes + byteCount;
        return requiredBytes <= GUARANTEED_BYTES
                || (requiredBytes <= SMALL_BYTES
                        && (smallBytes.get() + byteCount <= capacityBytes - largeLimitBytes
                                || usedBytes.get() + byteCount <= capacityBytes / 2));
    }

    private void addToSizeClass(long contextBytes, int sign) {
        if (contextBytes > 0 && contextBytes <= SMALL_BYTES) {
            (contextBytes <= GUARANTEED_BYTES ? guaranteedBytes : smallBytes).addAndGet(sign * contextBytes);
        }
    }

    private @Nullable Waiter findFirstWaiter() {
        return Waiter.findFirstWaiter(waiters, getAttainableBytes(), waitingBytes.get());
    }

    /** Returns whether stalled work holds memory without which a waiter cannot run, or more than its share while others wait. */
    private boolean isBlockedByStalledWork() {
        if (blockedWaiter.get() instanceof Waiter blocked && blocked.getRoomBytes(getAttainableBytes()) < 0) {
            return true;
        }
        Iterator<Waiter> oldest = waiters.iterator();
        return idleBytes.get() > getMaxIdleBytes()
                && oldest.hasNext()
                && System.nanoTime() - oldest.next().client.firstWaitNanos >= MIN_BLOCKED_NANOS;
    }

    private void wakeFirstWaiter() {
        if (waiterCount.get() > 0 && findFirstWaiter() instanceof Waiter first) {
            first.signal.complete(true);
        }
    }

    /** Refuses the youngest large waiters until the others leave {@code beneficiary} room, which running work cannot free. */
    private void evictWaiters(Waiter beneficiary) {
        long excessBytes = beneficiary.heldBytes
                + beneficiary.pendingBytes
                - beneficiary.client.retainedBytes
                + waitingBytes.get()
                - beneficiary.evictableBytes
                - getAttainableBytes();
        for (Iterator<Waiter> youngest = waiters.descendingIterator(); excessBytes > 0 && youngest.hasNext(); ) {
            Waiter waiter = youngest.next();
            if (waiter.client != beneficiary.client && waiter.evictableBytes > 0) {
                waiter.evict();
                excessBytes -= waiter.evictableBytes;
            }
        }
    }

    /** Returns what large contexts could hold, including the request of {@code waiter}, if all other work ended. */
    private long getMaxGrantLimitBytes(Waiter waiter) {
        boolean mayBypass = waiter.client.mayBypass && bypass.isWithinSizeLimit(waiter);
        return (mayBypass ? capacityBytes : largeLimitBytes) - guaranteedBytes.get();
    }

    private static long roundToGranule(long byteCount) {
        return Math.max(0, byteCount) & -GRANULE_BYTES;
    }

    /** The state of one root context in the pool. */
    final class Client {
        private final Supplier<Cancellation> cancellation;
        final long maxWaitNanos;
        private final Runnable waitListener;
        final MemoryContext sessionMemory;
        private final AtomicBoolean suspended = new AtomicBoolean();

        final Headrooms headrooms = new Headrooms();

        /** The largest size that was granted. Work that streams in constant memory does not wait again. */
        volatile long grantedBytes;

        /** Whether the work may use the {@link BypassQueue}. */
        volatile boolean mayBypass;

        /** The position of the first wait among those of all clients, or 0. */
        volatile long age;

        volatile long firstWaitNanos;

        /** The part of {@link #stalledBytes} that is this client's. Only the thread of its work uses it. */
        private long ownStalledBytes;

        /** The part of {@link #idleBytes} that is this client's. Only the thread of its work changes it. */
        volatile long retainedBytes;

        private Client(
                Supplier<Cancellation> cancellation,
                long maxWaitNanos,
                Runnable waitListener,
                MemoryContext sessionMemory) {
            this.sessionMemory = sessionMemory;
            this.cancellation = cancellation;
            this.maxWaitNanos = maxWaitNanos;
            this.waitListener = waitListener;
        }

        void recordChange(long previousBytes, long newBytes) {
            long previous = roundToGranule(previousBytes);
            long current = roundToGranule(newBytes);
            if (previous != current) {
                addToSizeClass(previous, -1);
                addToSizeClass(current, 1);
                long totalBytes = usedBytes.addAndGet(current - previous);
                if (current < previous && waiterCount.get() > 0 && totalBytes <= getPressureThresholdBytes()) {
                    wakeFirstWaiter();
                }
            }
        }

        boolean isUnderPressure() {
            return usedBytes.get() > getPressureThresholdBytes();
        }

        boolean hasCapacityFor(long heldBytes, long byteCount) {
            return isSmallWithRoom(heldBytes, byteCount)
                    || usedBytes.get() + byteCount <= (hasPriority() ? overloadBytes : getPressureThresholdBytes());
        }

        boolean mayRetain(long heldBytes, long byteCount) {
            boolean hasRoom = hasCapacityFor(heldBytes, byteCount)
                    || usedBytes.get() + byteCount
                            <= Math.min(largeLimitBytes, getPressureThresholdBytes() + getReclaimableBytes());
            return isSmallWithRoom(heldBytes, byteCount) || (hasRoom && getOtherIdleBytes() <= getMaxIdleBytes());
        }

        boolean mayRetainBeyondShare(long byteCount) {
            return usedBytes.get() + byteCount <= capacityBytes && getOtherIdleBytes() <= 2 * getMaxIdleBytes();
        }

        /** Returns what other work holds while its clients are idle, and no waiter can reclaim. */
        private long getOtherIdleBytes() {
            return idleBytes.get() + inactiveBytes.get() - getReclaimableBytes() - retainedBytes;
        }

        /** Returns the size up to which a context may take memory that it can do without. */
        long getSpareLimitBytes() {
            return largeLimitBytes / 3 * 2;
        }

        void retainBytes(long heldBytes) {
            long ownBytes = roundToGranule(heldBytes);
            if (ownBytes > retainedBytes) {
                // Stalled work is left out, because it ends once others wait for its memory.
                long otherBytes = idleBytes.get() - stalledBytes.get() - retainedBytes;
                long limitBytes = ownBytes > SMALL_BYTES ? getMaxIdleBytes() : overloadBytes;
                long largestBytes = largeIdleClient.get() instanceof Client large ? large.retainedBytes : 0;
                // One large transaction may exceed the limit, unless the others hold much.
                if (otherBytes + ownBytes > limitBytes
                        && otherBytes + ownBytes - Math.max(ownBytes, largestBytes) > getMaxIdleBytes() / 2) {
                    throw refusals.createRefusal("Open transactions and unread results hold their whole share.");
                }
                if (ownBytes > Math.max(largestBytes, getMaxIdleBytes() / 2)) {
                    largeIdleClient.set(this);
                }
            }
            setRetainedBytes(ownBytes);
        }

        MemoryContext.Suspension suspendWork(long heldBytes, boolean isQueued, boolean mayStall) {
            AtomicLong totalBytes = isQueued ? queuedBytes : inactiveBytes;
            long byteCount = roundToGranule(heldBytes) - retainedBytes;
            if (roundToGranule(heldBytes) <= SMALL_BYTES || byteCount <= 0 || suspended.getAndSet(true)) {
                return () -> {};
            }
            long ownStallingBytes = mayStall ? byteCount : 0;
            stallingBytes.addAndGet(ownStallingBytes);
            totalBytes.addAndGet(byteCount);
            return () -> {
                totalBytes.addAndGet(-byteCount);
                stallingBytes.addAndGet(-ownStallingBytes);
                suspended.set(false);
            };
        }

        /** Returns whether the work must end. Its bytes then stop counting as idle, so that no more work ends than is necessary. */
        boolean recordStall(long heldBytes) {
            releasePriority();
            bypass.releaseSlot(this);
            setRetainedBytes(roundToGranule(heldBytes));
            setStalledBytes(heldBytes > SMALL_BYTES ? retainedBytes : 0);
            boolean mustEnd = ownStalledBytes > 0 && isBlockedByStalledWork();
            if (mustEnd) {
                endStall(0);
            }
            return mustEnd;
        }

        void endStall(long newRetainedBytes) {
            setRetainedBytes(newRetainedBytes);
            setStalledBytes(0);
        }

        private void setStalledBytes(long byteCount) {
            stalledBytes.addAndGet(byteCount - ownStalledBytes);
            ownStalledBytes = byteCount;
        }

        /** Gives the next work the priority of a first request, and reduces the claim to idle memory to {@code heldBytes}. */
        void resetPriority(long heldBytes) {
            if (retainedBytes != 0) {
                setRetainedBytes(Math.min(retainedBytes, roundToGranule(heldBytes)));
            }
            releaseQueuePosition();
        }

        void releaseQueuePosition() {
            if (grantedBytes != 0 || age != 0) {
                releasePriority();
                bypass.removeClient(this);
                grantedBytes = 0;
                age = 0;
            }
        }

        long getRetainedBytes() {
            return retainedBytes;
        }

        private void setRetainedBytes(long byteCount) {
            if (byteCount != retainedBytes) {
                idleBytes.addAndGet(byteCount - retainedBytes);
                retainedBytes = byteCount;
                if (byteCount == 0) {
                    largeIdleClient.compareAndSet(this, null);
                }
            }
        }

        void throwIfCancelled() {
            cancellation.get().throwIfCancelled();
        }

        /** Returns once {@code root} may hold its bytes and {@code pendingBytes} more, which it adds to {@code context}. */
        void awaitCapacity(MemoryContext root, MemoryContext context, long pendingBytes) {
            long heldBytes = root.getUsedBytes();
            if (heldBytes + pendingBytes > getSpareLimitBytes()) {
                headrooms.reduceHeadroom(heldBytes + pendingBytes - getSpareLimitBytes());
                heldBytes = root.getUsedBytes();
            }
            if (isSmallWithRoom(heldBytes, pendingBytes)) {
                context.addBytes(pendingBytes);
                return;
            }
            long requiredBytes = heldBytes + pendingBytes;
            if (requiredBytes > largeLimitBytes) {
                throw Refusals.createOutOfMemory(largeLimitBytes);
            }
            if (maxWaitNanos == 0) {
                if (!tryGrant(context, pendingBytes, getGrowthLimitBytes())) {
                    throw refusals.createRefusal("A shared thread cannot wait for memory.");
                }
                return;
            }
            boolean grows = requiredBytes > grantedBytes;
            long limitBytes = !grows ? getGrowthLimitBytes() : waiterCount.get() == 0 ? getPressureThresholdBytes() : 0;
            if (!tryGrant(context, pendingBytes, limitBytes)
                    && !(bypass.allowGrowth(this, requiredBytes) && tryGrant(context, pendingBytes, capacityBytes))
                    && !(renewPriority() && tryGrant(context, pendingBytes, getGrowthLimitBytes()))) {
                waitInQueue(context, heldBytes, pendingBytes);
            }
            if (grows) {
                grantedBytes = requiredBytes;
            }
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
            boolean isFirstRequest = age == 0 && grantedBytes == 0;
            long id = sequence.incrementAndGet();
            if (age == 0) {
                firstWaitNanos = System.nanoTime();
                age = id;
            }
            Waiter waiter = new Waiter(this, id, heldBytes, pendingBytes);
            // Waiters keep what they have allocated, so the queue is bounded in bytes too.
            boolean isQueueFull =
                    waitingBytes.addAndGet(waiter.evictableBytes) > capacityBytes / 2 && waiter.evictableBytes > 0;
            isQueueFull |= waiterCount.incrementAndGet() > capacityBytes / (4 * GUARANTEED_BYTES);
            waiters.add(waiter);
            if (mayBypass) {
                bypass.addWaiter(waiter);
            }
            try (MemoryContext.Suspension _ = sessionMemory.suspendInQueue()) {
                awaitGrant(waiter, context, isFirstRequest && isQueueFull);
                lastGrantNanos = System.nanoTime();
            } finally {
                waiters.remove(waiter);
                bypass.removeWaiter(waiter);
                blockedWaiter.compareAndSet(waiter, null);
                waiterCount.decrementAndGet();
                waitingBytes.addAndGet(-waiter.evictableBytes);
                wakeFirstWaiter();
            }
        }

        private void awaitGrant(Waiter waiter, MemoryContext context, boolean isQueueFull) {
            long progressNanos = System.nanoTime();
            while (true) {
                CompletableFuture<Boolean> signal = new CompletableFuture<>();
                waiter.signal = signal;
                boolean isFirst = findFirstWaiter() == waiter;
                if (isSmallWithRoom(waiter.heldBytes, waiter.pendingBytes)) {
                    context.addBytes(waiter.pendingBytes);
                    return;
                }
                // What waiters hold is released only if they run, so it must not keep them all waiting.
                long sharedLimitBytes = Math.min(
                        getPressureThresholdBytes() + waitingBytes.get(), getGrowthLimitBytes() - capacityBytes / 16);
                if (isFirst && tryGrant(context, waiter.pendingBytes, sharedLimitBytes)) {
                    return;
                }
                boolean hasPriority = isFirst && (renewPriority() || tryTakePriority());
                if (hasPriority && tryGrant(context, waiter.pendingBytes, getGrowthLimitBytes())) {
                    return;
                }
                if (tryBypass(waiter, context)) {
                    return;
                }
                long roomBytes = waiter.getRoomBytes(getAttainableBytes());
                long otherQueuedBytes = Math.max(0, queuedBytes.get() - sessionMemory.getUsedBytes());
                boolean isSmall = waiter.heldBytes + waiter.pendingBytes <= SMALL_BYTES;
                if (roomBytes + otherQueuedBytes >= 0 || isSmall) {
                    // Grants to others are no progress for a waiter that does not fit beside idle work.
                    progressNanos += Math.max(0, lastGrantNanos - progressNanos);
                }
                if (roomBytes < 0 && !isSmall && roomBytes + stalledBytes.get() >= 0) {
                    blockedWaiter.set(waiter);
                } else {
                    blockedWaiter.compareAndSet(waiter, null);
                }
                long stalledNanos = System.nanoTime() - progressNanos;
                refusals.checkOwnSize(waiter, stalledNanos, getMaxGrantLimitBytes(waiter), largeLimitBytes);
                if (waiter.evicted) {
                    // Otherwise the session's next message takes the released memory before the older statement does.
                    sessionMemory.releaseQueuePosition();
                    throw refusals.createRefusal("An older statement needs the memory of this one.");
                }
                if (isQueueFull && !isFirst) {
                    throw refusals.createRefusal("The queue of statements that wait for memory is full.");
                }
                if (stalledNanos >= (hasPriority ? Math.min(maxWaitNanos, MAX_PRIORITY_WAIT_NANOS) : maxWaitNanos)) {
                    throw refusals.createRefusal("The queue of statements that wait for memory did not advance.");
                }
                if (hasPriority) {
                    evictWaiters(waiter);
                } else {
                    releasePriority();
                }
                if (roomBytes < 0 && sessionMemory.getUsedBytes() > SMALL_BYTES) {
                    SessionDeadlocks.resolveDeadlock(waiters, MemoryPool.this::getMaxGrantLimitBytes);
                }
                isQueueFull = false;
                waitListener.run();
                long pollMillis = isFirst ? FIRST_WAITER_POLL_MILLIS : WAITER_POLL_MILLIS;
                cancellation.get().await(signal.completeOnTimeout(false, pollMillis, TimeUnit.MILLISECONDS));
            }
        }

        private boolean tryBypass(Waiter waiter, MemoryContext context) {
            boolean isAdmitted = bypass.allowGrowth(this, waiter.heldBytes + waiter.pendingBytes);
            boolean isGranted =
                    (isAdmitted || bypass.isNext(waiter)) && tryGrant(context, waiter.pendingBytes, capacityBytes);
            if (isGranted && !isAdmitted) {
                bypass.admitClient(this);
            }
            return isGranted;
        }

        private boolean hasPriority() {
            return priority.get() instanceof Priority current && current.holder() == this;
        }

        private boolean renewPriority() {
            return priority.get() instanceof Priority current
                    && current.holder() == this
                    && priority.compareAndSet(current, new Priority(this, System.nanoTime()));
        }

        /** An older client takes priority at once, because it is likely to release its memory sooner. */
        private boolean tryTakePriority() {
            Priority current = priority.get();
            long nowNanos = System.nanoTime();
            return (current == null
                            || age < current.holder().age
                            || nowNanos - current.renewalNanos() > PRIORITY_TIMEOUT_NANOS)
                    && priority.compareAndSet(current, new Priority(this, nowNanos));
        }

        private void releasePriority() {
            if (priority.get() instanceof Priority current
                    && current.holder() == this
                    && priority.compareAndSet(current, null)) {
                wakeFirstWaiter();
            }
        }
    }
}
