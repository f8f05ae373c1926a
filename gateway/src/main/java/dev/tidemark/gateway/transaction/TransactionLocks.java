package dev.tidemark.gateway.transaction;

import com.google.common.collect.Lists;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.RetryPolicy;
import dev.tidemark.gateway.statement.LockingSession;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.sql.syntax.LockingClause;
import dev.tidemark.transport.TransportException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one transaction, and its requests for them. A lock is <em>tentative</em> while the sequencer may hold it for the
 * transaction, and <em>confirmed</em> once a statement relies on it. Only the transaction's thread changes it, and the
 * renewer's thread reads the confirmed locks.
 */
final class TransactionLocks {
    /** Below the timeout of a call. A longer wait repeats its request. */
    private static final long MAX_WAIT_MICROS = 1_000_000;

    /** Each new leader delays its grants, so without this limit frequent changes of leader would starve a request. */
    private static final long MAX_RECOVERY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After that, the lease times out by itself. */
    private static final long RELEASE_TIMEOUT_MILLIS = 1_000;

    /** A confirmed lock, and its key among the reads of the transaction. */
    private static final int LOCK_HEAP_BYTES = 192;

    private final ClusterClient cluster;
    private final TransactionState state;
    private final long ownerId;
    private final Set<RowLock> confirmedLocks = new LinkedHashSet<>();
    private final Set<RowLock> tentativeLocks = new LinkedHashSet<>();

    /** For each table of which all rows are locked, the snapshot that has those rows. */
    private final Map<Integer, Long> timestampsByLockedTableId = new HashMap<>(0);

    private long requestCount;
    private long firstGrantTimestamp;
    private boolean hasLease;

    TransactionLocks(TransactionState state) {
        cluster = state.getCluster();
        this.state = state;
        ownerId = cluster.platform().generateRandom();
    }

    /** The parameters of one {@link LockRequest.Acquire}. {@code timeoutMillis} is 0 for a wait without a limit. */
    record Batch(
            List<LockRequest.Target> targets,
            List<LockCandidates.Candidate> candidates,
            int rowCount,
            long readTimestamp,
            boolean isSnapshotCurrent,
            long timeoutMillis) {}

    /**
     * Releases the tentative {@code releasedLocks}, and tentatively locks the rows of {@code batch}.
     *
     * @throws SqlException 55P03 after NOWAIT or the timeout, and 40001 for a deadlock
     */
    SequencerResponse.LocksGranted acquireLocks(Batch batch, List<RowLock> releasedLocks) {
        if (!hasLease) {
            hasLease = true;
            state.getServices().lockLeases().addOwner(ownerId, this::createClaim);
        }
        List<RowLock> addedLocks = batch.candidates().stream()
                .flatMap(candidate -> candidate.listLocks(batch.targets()).stream())
                .filter(lock -> !confirmedLocks.contains(lock) && tentativeLocks.add(lock))
                .toList();
        long startNanos = cluster.platform().getNanos();
        long lastAnswerNanos = startNanos;
        RetryPolicy retries = null;
        for (boolean isFirstCall = true; ; isFirstCall = false) {
            boolean skipsRecovery = cluster.platform().getNanos() - lastAnswerNanos > MAX_RECOVERY_WAIT_NANOS
                    && state.getCatalog().hasReached(ClusterVersion.V0_6);
            switch (sendAcquisition(batch, releasedLocks, computeWaitMicros(batch, startNanos), skipsRecovery)) {
                case SequencerResponse.LocksGranted granted -> {
                    releasedLocks.forEach(tentativeLocks::remove);
                    // An earlier call may have locked other candidates than this one.
                    if (isFirstCall) {
                        addedLocks.forEach(tentativeLocks::remove);
                    }
                    listGrantedLocks(batch, granted).stream()
                            .filter(lock -> !confirmedLocks.contains(lock))
                            .forEach(tentativeLocks::add);
                    recordGrant(granted.timestamp());
                    return granted;
                }
                case SequencerResponse.LockUnavailable unavailable -> {
                    if (!unavailable.mayWait() || computeWaitMicros(batch, startNanos) == 0) {
                        throw createUnavailableError(unavailable);
                    }
                    retries = null;
                    lastAnswerNanos = cluster.platform().getNanos();
                }
                case SequencerResponse.Refused(SqlError error) -> throw error.toException();
                default -> {
                    retries = retries != null ? retries : new RetryPolicy(cluster.platform(), state.getCancellation());
                    retries.waitBeforeRetry("the log leader does not answer a request for row locks");
                }
            }
        }
    }

    /** Returns the locks of the candidates of {@code batch} that {@code granted} has not skipped. */
    static List<RowLock> listGrantedLocks(Batch batch, SequencerResponse.LocksGranted granted) {
        return batch.candidates().subList(0, granted.candidateCount()).stream()
                .filter(candidate -> !candidate.isSkipped(batch.targets(), granted.skippedIds()))
                .flatMap(candidate -> candidate.listLocks(batch.targets()).stream())
                .toList();
    }

    List<RowLock> listTentativeLocksExcept(Set<RowLock> retainedLocks) {
        return tentativeLocks.stream()
                .filter(lock -> !retainedLocks.contains(lock))
                .toList();
    }

    /** Ends any wait of the transaction too, if it releases a lock. */
    void releaseTentativeLocksExcept(Set<RowLock> retainedLocks) {
        List<RowLock> releasedLocks = listTentativeLocksExcept(retainedLocks);
        if (!releasedLocks.isEmpty()) {
            releasedLocks.forEach(tentativeLocks::remove);
            cluster.sequencer()
                    .trySend(new LockRequest.Release(ownerId, ++requestCount, releasedLocks), RELEASE_TIMEOUT_MILLIS);
        }
    }

    /** Keeps {@code lock} until the transaction ends. Returns false if it is confirmed already. */
    synchronized boolean confirmLock(RowLock lock) {
        tentativeLocks.remove(lock);
        boolean isNew = confirmedLocks.add(lock);
        state.getLimits().memory().addBytes(isNew ? LOCK_HEAP_BYTES : 0);
        return isNew;
    }

    boolean hasLockedTable(int tableId, long timestamp) {
        return Objects.equals(timestampsByLockedTableId.get(tableId), timestamp);
    }

    /** Notes that the locks of all rows that the table {@code tableId} has at {@code timestamp} are confirmed. */
    void recordLockedTable(int tableId, long timestamp) {
        timestampsByLockedTableId.put(tableId, timestamp);
    }

    /** Returns what a commit request says about locks, or null if there is nothing to check or release. */
    @Nullable
    RowLocks describeLocks(RowLocks.@Nullable Required required) {
        return hasLease || required != null ? new RowLocks(ownerId, describeConfirmedLocks(), required, null) : null;
    }

    /** Releases all locks. */
    void endLease() {
        if (hasLease) {
            recordEndOfLease();
            cluster.sequencer().trySend(new LockRequest.Release(ownerId, ++requestCount, null), RELEASE_TIMEOUT_MILLIS);
        }
    }

    /** Notes that the sequencer has ordered a commit request, which releases all locks. */
    synchronized void recordEndOfLease() {
        if (hasLease) {
            state.getServices().lockLeases().removeOwner(ownerId);
        }
        hasLease = false;
        firstGrantTimestamp = 0;
        confirmedLocks.clear();
        tentativeLocks.clear();
    }

    private synchronized void recordGrant(long timestamp) {
        firstGrantTimestamp = firstGrantTimestamp == 0 ? timestamp : firstGrantTimestamp;
    }

    private synchronized LockRequest.@Nullable Claim createClaim() {
        return describeConfirmedLocks() instanceof RowLocks.Held held
                ? new LockRequest.Claim(ownerId, getSessionOwnerId(), held)
                : null;
    }

    boolean holdsLock() {
        return !confirmedLocks.isEmpty();
    }

    private long getSessionOwnerId() {
        return state.getOptions().session() instanceof LockingSession session ? session.getOwnerId() : ownerId;
    }

    private RowLocks.@Nullable Held describeConfirmedLocks() {
        if (confirmedLocks.isEmpty()) {
            return null;
        }
        return confirmedLocks.size() <= RowLocks.Held.MAX_LISTED_COUNT
                ? new RowLocks.Held(firstGrantTimestamp, List.copyOf(confirmedLocks), List.of())
                : new RowLocks.Held(
                        firstGrantTimestamp,
                        List.of(),
                        confirmedLocks.stream().map(RowLock::tableId).distinct().toList());
    }

    private long computeWaitMicros(Batch batch, long startNanos) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(cluster.platform().getNanos() - startNanos);
        return batch.timeoutMillis() == 0
                ? MAX_WAIT_MICROS
                : Math.clamp(TimeUnit.MILLISECONDS.toMicros(batch.timeoutMillis()) - elapsedMicros, 0, MAX_WAIT_MICROS);
    }

    /** A request that may wait holds no permit, because the holder of the lock needs one to end its transaction. */
    private SequencerResponse sendAcquisition(
            Batch batch, List<RowLock> releasedLocks, long waitMicros, boolean skipsRecovery) {
        LockRequest.Acquire request = new LockRequest.Acquire(
                ownerId,
                ++requestCount,
                releasedLocks,
                batch.targets(),
                Lists.transform(batch.candidates(), LockCandidates.Candidate::lockIds),
                batch.rowCount(),
                batch.readTimestamp(),
                batch.isSnapshotCurrent(),
                waitMicros,
                getSessionOwnerId(),
                skipsRecovery);
        SequencerResponse[] response = {new SequencerResponse.Indeterminate()};
        Runnable call = () -> {
            try {
                response[0] = state.getCancellation().await(cluster.sequencer().startCall(request));
            } catch (TransportException _) {
                // The caller repeats the request.
            }
        };
        if (state.getOptions().leaseWaitRunner() instanceof Consumer<Runnable> runner
                && batch.targets().stream().anyMatch(target -> target.waitPolicy() == LockingClause.WaitPolicy.WAIT)) {
            state.setPhase(Progress.Phase.WAITING_FOR_LOCK);
            try {
                runner.accept(call);
            } finally {
                state.setPhase(Progress.Phase.IDLE);
            }
        } else {
            call.run();
        }
        return response[0];
    }

    private SqlException createUnavailableError(SequencerResponse.LockUnavailable unavailable) {
        return new SqlException(
                SqlState.LOCK_NOT_AVAILABLE,
                unavailable.mayWait()
                        ? "canceling statement due to lock timeout"
                        : "could not obtain lock on row in relation \""
                                + state.getCatalog()
                                        .getTable(unavailable.tableId())
                                        .name() + "\"");
    }
}
