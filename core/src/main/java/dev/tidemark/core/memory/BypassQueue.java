package dev.tidemark.core.memory;

import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Lets a few statements of moderate size at a time, oldest first, pass the other waiters of a {@link MemoryPool}. They borrow the
 * share of small work, so they do not delay the waiters that they pass. Any thread may use it.
 */
final class BypassQueue {
    private static final int MAX_RUNNING_COUNT = 4;

    /** Bounds the memory of the statements that have passed, and have then stalled or turned out large. */
    private static final int MAX_ADMITTED_COUNT = 10;

    private final long maxClientBytes;
    private final NavigableSet<Waiter> waiters = new ConcurrentSkipListSet<>(Waiter.ARRIVAL_ORDER);
    private final Queue<MemoryPool.Client> admittedClients = new ConcurrentLinkedQueue<>();

    /** The part of {@link #admittedClients} that may still grow without waiting. */
    private final Queue<MemoryPool.Client> runningClients = new ConcurrentLinkedQueue<>();

    BypassQueue(long shareBytes) {
        maxClientBytes = shareBytes / MAX_RUNNING_COUNT;
    }

    boolean isWithinSizeLimit(Waiter waiter) {
        return waiter.heldBytes + waiter.pendingBytes <= maxClientBytes;
    }

    void addWaiter(Waiter waiter) {
        if (isWithinSizeLimit(waiter) && !admittedClients.contains(waiter.client)) {
            waiters.add(waiter);
        }
    }

    void removeWaiter(Waiter waiter) {
        if (waiters.remove(waiter)) {
            wakeFirstWaiter();
        }
    }

    /** Returns whether {@code waiter} is the next to be admitted. */
    boolean isNext(Waiter waiter) {
        Iterator<Waiter> oldest = waiters.iterator();
        return hasFreeSlot() && oldest.hasNext() && oldest.next() == waiter;
    }

    void admitClient(MemoryPool.Client client) {
        admittedClients.add(client);
        runningClients.add(client);
    }

    /** Returns whether {@code client} is admitted and may hold {@code requiredBytes}. If they are too many, its slot passes on. */
    boolean allowGrowth(MemoryPool.Client client, long requiredBytes) {
        if (requiredBytes > maxClientBytes) {
            releaseSlot(client);
        }
        return runningClients.contains(client);
    }

    void releaseSlot(MemoryPool.Client client) {
        if (runningClients.removeIf(client::equals)) {
            wakeFirstWaiter();
        }
    }

    void removeClient(MemoryPool.Client client) {
        if (admittedClients.removeIf(client::equals)) {
            runningClients.removeIf(client::equals);
            wakeFirstWaiter();
        }
    }

    long getRunningBytes() {
        long byteCount = 0;
        for (MemoryPool.Client client : runningClients) {
            byteCount += client.grantedBytes;
        }
        return byteCount;
    }

    private boolean hasFreeSlot() {
        return runningClients.size() < MAX_RUNNING_COUNT && admittedClients.size() < MAX_ADMITTED_COUNT;
    }

    private void wakeFirstWaiter() {
        Iterator<Waiter> oldest = waiters.iterator();
        if (hasFreeSlot() && oldest.hasNext()) {
            oldest.next().signal.complete(true);
        }
    }
}
