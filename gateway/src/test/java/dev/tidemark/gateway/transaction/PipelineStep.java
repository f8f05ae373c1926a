package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PendingTransaction;
import dev.tidemark.gateway.statement.Statement;
import java.util.ArrayList;
import java.util.List;

/** A statement of a generated pipeline. {@code transactionId} is present if it is the last of its transaction. */
record PipelineStep(Statement statement, TransactionId transactionId, boolean commitPoint) {
    /** Commits {@code steps}, of which the last always ends the transaction {@code lastId} and is a commit point. */
    static CommitReport commitSteps(
            ClusterExecution execution, List<PipelineStep> steps, TransactionId lastId, Cancellation cancellation) {
        List<PendingTransaction> transactions = new ArrayList<>();
        List<Statement> statements = new ArrayList<>();
        for (int index = 0; index < steps.size(); index++) {
            PipelineStep step = steps.get(index);
            statements.add(step.statement());
            if (step.transactionId() != null && index < steps.size() - 1) {
                transactions.add(new PendingTransaction(step.transactionId(), statements, step.commitPoint()));
                statements = new ArrayList<>();
            }
        }
        transactions.add(new PendingTransaction(lastId, statements, true));
        return execution.commit(transactions, List.of(), cancellation);
    }
}
