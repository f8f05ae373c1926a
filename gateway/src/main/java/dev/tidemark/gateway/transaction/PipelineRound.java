package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.coordinator.CommitReport;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.coordinator.StatementResult;
import dev.tidemark.gateway.coordinator.Step;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call to {@link Transaction#commit}: it divides queued statements into transactions, and maps the report back to them.
 */
final class PipelineRound {
    private static final CommitReport.Statistics NO_WORK = new CommitReport.Statistics(0, 0, 0, 0, 0, 0);
    private static final SqlError ABORT = SqlError.of(SqlState.QUERY_CANCELED, "the transaction was rolled back");
    private static final Statement ABORTING_STATEMENT = new Statement(
            _ -> {
                throw ABORT.toException();
            },
            StatementContext.EMPTY,
            null);

    private final List<QueuedStatement> statements;
    private final int bufferedCount;
    private final boolean split;

    /** For each statement, the index of its result in the report. */
    private final int[] resultIndexes;

    /** For each statement, the index of its transaction in the round. */
    private final int[] transactionIndexes;

    private final CommitReport report;

    /**
     * Commits the buffered writes of {@code transaction} and {@code statements}.
     *
     * @param split whether each read-dependent write is its own transaction
     * @param abort whether the statements are only evaluated for their results, and then rolled back
     */
    PipelineRound(
            OpenTransaction transaction,
            List<QueuedStatement> statements,
            boolean split,
            boolean abort,
            Supplier<TransactionId> ids) {
        this.statements = statements;
        this.bufferedCount = transaction.getBufferedCount();
        this.split = split;
        this.resultIndexes = new int[statements.size()];
        this.transactionIndexes = new int[statements.size()];
        if (endsBufferedTransaction()) {
            transaction.endBufferedTransaction(ids.get());
        }
        List<Step> steps = createSteps(ids);
        if (abort) {
            steps.add(new Step(ABORTING_STATEMENT, null, false));
        }
        this.report = commitSteps(transaction, steps, ids.get());
    }

    private List<Step> createSteps(Supplier<TransactionId> ids) {
        List<Step> steps = new ArrayList<>(statements.size() + 1);
        int transactionIndex = endsBufferedTransaction() ? 1 : 0;
        for (int index = 0; index < statements.size(); index++) {
            List<Statement> parts = statements.get(index).parts();
            for (int partIndex = 0; partIndex < parts.size() - 1; partIndex++) {
                steps.add(new Step(parts.get(partIndex), null, false));
            }
            resultIndexes[index] = bufferedCount + steps.size();
            transactionIndexes[index] = transactionIndex;
            boolean needsId = index < statements.size() - 1 && endsTransaction(index);
            steps.add(new Step(parts.getLast(), needsId ? ids.get() : null, isOwnTransaction(index)));
            transactionIndex += needsId ? 1 : 0;
        }
        return steps;
    }

    private static CommitReport commitSteps(OpenTransaction transaction, List<Step> steps, TransactionId lastId) {
        try {
            return transaction.commit(steps, lastId);
        } catch (SqlException e) {
            return new CommitReport(List.of(), 0, List.of(), e.getError(), 0, NO_WORK);
        }
    }

    private boolean isOwnTransaction(int index) {
        return split && index < statements.size() && statements.get(index).isReadDependent();
    }

    private boolean endsTransaction(int index) {
        return index == statements.size() - 1 || isOwnTransaction(index) || isOwnTransaction(index + 1);
    }

    /** Returns whether the buffered writes are a transaction without any of the statements. */
    private boolean endsBufferedTransaction() {
        return bufferedCount > 0 && isOwnTransaction(0);
    }

    /** Returns whether the statement at {@code index} is a committed read-dependent write that took blind writes with it. */
    boolean hasCommittedBlindWrites(int index) {
        return isOwnTransaction(index)
                && isCommitted(index)
                && (index == 0 ? bufferedCount > 0 : !isOwnTransaction(index - 1));
    }

    private boolean isCommitted(int index) {
        return resultIndexes[index] < report.committedStatementCount();
    }

    /**
     * Passes {@code listener} each committed transaction, in order.
     *
     * @param lastNumber the number of the statement that ends the last transaction, unless that is a read-dependent write
     */
    void visitCommits(int lastNumber, CommitListener listener) {
        if (!report.timestamps().isEmpty() && (statements.isEmpty() || endsBufferedTransaction())) {
            listener.onCommit(
                    statements.isEmpty() ? lastNumber : statements.getFirst().number() - 1,
                    report.timestamps().getFirst());
        }
        for (int index = 0; index < statements.size() && isCommitted(index); index++) {
            if (isOwnTransaction(index)) {
                listener.onCommit(statements.get(index).number(), getTimestamp(index));
            } else if (endsTransaction(index)) {
                listener.onCommit(
                        index + 1 < statements.size()
                                ? statements.get(index + 1).number() - 1
                                : lastNumber,
                        getTimestamp(index));
            }
        }
    }

    /** Receives the number of the last statement of a committed transaction, and its timestamp. */
    interface CommitListener {
        void onCommit(int lastNumber, long timestamp);
    }

    private long getTimestamp(int index) {
        return report.timestamps().get(transactionIndexes[index]);
    }

    /** Returns whether the statement at {@code index} was evaluated without an error, and is committed if it has to be. */
    boolean hasResult(int index) {
        return resultIndexes[index] < report.results().size() && (isCommitted(index) || !isOwnTransaction(index));
    }

    /** Returns whether the error belongs to one of the statements, rather than to the commit. */
    boolean hasFailedStatement() {
        SqlError error = getError();
        return error != null
                && report.results().size() >= bufferedCount
                && !statements.isEmpty()
                && !hasResult(statements.size() - 1)
                && error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
    }

    /** Returns the error that replaces the results of the buffered writes, which another submission has committed, or null. */
    @Nullable
    SqlError findUnavailableBufferedResult() {
        return findUnavailableResult(0, Math.min(bufferedCount, report.results().size()));
    }

    /** Returns the error that replaces the result of the committed statement at {@code index}, or null. */
    @Nullable
    SqlError findUnavailableResult(int index) {
        return findUnavailableResult(
                index == 0 ? bufferedCount : resultIndexes[index - 1] + 1, resultIndexes[index] + 1);
    }

    private @Nullable SqlError findUnavailableResult(int startIndex, int endIndex) {
        for (StatementResult result : report.results().subList(startIndex, endIndex)) {
            if (result.unavailableError() != null) {
                return result.unavailableError();
            }
        }
        return null;
    }

    void sendResult(int index) {
        ResultReceiver receiver = statements.get(index).receiver();
        StatementResult result = report.results().get(resultIndexes[index]);
        if (isCommitted(index)) {
            ResultReceiver.Commit commit = new ResultReceiver.Commit(getTimestamp(index), report.statistics());
            ResultReceiver.sendCommitted(() -> receiver.receiveResult(result, commit));
        } else {
            receiver.receiveResult(result, null);
        }
    }

    /** Closes the results that no receiver took: all but those of the first {@code sentCount} statements. */
    void closeUnsentResults(int sentCount) {
        for (int resultIndex = 0; resultIndex < report.results().size(); resultIndex++) {
            if (Arrays.binarySearch(resultIndexes, 0, sentCount, resultIndex) < 0) {
                report.results().get(resultIndex).rows().close();
            }
        }
    }

    /** Returns the failure of a statement or of the commit. A requested abort is none. */
    @Nullable
    SqlError getError() {
        return ABORT.equals(report.error()) ? null : report.error();
    }

    long getErrorTimestamp() {
        return getError() == null ? 0 : report.errorTimestamp();
    }
}
