package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call to {@link ClusterExecution#commit}: it divides queued statements into transactions, and maps the report back to them. */
final class PipelineRound {
    private final int bufferedCount;
    private final List<Entry> entries = new ArrayList<>();
    private final List<PendingTransaction> transactions = new ArrayList<>(1);

    /** The number of the last statement of each transaction. */
    private final IntList lastNumbers = new IntArrayList(1);

    private final CommitReport report;
    private int sentCount;

    /**
     * @param endIndex ends the results of the parts of the statement, of which the client receives the last
     * @param isOwnTransaction whether it is a read-dependent write in split mode
     */
    private record Entry(
            ResultReceiver receiver, int startIndex, int endIndex, int transactionIndex, boolean isOwnTransaction) {}

    /**
     * Commits {@code bufferedCount} writes of {@code execution} and {@code statements}.
     *
     * @param split whether each read-dependent write is its own transaction
     * @param lastNumber the number of the statement that ends the last transaction, unless that is a read-dependent write
     */
    PipelineRound(
            AdmittedExecution execution,
            int bufferedCount,
            List<QueuedStatement> statements,
            boolean split,
            int lastNumber,
            Supplier<TransactionId> ids,
            List<UndoneWrite> unorderedWrites) {

        this.bufferedCount = bufferedCount;
        List<Statement> open = new ArrayList<>();
        int resultCount = bufferedCount;
        for (QueuedStatement statement : statements) {
            boolean isOwnTransaction = split && statement.isReadDependent();
            if (isOwnTransaction && (entries.isEmpty() ? bufferedCount > 0 : !open.isEmpty())) {
                endTransaction(ids.get(), open, false, statement.number() - 1);
            }
            open.addAll(statement.parts());
            entries.add(new Entry(
                    statement.receiver(),
                    resultCount,
                    resultCount + statement.parts().size(),
                    transactions.size(),
                    isOwnTransaction));
            resultCount += statement.parts().size();
            if (isOwnTransaction) {
                endTransaction(ids.get(), open, true, statement.number());
            }
        }
        if (transactions.isEmpty() || !open.isEmpty()) {
            endTransaction(ids.get(), open, true, lastNumber);
        }
        report = commitTransactions(execution, transactions, unorderedWrites);
    }

    private void endTransaction(TransactionId id, List<Statement> open, boolean isCommitPoint, int lastNumber) {
        transactions.add(new PendingTransaction(id, List.copyOf(open), isCommitPoint));
        lastNumbers.add(lastNumber);
        open.clear();
    }

    private static CommitReport commitTransactions(
            AdmittedExecution execution, List<PendingTransaction> transactions, List<UndoneWrite> unorderedWrites) {
        try {
            return execution.commit(transactions, unorderedWrites);
        } catch (SqlException e) {
            return CommitReport.createFailed(e.getError(), List.of());
        }
    }

    CommitReport getReport() {
        return report;
    }

    /** Returns the number of the last statement of the transaction at {@code transactionIndex}. */
    int getLastNumber(int transactionIndex) {
        return lastNumbers.getInt(transactionIndex);
    }

    private boolean isCommitted(Entry entry) {
        return entry.transactionIndex() < report.timestamps().size();
    }

    /** Returns whether the statement at {@code index} is a committed read-dependent write that took blind writes with it. */
    boolean hasCommittedBlindWrites(int index) {
        Entry entry = entries.get(index);
        return isCommitted(entry)
                && entry.transactionIndex() > 0
                && !transactions.get(entry.transactionIndex() - 1).isCommitPoint();
    }

    /** Returns whether the statement at {@code index} was evaluated without an error, and is committed if it has to be. */
    boolean hasResult(int index) {
        Entry entry = entries.get(index);
        return entry.endIndex() <= report.results().size() && (isCommitted(entry) || !entry.isOwnTransaction());
    }

    /** Returns whether the error belongs to one of the statements, rather than to the commit. */
    boolean hasFailedStatement() {
        return report.error() instanceof SqlError error
                && report.results().size() >= bufferedCount
                && !entries.isEmpty()
                && !hasResult(entries.size() - 1)
                && error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
    }

    /** Returns the error that replaces the results of the buffered writes, which another submission has committed, or null. */
    @Nullable
    SqlError findUnavailableBufferedResult() {
        return report.findUnavailableResult(
                0, Math.min(bufferedCount, report.results().size()));
    }

    /** Returns the error that replaces the result of the committed statement at {@code index}, or null. */
    @Nullable
    SqlError findUnavailableResult(int index) {
        return report.findUnavailableResult(
                entries.get(index).startIndex(), entries.get(index).endIndex());
    }

    /** Sends the result of the next statement. */
    void sendResult() {
        Entry entry = entries.get(sentCount++);
        StatementResult result = report.results().get(entry.endIndex() - 1);
        if (isCommitted(entry)) {
            ResultReceiver.Commit commit =
                    new ResultReceiver.Commit(report.timestamps().get(entry.transactionIndex()), report.statistics());
            ResultReceiver.sendCommitted(() -> entry.receiver().receiveResult(result, commit));
        } else {
            entry.receiver().receiveResult(result, null);
        }
    }

    /** Closes the results that no receiver has taken. */
    void closeUnsentResults() {
        for (int index = 0, entryIndex = 0; index < report.results().size(); index++) {
            if (entryIndex < sentCount && index == entries.get(entryIndex).endIndex() - 1) {
                entryIndex++;
            } else {
                report.results().get(index).rows().close();
            }
        }
    }
}
