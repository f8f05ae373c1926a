package dev.tidemark.commit.sequencer;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests for advisory locks. The locks are in the log, so a new sequencer starts with them; their leases and waits are in the
 * {@link LockTable}, with those of rows. A lock passes to another session only after a record has removed it from the cluster state. Not thread-safe.
 */
final class AdvisoryLockManager {
    /** No table has this id. */
    private static final int TABLE_ID = 0;

    /** Each change copies the map of all holders in the {@link ClusterState}. */
    private static final int MAX_LOCK_COUNT = 16_384;

    /** Revocation ends a session, so it takes several timeouts of its lease. A pause of the leader, however long, counts as one. */
    private static final int MAX_TIMEOUT_COUNT = 3;

    private static final long SECOND_MICROS = 1_000_000;
    private static final long MAX_SILENT_SECONDS = MAX_TIMEOUT_COUNT * LockRequest.LEASE_MICROS / SECOND_MICROS;

    /** Their entries take about 4 MB. */
    private static final int MAX_RELEASE_COUNT = 65_536;

    private final LockTable<LockWaiter> table;
    private final LockReleases releases;
    private final EntryWriter entryWriter;
    private final Map<Long, Session> sessionsByOwnerId = new HashMap<>();

    /** By lock id, the sessions whose {@link Session#awaitedLock} is exclusive, oldest first. */
    private final SetMultimap<Long, Session> exclusiveWaiters = LinkedHashMultimap.create();

    /** The holders that have sent this leader nothing. The log counts their silence, so that a change of leader does not restart it. */
    private final Set<Session> inheritedSessions = new LinkedHashSet<>();

    private long nextSilenceCountMicros;
    private int lockCount;

    record Waiter(
            LockRequest.HoldAdvisoryLocks request, CompletableFuture<SequencerResponse> recipient, long deadlineMicros)
            implements LockWaiter {
        @Override
        public int blockedTableId() {
            return TABLE_ID;
        }
    }

    /** It remains after its last lock until its lease times out, so that its delayed requests have no effect. */
    private static final class Session {
        final String id;
        final long ownerId;
        Set<AdvisoryLock> locks = Set.of();
        long lastRequestNumber;
        int timeoutCount;

        /** Present while it waits, also between the repetitions of its request, which keep its rank among the waiters. */
        @Nullable
        RowLock awaitedLock;

        long waitTimestamp;

        Session(String id) {
            this.id = id;
            ownerId = AdvisoryLockHolder.computeOwnerId(id);
        }
    }

    AdvisoryLockManager(LockTable<LockWaiter> table, EntryWriter entryWriter, long nowMicros) {
        this.table = table;
        this.entryWriter = entryWriter;
        // The first leader starts at timestamp 0, which in a response stands for an unknown one.
        releases = new LockReleases(MAX_RELEASE_COUNT, Math.max(1, entryWriter.getLastTimestamp()));
        for (ControlRecord.AdvisoryLocksChanged record :
                entryWriter.getState().advisoryLocks().values()) {
            Session session = openSession(record.sessionId(), nowMicros);
            session.lastRequestNumber = record.requestNumber();
            // Release 0.5.0 gave the locks of such a session to others without a record.
            if (!revokeIfFenced(session)) {
                replaceLocks(session, record.locks());
            }
            inheritedSessions.add(session);
        }
        nextSilenceCountMicros = nowMicros + SECOND_MICROS;
    }

    /** Renews the lease of the session of {@code request}, and returns false if that has sent a later request. */
    boolean recordRequest(LockRequest.HoldAdvisoryLocks request, long nowMicros) {
        endSilence(List.of(request.sessionId()));
        Session session = openSession(request.sessionId(), nowMicros);
        session.lastRequestNumber = Math.max(session.lastRequestNumber, request.number());
        return session.lastRequestNumber == request.number();
    }

    /** Returns null if the request waits. */
    @Nullable
    SequencerResponse tryHoldLocks(Waiter waiter, long nowMicros) {
        Session session = openSession(waiter.request().sessionId(), nowMicros);
        SequencerResponse response = tryHoldLocks(session, waiter);
        if (response != null) {
            endWait(session);
        }
        return response;
    }

    private @Nullable SequencerResponse tryHoldLocks(Session session, Waiter waiter) {
        LockRequest.HoldAdvisoryLocks request = waiter.request();
        if (revokeIfFenced(session)) {
            return new SequencerResponse.Refused(AdvisoryLockHolder.LOCKS_REVOKED);
        }
        if (lockCount - session.locks.size() + request.locks().size() > MAX_LOCK_COUNT) {
            return new SequencerResponse.Refused(SqlError.of(
                    SqlState.INSUFFICIENT_RESOURCES, "sessions already hold " + MAX_LOCK_COUNT + " advisory locks"));
        }
        for (AdvisoryLock lock : request.locks()) {
            if (!session.locks.contains(lock) && mustWait(session, toRowLock(lock))) {
                if (request.waitMicros() == 0) {
                    return new SequencerResponse.LockUnavailable(TABLE_ID, false);
                }
                beginWait(session, toRowLock(lock));
                return table.tryWait(session.ownerId, toRowLock(lock), waiter.deadlineMicros(), waiter)
                        ? null
                        : new SequencerResponse.Refused(LockRequest.DEADLOCK);
            }
        }
        if (!session.locks.equals(Set.copyOf(request.locks()))) {
            replaceLocks(session, request.locks());
            entryWriter.appendControl(
                    new ControlRecord.AdvisoryLocksChanged(session.id, request.number(), request.locks()));
        }
        return new SequencerResponse.Done(
                entryWriter.takeTimestamp(),
                request.locks().isEmpty()
                        ? 0
                        : findLastUse(session, request.locks().getLast()));
    }

    /** A shared request also yields to an older exclusive one, unless that waits for its session. */
    private boolean mustWait(Session session, RowLock lock) {
        if (table.isBlocked(session.ownerId, lock)) {
            return true;
        }
        return lock.mode() == LockingClause.Mode.SHARE
                && Iterables.getFirst(exclusiveWaiters.get(lock.id()), null) instanceof Session first
                && (!lock.equals(session.awaitedLock) || first.waitTimestamp < session.waitTimestamp)
                && table.isBlocked(first.ownerId, Objects.requireNonNull(first.awaitedLock))
                && !table.blocksHolders(session.ownerId, lock);
    }

    private void beginWait(Session session, RowLock lock) {
        if (lock.equals(session.awaitedLock)) {
            return;
        }
        endWait(session);
        session.awaitedLock = lock;
        session.waitTimestamp = entryWriter.takeTimestamp();
        table.restartRank(session.ownerId, session.waitTimestamp);
        if (lock.mode() != LockingClause.Mode.SHARE) {
            exclusiveWaiters.put(lock.id(), session);
        }
    }

    private void endWait(Session session) {
        if (session.awaitedLock instanceof RowLock lock && exclusiveWaiters.remove(lock.id(), session)) {
            table.examineWaits(lock.id());
        }
        session.awaitedLock = null;
    }

    /** Returns a timestamp after which no other session than {@code session} has committed under {@code lock}. */
    private long findLastUse(Session session, AdvisoryLock lock) {
        RowLock exclusive = toRowLock(new AdvisoryLock(lock.key(), lock.isPair(), false));
        return table.isBlocked(session.ownerId, exclusive)
                ? entryWriter.getLastTimestamp()
                : releases.getLastRelease(exclusive.id(), session.ownerId);
    }

    /** Returns those of {@code sessionIds} that are fenced, and renews the leases of the others. */
    List<String> renewSessions(List<String> sessionIds, long nowMicros) {
        endSilence(sessionIds);
        List<String> fencedIds = new ArrayList<>();
        for (String sessionId : sessionIds) {
            if (revokeIfFenced(openSession(sessionId, nowMicros))) {
                fencedIds.add(sessionId);
            }
        }
        return fencedIds;
    }

    /** Handles a timeout of the lease of {@code ownerId}. Returns false if the caller must end that lease. */
    boolean tryExtendLease(long ownerId, long nowMicros) {
        if (!(sessionsByOwnerId.get(ownerId) instanceof Session session)) {
            return false;
        }
        if (++session.timeoutCount < MAX_TIMEOUT_COUNT) {
            table.renewLease(ownerId, nowMicros);
            return true;
        }
        revokeLocks(session);
        endWait(session);
        sessionsByOwnerId.remove(ownerId);
        return false;
    }

    /** Adds a second to the silence of the inherited holders, if one has passed, and revokes their locks at the limit. */
    void countSilence(long nowMicros) {
        if (inheritedSessions.isEmpty() || nowMicros < nextSilenceCountMicros) {
            return;
        }
        nextSilenceCountMicros = nowMicros + SECOND_MICROS;
        inheritedSessions.removeIf(session -> session.locks.isEmpty());
        if (!entryWriter.getState().catalog().hasReached(ClusterVersion.V0_6)) {
            return;
        }
        Map<String, Integer> secondsBySessionId = new LinkedHashMap<>();
        for (Session session : inheritedSessions) {
            int seconds = getSilentSeconds(session.id) + 1;
            if (seconds < MAX_SILENT_SECONDS) {
                secondsBySessionId.put(session.id, seconds);
            } else {
                revokeLocks(session);
            }
        }
        appendSilence(secondsBySessionId);
    }

    /** A response follows the commit of this record, so no later leader counts silence from before a confirmed renewal. */
    private void endSilence(List<String> sessionIds) {
        appendSilence(sessionIds.stream()
                .filter(sessionId -> getSilentSeconds(sessionId) > 0)
                .collect(ImmutableMap.toImmutableMap(sessionId -> sessionId, _ -> 0, Math::min)));
    }

    private int getSilentSeconds(String sessionId) {
        ControlRecord.AdvisoryLocksChanged holder =
                entryWriter.getState().advisoryLocks().get(sessionId);
        return holder == null ? 0 : holder.silentSeconds();
    }

    private void appendSilence(Map<String, Integer> secondsBySessionId) {
        if (!secondsBySessionId.isEmpty()) {
            entryWriter.takeTimestamp();
            entryWriter.appendControl(new ControlRecord.SessionsSilent(secondsBySessionId));
        }
    }

    private void revokeLocks(Session session) {
        if (!session.locks.isEmpty()) {
            entryWriter.takeTimestamp();
            entryWriter.appendControl(new ControlRecord.SessionFenced(session.id));
            replaceLocks(session, List.of());
        }
    }

    /** Returns whether the locks of {@code holder} have been revoked, or it has changed them after sending its commit request. */
    boolean hasLostLocks(AdvisoryLockHolder holder) {
        if (entryWriter.getState().isSessionFenced(holder.sessionId())) {
            return true;
        }
        ControlRecord.AdvisoryLocksChanged current =
                entryWriter.getState().advisoryLocks().get(holder.sessionId());
        return current == null || current.requestNumber() > holder.requestNumber();
    }

    /** Returns whether {@code session} is fenced. The eviction of a later session's fence does that without removing its locks from the state. */
    private boolean revokeIfFenced(Session session) {
        if (!entryWriter.getState().isSessionFenced(session.id)) {
            return false;
        }
        if (entryWriter.getState().advisoryLocks().containsKey(session.id)) {
            entryWriter.takeTimestamp();
            entryWriter.appendControl(
                    new ControlRecord.AdvisoryLocksChanged(session.id, session.lastRequestNumber, List.of()));
        }
        replaceLocks(session, List.of());
        return true;
    }

    private Session openSession(String sessionId, long nowMicros) {
        Session session = sessionsByOwnerId.computeIfAbsent(
                AdvisoryLockHolder.computeOwnerId(sessionId), _ -> new Session(sessionId));
        session.timeoutCount = 0;
        inheritedSessions.remove(session);
        table.openLease(session.ownerId, entryWriter.getLastTimestamp(), nowMicros);
        return session;
    }

    private void replaceLocks(Session session, List<AdvisoryLock> locks) {
        Set<AdvisoryLock> newLocks = ImmutableSet.copyOf(locks);
        for (AdvisoryLock lock : Sets.difference(session.locks, newLocks)) {
            RowLock released = toRowLock(lock);
            table.releaseLock(session.ownerId, released);
            releases.recordRelease(released.id(), session.ownerId, entryWriter.getLastTimestamp());
        }
        Sets.difference(newLocks, session.locks).forEach(lock -> table.grantLock(session.ownerId, toRowLock(lock)));
        lockCount += newLocks.size() - session.locks.size();
        session.locks = newLocks;
    }

    /** The ids are hashes, like those of rows, and as unlikely to equal one. */
    private static RowLock toRowLock(AdvisoryLock lock) {
        long id = Hashing.murmur3_128()
                .newHasher()
                .putLong(lock.key())
                .putBoolean(lock.isPair())
                .hash()
                .asLong();
        return new RowLock(TABLE_ID, id, lock.isShared() ? LockingClause.Mode.SHARE : LockingClause.Mode.UPDATE);
    }
}
