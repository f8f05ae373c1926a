package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.outcome.InferredParameterTypes;
import dev.tidemark.gateway.outcome.OutcomeReader;
import dev.tidemark.gateway.outcome.OutcomeReplay;
import dev.tidemark.gateway.stage.Stage;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.CommittedResults;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.statement.TransactionStart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connects one {@link CommitRound} to the outcomes of its transaction ids: those that exist answer it instead of a commit. */
final class RecordedOutcomes {
    /** At the full target, the tail holds about 0.7 s. */
    private static final long MAX_UNPROBED_ID_AGE_MICROS = 200_000;

    private static final String CONCURRENT_SUBMISSION =
            "another submission did that, and its results may differ from those that this session has received";

    private final ClusterClient cluster;
    private final TransactionState state;
    private final StepEvaluator evaluator;
    private final LiveTransaction liveTransaction;
    private final StepList steps;
    private final List<Boundary> boundaries;

    /** Session ids need no read: they are new, and {@link #resolveAttempt} accounts for every unanswered attempt. */
    private final List<TransactionId> requestIds = new ArrayList<>(1);

    /** Present if the round ends with a DDL statement. Its writes depend on the catalog, so they do not identify it. */
    private final @Nullable OutcomeSignature definitionSignature;

    private boolean hasStartedRead;
    private boolean skipsProbe;

    RecordedOutcomes(
            TransactionState state,
            StepEvaluator evaluator,
            List<Boundary> boundaries,
            @Nullable OutcomeSignature definitionSignature) {
        cluster = state.getCluster();
        this.state = state;
        this.evaluator = evaluator;
        this.boundaries = boundaries;
        this.definitionSignature = definitionSignature;
        liveTransaction = evaluator.getLiveTransaction();
        steps = evaluator.getSteps();
        for (Boundary boundary : boundaries) {
            if (boundary.id() instanceof TransactionId.Request) {
                requestIds.add(boundary.id());
            }
        }
    }

    /** Starts to read the outcomes of the request ids at the timestamp of the evaluator, unless the sequencer can rule them out. */
    OutcomeReader startRead() {
        skipsProbe = !hasStartedRead && areIdsRecent();
        hasStartedRead = true;
        return new OutcomeReader(
                getHorizon(), state.getSource(), skipsProbe ? List.of() : requestIds, liveTransaction.getTimestamp());
    }

    /** Returns whether every outcome of the request ids would likely be in the tail. A wrong guess costs a mismatch. */
    private boolean areIdsRecent() {
        ClusterSnapshot clusterSnapshot = cluster.snapshots().getSnapshot();
        long minIdTime = Math.max(
                clusterSnapshot.timestamp() - MAX_UNPROBED_ID_AGE_MICROS,
                clusterSnapshot.outcomeHorizon().maxEarlyIdTime());
        for (TransactionId id : requestIds) {
            long idTime = id.parseTimeMicros().orElse(0);
            if (idTime <= minIdTime) {
                return false;
            }
        }
        return !requestIds.isEmpty();
    }

    /** Returns the recorded result, or null if the round may commit. */
    @Nullable
    CommitReport replayIfRecorded(OutcomeReader reader) {
        // A large transaction can fail without asking the sequencer.
        Map<TransactionId, Outcome> outcomes =
                (skipsProbe && !liveTransaction.isSmall() ? startRead() : reader).awaitOutcomes();
        if (!outcomes.isEmpty()) {
            return replayOutcomes(outcomes);
        }
        if (boundaries.getFirst().id() instanceof TransactionId.Request id) {
            state.getServices().outcomes().checkMayCommit(id, state.getCancellation());
        }
        return null;
    }

    /** Returns the recorded result as of now, or null. The evaluation of a committed write can fail on that write's own effect. */
    @Nullable
    CommitReport replayAfterFailure() {
        if (requestIds.isEmpty()) {
            return null;
        }
        ClusterSnapshot latest = cluster.snapshots().refreshSnapshot(state.getCancellation());
        return replayIfRecorded(new OutcomeReader(getHorizon(), state.getSource(), requestIds, latest.timestamp()));
    }

    /** Returns the boundaries for a commit request, with a signature for each request id that can commit in it. */
    List<Boundary> signBoundaries() {
        if (requestIds.isEmpty()) {
            return boundaries;
        }
        // A fold can make the first failing statement succeed, and the request lacks the later ones.
        int succeededCount = liveTransaction.getSucceededCount();
        boolean mayRecover = succeededCount < liveTransaction.getStatements().size()
                && liveTransaction.getStatements().get(succeededCount).getFixedError() == null;
        List<Boundary> signed = new ArrayList<>(boundaries.size());
        int startIndex = 0;
        for (Boundary boundary : boundaries) {
            boolean isRequest = boundary.id() instanceof TransactionId.Request;
            Bytes signature = isRequest && boundary.endIndex() <= succeededCount + (mayRecover ? 1 : 0)
                    ? createSignature(startIndex, boundary).encode()
                    : null;
            signed.add(new Boundary(
                    boundary.endIndex(), boundary.id(), boundary.commitPoint(), signature, isRequest && skipsProbe));
            startIndex = boundary.endIndex();
        }
        return signed;
    }

    /**
     * Finds out whether an unanswered attempt committed, and returns null if not. The barrier first ensures that it cannot
     * commit later, so a negative answer is final and the next attempt starts clean.
     */
    @Nullable
    CommitReport resolveAttempt() {
        List<TransactionId> ids = boundaries.stream().map(Boundary::id).toList();
        Map<TransactionId, Outcome> outcomes;
        try {
            long timestamp = cluster.sequencer()
                    .sendRequest(new SequencerRequest.Barrier(ids), state.getCancellation())
                    .timestamp();
            outcomes = new OutcomeReader(getHorizon(), state.getSource(), ids, timestamp).awaitOutcomes();
            if (outcomes.size() < ids.size()
                    && cluster.snapshots()
                                    .refreshSnapshot(state.getCancellation())
                                    .outcomeHorizon()
                                    .getRetainedSince(ids.getFirst())
                            > liveTransaction.getTimestamp()) {
                throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "its outcome is no longer retained");
            }
        } catch (SqlException e) {
            throw SqlError.of(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the transaction may or may not have committed: " + e.getMessage())
                    .withHint(
                            "Look it up with tidemark.outcome() or tidemark.session_outcomes(), or send it again with the same request id.")
                    .toException();
        }
        if (!outcomes.isEmpty()) {
            return replayOutcomes(outcomes);
        }
        return null;
    }

    private OutcomeSignature createSignature(int startIndex, Boundary boundary) {
        if (definitionSignature != null && boundary == boundaries.getLast()) {
            return definitionSignature;
        }
        LongArrayList digests = new LongArrayList(boundary.endIndex() - startIndex);
        LongArrayList nameHashes = new LongArrayList(boundary.endIndex() - startIndex);
        InferredParameterTypes types = new InferredParameterTypes();
        Set<Integer> submitterHashes = new TreeSet<>(steps.getQuerySubmitterHashes());
        long transactionStartMicros = 0;
        boolean hasNames = false;
        for (int index = startIndex; index < boundary.endIndex(); index++) {
            if (isRecorded(index)) {
                Statement statement = steps.getStatement(index);
                long nameHash = statement.digest().hashColumnNames();
                digests.add(statement.digest().getAsLong());
                nameHashes.add(nameHash);
                hasNames |= nameHash != 0;
                types.addStatement(statement);
                submitterHashes.add(statement.digest().hashSubmitter());
                submitterHashes.addAll(statement.digest().getQuerySubmitterHashes());
                if (statement.digest().getTransactionStart() instanceof TransactionStart start
                        && liveTransaction.getStatements().get(index).getPlan() instanceof ExecutablePlan plan
                        && plan.variesBySubmission()) {
                    transactionStartMicros = start.getMicros();
                }
            }
        }
        if (hasNames) {
            digests.addAll(nameHashes);
        }
        OutcomeSignature.Interaction interaction = findInteraction(boundary.id());
        if (interaction != null) {
            types.addAll(steps.getUndoneTypes());
        }
        submitterHashes.remove(0);
        return OutcomeSignature.create(digests.toLongArray(), interaction)
                .withSubmitterHashes(submitterHashes)
                .withAnsweredQueries(state.getOptions().answeredQueries().apply(boundary.id()))
                .withTransactionStart(transactionStartMicros)
                .withParameterOids(types.getOidsByTextDigest());
    }

    /** Returns the result of the leading transactions that are committed. {@code outcomes} must not be empty. */
    private CommitReport replayOutcomes(Map<TransactionId, Outcome> outcomes) {
        List<StatementResult> results = new ArrayList<>();
        List<Long> timestamps = new ArrayList<>();
        for (Boundary boundary : boundaries) {
            Outcome outcome = outcomes.get(boundary.id());
            if (outcome == null || !outcome.committed()) {
                break;
            }
            try {
                results.addAll(replayTransaction(results.size(), boundary, outcome));
            } catch (SqlException e) {
                return new CommitReport(results, timestamps, e.getError(), 0);
            }
            timestamps.add(outcome.timestamp());
        }
        if (timestamps.isEmpty()) {
            throw createRefusal(outcomes).toException();
        }
        return new CommitReport(results, timestamps, null, 0);
    }

    private SqlError createRefusal(Map<TransactionId, Outcome> outcomes) {
        Outcome outcome = boundaries.stream()
                .map(boundary -> outcomes.get(boundary.id()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        if (boundaries.getFirst().id() instanceof TransactionId.Request first
                && !outcome.id().equals(first)
                && getHorizon().isExpired(first)) {
            return OutcomeErrors.createTooOld(first);
        }
        if (outcome.committed()) {
            return OutcomeErrors.createOtherStatements(outcome);
        }
        SqlError fenced = OutcomeErrors.createFenced(outcome);
        return outcome.id().equals(boundaries.getFirst().id()) ? fenced : OutcomeErrors.createRestFenced(fenced);
    }

    private List<StatementResult> replayTransaction(int startIndex, Boundary boundary, Outcome outcome) {
        OutcomeReplay replay = new OutcomeReplay(outcome, getHorizon());
        Stage stage = evaluator.getStage();
        boolean isOwnStage = stage != null && stage.getId() == outcome.stageId();
        if (isOwnStage) {
            evaluator.markStageCommitted();
        }
        if (definitionSignature != null && boundary == boundaries.getLast()) {
            return List.of(
                    new StatementResult(replay.replayDefinition(definitionSignature), UpdateCursor.of(List.of())));
        }
        replay.skipUndoneWrites();
        Map<Integer, StatementOutput> outputs = new TreeMap<>();
        Map<Integer, Long> queryTimestamps = new TreeMap<>();
        streamRecordedIndexes(startIndex, boundary).forEach(index -> {
            StatementOutput output = replay.replayStatement(
                    steps.getStatement(index), liveTransaction.getStatements().get(index));
            if (output != null) {
                outputs.put(index, output);
            } else {
                Statement query = steps.getStatement(index);
                queryTimestamps.put(
                        index,
                        replay.isOfOtherBlock(query) ? 0 : replay.findQueryTimestamp(query, !boundary.commitPoint()));
            }
        });
        replay.checkComplete();
        boolean contradictsSentResults = contradictsSentResults(outcome, outputs);
        if (contradictsSentResults && outputs.isEmpty()) {
            throw OutcomeErrors.createResultsUnavailable(outcome, CONCURRENT_SUBMISSION)
                    .toException();
        }
        List<StatementResult> results = new ArrayList<>();
        for (int index = startIndex; index < boundary.endIndex(); index++) {
            LiveStatement statement = liveTransaction.getStatements().get(index);
            StatementOutput output = outputs.get(index);
            if (isOwnStage && output != null && mayLackCorrections(outcome, statement, output)) {
                results.add(replay.createUnavailable(output, "its result rows are not retained"));
            } else if (statement.isDiscarded() || isOwnStage) {
                results.add(CommittedResults.computeResult(() -> Results.takeResult(statement, output)));
            } else if (output == null) {
                results.add(new ResubmittedQueries(state, replay)
                        .repeatQuery(steps.getStatement(index), Objects.requireNonNull(queryTimestamps.get(index))));
            } else {
                results.add(
                        contradictsSentResults
                                ? replay.createUnavailable(output, CONCURRENT_SUBMISSION)
                                : replay.createResult(statement, output));
            }
        }
        return results;
    }

    /** The sequencer's corrections to the rows of a permanent id expire before its outcome, which then looks like that of a commit without any. */
    private boolean mayLackCorrections(Outcome outcome, LiveStatement statement, StatementOutput output) {
        return outcome.id().isPermanent()
                && statement.returnsRows()
                && output.rows().isEmpty()
                && !output.hasAllRows()
                && outcome.timestamp()
                        < CommittedResults.computeResult(state::refreshSnapshot)
                                .outcomeHorizon()
                                .expiryTimestamp();
    }

    private OutcomeSignature.@Nullable Interaction findInteraction(TransactionId id) {
        return id.equals(boundaries.getFirst().id()) ? steps.findInteraction() : null;
    }

    /** An outcome omits the statements that are only validated. */
    private IntStream streamRecordedIndexes(int startIndex, Boundary boundary) {
        return IntStream.range(startIndex, boundary.endIndex()).filter(this::isRecorded);
    }

    private boolean isRecorded(int index) {
        return !liveTransaction.getStatements().get(index).isDiscarded();
    }

    /** If another submission committed after this one had sent results, those may show values that are not stored. */
    private boolean contradictsSentResults(Outcome outcome, Map<Integer, StatementOutput> outputs) {

        OutcomeSignature.Interaction own = findInteraction(outcome.id());
        OutcomeSignature signature = outcome.signature();
        if (own == null
                || outcome.id() instanceof TransactionId.Session
                || (signature != null
                        && signature.interaction() != null
                        && signature.getSubmissionId() == own.submissionId())) {
            return false;
        }
        // An outcome holds too little of an undone write to compare its result.
        boolean differs = steps.hasUnrecordedResult();
        Iterator<Map.Entry<Integer, StatementOutput>> recorded =
                outputs.entrySet().iterator();
        for (Step.Write write : steps.listWrites()) {
            Map.Entry<Integer, StatementOutput> output = recorded.next();
            differs |= write.rowCount() != output.getValue().rowCount()
                    || (write.rowCount() > 0
                            && liveTransaction
                                    .getStatements()
                                    .get(output.getKey())
                                    .returnsRows());
        }
        return differs;
    }

    private OutcomeHorizon getHorizon() {
        return cluster.snapshots().getSnapshot().outcomeHorizon();
    }
}
