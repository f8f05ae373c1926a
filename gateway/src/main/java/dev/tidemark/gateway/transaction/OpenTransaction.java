package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.admission.CapacityPool;
import dev.tidemark.gateway.coordinator.CatalogDependencies;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.ReadPosition;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.coordinator.StatementResult;
import dev.tidemark.gateway.coordinator.Step;
import dev.tidemark.gateway.coordinator.Transaction;
import dev.tidemark.gateway.coordinator.TransactionOptions;
import dev.tidemark.gateway.coordinator.WritesBeforeDdl;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionActivity.Phase;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's transaction whose calls pass admission control and show in the session's activity. It stays open until its
 * owner and every cursor that it returned have closed it, because a suspended portal can outlive a commit.
 */
final class OpenTransaction {
    private static final int MAX_UNCOUNTED_TEXT_LENGTH = 8 << 10;
    private static final int MAX_PLANNING_ERROR_BYTES = 64 << 20;

    /** The most that a parse tree and a plan take for each character of their text. */
    private static final long BYTES_PER_CHARACTER = 50;

    private final SessionResources resources;
    private final Transaction transaction;
    private final boolean singleQuery;
    private int bufferedCount;
    private boolean writeAttempted;
    private boolean locking;
    private boolean hasOnlyPointAccess = true;
    private long bufferedBytes;
    private long planningErrorBytes;
    private long commitTimestamp;
    private @Nullable SqlError fatalError;
    private int referenceCount = 1;

    OpenTransaction(SessionResources resources, @Nullable Long asOfTimestamp, boolean singleQuery) {
        this.resources = resources;
        this.singleQuery = singleQuery;
        this.transaction = resources
                .coordinator()
                .beginTransaction(new TransactionOptions(
                        asOfTimestamp,
                        resources.settings().getValues().replicaIndex(),
                        resources.settings().getCommitTimestamp(),
                        singleQuery,
                        resources.systemRelations(),
                        resources.work()::runWithoutPermit));
    }

    int getBufferedCount() {
        return bufferedCount;
    }

    /** Returns whether a write was evaluated, even if it failed or was undone. */
    boolean hasAttemptedWrite() {
        return writeAttempted;
    }

    void markWriteAttempted() {
        writeAttempted = true;
    }

    /** Makes all further writes and the commit fail with {@code error}, whatever is rolled back to a savepoint. */
    void fail(SqlError error) {
        fatalError = error;
    }

    private void throwIfFailed() {
        if (fatalError != null) {
            throw fatalError.toException();
        }
    }

    void enableAtomicMode() {
        transaction.enableAtomicMode();
    }

    void setHasLaterStatement(boolean value) {
        transaction.setHasLaterStatement(value);
    }

    void expectDdl() {
        transaction.expectDdl();
    }

    /** Counts a long {@code text} if the coordinator keeps its statement. */
    void recordPlanningError(SqlError error, Function<Catalog, ?> planner, String text, long parseTreeBytes) {
        long statementBytes = text.length() > MAX_UNCOUNTED_TEXT_LENGTH ? text.length() + parseTreeBytes : 0;
        boolean mayRetain = planningErrorBytes + statementBytes <= MAX_PLANNING_ERROR_BYTES;
        transaction.recordPlanningError(error, planner, mayRetain, getCancellation());
        if (mayRetain && transaction.retainsStatement(planner)) {
            planningErrorBytes += statementBytes;
            addBufferedBytes(statementBytes);
        }
    }

    boolean hasLockingRead() {
        return locking;
    }

    /** Returns the statement to run, after the rows of its locking clauses, if any, are locked. */
    private Statement lockRows(Statement statement) {
        if (statement.locking() == null) {
            return statement;
        }
        locking = true;
        return runPlannedRead(
                statement.planner(),
                statement.digest().getText(),
                () -> runAdmitted(
                        Phase.READING,
                        selectQueryPool(statement),
                        () -> transaction.lockRows(statement, getCancellation())));
    }

    /** Records an error of {@code read} that comes from {@code planner}, which may have succeeded at Bind with an older catalog. */
    private <T> T runPlannedRead(Function<Catalog, ?> planner, String text, Supplier<T> read) {
        try {
            return resources.activity().runQuery(read);
        } catch (SqlException e) {
            e.throwIfAbort();
            if (!singleQuery
                    && CatalogDependencies.hasSameError(
                            e.getError(), planner, resources.coordinator().getCatalog())) {
                recordPlanningError(e.getError(), planner, text, BYTES_PER_CHARACTER * text.length());
            }
            throw e;
        }
    }

    /** Returns the current state, for a query that starts later, and after the commit if {@code mayOutliveCommit}. */
    BoundSnapshot bindSnapshot(boolean mayOutliveCommit) {
        ReadPosition position = new ReadPosition(
                bufferedCount, mayOutliveCommit ? transaction.retainSource(getCancellation()) : null, 0);
        referenceCount++;
        return new BoundSnapshot(this, position);
    }

    /** Starts a query and reads its first rows, which is where nearly all the work of most queries is. */
    StatementResult runQuery(Statement query) {
        Statement statement = lockRows(query);
        return runPlannedRead(statement.planner(), statement.digest().getText(), () -> startQuery(statement));
    }

    private StatementResult startQuery(Statement statement) {
        return runAdmitted(Phase.READING, selectQueryPool(statement), () -> {
            try {
                UpdateCursor rows = transaction.executeQuery(statement, getCancellation());
                return retainResult(new StatementResult(
                        0, ReadAheadCursor.open(rows, resources.admission().largeResults(), resources.work())));
            } finally {
                reportReadTimestamp(statement);
            }
        });
    }

    private CapacityPool selectQueryPool(Statement query) {
        ExecutablePlan plan = query.planner().apply(resources.coordinator().getCatalog());
        Admission admission = resources.admission();
        if (!plan.readsTables()) {
            return admission.tableFreeQueries();
        }
        if (plan.isPointAccess()) {
            return admission.pointStatements();
        }
        boolean scans = !plan.getDataflow().isIndexed()
                && Plans.containsNode(
                        plan.getPlan().source(),
                        node -> node instanceof Plan.Scan scan
                                && scan.access().getEqualityColumns().isEmpty());
        return scans ? admission.scans() : admission.statements();
    }

    /** Reads in one round what several statements will certainly read, before each is run. */
    void prefetchKeys(List<Statement> statements) {
        statements.forEach(this::recordAccess);
        runAdmitted(Phase.BUFFERING, selectWritePool(null), () -> {
            transaction.prefetchKeys(statements, getCancellation());
            return statements;
        });
    }

    /** See {@link Transaction#tryEvaluateLastStatements}. */
    boolean tryEvaluateLastStatements(List<Statement> statements) {
        throwIfFailed();
        statements.forEach(this::recordAccess);
        return runAdmitted(
                Phase.BUFFERING,
                selectWritePool(null),
                () -> transaction.tryEvaluateLastStatements(
                        statements, resources.settings().peekRequestId(), getCancellation()));
    }

    /** {@code statementBytes} stay on the session's account, because the coordinator keeps the statement until the end. */
    StatementResult bufferWrite(Statement write, long statementBytes) {
        throwIfFailed();
        Statement statement = lockRows(write);
        writeAttempted = true;
        resources.memory().checkTransactionBytes(statementBytes);
        recordAccess(statement);
        StatementResult result = runAdmitted(Phase.BUFFERING, selectWritePool(statement), () -> {
            try {
                return transaction.bufferWrite(statement, resources.settings().peekRequestId(), getCancellation());
            } catch (SqlException e) {
                if (transaction.retainsStatement(statement.planner())) {
                    addBufferedBytes(statementBytes);
                }
                if (e.getState().isDataError() && transaction.getReadTimestamp() != 0) {
                    resources.settings().setCommitTimestamp(transaction.getReadTimestamp());
                }
                throw e;
            } finally {
                reportReadTimestamp(statement);
            }
        });
        bufferedCount++;
        addBufferedBytes(statementBytes);
        return retainResult(result);
    }

    private void addBufferedBytes(long statementBytes) {
        bufferedBytes += statementBytes;
        resources.memory().addTransactionBytes(statementBytes);
    }

    void endBufferedTransaction(TransactionId id) {
        transaction.endBufferedTransaction(id);
    }

    void rollBackTo(int retainedCount) {
        transaction.rollBackTo(retainedCount);
        bufferedCount = retainedCount;
    }

    List<OutcomeSignature.UndoneWrite> undoAllWrites() {
        return transaction.undoAllWrites();
    }

    void setUnorderedWrites(List<OutcomeSignature.UndoneWrite> writes) {
        transaction.setUnorderedWrites(writes);
    }

    CommitReport commit(List<Step> steps, TransactionId lastId) {
        throwIfFailed();
        steps.forEach(step -> recordAccess(step.statement()));
        CapacityPool pool =
                selectWritePool(steps.isEmpty() ? null : steps.getLast().statement());
        long startNanos = System.nanoTime();
        CommitReport report = runCommit(pool, () -> transaction.commit(steps, lastId, getCancellation()));
        if (!report.timestamps().isEmpty()) {
            commitTimestamp = report.timestamps().getFirst();
        }
        resources.metrics().recordCommitRound(steps.size(), System.nanoTime() - startNanos);
        List<StatementResult> results = new ArrayList<>(report.results().size());
        report.results().forEach(result -> results.add(retainResult(result)));
        return new CommitReport(
                results,
                report.committedStatementCount(),
                report.timestamps(),
                report.error(),
                report.errorTimestamp(),
                report.statistics());
    }

    /** Returns the commit timestamp of the buffered writes, or 0. */
    long getCommitTimestamp() {
        return commitTimestamp;
    }

    /** Records the result of {@link #finishCommit}. */
    void setCommitTimestamp(long timestamp) {
        commitTimestamp = timestamp;
    }

    /** See {@link Transaction#prepareCommitBeforeDdl}. */
    @Nullable
    WritesBeforeDdl prepareCommitBeforeDdl(TransactionId id) {
        throwIfFailed();
        return transaction.prepareCommitBeforeDdl(id, getCancellation());
    }

    /** Runs {@code commit}, which completes what {@link #prepareCommitBeforeDdl} began. */
    <T> T finishCommit(Supplier<T> commit) {
        return runCommit(resources.admission().statements(), commit);
    }

    private <T> T runCommit(CapacityPool pool, Supplier<T> commit) {
        return runAdmitted(Phase.COMMITTING, pool, () -> {
            try {
                return commit.get();
            } catch (SqlException | ConnectionClosedException e) {
                throw e;
            } catch (RuntimeException e) {
                // The request may already have been sent, so the error must not imply a rollback.
                throw new SqlException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the outcome of the commit is unknown after an "
                                + GatewayMetrics.convertFailure(e).message());
            }
        });
    }

    /** Ends the transaction for its owner. Its locks end at once, even if a cursor outlives it. */
    void endTransaction() {
        transaction.releaseLocks();
        release();
    }

    void release() {
        if (--referenceCount == 0) {
            transaction.close();
            resources.memory().releaseTransactionBytes(bufferedBytes);
        }
    }

    private CapacityPool selectWritePool(@Nullable Statement write) {
        return write != null && write.input() instanceof ClientInput input && !input.isComplete()
                ? resources.admission().streams()
                : hasOnlyPointAccess
                        ? resources.admission().pointStatements()
                        : resources.admission().statements();
    }

    private void recordAccess(Statement statement) {
        hasOnlyPointAccess = hasOnlyPointAccess
                && isPointAccess(statement, resources.coordinator().getCatalog());
    }

    static boolean isPointAccess(Statement statement, Catalog catalog) {
        try {
            return statement.planner().apply(catalog).isPointAccess();
        } catch (SqlException _) {
            // The coordinator plans the statement again, and reports the error in its place in the transaction.
            return false;
        }
    }

    /** Keeps the transaction open until the rows of {@code result} are closed. */
    private StatementResult retainResult(StatementResult result) {
        referenceCount++;
        return new StatementResult(
                result.rowCount(), Cursors.withCloseAction(result.rows(), this::release), result.unavailableError());
    }

    private Cancellation getCancellation() {
        return resources.activity().getCancellation();
    }

    private void reportReadTimestamp(Statement statement) {
        if (transaction.getReadTimestamp() != 0) {
            resources.settings().setReadTimestamp(statement.selectReadTimestamp(transaction.getReadTimestamp()));
        }
    }

    private <T> T runAdmitted(Phase phase, CapacityPool pool, Supplier<T> call) {
        SessionActivity activity = resources.activity();

        activity.setPhase(Phase.WAITING_FOR_ADMISSION, null);
        try {
            return resources.work().runAdmitted(pool, () -> {
                getCancellation().throwIfCancelled();
                activity.setPhase(phase, transaction);
                return call.get();
            });
        } finally {
            activity.setPhase(Phase.PROCESSING, null);
        }
    }
}
