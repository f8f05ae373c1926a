package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.commit.change.ValidatedSource;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link Transaction} on the cluster. */
final class ClusterTransaction implements Transaction {
    private final Services services;
    private final TransactionState state;
    private final List<Step> bufferedSteps = new ArrayList<>();
    /** Holds the snapshot for open cursors, which may outlive the workspace. */
    private @Nullable HistoryHold snapshot;

    private @Nullable Workspace workspace;
    /** Why the transaction can only roll back. */
    private @Nullable SqlError fatalError;

    /** Present once the transaction has turned out to repeat a committed one. It then has no workspace. */
    private @Nullable Resubmission resubmission;

    /** {@code collision} is the error of the write that met a row of the first submission. */
    private record Resubmission(Outcome outcome, SqlError collision) {}

    ClusterTransaction(Services services, TransactionOptions options) {
        this.services = services;
        state = new TransactionState(services, options);
    }

    @Override
    public UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
        beginCall(cancellation);
        Catalog catalog = services.views().getView().catalog();
        ExecutablePlan plan = statement.planner().apply(catalog);
        if (plan.readsTables()) {
            Catalog latestCatalog = takeSnapshot().catalog();
            plan = latestCatalog == catalog ? plan : statement.planner().apply(latestCatalog);
            catalog = latestCatalog;
        }
        state.setCatalog(catalog);
        DataSource source = state.getSource();
        if (!state.getOptions().singleQuery()) {
            source = new ValidatedSource(source, catalog, state.getQueryReads());
        }
        if (workspace != null && plan.readsTables()) {
            source = adoptLatestCatalog(workspace).overlayChanges(source);
        }
        Environment environment = new QueryEnvironment(
                source,
                statement.context(),
                cancellation,
                state.getOptions().systemRelations(),
                sequenceId -> services.sequences().allocateValue(sequenceId, cancellation),
                state.getLimits());
        return QueryCursor.open(plan, environment, getReadTimestamp());
    }

    @Override
    public void prefetchKeys(List<Statement> statements, Cancellation cancellation) {
        beginCall(cancellation);
        if (resubmission != null) {
            return;
        }
        Workspace current = openWorkspace();
        statements.stream().takeWhile(statement -> statement.input() == null).forEach(current::add);
        current.getLive().prefetchReads();
    }

    @Override
    public StatementResult bufferWrite(
            Statement statement, TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        beginCall(cancellation);
        if (resubmission != null) {
            return replayWrite(statement, resubmission);
        }
        try {
            return evaluateWrite(statement);
        } catch (SqlException e) {
            Outcome outcome = requestId != null && e.getState() == SqlState.UNIQUE_VIOLATION
                    ? OutcomeReader.open(state.getSource(), List.of(requestId), getReadTimestamp())
                            .awaitOutcomes()
                            .get(requestId)
                    : null;
            if (outcome == null || !outcome.committed()) {
                throw e;
            }
            closeWorkspace();
            fatalError = null;
            resubmission = new Resubmission(outcome, e.getError());
            return replayWrite(statement, resubmission);
        }
    }

    private StatementResult replayWrite(Statement statement, Resubmission first) {
        if (statement.input() != null) {
            statement.input().drain(_ -> {});
        }
        ExecutablePlan plan = statement.planner().apply(takeSnapshot().catalog());
        StatementResult result = RecordedOutcomes.replayStatement(
                LiveStatement.create(plan, statement.context(), null), first.outcome(), bufferedSteps.size());
        bufferedSteps.add(new Step(statement, null, false));
        return result;
    }

    private StatementResult evaluateWrite(Statement statement) {
        Workspace current = openWorkspace();
        LiveTransaction live = current.getLive();
        int index = bufferedSteps.size();
        Limits.checkStatementCount(index + 1);
        try {
            if (!current.hasStatement(index, statement)) {
                discardAfter(current, index);
                current.add(statement);
            }
            live.evaluateUpTo(index + 1);
            if (statement.input() != null) {
                live.checkStagedKeys();
            }
            SqlError error = live.getError();
            if (error != null) {
                throw error.toException();
            }
            state.getLimits().memory().checkRetention();
        } catch (SqlException e) {
            // Unless planning failed, an undefined table is one that a worker has already dropped.
            boolean isPlanStale = e.getState() == SqlState.UNDEFINED_TABLE
                    && live.getStatements().size() > index
                    && live.getStatements().get(index).getPlan() != null;
            discardAfter(current, index);
            throw isPlanStale ? new Workspace.PlanChangedException().toError().toException() : e;
        }
        bufferedSteps.add(new Step(statement, null, false));
        return Results.copyResult(live.getStatements().get(index), live.isStaged());
    }

    @Override
    public void endBufferedTransaction(TransactionId id) {
        bufferedSteps.add(new Step(bufferedSteps.removeLast().statement(), id, false));
    }

    @Override
    public void rollBackTo(int bufferedStatementCount) {
        bufferedSteps.subList(bufferedStatementCount, bufferedSteps.size()).clear();
        if (bufferedStatementCount == 0) {
            closeWorkspace();
            resubmission = null;
            fatalError = null;
        } else if (workspace != null) {
            discardAfter(workspace, bufferedStatementCount);
        }
    }

    @Override
    public CommitReport commit(List<Step> steps, TransactionId lastId, Cancellation cancellation) {
        beginCall(cancellation);
        List<Step> allSteps = new ArrayList<>(bufferedSteps);
        allSteps.addAll(steps);
        if (allSteps.isEmpty()) {
            return new CommitReport(
                    List.of(), 0, List.of(), null, 0, state.getProgress().statistics());
        }
        allSteps.add(new Step(allSteps.removeLast().statement(), lastId, true));
        if (resubmission != null) {
            openWorkspace().markResubmitted(resubmission.collision());
        }
        Workspace started = workspace != null || !state.getQueryReads().isEmpty() ? openWorkspace() : null;
        if (started != null) {
            discardAfter(started, bufferedSteps.size());
        }
        workspace = null;
        if (fatalError != null) {
            Objects.requireNonNull(started).close();
            throw fatalError.toException();
        }
        try {
            return new CommitSequence(services, state, allSteps).run(started);
        } finally {
            state.setPhase(Progress.Phase.IDLE);
        }
    }

    @Override
    public long getReadTimestamp() {
        return snapshot == null ? 0 : snapshot.getTimestamp();
    }

    @Override
    public Progress getProgress() {
        return state.getProgress();
    }

    @Override
    public void close() {
        closeWorkspace();
        state.getLimits().memory().close();
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private void closeWorkspace() {
        if (workspace != null) {
            workspace.close();
        }
        workspace = null;
    }

    private void beginCall(Cancellation cancellation) {
        if (fatalError != null) {
            throw fatalError.toException();
        }
        state.setCancellation(cancellation);
    }

    /** Returns the snapshot's timestamp with the latest known catalog, and takes the snapshot first if necessary. */
    private ClusterView takeSnapshot() {
        if (snapshot != null) {
            return services.views().getView().withTimestamp(snapshot.getTimestamp());
        }
        ClusterView latest = services.views().refreshView(state.getCancellation());
        long timestamp = Objects.requireNonNullElse(state.getOptions().asOfTimestamp(), latest.timestamp());
        if (timestamp > latest.timestamp()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "AS OF timestamp " + timestamp + " is later than the last commit timestamp " + latest.timestamp());
        }
        snapshot = new HistoryHold(services.holds(), timestamp);
        return latest.withTimestamp(timestamp);
    }

    private Workspace openWorkspace() {
        if (workspace == null) {
            workspace = new Workspace(services, state, takeSnapshot(), false);
        }
        adoptLatestCatalog(workspace);
        return workspace;
    }

    private LiveTransaction adoptLatestCatalog(Workspace current) {
        try {
            current.moveTo(takeSnapshot());
            return current.getLive();
        } catch (Workspace.PlanChangedException e) {
            throw e.toError().toException();
        }
    }

    private void discardAfter(Workspace current, int statementCount) {
        try {
            if (current.getLive().getStatements().size() > statementCount) {
                current.truncateStatements(statementCount);
                current.getLive().evaluateStatements();
            }
        } catch (SqlException e) {
            fatalError = e.getError();
        }
    }
}
