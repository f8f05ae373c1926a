package dev.tidemark.core.memory;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Detects waiters of a {@link MemoryPool} that wait for the memory of each other's sessions, such as their Bind messages. A session
 * releases it only after its own wait has ended.
 */
final class SessionDeadlocks {
    private SessionDeadlocks() {}

    /**
     * Evicts the fewest youngest waiters without whose sessions another one fits. It evicts none if a waiter fits once all other
     * work has ended, or if no eviction would make one fit.
     *
     * @param waiters the queue, oldest first
     * @param limitBytes the usage up to which the pool grants the request of a waiter
     */
    static void resolveDeadlock(Iterable<Waiter> waiters, ToLongFunction<Waiter> limitBytes) {
        Set<MemoryPool.Client> clients = new HashSet<>();
        List<Waiter> holders = new ArrayList<>();
        long totalSessionBytes = 0;
        long maxRoomBytes = 0;
        int survivorCount = 0;
        for (Waiter waiter : waiters) {
            long sessionBytes = waiter.client.sessionMemory.getUsedBytes();
            long requiredBytes = waiter.heldBytes + waiter.pendingBytes;
            if (Math.min(sessionBytes, requiredBytes) > MemoryPool.SMALL_BYTES
                    && !waiter.evicted
                    && clients.add(waiter.client)) {
                holders.add(waiter);
                totalSessionBytes += sessionBytes;
                maxRoomBytes = Math.max(maxRoomBytes, limitBytes.applyAsLong(waiter) - requiredBytes);
                if (totalSessionBytes <= maxRoomBytes) {
                    survivorCount = holders.size();
                }
            }
        }
        if (survivorCount > 0 && survivorCount < holders.size()) {
            holders.subList(0, survivorCount).forEach(Waiter::startReservation);
            holders.subList(survivorCount, holders.size()).forEach(Waiter::evict);
        }
    }
}
