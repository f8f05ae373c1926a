package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.commit.change.StageableScan;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.TransactionHost;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FanOut;
import dev.tidemark.dataflow.sort.SpillQueue;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.read.RowScan;
import dev.tidemark.gateway.stage.OverlapCheck;
import dev.tidemark.gateway.stage.Stage;
import dev.tidemark.gateway.stage.StageClient;
import dev.tidemark.gateway.statement.CatalogDependencies;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.statement.SessionSequences;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that will go into one commit request, evaluated against the cluster, and the resources that they hold.
 * One thread at a time uses it.
 */
final class StepEvaluator implements TransactionHost, AutoCloseable {
    /** Stands for a ROLLBACK TO SAVEPOINT, which has no plan. */
    private static final Statement ROLLBACK = new Statement(
            _ -> {
                throw new IllegalStateException("ROLLBACK TO SAVEPOINT has no plan");
            },
            StatementContext.EMPTY,
            null);

    private static final Set<SqlState> UNVALIDATED_STATES =
            Set.of(SqlState.QUERY_CANCELED, SqlState.DISK_FULL, SqlState.OUT_OF_MEMORY);

    private final StageClient stages;
    private final TransactionState state;

    /** Only this class adds or removes steps, so each has the statement at its index in {@link #liveTransaction}. */
    private final StepList steps;

    /** The updates of the stage that {@link #stage} has not received yet. */
    private final Queue<TableUpdate> queuedUpdates = new ArrayDeque<>(0);
    /** The tables of all those updates, including the ones of removed statements, which cancel each other. */
    private final IntSet stagedTableIds = new IntArraySet();

    private final CatchUpFanOuts fanOuts = new CatchUpFanOuts();

    private CatalogDependencies dependencies = new CatalogDependencies();
    private CatalogReads catalogReads;

    private final LiveTransaction liveTransaction;
    private final HistoryHold hold;
    private final DataflowLimits limits;
    private volatile @Nullable Stage stage;
    private boolean stageCommitted;
    private boolean checksOverlap;
    private Runnable claimRenewer = () -> {};

    /** Present while it holds the first updates back from a stage that is not open yet. */
    private @Nullable OverlapCheck overlapCheck;

    private @Nullable SequenceBlocks sequenceBlocks;

    /** Starts at {@code clusterSnapshot}. {@code steps} must be empty. */
    StepEvaluator(TransactionState state, StepList steps, ClusterSnapshot clusterSnapshot, boolean mustStaySmall) {
        stages = state.getServices().stages();
        this.steps = steps;
        this.state = state;
        catalogReads = new CatalogReads(state);
        limits = state.getLimits().withMemory(state.getLimits().memory().createChild());
        state.setCatalog(clusterSnapshot.catalog());
        hold = state.getCluster().holdHistory(clusterSnapshot.timestamp());
        liveTransaction = new LiveTransaction(
                this, clusterSnapshot.catalog(), clusterSnapshot.timestamp(), new WorkingSet(), mustStaySmall);
    }

    StepList getSteps() {
        return steps;
    }

    LiveTransaction getLiveTransaction() {
        return liveTransaction;
    }

    @Nullable
    Stage getStage() {
        return stage;
    }

    /** Returns the stage with all updates of the transaction, and opens it first if necessary. */
    Stage openStage() {
        Stage current = openStageWithoutUpdates();
        overlapCheck = null;
        while (!queuedUpdates.isEmpty()) {
            current.add(queuedUpdates.remove(), liveTransaction.getCatalog());
        }
        claimRenewer.run();
        return current;
    }

    private Stage openStageWithoutUpdates() {
        Stage current = stage;
        if (current == null) {
            current = adoptStage(stages.openStage(getCancellation()));
        }
        return current;
    }

    /** Makes the only statement, if it turns out large, end with an {@link OverlapCheck.OverlapException} when it should wait. */
    void enableOverlapCheck() {
        checksOverlap = true;
    }

    /** Takes over the stage of an earlier evaluation, waits for the writes that it overlaps, and moves past them. It must have no statements. */
    void awaitOlderWrites(OverlapCheck.OverlapException overlap) {
        adoptStage(overlap.getStageId());
        claimRenewer = OverlapCheck.createClaimRenewer(stages, overlap.getStageId());
        state.setPhase(Progress.Phase.CATCHING_UP);
        OverlapCheck.awaitOlderWrites(stages, overlap, getCancellation());
        moveTo(state.refreshSnapshot());
    }

    private Stage adoptStage(long stageId) {
        Stage current = new Stage(stages, stageId, state::getCancellation, limits.memory());
        stage = current;
        state.setStage(current);
        return current;
    }

    void addStep(Step step) {
        if (sequenceBlocks != null) {
            sequenceBlocks.discardUnusedValues();
        }
        steps.addStep(step);
        LiveStatement statement = step.statement().createLive(liveTransaction.getCatalog(), state::holdPastTimestamp);
        liveTransaction.add(statement);
        if (statement.getPlan() instanceof ExecutablePlan plan && state.readsCatalogTables(plan)) {
            catalogReads.addRead(
                    catalogReads.createRead(step.statement(), plan, state.applyEdits(liveTransaction.getCatalog())),
                    true);
        }
    }

    /** Adds those of {@code next} that precede the first COPY, and reads what they will certainly read. */
    void prefetchStatements(List<Statement> next) {
        next.stream()
                .takeWhile(statement -> statement.input() == null)
                .forEach(statement -> addStep(new Step.Pending(statement)));
        runReads(liveTransaction::prefetchReads);
    }

    /** See {@link LiveTransaction#evaluateStatements}. */
    void evaluateStatements() {
        runReads(liveTransaction::evaluateStatements);
    }

    private static void runReads(Runnable reads) {
        try {
            reads.run();
        } catch (SqlException e) {
            throw PlanChangedException.convertReadFailure(e);
        }
    }

    /** See {@link Transaction#recordPlanningError}. Returns false if the current catalog already gives another result. */
    boolean addPlanningError(SqlError error, Function<Catalog, ?> planner, boolean mayRetain) {
        if (mayRetain) {
            dependencies.addPlanningError(error, planner);
        } else {
            dependencies.addUnretainedError();
        }
        return CatalogDependencies.hasSameError(error, planner, liveTransaction.getCatalog());
    }

    /** See {@link Transaction#retainsStatement}. */
    boolean retainsStatement(Function<Catalog, ?> planner) {
        return (steps.getSize() > 0
                        && planner.equals(
                                steps.getStatement(steps.getSize() - 1).planner()))
                || dependencies.isLastAdded(planner);
    }

    void truncateSteps(int stepCount) {
        liveTransaction.truncateStatements(stepCount);
        steps.truncateSteps(stepCount);
    }

    void removePendingSteps() {
        if (steps.getSize() > steps.getAnsweredCount()) {
            truncateSteps(steps.getAnsweredCount());
        }
    }

    /** Answers the first pending step, which has failed with {@code error}, and removes the others. It stays only if the error depends on the data. */
    void discardFailedStep(SqlError error) {
        int index = steps.getAnsweredCount();
        LiveStatement failed = liveTransaction.getStatements().get(index);
        if (failed.getFixedError() == null) {
            truncateSteps(index + 1);
            liveTransaction.discardFailedStatement();
            steps.answerStep(Step.Undone::new);
            return;
        }
        Function<Catalog, ExecutablePlan> planner = steps.getStatement(index).planner();
        // Timeouts and resource errors do not follow from the catalog either.
        if (!error.state().isRetryable() && !UNVALIDATED_STATES.contains(error.state())) {
            if (failed.getPlan() instanceof ExecutablePlan plan) {
                dependencies.addFailingPlan(plan, steps.getStatement(index));
            } else {
                dependencies.addPlanningError(error, planner);
            }
        }
        truncateSteps(index);
    }

    /** Checks the keys that the evaluation of the statement at {@code index} has not. Returns false if they remain unchecked. */
    boolean checkStagedKeys(int index) {
        LiveStatement write = liveTransaction.getStatements().get(index);
        if (!liveTransaction.isStaged() || !write.insertsKeys() || liveTransaction.hasProbedKeys(write)) {
            return true;
        }
        // The stage must not hold the changes of the statements that were prefetched.
        truncateSteps(index + 1);
        return liveTransaction.checkKeysOfLastStatement(
                steps.getStatement(index).input() != null);
    }

    /** Adds a ROLLBACK TO SAVEPOINT that undoes the statements from {@code startIndex} on. */
    void addRollback(int startIndex) {
        liveTransaction.undoStatements(startIndex);
        steps.addStep(new Step.Pending(ROLLBACK));
        steps.answerStep(Step.Undone::new);
    }

    /** Returns what the results of the statements that this evaluator does not hold require of a later catalog. */
    CatalogDependencies getDependencies() {
        return dependencies;
    }

    CatalogReads getCatalogReads() {
        return catalogReads;
    }

    /** Closes this evaluator, and returns one with only a rollback, in which any change to the reads or the plans of this one is a conflict. It does not wait. */
    StepEvaluator closeAndReplace() {
        ClusterSnapshot latest = state.getLatestSnapshot();
        StepEvaluator replacement = new StepEvaluator(
                state,
                steps,
                new ClusterSnapshot(
                        liveTransaction.getTimestamp(),
                        liveTransaction.getCatalog(),
                        latest.topology(),
                        latest.outcomeHorizon()),
                false);
        replacement.liveTransaction.requireUnchanged(collectStatementReads(ReadSet.createCopyTarget()));
        replacement.liveTransaction.inheritStreamedReads(liveTransaction);
        replacement.dependencies = dependencies;
        replacement.catalogReads = catalogReads;
        for (int index = 0; index < steps.getSize(); index++) {
            if (liveTransaction.getStatements().get(index).getPlan() instanceof ExecutablePlan plan) {
                dependencies.addPlan(plan, steps.getStatement(index));
            }
        }
        close();
        steps.truncateSteps(0);
        replacement.addRollback(0);
        return replacement;
    }

    /** Adds the reads of the statements, and those that cover the keys that the stage inserts, to {@code reads}, and returns that. */
    ReadSet collectStatementReads(ReadSet reads) {
        liveTransaction.collectStatementReads(reads);
        if (stage instanceof Stage current) {
            reads.addAll(current.getNewKeyReads());
        }
        for (TableUpdate update : queuedUpdates) {
            if (update.isNewKey()) {
                reads.addKey(liveTransaction.getCatalog().getTable(update.tableId()), update.key());
            }
        }
        return reads;
    }

    /** Catches up to {@code clusterSnapshot} before the commit. It closes the evaluator and throws unless all statements still succeed. */
    void advanceOrClose(ClusterSnapshot clusterSnapshot) {
        boolean hasAdvanced = false;
        try {
            runReads(() -> moveTo(clusterSnapshot));
            evaluateStatements();
            hasAdvanced = liveTransaction.getError() == null;
        } catch (PlanChangedException e) {
            throw e.toError().toException();
        } finally {
            if (!hasAdvanced) {
                close();
            }
        }
        if (!hasAdvanced) {
            throw ReceivedResult.CONFLICT.toException();
        }
    }

    /** Catches up to {@code clusterSnapshot}. */
    void moveTo(ClusterSnapshot clusterSnapshot) {
        if (clusterSnapshot.catalog().version() != liveTransaction.getCatalog().version()) {
            adoptCatalog(clusterSnapshot.catalog());
        }
        moveTo(clusterSnapshot.timestamp());
    }

    /** Catches up to {@code timestamp}, at which the catalog is unchanged. */
    void moveTo(long timestamp) {
        if (timestamp > liveTransaction.getTimestamp()) {
            fanOuts.startCatchUp(state.getSource().getChangeCount());
            try {
                prefetchUnchangedTables(timestamp);
                liveTransaction.advanceTimestamp(timestamp);
            } catch (SqlException e) {
                throw convertCatchUpError(e);
            }
            hold.moveTo(timestamp);
        }
    }

    private void prefetchUnchangedTables(long timestamp) {
        Set<Integer> tableIds = liveTransaction.collectReadTableIds();
        tableIds.addAll(stagedTableIds);
        if (tableIds.size() > getLimits().getMaxUnfilteredTableCount()) {
            state.getSource().prefetchUnchangedTables(tableIds, liveTransaction.getTimestamp(), timestamp);
        }
    }

    /** The statements were within their limits until concurrent writes added corrections, so a retry can succeed. */
    private static SqlException convertCatchUpError(SqlException error) {
        return error.getState() == SqlState.OUT_OF_MEMORY || error.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED
                ? SqlError.of(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: catching up with concurrent writes exceeded a limit")
                        .withDetail(error.getError().message())
                        .toException()
                : error;
    }

    @Override
    public void reportFanOut(FanOut input) {
        fanOuts.addInput(input, liveTransaction.getCatalog());
    }

    /** See {@link CatchUpFanOuts#findFanOut}. */
    @Nullable
    JoinFanOut findFanOut(boolean includesSkippedMatches) {
        return fanOuts.findFanOut(state.getSource().getChangeCount(), includesSkippedMatches);
    }

    /** Returns whether a statement that has not been evaluated has streamed input. */
    boolean hasUnreadInput() {
        return IntStream.range(liveTransaction.getSucceededCount(), steps.getSize())
                .anyMatch(index -> steps.getStatement(index).input() != null);
    }

    void markStageCommitted() {
        // An adopted stage stays unused if the statement has turned out small.
        stageCommitted = liveTransaction.isStaged();
    }

    @Override
    public DataSource getSource() {
        return state.getSource();
    }

    @Override
    public DataSource getSource(Catalog catalog) {
        return state.getSource().withCatalog(catalog);
    }

    @Override
    public Cancellation getCancellation() {
        return state.getCancellation();
    }

    @Override
    public RequestLimits getLimits() {
        return stages.limits();
    }

    @Override
    public DataflowLimits getDataflowLimits() {
        return limits;
    }

    @Override
    public void stageUpdate(TableUpdate update) {
        queuedUpdates.add(update);
        stagedTableIds.add(update.tableId());
    }

    @Override
    public void sendStagedUpdates() {
        if (queuedUpdates.isEmpty()) {
            return;
        }
        if (checksOverlap && stage == null) {
            checkOverlap();
        } else {
            openStage();
        }
    }

    /** Holds the updates back until there are enough to claim the statement's rows. */
    private void checkOverlap() {
        OverlapCheck check = overlapCheck != null ? overlapCheck : new OverlapCheck(stages, liveTransaction);
        overlapCheck = check;
        if (queuedUpdates.stream().skip(check.getUpdateCount()).anyMatch(check::addUpdate)) {
            claimRows(check);
            openStage();
        }
    }

    private void claimRows(OverlapCheck check) {
        Stage opened = openStageWithoutUpdates();
        claimRenewer = OverlapCheck.createClaimRenewer(stages, opened.getId());
        try {
            check.claimRows(
                    opened.getId(),
                    liveTransaction.getCatalog().version(),
                    liveTransaction.getTimestamp(),
                    getCancellation());
        } catch (OverlapCheck.OverlapException e) {
            // The next evaluator adopts the stage, so this one must not drop it.
            stage = null;
            throw e;
        }
    }

    @Override
    public @Nullable Long stageRange(TableDefinition table, RowRange range, long timestamp, List<Row> firstRows) {
        if (checksOverlap && stage == null) {
            OverlapCheck check = new OverlapCheck(stages, liveTransaction);
            check.addRetractions(table, firstRows);
            claimRows(check);
        }
        stagedTableIds.add(table.id());
        return openStageWithoutUpdates().tryDeleteRange(state.getSource(), table.id(), range, timestamp, firstRows);
    }

    @Override
    public void beginSecondTransaction() {
        openStage().beginSecondPart();
    }

    @Override
    public StageableScan openScan(ReadSpec spec, long timestamp) {
        RowScan scan = state.getSource().openScan(spec, timestamp);
        return new StageableScan(scan, (write, listener) -> stageRemainingRows(scan, spec, write, listener));
    }

    private UpdateCursor stageRemainingRows(
            RowScan scan, ReadSpec spec, RowLocalWrite write, Consumer<EncodedChanges> listener) {
        SpillQueue unevaluatedRows = new SpillQueue();
        try {
            scan.evaluateRemainingPages(write, page -> {
                EncodedChanges changes = Objects.requireNonNull(page.changes());
                openStage().addChanges(changes, spec, liveTransaction.getCatalog());
                listener.accept(changes);
                page.updates().forEach(unevaluatedRows::add);
            });
            openStage().verifyReferences(state.getSource());
        } catch (RuntimeException | StackOverflowError e) {
            unevaluatedRows.close();
            throw e;
        }
        return Cursors.create(unevaluatedRows::pollBatch, unevaluatedRows::close);
    }

    @Override
    public @Nullable SqlError validateStage(long timestamp) {
        return openStage().validateChanges(state.getSource(), timestamp);
    }

    @Override
    public long allocateSequenceValue(int sequenceId, long expectedCount) {
        if (sequenceBlocks == null) {
            sequenceBlocks = new SequenceBlocks(state.getCluster().sequences(), liveTransaction);
        }
        return sequenceBlocks.allocateValue(sequenceId, expectedCount, getCancellation());
    }

    @Override
    public void reportSequenceValue(
            StatementContext context, int sequenceId, long value, boolean isNew, boolean isTentative) {
        if (state.getOptions().sequences() instanceof SessionSequences sequences) {
            sequences.recordCount(
                    context.startMicros(), sequenceId, value, isNew, isTentative, liveTransaction.getCatalog());
        }
    }

    @Override
    public List<Row> readSystemRelation(String name, Row arguments) {
        return state.getOptions()
                .systemRelations()
                .readRelation(name, arguments, () -> state.applyEdits(liveTransaction.getCatalog()));
    }

    @Override
    public void close() {
        liveTransaction.close();
        hold.close();
        limits.memory().close();
        if (stage instanceof Stage current) {
            stages.closeStage(current.getId(), stageCommitted);
            current.releaseResources();
        }
    }

    /** Validates everything that was derived from the current catalog against {@code catalog}, and then replaces it. */
    private void adoptCatalog(Catalog catalog) {
        IntPredicate isUnchanged = tableId -> liveTransaction.hasSameColumns(tableId, catalog);
        if (!hasValidPlans(catalog)
                || !catalogReads.areValid(liveTransaction.getCatalog(), catalog)
                || (sequenceBlocks != null && !sequenceBlocks.areValid(catalog))
                || !stagedTableIds.intStream().allMatch(isUnchanged)
                || !liveTransaction.listStreamedReads().stream()
                        .mapToInt(ReadSpec::tableId)
                        .allMatch(isUnchanged)) {
            throw new PlanChangedException();
        }
        liveTransaction.setCatalog(catalog);
        state.setCatalog(catalog);
    }

    /** Returns the plan that the statement at {@code statementIndex} has under the current catalog. */
    ExecutablePlan replanStatement(int statementIndex) {
        return steps.getStatement(statementIndex).planner().apply(liveTransaction.getCatalog());
    }

    boolean hasValidPlans(Catalog catalog) {
        return IntStream.range(0, steps.getSize()).allMatch(index -> isStillValid(index, catalog))
                && dependencies.areValid(catalog);
    }

    private boolean isStillValid(int statementIndex, Catalog catalog) {
        LiveStatement statement = liveTransaction.getStatements().get(statementIndex);
        Function<Catalog, ExecutablePlan> planner =
                steps.getStatement(statementIndex).planner();
        if (statement.getPlan() instanceof ExecutablePlan plan) {
            return CatalogDependencies.hasSamePlan(plan, steps.getStatement(statementIndex), catalog);
        }
        // A ROLLBACK TO SAVEPOINT has neither a plan nor an error.
        return !(statement.getFixedError() instanceof SqlError error)
                || CatalogDependencies.hasSameError(error, planner, catalog);
    }
}
