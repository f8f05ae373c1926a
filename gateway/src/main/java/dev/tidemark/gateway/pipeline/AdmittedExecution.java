package dev.tidemark.gateway.pipeline;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.admission.BulkRateLimit;
import dev.tidemark.gateway.admission.CapacityPool;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionActivity.Phase;
import dev.tidemark.gateway.statement.ClientInput;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.transaction.TransactionOptions;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@link ClusterExecution} whose calls pass admission control and show in the session's activity. It stays open until its owner and every
 * cursor that it returned have released it, because a suspended portal can outlive a commit.
 */
public sealed class AdmittedExecution permits OpenTransaction {
    final SessionResources resources;
    private final ClusterExecution execution;
    private boolean hasOnlyPointAccess = true;
    private boolean hasStarted;
    private CommitReport.Statistics reportedWork = CommitReport.Statistics.NONE;
    private int referenceCount = 1;

    /** The bytes of the statements that {@link #execution} keeps, which stay on the session's account until it is closed. */
    private long retainedBytes;

    AdmittedExecution(SessionResources resources, ClusterExecution execution) {
        this.resources = resources;
        this.execution = execution;
    }

    static AdmittedExecution beginDirect(SessionResources resources, @Nullable Long asOfTimestamp) {
        return new AdmittedExecution(
                resources, resources.coordinator().beginDirectExecution(createOptions(resources, asOfTimestamp)));
    }

    public static TransactionOptions createOptions(SessionResources resources, @Nullable Long asOfTimestamp) {
        return new TransactionOptions(
                asOfTimestamp,
                resources.settings().getValues().replicaIndex(),
                resources.settings().getCommitTimestamp(),
                resources.systemRelations(),
                resources::runWithoutPermit,
                resources.locks(),
                resources.sequences(),
                resources.settings().getRequestScope()::listAnsweredQueries);
    }

    /** Starts a query and reads its first rows, which is where nearly all the work of most queries is. */
    StatementResult runQuery(Statement statement) {
        return resources.activity().runQuery(() -> {
            CapacityPool pool = selectQueryPool(statement);
            long startNanos = System.nanoTime();
            StatementResult result = runAdmitted(Phase.READING, pool, () -> startQuery(statement));
            if (pool == resources.admission().pointStatements()) {
                getBulkLimit().recordPointStatement(startNanos, System.nanoTime());
            }
            return result;
        });
    }

    private StatementResult startQuery(Statement statement) {
        try {
            UpdateCursor rows = openRows(statement);
            return retainResult(new StatementResult(
                    0, ReadAheadCursor.open(rows, resources.admission().largeResults(), resources.work())));
        } finally {
            reportReadTimestamp(statement);
        }
    }

    UpdateCursor openRows(Statement query) {
        return execution.executeQuery(query, getCancellation());
    }

    CommitReport commit(List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        resources.checkMayUseRequestId();
        int statementCount = 0;
        long inputBytes = 0;
        for (PendingTransaction transaction : transactions) {
            transaction.statements().forEach(this::recordAccess);
            statementCount += transaction.statements().size();
            inputBytes += countInputBytes(transaction.statements());
        }
        CapacityPool pool =
                selectWritePool(Iterables.getLast(transactions.getLast().statements(), null));
        boolean isPointWrite = !hasStarted && hasOnlyPointAccess && inputBytes < BulkRateLimit.MIN_BULK_BYTES;
        long startNanos = System.nanoTime();
        admitWrites(inputBytes);
        CommitReport report = runCommit(pool, () -> execution.commit(transactions, unorderedWrites, getCancellation()));
        long endNanos = System.nanoTime();
        resources.metrics().recordCommitRound(statementCount, endNanos - startNanos);
        if (report.statistics().attemptCount() > 0 && !report.timestamps().isEmpty()) {
            getBulkLimit().recordCommit(endNanos - startNanos);
        }
        if (isPointWrite) {
            getBulkLimit().recordPointStatement(startNanos, endNanos);
        }
        return report.withResults(List.copyOf(Lists.transform(report.results(), this::retainResult)));
    }

    /** Lets bulk writes yield to point statements. Only the first call can wait, because later ones may hold a snapshot and locks. */
    void admitWrites(long inputBytes) {
        if (!hasStarted && inputBytes >= BulkRateLimit.MIN_BULK_BYTES) {
            resources.activity().setPhase(Phase.WAITING_FOR_ADMISSION, null);
            resources.activity().beginWrite(false);
            try {
                resources.work().admitBulkWrite(resources.admission().bulkWrites(), inputBytes);
            } finally {
                resources.activity().endWrite();
                resources.activity().setPhase(Phase.PROCESSING, null);
            }
        }
    }

    static long countInputBytes(List<Statement> statements) {
        long byteCount = 0;
        for (Statement statement : statements) {
            byteCount += statement.digest().getInputBytes();
        }
        return byteCount;
    }

    private BulkRateLimit getBulkLimit() {
        return resources.admission().bulkWrites().getLimit();
    }

    <T> T runCommit(CapacityPool pool, Supplier<T> commit) {
        CarrierLoop.announceCommit();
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

    /** Ends the execution for its owner. */
    void end() {
        release();
    }

    void retain() {
        referenceCount++;
    }

    void release() {
        if (--referenceCount == 0) {
            execution.close();
            resources.memory().releaseTransactionBytes(retainedBytes);
        }
    }

    void addRetainedBytes(long byteCount) {
        retainedBytes += byteCount;
        resources.memory().addTransactionBytes(byteCount);
    }

    /** Keeps the execution open until the rows of {@code result} are closed. */
    StatementResult retainResult(StatementResult result) {
        retain();
        return new StatementResult(
                result.rowCount(), Cursors.withCloseAction(result.rows(), this::release), result.unavailableError());
    }

    CapacityPool selectQueryPool(Statement query) {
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

    CapacityPool selectWritePool(@Nullable Statement write) {
        return write != null && write.input() instanceof ClientInput input && !input.isComplete()
                ? resources.admission().streams()
                : hasOnlyPointAccess
                        ? resources.admission().pointStatements()
                        : resources.admission().statements();
    }

    void recordAccess(Statement statement) {
        hasOnlyPointAccess = hasOnlyPointAccess
                && isPointAccess(statement, resources.coordinator().getCatalog());
    }

    static boolean isPointAccess(Statement statement, Catalog catalog) {
        try {
            return statement.planner().apply(catalog).isPointAccess();
        } catch (SqlException _) {
            // The coordinator plans the statement again, and reports the error in its place in the execution.
            return false;
        }
    }

    Cancellation getCancellation() {
        return resources.activity().getCancellation();
    }

    void reportReadTimestamp(Statement statement) {
        if (execution.getReadTimestamp() != 0) {
            resources.settings().setReadTimestamp(statement.selectReadTimestamp(execution.getReadTimestamp()));
        }
    }

    private CommitReport.Statistics takeWork() {
        CommitReport.Statistics previous = reportedWork;
        reportedWork = execution.getProgress().statistics();
        return reportedWork.subtract(previous);
    }

    <T> T runAdmitted(Phase phase, CapacityPool pool, Supplier<T> call) {
        SessionActivity activity = resources.activity();
        hasStarted = true;
        activity.setPhase(Phase.WAITING_FOR_ADMISSION, null);
        if (phase != Phase.READING) {
            activity.beginWrite(pool == resources.admission().pointStatements());
        }
        try {
            return resources.work().runAdmitted(pool, () -> {
                getCancellation().throwIfCancelled();
                activity.setPhase(phase, execution);
                activity.setWorkSource(this::takeWork);
                return call.get();
            });
        } finally {
            activity.endWrite();
            activity.setPhase(Phase.PROCESSING, null);
        }
    }
}
