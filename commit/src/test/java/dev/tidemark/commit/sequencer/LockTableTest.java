package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.sql.syntax.LockingClause.Mode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LockTableTest {
    private static final int OWNER_COUNT = 6;
    private static final int ROW_COUNT = 4;

    /** An owner's id is also its age and its waiter. */
    private final LockTable<Long> table = new LockTable<>(1);

    private final Map<Long, Set<RowLock>> heldLocks = new HashMap<>();
    private final TreeMap<Long, RowLock> awaitedLocks = new TreeMap<>();

    @Test
    void grantsWaitsAndDeadlocksEqualThoseOfAModel() {
        Random random = new Random(1);
        int deadlockCount = 0;
        for (int step = 0; step < 50_000; step++) {
            long ownerId = random.nextInt(OWNER_COUNT);
            RowLock lock =
                    new RowLock(1, random.nextInt(ROW_COUNT), Mode.values()[random.nextInt(Mode.values().length)]);
            if (random.nextInt(5) == 0) {
                assertThat(table.removeWait(ownerId)).isEqualTo(awaitedLocks.remove(ownerId) == null ? null : ownerId);
                table.endLease(ownerId);
                heldLocks.remove(ownerId);
            } else if (random.nextInt(5) == 0) {
                table.releaseLock(ownerId, lock);
                getHeldLocks(ownerId).remove(lock);
            } else if (!awaitedLocks.containsKey(ownerId) && !tryRequestLock(ownerId, lock)) {
                deadlockCount++;
            }
            resumeWaiters();
            assertThat(table.getLockCount())
                    .isEqualTo(heldLocks.values().stream().mapToInt(Set::size).sum());
            assertThat(table.hasLocksInTable(1)).isEqualTo(table.getLockCount() > 0);
        }
        assertThat(deadlockCount).isPositive();
    }

    @Test
    void leaseEndsAfterItsLastRenewalAndIgnoresOlderRequests() {
        LockTable<Long> leases = new LockTable<>(10);
        leases.openLease(1, 100, 0);
        leases.openLease(2, 101, 1);
        leases.renewLease(1, 5);
        assertThat(leases.recordRequest(1, 2)).isTrue();
        assertThat(leases.recordRequest(1, 1)).isFalse();

        assertThat(leases.findExpiredOwner(10)).isNull();
        assertThat(leases.findExpiredOwner(11)).isEqualTo(2);
        leases.endLease(2);
        leases.renewLease(2, 12);
        assertThat(leases.hasLeaseSince(2, 101)).isFalse();
        leases.openLease(2, 102, 12);
        assertThat(leases.hasLeaseSince(2, 101)).isFalse();
        assertThat(leases.hasLeaseSince(1, 100)).isTrue();
    }

    /** Returns false for a deadlock. */
    private boolean tryRequestLock(long ownerId, RowLock lock) {
        table.openLease(ownerId, ownerId, 0);
        assertThat(table.isBlocked(ownerId, lock))
                .isEqualTo(!listBlockers(ownerId, lock).isEmpty());
        if (!table.isBlocked(ownerId, lock)) {
            grantLock(ownerId, lock);
            return true;
        }
        boolean isWaiting = table.tryWait(ownerId, lock, Long.MAX_VALUE, ownerId);
        assertThat(isWaiting).isEqualTo(!waitsFor(ownerId, lock, ownerId));
        if (isWaiting) {
            awaitedLocks.put(ownerId, lock);
        }
        return isWaiting;
    }

    /** Each resumed waiter must be the oldest that is not blocked, of whichever row. */
    private void resumeWaiters() {
        while (true) {
            Long expectedId = awaitedLocks.keySet().stream()
                    .filter(id -> listBlockers(id, awaitedLocks.get(id)).isEmpty())
                    .findFirst()
                    .orElse(null);
            assertThat(table.pollUnblockedWait()).isEqualTo(expectedId);
            if (expectedId == null) {
                return;
            }
            grantLock(expectedId, awaitedLocks.remove(expectedId));
        }
    }

    private boolean waitsFor(long ownerId, RowLock lock, long targetId) {
        return listBlockers(ownerId, lock).stream()
                .anyMatch(id -> id == targetId
                        || (awaitedLocks.containsKey(id) && waitsFor(id, awaitedLocks.get(id), targetId)));
    }

    private List<Long> listBlockers(long ownerId, RowLock lock) {
        return heldLocks.keySet().stream()
                .filter(id -> id != ownerId
                        && heldLocks.get(id).stream()
                                .anyMatch(held ->
                                        held.id() == lock.id() && held.mode().conflictsWith(lock.mode())))
                .toList();
    }

    private void grantLock(long ownerId, RowLock lock) {
        table.grantLock(ownerId, lock);
        getHeldLocks(ownerId).add(lock);
    }

    private Set<RowLock> getHeldLocks(long ownerId) {
        return heldLocks.computeIfAbsent(ownerId, _ -> new HashSet<>());
    }
}
