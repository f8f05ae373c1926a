package dev.tidemark.commit.protocol;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request about row locks or advisory locks. The locks of one owner, which is a transaction or a session, form one lease. An owner numbers its requests in ascending
 * order, and a request that arrives after a later one has no effect.
 */
public sealed interface LockRequest extends SequencerRequest {
    /** A lease ends this long after the last request that named its owner. */
    long LEASE_MICROS = 3_000_000;

    /** The most locks of one owner. It bounds the time that the sequencer takes to release them. */
    int MAX_LOCKS_PER_OWNER = 250_000;

    SqlError DEADLOCK = SqlError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: deadlock detected while waiting for a lock")
            .withHint("Retry the transaction.");

    SqlError TOO_MANY_LOCKS = SqlError.of(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a transaction can lock at most " + MAX_LOCKS_PER_OWNER + " rows")
            .withHint(
                    "Lock fewer rows at a time. COMMIT validates the results of a query without a locking clause too.");

    /**
     * Locks the first {@code rowCount} of {@code candidates} that are not skipped. Repeating it is safe.
     *
     * @param releasedLocks locks to release first
     * @param candidates each has a lock id, or {@code RowLockIds.NONE}, for each of {@code targets}
     * @param readTimestamp the snapshot of the candidates
     * @param isSnapshotCurrent whether that snapshot was taken during the statement, so that a row whose locker has committed since
     *     was locked during the statement, and may be skipped
     * @param waitMicros how long the request may wait for a lock
     * @param sessionOwnerId see {@link AdvisoryLockHolder#computeOwnerId}; {@code ownerId} for a transaction without a session
     * @param skipsRecovery whether a new leader serves it before the holders have reclaimed their locks
     */
    @Tag(0x6C0C0001)
    record Acquire(
            long ownerId,
            long number,
            List<RowLock> releasedLocks,
            List<Target> targets,
            List<List<Long>> candidates,
            int rowCount,
            long readTimestamp,
            boolean isSnapshotCurrent,
            long waitMicros,
            long sessionOwnerId,
            @Since(ClusterVersion.V0_6) boolean skipsRecovery)
            implements LockRequest {}

    /** How the rows of one table are locked. */
    record Target(int tableId, LockingClause.Mode mode, LockingClause.WaitPolicy waitPolicy) {
        public RowLock createLock(long lockId) {
            return new RowLock(tableId, lockId, mode);
        }
    }

    /** Ends the wait of {@code ownerId}, and releases {@code locks}, or with null its whole lease. */
    @Tag(0x6C0C0002)
    record Release(long ownerId, long number, @Nullable List<RowLock> locks) implements LockRequest {}

    /**
     * Extends the leases that have not ended. The value of its {@link SequencerResponse.Done} is 1 while the sequencer accepts
     * {@link Reclaim}, and otherwise 0.
     */
    @Tag(0x6C0C0003)
    record Renew(List<Long> ownerIds) implements LockRequest {}

    /** Restores the row locks that an earlier leader has granted, as far as nobody else has got them. Only a response to {@link Renew} permits it. */
    @Tag(0x6C0C0004)
    record Reclaim(List<Claim> claims) implements LockRequest {}

    /** The locks of one transaction, with the ids of its {@link Acquire}. */
    record Claim(long ownerId, long sessionOwnerId, RowLocks.Held locks) {}

    /**
     * Makes {@code locks} the advisory locks of a session. The response is {@link SequencerResponse.Done} or, with nothing changed,
     * {@link SequencerResponse.LockUnavailable} after {@code waitMicros}. The value of the former is a timestamp after which no other
     * session has committed under the last of {@code locks}, or 0 from release 0.5.0.
     */
    @Tag(0x6C0C0011)
    record HoldAdvisoryLocks(String sessionId, long number, List<AdvisoryLock> locks, long waitMicros)
            implements LockRequest {
        /** Each request and log record lists all locks of its session. */
        public static final int MAX_LOCK_COUNT = 1_024;
    }

    /** Extends the leases of sessions with advisory locks. The response is {@link SequencerResponse.FencedSessions}. */
    @Tag(0x6C0C0012)
    record RenewSessions(List<String> sessionIds) implements LockRequest {}
}
