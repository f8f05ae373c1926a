package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.StreamedQuery;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Transaction} on the cluster. */
final class ClusterTransaction implements Transaction, LockAcquisition.Host {
    private final Services services;
    private final TransactionState state;
    /** The statements of the workspace whose results the client has received, including the discarded ones. */
    private final List<Step> bufferedSteps = new ArrayList<>();
    /** The indexes in {@link #bufferedSteps} of the writes that are not undone, which are all that the caller counts. */
    private final IntList writeIndexes = new IntArrayList(0);

    private boolean atomic;
    private boolean expectsDdl;
    /** Whether the workspace also holds the steps of the commit, which have succeeded at the snapshot. */
    private boolean hasEvaluatedLastStatements;
    /** Whether the commit may find a duplicate key that already was one at the snapshot. */
    private boolean hasUncheckedKeys;

    /** Why the earlier queries cannot be validated. The transaction can go on reading, but cannot commit a write. */
    private @Nullable SqlError validationError;
    /** Holds the snapshot for open cursors, which may outlive the workspace. */
    private @Nullable HistoryHold snapshot;

    private @Nullable Workspace workspace;
    /** Why the transaction can only roll back. */
    private @Nullable SqlError fatalError;

    ClusterTransaction(Services services, TransactionOptions options) {
        this.services = services;
        state = new TransactionState(services, options);
    }

    @Override
    public UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
        return ReplanningCursor.open(services.snapshots(), statement, cancellation, isRestart -> {
            beginCall(cancellation);
            if (isRestart && state.getOptions().singleQuery() && snapshot != null) {
                // Its names may have other meanings now, and no other statement shares the snapshot.
                snapshot.close();
                snapshot = null;
            }
            return openQuery(statement);
        });
    }

    @Override
    public ReadPosition.RetainedSource retainSource(Cancellation cancellation) {
        beginCall(cancellation);
        return ReadPosition.RetainedSource.create(openAnsweredWorkspace().getLive(), state);
    }

    private UpdateCursor openQuery(Statement statement) {
        // A transaction that has retained a source lacks a workspace only after its commit.
        if (workspace == null
                && statement.readPosition() instanceof ReadPosition position
                && position.retainedSource() instanceof ReadPosition.RetainedSource retained) {
            ExecutablePlan plan = position.planQuery(statement, retained.catalog(), state.getCatalog());
            state.checkNames(statement, retained.catalog(), getReadTimestamp());
            return openCursor(plan, statement, retained.source(), null);
        }
        Catalog catalog = services.snapshots().getSnapshot().catalog();
        ExecutablePlan plan = statement.planner().apply(catalog);
        // A view may read no table, and still be replaced.
        if (!state.getOptions().singleQuery()
                && (plan.readsTables()
                        || statement.looksUpRelations()
                        || !statement.namedColumns().get().isEmpty())) {
            return runValidatedQuery(statement);
        }
        if (plan.readsTables()) {
            Catalog latestCatalog = takeSnapshot().catalog();
            plan = latestCatalog == catalog ? plan : statement.planner().apply(latestCatalog);
            catalog = latestCatalog;
        }
        state.checkNames(statement, catalog, getReadTimestamp());
        state.setCatalog(catalog);
        return openSingleQuery(plan, statement);
    }

    /** A reader of one replica must see that replica's own rows. */
    private UpdateCursor openSingleQuery(ExecutablePlan plan, Statement statement) {
        Supplier<UpdateCursor> opener = () -> openCursor(plan, statement, state.getSource(), null);
        return !plan.readsTables() || state.getOptions().replicaIndex() != null
                ? opener.get()
                : services.queries()
                        .openQuery(
                                plan,
                                statement.context().parameters(),
                                getReadTimestamp(),
                                state.getCancellation(),
                                opener);
    }

    private UpdateCursor runValidatedQuery(Statement statement) {
        Workspace current = openWorkspace();
        ExecutablePlan plan = statement.planner().apply(current.getLive().getCatalog());
        state.checkNames(statement, current.getLive().getCatalog(), getReadTimestamp());
        if (plan.readsTables()) {
            state.getSentResults().addQuery();
        }
        if (!plan.readsTables() || plan.readsFewRows()) {
            return runValidatedQuery(current, statement, plan, plan.readsTables());
        }
        long startRowCount = state.getSource().getScannedRowCount();
        return Cursors.withCloseAction(
                runValidatedQuery(
                        current, statement, plan, services.cheapPlans().contains(plan)),
                () -> services.cheapPlans().recordRun(plan, state.getSource().getScannedRowCount() - startRowCount));
    }

    /** A cheap query is evaluated like a write, so that the sequencer can validate it. Any other streams its rows. */
    private UpdateCursor runValidatedQuery(
            Workspace current, Statement statement, ExecutablePlan plan, boolean isCheap) {
        LiveTransaction live = current.getLive();
        int index = bufferedSteps.size();
        int readIndex = findReadIndex(statement);
        RetainedQueries retained = state.getRetainedQueries();
        if (isCheap && readIndex == index && live.mayCarryQuery() && retained.tryRetainQuery(statement, plan, true)) {
            StatementOutput output = evaluateNext(current, statement, live::tryEvaluateQuery);
            if (output != null) {
                bufferedSteps.add(new Step(statement, null, false));
                return Results.create(live.getStatements().get(index), output).rows();
            }
        }
        removeUnanswered(current);
        return live.streamQuery(readIndex, plan, statement.context(), (source, query) -> {
            if (query.hasPlan() && retained.tryRetainQuery(statement, plan, false)) {
                current.getDependencies().addPlan(plan, statement.planner());
            } else {
                current.getDependencies().addUnretainedPlan(plan);
            }
            return state.registerCursor(openCursor(plan, statement, source, query));
        });
    }

    private UpdateCursor openCursor(
            ExecutablePlan plan, Statement statement, DataSource source, @Nullable StreamedQuery query) {
        Cancellation cancellation = state.getCancellation();
        Environment environment = new QueryEnvironment(
                source,
                statement.context(),
                cancellation,
                state.getOptions().systemRelations(),
                sequenceId -> services.sequences().allocateBlock(sequenceId, 1, cancellation),
                state.getLimits());
        return QueryCursor.open(plan, environment, statement.selectReadTimestamp(getReadTimestamp()), query);
    }

    @Override
    public void prefetchKeys(List<Statement> statements, Cancellation cancellation) {
        beginCall(cancellation);
        Workspace current = openWorkspaceForWrites();
        removeUnanswered(current);
        current.prefetchStatements(statements);
    }

    @Override
    public boolean tryEvaluateLastStatements(
            List<Statement> statements, TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        if (statements.stream().anyMatch(statement -> statement.input() != null)) {
            return false;
        }
        prefetchKeys(statements, cancellation);
        Workspace current = Objects.requireNonNull(workspace);
        SqlError error;
        try {
            error = evaluateUnanswered(current, statements);
        } catch (SqlException e) {
            error = Workspace.convertReadFailure(e).getError();
        }
        if (error == null) {
            hasEvaluatedLastStatements = true;
            return true;
        }
        discardChanges(current, () -> removePrefetched(current));
        if (fatalError != null) {
            throw error.toException();
        }
        return false;
    }

    /** Returns the error of the first of {@code statements} that fails. */
    private @Nullable SqlError evaluateUnanswered(Workspace current, List<Statement> statements) {
        LiveTransaction live = current.getLive();
        for (int count = 0; count < statements.size() && live.getError() == null; count++) {
            int index = bufferedSteps.size() + count;
            if (!current.hasStatement(index, statements.get(count))) {
                current.add(statements.get(count));
            }
            live.evaluateRemovably();
            hasUncheckedKeys |= live.getError() == null && !current.checkStagedKeys(index);
        }
        return live.getError();
    }

    @Override
    public StatementResult bufferWrite(
            Statement statement, TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        beginCall(cancellation);
        Workspace current = openWorkspaceForWrites();
        LiveTransaction live = current.getLive();
        int index = bufferedSteps.size();
        boolean areKeysChecked = evaluateNext(current, statement, () -> {
            LiveStatement write = live.getStatements().get(index);
            if (write.readsTables()) {
                state.checkNames(statement, live.getCatalog(), getReadTimestamp());
            }
            if (!statement.hidesRowCount()) {
                write.enableDigest();
            }
            live.evaluateUpTo(index + 1);
            if (live.getError() == null) {
                state.getLimits().memory().checkRetention();
            }
            boolean isChecked = current.checkStagedKeys(index);
            if (live.getError() != null
                    && write.getFixedError() == null
                    && write.getTargetTable() instanceof TableDefinition table) {
                // A blind write depends on the rows of the snapshot only if it collides with one.
                RetiredNames.checkUnchangedSince(
                        live.getCatalog(),
                        Map.of(table.id(), Set.of()),
                        getReadTimestamp(),
                        SqlState.SERIALIZATION_FAILURE);
            }
            return isChecked;
        });
        hasUncheckedKeys |= !areKeysChecked;
        LiveStatement write = live.getStatements().get(index);
        if (write.readsTables() || (atomic && areKeysChecked)) {
            write.markReceived();
        }
        addWrite(new Step(statement, null, false));
        return Results.copyResult(write, live.isStaged());
    }

    /** Makes {@code statement} the next one of the workspace, runs {@code evaluation}, and throws the statement's error. */
    private <T extends @Nullable Object> T evaluateNext(
            Workspace current, Statement statement, Supplier<T> evaluation) {
        LiveTransaction live = current.getLive();
        int index = bufferedSteps.size();
        Limits.checkStatementCount(index + 1);
        T result;
        try {
            if (!current.hasStatement(index, statement)) {
                removeUnanswered(current);
                current.add(statement);
            }
            live.evaluateUpTo(index);
            result = live.getError() == null ? evaluation.get() : throwFatalError(live.getError());
        } catch (SqlException e) {
            discardChanges(current, () -> current.truncateStatements(index));
            throw Workspace.convertReadFailure(e);
        }
        SqlError error = live.getError();
        if (error == null) {
            return result;
        }
        if (live.getSucceededCount() < index) {
            return throwFatalError(error);
        }
        LiveStatement failed = live.getStatements().get(index);
        boolean dependsOnData = failed.getFixedError() == null;
        if (!dependsOnData && CatalogDependencies.isValidated(error)) {
            if (failed.getPlan() instanceof ExecutablePlan plan) {
                current.getDependencies().addFailingPlan(plan, statement.planner());
            } else {
                current.getDependencies().addPlanningError(error, statement.planner());
            }
        }
        discardChanges(current, () -> {
            current.truncateStatements(dependsOnData ? index + 1 : index);
            if (dependsOnData) {
                live.discardFailedStatement();
                bufferedSteps.add(new Step(statement, null, false));
            }
        });
        throw error.toException();
    }

    private <T> T throwFatalError(SqlError error) {
        fatalError = error;
        throw error.toException();
    }

    private void addWrite(Step step) {
        writeIndexes.add(bufferedSteps.size());
        bufferedSteps.add(step);
    }

    @Override
    public void recordPlanningError(
            SqlError error, Function<Catalog, ?> planner, boolean mayRetain, Cancellation cancellation) {
        beginCall(cancellation);
        if (!openWorkspace().addPlanningError(error, planner, mayRetain)) {
            validationError = new Workspace.PlanChangedException().toError();
        }
    }

    @Override
    public boolean retainsStatement(Function<Catalog, ?> planner) {
        return workspace != null && workspace.retainsStatement(planner);
    }

    @Override
    public void enableAtomicMode() {
        atomic = true;
    }

    @Override
    public void expectDdl() {
        expectsDdl = true;
    }

    @Override
    public Statement lockRows(Statement statement, Cancellation cancellation) {
        boolean takesSnapshot = snapshot == null;
        requireCommit(cancellation);
        return new LockAcquisition(this, state.getLocks(), statement, takesSnapshot).lockRows();
    }

    /** Makes the commit validate the transaction and record its outcome, even if it has no write. */
    void requireCommit(Cancellation cancellation) {
        beginCall(cancellation);
        openWorkspace();
        if (bufferedSteps.isEmpty()) {
            // A commit needs a statement, and a streamed query is none.
            undoStatements(openAnsweredWorkspace(), 0);
        }
    }

    @Override
    public void releaseLocks() {
        if (state.findLocks() instanceof TransactionLocks locks) {
            locks.endLease();
        }
    }

    @Override
    public Workspace openAnsweredWorkspace() {
        Workspace current = openWorkspace();
        removeUnanswered(current);
        return current;
    }

    @Override
    public int findReadIndex(Statement statement) {
        return statement.readPosition() instanceof ReadPosition position && position.writeCount() < writeIndexes.size()
                ? writeIndexes.getInt(position.writeCount())
                : bufferedSteps.size();
    }

    @Override
    public boolean tryAdvanceSnapshot() {
        if (state.hasOpenCursor() || validationError != null) {
            return false;
        }
        Workspace current = Objects.requireNonNull(workspace);
        ClusterSnapshot latest = services.snapshots().refreshSnapshot(state.getCancellation());
        // A catch-up that fails cannot be undone, not even by ROLLBACK TO SAVEPOINT.
        workspace = null;
        fatalError = ReceivedResult.CONFLICT;
        current.advanceOrClose(latest);
        workspace = current;
        fatalError = null;
        Objects.requireNonNull(snapshot).moveTo(latest.timestamp());
        return true;
    }

    @Override
    public void endBufferedTransaction(TransactionId id) {
        bufferedSteps.add(new Step(bufferedSteps.removeLast().statement(), id, false));
    }

    @Override
    public void rollBackTo(int bufferedWriteCount) {
        if (bufferedWriteCount == writeIndexes.size()) {
            return;
        }
        int startIndex = writeIndexes.getInt(bufferedWriteCount);
        writeIndexes.size(bufferedWriteCount);
        Workspace current = workspace;
        if (current == null) {
            bufferedSteps.subList(startIndex, bufferedSteps.size()).clear();
            return;
        }
        discardChanges(current, () -> {
            if (fatalError != null) {
                throw fatalError.toException();
            }
            removePrefetched(current);
            undoStatements(current, startIndex);
        });
    }

    private void undoStatements(Workspace current, int startIndex) {
        current.undoStatements(startIndex);
        bufferedSteps.add(new Step(Workspace.ROLLBACK, null, false));
    }

    /**
     * Runs {@code removal}, which fails if the changes were too large to keep. If no other write remains, a new workspace then
     * validates the old one's reads instead of its results. Otherwise the transaction can only roll back.
     */
    private void discardChanges(Workspace current, Runnable removal) {
        try {
            removal.run();
        } catch (SqlException e) {
            fatalError = e.getError();
            if (writeIndexes.isEmpty()) {
                Workspace replacement = current.createReplacement();
                closeWorkspace();
                workspace = replacement;
                undoStatements(replacement, 0);
                fatalError = null;
            }
        }
    }

    @Override
    public CommitReport commit(List<Step> steps, TransactionId lastId, Cancellation cancellation) {
        beginCall(cancellation);
        if (bufferedSteps.isEmpty() && steps.isEmpty() && validationError == null) {
            return new CommitReport(
                    List.of(), 0, List.of(), null, 0, state.getProgress().statistics());
        }
        Workspace started =
                workspace == null || hasEvaluatedLastStatements || state.awaitsDdl() ? workspace : openWorkspace();
        if (validationError != null) {
            throw validationError.toException();
        }
        if (started != null && !hasEvaluatedLastStatements) {
            removeUnanswered(started);
        }

        workspace = null;
        List<Step> allSteps = new ArrayList<>(bufferedSteps);
        allSteps.addAll(steps);
        allSteps.add(new Step(allSteps.removeLast().statement(), lastId, true));
        try {
            CommitReport report = new CommitSequence(services, state, allSteps)
                    .run(started)
                    .removeDiscardedResults(bufferedSteps.size(), writeIndexes);
            if (hasEvaluatedLastStatements && !hasUncheckedKeys && report.errorTimestamp() != 0) {
                // Only a concurrent write can have caused the error, and no savepoint is left to handle it.
                report.results().forEach(result -> result.rows().close());
                throw ReceivedResult.CONFLICT.toException();
            }
            return report;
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
        releaseLocks();
        closeWorkspace();
        state.getLimits().memory().close();
        if (snapshot != null) {
            snapshot.close();
        }
    }

    TransactionState getState() {
        return state;
    }

    /** Returns the snapshot, and takes it first if necessary. */
    ClusterSnapshot takeSnapshot(Cancellation cancellation) {
        beginCall(cancellation);
        return takeSnapshot();
    }

    private void closeWorkspace() {
        if (workspace != null) {
            workspace.close();
        }
        workspace = null;
        bufferedSteps.clear();
        writeIndexes.clear();
    }

    private void beginCall(Cancellation cancellation) {
        if (fatalError != null) {
            throw fatalError.toException();
        }
        state.setCancellation(cancellation);
    }

    /** Returns the snapshot's timestamp with the latest known catalog, and takes the snapshot first if necessary. */
    private ClusterSnapshot takeSnapshot() {
        if (snapshot != null) {
            return services.snapshots().getSnapshot().withTimestamp(snapshot.getTimestamp());
        }
        ClusterSnapshot latest = services.snapshots().refreshSnapshot(state.getCancellation());
        long timestamp = Objects.requireNonNullElse(state.getOptions().asOfTimestamp(), latest.timestamp());
        if (timestamp > latest.timestamp()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "AS OF timestamp " + timestamp + " is later than the last commit timestamp " + latest.timestamp());
        }
        snapshot = new HistoryHold(services.holds(), timestamp);
        return latest.withTimestamp(timestamp);
    }

    /** Returns the workspace, with the latest known catalog. */
    private Workspace openWorkspace() {
        ClusterSnapshot clusterSnapshot = takeSnapshot();
        try {
            if (workspace instanceof Workspace current
                    && current.getLive().getCatalog().version()
                            != clusterSnapshot.catalog().version()) {
                // They are planned again if they run.
                discardChanges(current, () -> removePrefetched(current));
            }
            if (fatalError != null) {
                throw fatalError.toException();
            }
            if (workspace != null) {
                workspace.moveTo(clusterSnapshot);
                return workspace;
            }
        } catch (Workspace.PlanChangedException e) {
            if (!writeIndexes.isEmpty()) {
                throw e.toError().toException();
            }
            validationError = e.toError();
            closeWorkspace();
        }
        workspace = new Workspace(services, state, clusterSnapshot, false);
        return workspace;
    }

    private Workspace openWorkspaceForWrites() {
        Workspace current = openWorkspace();
        if (expectsDdl) {
            current.getLive().enableSpilling();
        }
        return current;
    }

    private void removePrefetched(Workspace current) {
        if (current.getLive().getStatements().size() > bufferedSteps.size()) {
            current.truncateStatements(bufferedSteps.size());
        }
    }

    /** Removes the statements that were only prefetched, and evaluates the others. */
    private void removeUnanswered(Workspace current) {
        LiveTransaction live = current.getLive();
        removePrefetched(current);
        current.evaluateStatements();
        if (live.getError() != null) {
            throwFatalError(live.getError());
        }
    }
}
