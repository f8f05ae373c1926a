package dev.tidemark.commit.sequencer;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.expression.RowLockIds;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests for row locks, and checks commits against them. The locks exist only in this object, so a new
 * sequencer first lets their holders reclaim them. The commit of a transaction that has lost its locks is checked against the {@link LockHistory}, which is in the log. Not
 * thread-safe.
 */
final class LockManager {
    /** The most locks of all owners together, which take about 60 MB. */
    static final int MAX_LOCK_COUNT = 500_000;

    private static final long WAIT_EXPIRY_INTERVAL_MICROS = 10_000;

    /** Three renewals of each gateway. */
    private static final long RECOVERY_MICROS = LockRequest.LEASE_MICROS / 2;

    private final LockTable<LockWaiter> table = new LockTable<>(LockRequest.LEASE_MICROS);
    private final AdvisoryLockManager advisoryLocks;
    private final LockHistory history;
    private final Tail tail;
    private final EntryWriter entryWriter;
    private final SequencerClock clock;
    private long nextWaitExpiryMicros = Long.MIN_VALUE;

    /** Present while holders may reclaim the locks of an earlier leader, and no other row lock is granted. */
    private @Nullable Recovery recovery;

    /** The claims of {@code endedOwnerIds} are outdated. */
    private record Recovery(long endMicros, Set<Long> endedOwnerIds) {}

    /** {@code blockedTableId} is the table of the lock that the request last waited for. */
    private record Waiter(
            LockRequest.Acquire request,
            CompletableFuture<SequencerResponse> recipient,
            long deadlineMicros,
            int blockedTableId)
            implements LockWaiter {}

    LockManager(LockHistory history, Tail tail, EntryWriter entryWriter, SequencerClock clock) {
        this.history = history;
        this.tail = tail;
        this.entryWriter = entryWriter;
        this.clock = clock;
        advisoryLocks = new AdvisoryLockManager(table, entryWriter, clock.getMonotonicMicros());
        if (entryWriter.getState().catalog().hasReached(ClusterVersion.V0_6)) {
            recovery = new Recovery(clock.getMonotonicMicros() + RECOVERY_MICROS, new HashSet<>());
        }
    }

    void submitRequest(LockRequest request, CompletableFuture<SequencerResponse> recipient) {
        long nowMicros = clock.getMonotonicMicros();
        long timestamp = entryWriter.takeTimestamp();
        switch (request) {
            case LockRequest.Acquire acquire
            when recovery != null && !acquire.skipsRecovery() ->
                entryWriter.sendAfterCommit(recipient, new SequencerResponse.Indeterminate());
            case LockRequest.Reclaim(List<LockRequest.Claim> claims) -> {
                claims.forEach(claim -> restoreLocks(claim, timestamp, nowMicros));
                entryWriter.sendAfterCommit(recipient, new SequencerResponse.Done(timestamp, 0));
            }
            case LockRequest.Acquire acquire -> {
                table.openLease(acquire.ownerId(), acquire.sessionOwnerId(), timestamp, nowMicros);
                if (table.recordRequest(acquire.ownerId(), acquire.number())) {
                    releaseLocks(acquire.ownerId(), acquire.releasedLocks());
                    serveAcquisition(new Waiter(acquire, recipient, nowMicros + acquire.waitMicros(), 0));
                } else {
                    entryWriter.sendAfterCommit(recipient, new SequencerResponse.Indeterminate());
                }
            }
            case LockRequest.HoldAdvisoryLocks hold -> {
                if (advisoryLocks.recordRequest(hold, nowMicros)) {
                    endWait(AdvisoryLockHolder.computeOwnerId(hold.sessionId()));
                    serveAcquisition(new AdvisoryLockManager.Waiter(hold, recipient, nowMicros + hold.waitMicros()));
                } else {
                    entryWriter.sendAfterCommit(recipient, new SequencerResponse.Indeterminate());
                }
            }
            case LockRequest.RenewSessions(List<String> sessionIds) ->
                entryWriter.sendAfterCommit(
                        recipient,
                        new SequencerResponse.FencedSessions(advisoryLocks.renewSessions(sessionIds, nowMicros)));
            case LockRequest.Release release -> {
                if (table.recordRequest(release.ownerId(), release.number())) {
                    releaseLocks(release.ownerId(), release.locks());
                }
                entryWriter.sendAfterCommit(recipient, new SequencerResponse.Done(timestamp, 0));
            }
            case LockRequest.Renew renewal -> {
                renewal.ownerIds().forEach(ownerId -> table.renewLease(ownerId, nowMicros));
                entryWriter.sendAfterCommit(recipient, new SequencerResponse.Done(timestamp, recovery == null ? 0 : 1));
            }
        }
        resumeWaiters();
    }

    /** The new lease starts after the first grant, so the commit is still checked against the history. */
    private void restoreLocks(LockRequest.Claim claim, long timestamp, long nowMicros) {
        if (recovery != null
                && !recovery.endedOwnerIds().contains(claim.ownerId())
                && !history.hasConflict(claim.locks())) {
            table.openLease(claim.ownerId(), claim.sessionOwnerId(), timestamp, nowMicros);
            claim.locks().rows().stream()
                    .filter(lock -> !table.isBlocked(claim.ownerId(), lock))
                    .forEach(lock -> table.grantLock(claim.ownerId(), lock));
        }
    }

    private void endLease(long ownerId) {
        table.endLease(ownerId);
        if (recovery != null) {
            recovery.endedOwnerIds().add(ownerId);
        }
    }

    /** Ends the recovery, the leases and the waits that have timed out. */
    void expireLeasesAndWaits(long nowMicros) {
        if (recovery != null && nowMicros >= recovery.endMicros()) {
            recovery = null;
        }
        if (table.isEmpty()) {
            return;
        }
        advisoryLocks.countSilence(nowMicros);
        while (table.findExpiredOwner(nowMicros) instanceof Long ownerId) {
            if (!advisoryLocks.tryExtendLease(ownerId, nowMicros)) {
                releaseLocks(ownerId, null);
            }
        }
        resumeWaiters();
        if (nowMicros >= nextWaitExpiryMicros) {
            nextWaitExpiryMicros = nowMicros + WAIT_EXPIRY_INTERVAL_MICROS;
            table.listExpiredWaits(nowMicros).forEach(this::endWait);
        }
    }

    List<CompletableFuture<SequencerResponse>> listRecipients() {
        return table.listWaiters().stream().map(LockWaiter::recipient).toList();
    }

    /** Returns the response to a commit that other transactions' locks prevent, or null. */
    @Nullable
    SequencerResponse checkCommit(RowLocks locks) {
        if (locks.held() instanceof RowLocks.Held held
                && !table.hasLeaseSince(locks.ownerId(), held.grantTimestamp())
                && (history.hasConflict(held) || findBlocked(locks.ownerId(), held.rows()) != null)) {
            return new SequencerResponse.Refused(RowLocks.LEASE_LOST);
        }
        if (locks.advisoryHolder() instanceof AdvisoryLockHolder holder && advisoryLocks.hasLostLocks(holder)) {
            return new SequencerResponse.Refused(AdvisoryLockHolder.LOCKS_REVOKED);
        }
        if (!(locks.required() instanceof RowLocks.Required required)) {
            return null;
        }
        if (required.rows() == null) {
            return findLockedTable(required)
                    .map(tableId -> new SequencerResponse.LockUnavailable(tableId, true))
                    .orElse(null);
        }
        RowLock blocked = recovery != null
                ? Iterables.getFirst(required.rows(), null)
                : findBlocked(locks.ownerId(), required.rows());
        return blocked == null ? null : new SequencerResponse.LockUnavailable(blocked.tableId(), true);
    }

    /** Returns whether a fold could make a statement select a locked row that {@link #checkCommit} has not seen. */
    boolean preventsFolding(RowLocks locks) {
        return locks.required() instanceof RowLocks.Required required
                && findLockedTable(required).isPresent();
    }

    /** Ends the lease of a request that was ordered, of which the transactions with {@code timestamps} have committed. */
    void recordCommit(RowLocks locks, List<Long> timestamps) {
        if (locks.held() != null && !timestamps.isEmpty()) {
            ControlRecord.RowsLocked record = LockHistory.createRecord(locks.held(), timestamps.getFirst());
            history.recordCommit(record);
            entryWriter.appendControl(record);
        }
        // A response to a stale wait could end the entry before that of the commit. The lease of such an owner times
        // out instead.
        if (!table.isWaiting(locks.ownerId())) {
            endLease(locks.ownerId());
        }
    }

    /** Serves the requests whose locks have become available. Their responses can end the current entry. */
    void resumeWaiters() {
        while (table.pollUnblockedWait() instanceof LockWaiter waiter) {
            serveAcquisition(waiter);
        }
    }

    private Optional<Integer> findLockedTable(RowLocks.Required required) {
        return required.tableIds().stream()
                .filter(tableId -> recovery != null || table.hasLocksInTable(tableId))
                .findFirst();
    }

    private @Nullable RowLock findBlocked(long ownerId, List<RowLock> locks) {
        return locks.stream()
                .filter(lock -> table.isBlocked(ownerId, lock))
                .findFirst()
                .orElse(null);
    }

    /** Ends the wait of {@code ownerId}, and releases {@code locks}, or with null its lease. */
    private void releaseLocks(long ownerId, @Nullable List<RowLock> locks) {
        endWait(ownerId);
        if (locks == null) {
            endLease(ownerId);
        } else {
            locks.forEach(lock -> table.releaseLock(ownerId, lock));
        }
    }

    private void endWait(long ownerId) {
        if (table.removeWait(ownerId) instanceof LockWaiter waiter) {
            entryWriter.sendAfterCommit(
                    waiter.recipient(), new SequencerResponse.LockUnavailable(waiter.blockedTableId(), true));
        }
    }

    private void serveAcquisition(LockWaiter waiter) {
        SequencerResponse response = waiter instanceof AdvisoryLockManager.Waiter advisory
                ? advisoryLocks.tryHoldLocks(advisory, clock.getMonotonicMicros())
                : tryAcquire((Waiter) waiter);
        if (response != null) {
            entryWriter.sendAfterCommit(waiter.recipient(), response);
        }
    }

    /** Returns null if the request waits. It keeps the locks of the earlier candidates meanwhile. */
    private @Nullable SequencerResponse tryAcquire(Waiter waiter) {
        LockRequest.Acquire request = waiter.request();
        Set<Long> skippedIds = new HashSet<>();
        Set<Long> changedIds = new HashSet<>();
        int candidateCount = 0;
        for (int lockedCount = 0;
                lockedCount < request.rowCount()
                        && candidateCount < request.candidates().size(); ) {
            List<Long> lockIds = request.candidates().get(candidateCount++);
            if (findSkippedId(request, lockIds) instanceof Long skippedId) {
                skippedIds.add(skippedId);
                continue;
            }
            for (int index = 0; index < lockIds.size(); index++) {
                LockRequest.Target target = request.targets().get(index);
                RowLock lock = target.createLock(lockIds.get(index));
                if (lock.id() == RowLockIds.NONE) {
                    continue;
                }
                if (table.isBlocked(request.ownerId(), lock)) {
                    return target.waitPolicy() == LockingClause.WaitPolicy.NOWAIT
                            ? new SequencerResponse.LockUnavailable(lock.tableId(), false)
                            : startWait(waiter, lock);
                }
                table.grantLock(request.ownerId(), lock);
                if (mayHaveChanged(lock, request)) {
                    changedIds.add(lock.id());
                }
            }
            if (findExceededLimit(request.ownerId()) instanceof SqlError error) {
                return new SequencerResponse.Refused(error);
            }
            lockedCount++;
        }
        return new SequencerResponse.LocksGranted(entryWriter.takeTimestamp(), candidateCount, skippedIds, changedIds);
    }

    /** Returns one of the {@code lockIds} of a candidate for which SKIP LOCKED skips it, or null. */
    private @Nullable Long findSkippedId(LockRequest.Acquire request, List<Long> lockIds) {
        for (int index = 0; index < lockIds.size(); index++) {
            LockRequest.Target target = request.targets().get(index);
            RowLock lock = target.createLock(lockIds.get(index));
            if (target.waitPolicy() == LockingClause.WaitPolicy.SKIP_LOCKED
                    && (table.isBlocked(request.ownerId(), lock) || wasLockedDuringStatement(lock, request))) {
                return lock.id();
            }
        }
        return null;
    }

    /** The first rows of a busy queue are deleted between every snapshot and its request, which would otherwise have to be repeated. */
    private boolean wasLockedDuringStatement(RowLock lock, LockRequest.Acquire request) {
        return request.isSnapshotCurrent()
                && history.hasRowConflict(lock, request.readTimestamp())
                && mayHaveChanged(lock, request);
    }

    private boolean mayHaveChanged(RowLock lock, LockRequest.Acquire request) {
        return tail.mayHaveChangedKey(lock.tableId(), RowLockIds.getKeyHash(lock.id()), request.readTimestamp());
    }

    private @Nullable SequencerResponse startWait(Waiter waiter, RowLock lock) {
        Waiter blocked = new Waiter(waiter.request(), waiter.recipient(), waiter.deadlineMicros(), lock.tableId());
        return table.tryWait(waiter.request().ownerId(), lock, waiter.deadlineMicros(), blocked)
                ? null
                : new SequencerResponse.Refused(LockRequest.DEADLOCK);
    }

    private @Nullable SqlError findExceededLimit(long ownerId) {
        if (table.getLockCount() > MAX_LOCK_COUNT) {
            return SqlError.of(
                    SqlState.INSUFFICIENT_RESOURCES, "open transactions already hold " + MAX_LOCK_COUNT + " row locks");
        }
        return table.getLockCount() > LockRequest.MAX_LOCKS_PER_OWNER
                        && table.countLocks(ownerId) > LockRequest.MAX_LOCKS_PER_OWNER
                ? LockRequest.TOO_MANY_LOCKS
                : null;
    }
}
