package dev.tidemark.gateway.outcome;

import com.google.common.collect.Lists;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.RetryPolicy;
import dev.tidemark.gateway.read.WorkerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link OutcomeStore} of a gateway node. */
public final class ClusterOutcomeStore implements OutcomeStore {
    private static final int MAX_BARRIER_ID_COUNT = 1_000;

    private final ClusterClient cluster;
    private final WorkerClient workers;

    public ClusterOutcomeStore(ClusterClient cluster, WorkerClient workers) {
        this.cluster = cluster;
        this.workers = workers;
    }

    /** A pipeline stops at its first transaction that does not commit, so one fence covers all later ones. */
    @Override
    public LookUp lookUpPipeline(TransactionId.Request id, Cancellation cancellation) {
        RetryPolicy retries = new RetryPolicy(cluster.platform(), cancellation);
        List<Outcome> committed = new ArrayList<>();
        while (true) {
            ClusterSnapshot clusterSnapshot = cluster.snapshots().refreshSnapshot(cancellation);
            if (clusterSnapshot.catalog().isRestoring()) {
                throw OutcomeErrors.createRestoring(id).toException();
            }
            OutcomeHorizon horizon = clusterSnapshot.outcomeHorizon();
            try {
                if (readCommitted(id, committed, clusterSnapshot, cancellation) instanceof Outcome recordedFence) {
                    return createLookUp(id, committed, recordedFence.isUnknown(), recordedFence.timestamp(), horizon);
                }
            } catch (SqlException e) {
                if (e.getState() != SqlState.REQUEST_TOO_OLD) {
                    throw e;
                }
                // The id is purged, so it may have committed at any time up to this snapshot.
                return new LookUp(List.of(), false, clusterSnapshot.timestamp() + 1);
            }
            SequencerRequest fence = new SequencerRequest.Fence(
                    TransactionId.Request.createNumbered(id.text(), committed.size() + 1), clusterSnapshot.timestamp());
            switch (cluster.sequencer().sendOnce(fence, cancellation)) {
                case SequencerResponse.Done done -> {
                    boolean isUnknown = horizon.mayBeForgotten(id)
                            || clusterSnapshot.catalog().isUnused();
                    return createLookUp(id, committed, isUnknown, done.timestamp(), horizon);
                }
                case SequencerResponse.Refused(SqlError error)
                when error.state() == SqlState.REQUEST_TOO_OLD -> {
                    return lookUpExpired(id, cancellation);
                }
                case SequencerResponse.Refused(SqlError error) -> throw error.toException();
                default -> retries.waitBeforeRetry("cannot record the outcome of request id \"" + id.text() + "\"");
            }
        }
    }

    /** An unknown fence that {@code horizon} does not explain is from an unused cluster, which knew nothing of the time before it. */
    private static LookUp createLookUp(
            TransactionId.Request id,
            List<Outcome> committed,
            boolean isFenceUnknown,
            long fenceTimestamp,
            OutcomeHorizon horizon) {
        boolean isKnown = !committed.isEmpty() || !isFenceUnknown;
        long retainedSince = horizon.getRetainedSince(id);
        return new LookUp(
                committed,
                isKnown,
                isKnown || horizon.mayBeForgotten(id) ? retainedSince : Math.max(retainedSince, fenceTimestamp));
    }

    /** The horizon has fenced the pipeline. Its outcomes are complete if the first was not discardable while they were read. */
    private LookUp lookUpExpired(TransactionId.Request id, Cancellation cancellation) {
        List<Outcome> committed = new ArrayList<>();
        readCommitted(id, committed, cluster.snapshots().refreshSnapshot(cancellation), cancellation);
        OutcomeHorizon horizon =
                cluster.snapshots().refreshSnapshot(cancellation).outcomeHorizon();
        boolean isKnown = !committed.isEmpty() && committed.getFirst().timestamp() >= horizon.expiryTimestamp();
        return new LookUp(isKnown ? committed : List.of(), isKnown, horizon.getRetainedSince(id));
    }

    /** Appends the further committed transactions of the pipeline {@code id}, and returns the fence that follows them, or null. */
    private @Nullable Outcome readCommitted(
            TransactionId.Request id,
            List<Outcome> committed,
            ClusterSnapshot clusterSnapshot,
            Cancellation cancellation) {
        while (true) {
            // Most pipelines have one transaction, and doubling reads a long one in few round trips.
            List<TransactionId> ids = IntStream.rangeClosed(committed.size() + 1, 2 * committed.size() + 2)
                    .<TransactionId>mapToObj(number -> TransactionId.Request.createNumbered(id.text(), number))
                    .toList();
            Map<TransactionId, Outcome> outcomes =
                    openReader(ids, clusterSnapshot, cancellation).awaitOutcomesWithoutResults();
            for (TransactionId next : ids) {
                Outcome outcome = outcomes.get(next);
                if (outcome != null && !committed.isEmpty()) {
                    outcome = outcome.asSuccessorOf(committed.getLast());
                }
                if (outcome == null || !outcome.committed()) {
                    return outcome;
                }
                committed.add(outcome);
            }
        }
    }

    @Override
    public LookUp lookUpSession(String sessionId, boolean fence, Cancellation cancellation) {
        OptionalLong parsedStart = SessionIds.parseStartTimestamp(sessionId);
        long startTimestamp = parsedStart.orElse(0);
        if (startTimestamp > cluster.snapshots().refreshSnapshot(cancellation).timestamp()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"" + sessionId + "\" is not the id of a session of this cluster");
        }
        if (SessionIds.isPooled(sessionId)) {
            // The session has the commits of other clients, and the caller's may be in other sessions of the pool.
            return new LookUp(List.of(), false, getHorizon().getRetainedSince(new TransactionId.Session(sessionId, 1)));
        }
        if (fence) {
            cluster.proposeRecord(new ControlRecord.SessionFenced(sessionId), cancellation);
        }
        ClusterSnapshot clusterSnapshot = cluster.snapshots().refreshSnapshot(cancellation);
        List<Outcome> outcomes =
                OutcomeReader.readSession(workers.openSource(cancellation), sessionId, clusterSnapshot.timestamp());
        if (outcomes.isEmpty()
                && (clusterSnapshot.catalog().isUnused()
                        || clusterSnapshot.catalog().isRestoring())) {
            // The session may be one of a backup's source.
            return new LookUp(List.of(), false, clusterSnapshot.timestamp() + 1);
        }
        OutcomeHorizon horizon =
                cluster.snapshots().refreshSnapshot(cancellation).outcomeHorizon();
        long retainedSince = parsedStart.isEmpty()
                ? Math.max(horizon.purgeTimestamp(), horizon.restoreTimestamp())
                : horizon.getRetainedSince(new TransactionId.Session(sessionId, 1));
        // Replicas discard older rows in any order, so those could have gaps.
        outcomes.removeIf(outcome -> outcome.timestamp() < retainedSince);
        return new LookUp(outcomes, !outcomes.isEmpty() || startTimestamp >= retainedSince, retainedSince);
    }

    @Override
    public void resolveAttempts(List<TransactionId> ids, Cancellation cancellation) {
        for (List<TransactionId> batch : Lists.partition(ids, MAX_BARRIER_ID_COUNT)) {
            cluster.sequencer().sendRequest(new SequencerRequest.Barrier(batch), cancellation);
        }
    }

    @Override
    public @Nullable Outcome findCommitted(TransactionId.Request id, Cancellation cancellation) {
        return findCommitted(id, cluster.snapshots().refreshSnapshot(cancellation), cancellation);
    }

    /** Like {@link #findCommitted(TransactionId.Request, Cancellation)}, as of {@code clusterSnapshot}. */
    @Nullable
    public Outcome findCommitted(TransactionId.Request id, ClusterSnapshot clusterSnapshot, Cancellation cancellation) {
        Outcome outcome = openReader(List.of(id), clusterSnapshot, cancellation)
                .awaitOutcomes()
                .get(id);
        if (outcome == null) {
            checkMayCommit(id, cancellation);
        }
        if (outcome != null && !outcome.committed()) {
            throw OutcomeErrors.createFenced(outcome).toException();
        }
        return outcome;
    }

    /**
     * Throws TM003 if the sequencer would refuse {@code id}, which has no outcome. A write that fails before it gets there,
     * perhaps on its own earlier rows, must not pass for one that has never committed.
     */
    public void checkMayCommit(TransactionId.Request id, Cancellation cancellation) {
        if (getHorizon().isExpired(id)) {
            throw OutcomeErrors.createTooOld(id).toException();
        }
        // Another gateway may just have accepted permanent ids.
        if (getHorizon().refusesNewPermanentIds()
                && id.isPermanent()
                && cluster.snapshots()
                        .refreshSnapshot(cancellation)
                        .outcomeHorizon()
                        .refusesNewPermanentIds()) {
            throw OutcomeErrors.createPossiblyForgotten(id).toException();
        }
    }

    @Override
    public boolean acceptPermanentIds(Cancellation cancellation) {
        OutcomeHorizon horizon =
                cluster.snapshots().refreshSnapshot(cancellation).outcomeHorizon();
        if (!horizon.refusesNewPermanentIds()) {
            return false;
        }
        cluster.proposeRecord(new ControlRecord.PermanentIdsAccepted(horizon.getGapTimestamp()), cancellation);
        return true;
    }

    @Override
    public OutcomeHorizon getHorizon() {
        return cluster.snapshots().getSnapshot().outcomeHorizon();
    }

    @Override
    public long getKnownTimestamp() {
        return cluster.snapshots().getSnapshot().timestamp();
    }

    private OutcomeReader openReader(
            List<TransactionId> ids, ClusterSnapshot clusterSnapshot, Cancellation cancellation) {
        return new OutcomeReader(getHorizon(), workers.openSource(cancellation), ids, clusterSnapshot.timestamp());
    }
}
