package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.admission.CapacityPool;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.coordinator.StatementResult;
import dev.tidemark.gateway.coordinator.Step;
import dev.tidemark.gateway.coordinator.Transaction;
import dev.tidemark.gateway.coordinator.TransactionOptions;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.monitor.SessionActivity.Phase;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's transaction whose calls pass admission control and show in the session's activity. It stays open until its
 * owner and every cursor that it returned have closed it, because a suspended portal can outlive a commit.
 */
final class OpenTransaction {
    private final SessionResources resources;
    private final Transaction transaction;
    private int bufferedCount;
    private long bufferedBytes;
    private int referenceCount = 1;

    OpenTransaction(SessionResources resources, @Nullable Long asOfTimestamp, boolean singleQuery) {
        this.resources = resources;
        this.transaction = resources
                .coordinator()
                .begin(new TransactionOptions(
                        asOfTimestamp,
                        resources.settings().getValues().replicaIndex(),
                        singleQuery,
                        resources.systemRelations()));
    }

    int getBufferedCount() {
        return bufferedCount;
    }

    /** Starts a query and reads its first batch, which is where nearly all the work of most queries is. */
    StatementResult runQuery(Statement statement) {
        boolean readsTables =
                statement.planner().apply(resources.coordinator().getCatalog()).readsTables();
        Admission admission = resources.admission();
        return runAdmitted(Phase.READING, readsTables ? admission.statements() : admission.tableFreeQueries(), () -> {
            RetainingCursor cursor = new RetainingCursor(transaction.query(statement, getCancellation()));
            try {
                cursor.readAhead();
            } catch (RuntimeException e) {
                cursor.close();
                throw e;
            } finally {
                if (transaction.getReadTimestamp() != 0) {
                    resources.settings().setReadTimestamp(transaction.getReadTimestamp());
                }
            }
            return new StatementResult(0, cursor);
        });
    }

    /** Probes the keys of several blind writes in one round, before each is buffered. */
    void prefetch(List<Statement> statements) {
        runAdmitted(Phase.BUFFERING, resources.admission().statements(), () -> {
            transaction.prefetch(statements, getCancellation());
            return statements;
        });
    }

    /** {@code statementBytes} stay on the session's account, because the coordinator keeps the statement until the end. */
    StatementResult buffer(Statement statement, long statementBytes) {
        StatementResult result = runAdmitted(
                Phase.BUFFERING, selectPool(statement), () -> transaction.buffer(statement, getCancellation()));
        bufferedCount++;
        bufferedBytes += statementBytes;
        resources.memory().restore(statementBytes);
        return retainResult(result);
    }

    void endBufferedTransaction(TransactionId id) {
        transaction.endBufferedTransaction(id);
    }

    void rollBackTo(int retainedCount) {
        transaction.rollBackTo(retainedCount);
        bufferedCount = retainedCount;
    }

    CommitReport commit(List<Step> steps, TransactionId lastId) {
        CapacityPool pool = selectPool(steps.isEmpty() ? null : steps.getLast().statement());
        long startNanos = System.nanoTime();
        CommitReport report = runAdmitted(Phase.COMMITTING, pool, () -> {
            try {
                return transaction.commit(steps, lastId, getCancellation());
            } catch (SqlException | ConnectionClosedException e) {
                throw e;
            } catch (RuntimeException e) {
                // A defect may have struck after the request left, so it must not read as a rollback.
                throw new SqlException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the outcome of the commit is unknown after an "
                                + GatewayMetrics.convertFailure(e).message());
            }
        });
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

    void release() {
        if (--referenceCount == 0) {
            transaction.close();
            resources.memory().release(bufferedBytes);
        }
    }

    private CapacityPool selectPool(@Nullable Statement write) {
        return write != null && write.input() instanceof ClientInput input && !input.isComplete()
                ? resources.admission().streams()
                : resources.admission().statements();
    }

    private StatementResult retainResult(StatementResult result) {
        return new StatementResult(result.rowCount(), new RetainingCursor(result.rows()));
    }

    private Cancellation getCancellation() {
        return resources.activity().getCancellation();
    }

    private <T> T runAdmitted(Phase phase, CapacityPool pool, Supplier<T> call) {
        SessionActivity activity = resources.activity();

        activity.setPhase(Phase.WAITING_FOR_ADMISSION, null);
        pool.acquire(1, getCancellation());
        try {
            getCancellation().throwIfCancelled();
            activity.setPhase(phase, transaction);
            return call.get();
        } finally {
            pool.release(1);
            activity.setPhase(Phase.PROCESSING, null);
        }
    }

    /** Keeps the transaction open until it is closed. */
    private final class RetainingCursor implements UpdateCursor {
        private final UpdateCursor delegate;
        private @Nullable List<Update> firstBatch;
        private boolean hasFirstBatch;
        private boolean closed;

        RetainingCursor(UpdateCursor delegate) {
            this.delegate = delegate;
            referenceCount++;
        }

        void readAhead() {
            firstBatch = delegate.next();
            hasFirstBatch = true;
        }

        @Override
        public @Nullable List<Update> next() {
            if (!hasFirstBatch) {
                return delegate.next();
            }
            List<Update> batch = firstBatch;
            hasFirstBatch = false;
            firstBatch = null;
            return batch;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                delegate.close();
                release();
            }
        }
    }
}
