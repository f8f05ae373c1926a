package dev.tidemark.commit.sequencer;

import com.google.common.base.Verify;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.sql.syntax.LockingClause;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which owners hold which locks, and which wait for one. An owner waits for at most one lock, and its locks are one lease. The table is
 * deterministic, and knows neither rows nor requests. Not thread-safe.
 *
 * @param <W> what the caller needs to resume a wait
 */
final class LockTable<W> {
    private static final Comparator<Wait<?>> WAIT_ORDER = Comparator.<Wait<?>>comparingLong(Wait::startTimestamp)
            .thenComparingLong(Wait::ownerId)
            .thenComparingLong(wait -> wait.lock().id());

    private final long leaseMicros;

    /** In ascending order of their deadlines. */
    private final LinkedHashMap<Long, Owner> owners = new LinkedHashMap<>();

    private final Long2ObjectOpenHashMap<List<Grant>> grantsByLockId = new Long2ObjectOpenHashMap<>();
    private final Int2IntOpenHashMap grantCountsByTableId = new Int2IntOpenHashMap();
    private final Map<Long, Wait<W>> waitsByOwnerId = new LinkedHashMap<>();
    private final Map<Long, Wait<W>> waitsBySessionId = new HashMap<>();

    /** The oldest owner is first. */
    private final Map<Long, TreeSet<Wait<W>>> waitsByLockId = new HashMap<>();

    /** For each lock id of which a grant has ended, the oldest wait that {@link #pollUnblockedWait} has not examined since. */
    private final TreeSet<Wait<W>> unexaminedWaits = new TreeSet<>(WAIT_ORDER);

    private int grantCount;

    private record Grant(long ownerId, int tableId, LockingClause.Mode mode) {}

    private record Wait<W>(long ownerId, long startTimestamp, RowLock lock, long deadlineMicros, W waiter) {}

    private static final class Owner {
        private long startTimestamp;
        private final long sessionId;
        private final Map<Grant, LongSet> lockIdsByGrant = new LinkedHashMap<>(2);
        private long deadlineMicros;
        private long lastRequestNumber;

        Owner(long startTimestamp, long sessionId) {
            this.sessionId = sessionId;
            this.startTimestamp = startTimestamp;
        }
    }

    LockTable(long leaseMicros) {
        this.leaseMicros = leaseMicros;
    }

    /** Starts the lease of {@code ownerId} at {@code timestamp} unless it has one, and renews it. */
    void openLease(long ownerId, long timestamp, long nowMicros) {
        openLease(ownerId, ownerId, timestamp, nowMicros);
    }

    /** The owners with the same {@code sessionId} share a thread, so none of them releases a lock while one of them waits. */
    void openLease(long ownerId, long sessionId, long timestamp, long nowMicros) {
        owners.computeIfAbsent(ownerId, _ -> new Owner(timestamp, sessionId));
        renewLease(ownerId, nowMicros);
    }

    /** Notes the request {@code number} of {@code ownerId}, and returns false if its lease has seen a later one. */
    boolean recordRequest(long ownerId, long number) {
        if (!(owners.get(ownerId) instanceof Owner owner)) {
            return true;
        }
        owner.lastRequestNumber = Math.max(owner.lastRequestNumber, number);
        return owner.lastRequestNumber == number;
    }

    /** Makes the later waits of {@code ownerId} follow those of the leases from before {@code timestamp}. */
    void restartRank(long ownerId, long timestamp) {
        getOwner(ownerId).startTimestamp = timestamp;
    }

    /** Has no effect on a lease that has ended. */
    void renewLease(long ownerId, long nowMicros) {
        if (owners.get(ownerId) instanceof Owner owner) {
            owner.deadlineMicros = nowMicros + leaseMicros;
            owners.putLast(ownerId, owner);
        }
    }

    /** Returns whether {@code ownerId} has held its lease without interruption since {@code timestamp}. */
    boolean hasLeaseSince(long ownerId, long timestamp) {
        return owners.get(ownerId) instanceof Owner owner && owner.startTimestamp <= timestamp;
    }

    /** Releases all locks of {@code ownerId}, which must not be waiting. */
    void endLease(long ownerId) {
        Verify.verify(!isWaiting(ownerId), "owner %s is waiting", ownerId);
        if (owners.remove(ownerId) instanceof Owner owner) {
            owner.lockIdsByGrant.forEach((grant, lockIds) -> lockIds.forEach(lockId -> removeGrant(lockId, grant)));
        }
    }

    /** Returns the owner of a lease that has timed out, or null. */
    @Nullable
    Long findExpiredOwner(long nowMicros) {
        Map.Entry<Long, Owner> first = owners.firstEntry();
        return first != null && first.getValue().deadlineMicros <= nowMicros ? first.getKey() : null;
    }

    /** Returns whether an owner other than {@code ownerId} holds a lock that conflicts with {@code lock}. */
    boolean isBlocked(long ownerId, RowLock lock) {
        return findBlockers(ownerId, lock).findAny().isPresent();
    }

    /** Gives {@code lock}, which must not be blocked, to {@code ownerId}, which must have a lease. */
    void grantLock(long ownerId, RowLock lock) {
        Verify.verify(!isBlocked(ownerId, lock), "%s of owner %s is blocked", lock, ownerId);
        Grant grant = new Grant(ownerId, lock.tableId(), lock.mode());
        if (getOwner(ownerId)
                .lockIdsByGrant
                .computeIfAbsent(grant, _ -> new LongOpenHashSet(2))
                .add(lock.id())) {
            grantsByLockId.computeIfAbsent(lock.id(), _ -> new ArrayList<>(1)).add(grant);
            grantCountsByTableId.addTo(lock.tableId(), 1);
            grantCount++;
        }
    }

    /** Has no effect unless {@code ownerId} holds {@code lock}. Its locks of the same row in other modes remain. */
    void releaseLock(long ownerId, RowLock lock) {
        Grant grant = new Grant(ownerId, lock.tableId(), lock.mode());
        if (owners.get(ownerId) instanceof Owner owner
                && owner.lockIdsByGrant.get(grant) instanceof LongSet lockIds
                && lockIds.remove(lock.id())) {
            removeGrant(lock.id(), grant);
        }
    }

    boolean isEmpty() {
        return owners.isEmpty();
    }

    boolean hasLocksInTable(int tableId) {
        return grantCountsByTableId.containsKey(tableId);
    }

    int getLockCount() {
        return grantCount;
    }

    int countLocks(long ownerId) {
        return getOwner(ownerId).lockIdsByGrant.values().stream()
                .mapToInt(LongSet::size)
                .sum();
    }

    /** Returns whether a waiter for all holders of the id of {@code lock} would have to wait for {@code ownerId}, directly or not. */
    boolean blocksHolders(long ownerId, RowLock lock) {
        return reachesOwner(ownerId, findHolders(lock), this::findAwaitedOwners, new ArrayList<>());
    }

    /** Makes {@link #pollUnblockedWait} examine the waits for {@code lockId}. */
    void examineWaits(long lockId) {
        if (waitsByLockId.get(lockId) instanceof TreeSet<Wait<W>> waits) {
            unexaminedWaits.add(waits.first());
        }
    }

    /**
     * Makes {@code ownerId} wait for {@code lock}. Returns false, without waiting, if that would be a deadlock. If no holder blocks the lock,
     * the wait is <em>queued</em> behind another, and {@link #pollUnblockedWait} ends it whenever it may be part of a cycle.
     */
    boolean tryWait(long ownerId, RowLock lock, long deadlineMicros, W waiter) {
        // An owner gets locks only while it does not wait, so only a new wait can close a cycle.
        if (reachesOwner(ownerId, findBlockers(ownerId, lock), this::findBlockers, new ArrayList<>())) {
            return false;
        }
        List<Wait<W>> reachedWaits = new ArrayList<>();
        if (reachesOwner(ownerId, findBlockers(ownerId, lock), this::findAwaitedOwners, reachedWaits)) {
            reachedWaits.stream().filter(this::isQueued).forEach(unexaminedWaits::add);
        }
        Wait<W> wait = new Wait<>(ownerId, getOwner(ownerId).startTimestamp, lock, deadlineMicros, waiter);
        Verify.verify(waitsByOwnerId.put(ownerId, wait) == null, "owner %s is already waiting", ownerId);
        waitsBySessionId.put(getOwner(ownerId).sessionId, wait);
        waitsByLockId.computeIfAbsent(lock.id(), _ -> new TreeSet<>(WAIT_ORDER)).add(wait);
        return true;
    }

    boolean isWaiting(long ownerId) {
        return waitsByOwnerId.containsKey(ownerId);
    }

    /** Ends the wait of {@code ownerId} and returns its waiter, or null if it has none. */
    @Nullable
    W removeWait(long ownerId) {
        Wait<W> wait = waitsByOwnerId.remove(ownerId);
        if (wait == null) {
            return null;
        }
        waitsBySessionId.remove(getOwner(ownerId).sessionId, wait);
        waitsByLockId.computeIfPresent(
                wait.lock().id(), (_, waits) -> waits.remove(wait) && waits.isEmpty() ? null : waits);
        return wait.waiter();
    }

    /** Ends the oldest wait for a lock that has become available, and returns its waiter, or null if there is none. */
    @Nullable
    W pollUnblockedWait() {
        while (unexaminedWaits.pollFirst() instanceof Wait<W> wait) {
            if (waitsByLockId.get(wait.lock().id()) instanceof TreeSet<Wait<W>> waits
                    && waits.higher(wait) instanceof Wait<W> next) {
                unexaminedWaits.add(next);
            }
            if (waitsByOwnerId.get(wait.ownerId()) instanceof Wait<W> current
                    && !isBlocked(current.ownerId(), current.lock())) {
                return removeWait(wait.ownerId());
            }
        }
        return null;
    }

    /** Returns the owners whose waits have a deadline at or before {@code nowMicros}. */
    List<Long> listExpiredWaits(long nowMicros) {
        return waitsByOwnerId.values().stream()
                .filter(wait -> wait.deadlineMicros() <= nowMicros)
                .map(Wait::ownerId)
                .toList();
    }

    List<W> listWaiters() {
        return waitsByOwnerId.values().stream().map(Wait::waiter).toList();
    }

    /** Returns whether the session of {@code ownerId} is among {@code startIds} or the {@code successors} of their waits, which it adds to {@code reachedWaits}. */
    private boolean reachesOwner(
            long ownerId,
            Stream<Long> startIds,
            Function<Wait<W>, Stream<Long>> successors,
            List<Wait<W>> reachedWaits) {
        Set<Long> visitedIds = new HashSet<>();
        ArrayDeque<Long> blockerIds = new ArrayDeque<>(startIds.toList());
        while (!blockerIds.isEmpty()) {
            long blockerId = getOwner(blockerIds.remove()).sessionId;
            if (blockerId == getOwner(ownerId).sessionId) {
                return true;
            }
            if (visitedIds.add(blockerId) && waitsBySessionId.get(blockerId) instanceof Wait<W> wait) {
                reachedWaits.add(wait);
                successors.apply(wait).forEach(blockerIds::add);
            }
        }
        return false;
    }

    private boolean isQueued(Wait<W> wait) {
        return !isBlocked(wait.ownerId(), wait.lock());
    }

    /** The waiter in front of a queued one waits for all holders. */
    private Stream<Long> findAwaitedOwners(Wait<W> wait) {
        return isQueued(wait) ? findHolders(wait.lock()) : findBlockers(wait);
    }

    private Stream<Long> findHolders(RowLock lock) {
        return grantsByLockId.getOrDefault(lock.id(), List.of()).stream().map(Grant::ownerId);
    }

    private Stream<Long> findBlockers(Wait<W> wait) {
        return findBlockers(wait.ownerId(), wait.lock());
    }

    private Stream<Long> findBlockers(long ownerId, RowLock lock) {
        return grantsByLockId.getOrDefault(lock.id(), List.of()).stream()
                .filter(grant -> grant.ownerId() != ownerId && grant.mode().conflictsWith(lock.mode()))
                .map(Grant::ownerId);
    }

    private void removeGrant(long lockId, Grant grant) {
        List<Grant> grants = grantsByLockId.get(lockId);
        grants.remove(grant);
        if (grants.isEmpty()) {
            grantsByLockId.remove(lockId);
        }
        if (grantCountsByTableId.addTo(grant.tableId(), -1) == 1) {
            grantCountsByTableId.remove(grant.tableId());
        }
        grantCount--;
        examineWaits(lockId);
    }

    private Owner getOwner(long ownerId) {
        return Objects.requireNonNull(owners.get(ownerId));
    }
}
