package dev.tidemark.gateway.statement;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ResultBudget;
import dev.tidemark.commit.change.ResultRows;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.sort.ResultOrdering;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the outputs of statements into the results that their client receives. */
public final class Results {
    private Results() {}

    /** Returns the result that {@code output} describes completely. */
    public static StatementResult create(LiveStatement statement, StatementOutput output) {
        return createResult(statement, output.rowCount(), UpdateCursor.of(output.rows()));
    }

    /** Returns the result of a buffered statement. Rows that the outcome of the transaction can retain stay in the statement. */
    public static StatementResult copyResult(LiveStatement statement, boolean isStaged) {
        return takeResult(
                statement,
                isStaged
                        ? statement.createStagedOutput(new ResultBudget())
                        : statement.getEffect().output());
    }

    /** Returns the result in {@code output} if that is complete, and otherwise the statement's own rows with its corrections. */
    public static StatementResult takeResult(LiveStatement statement, @Nullable StatementOutput output) {
        if (output != null && output.hasAllRows()) {
            return create(statement, output);
        }
        ResultRows rows = statement.takeRows();
        if (output != null) {
            output.rows().forEach(update -> rows.add(update.row(), update.diff()));
        }
        return createResult(statement, output == null ? statement.getRowCount() : output.rowCount(), rows.openCursor());
    }

    /** Returns the results of the statements of {@code liveTransaction} that succeed at its current timestamp. */
    public static List<StatementResult> takeSucceeded(LiveTransaction liveTransaction) {
        List<StatementResult> results = new ArrayList<>(liveTransaction.getSucceededCount());
        liveTransaction
                .getStatements()
                .subList(0, liveTransaction.getSucceededCount())
                .forEach(statement -> results.add(takeResult(statement, null)));
        return results;
    }

    private static StatementResult createResult(LiveStatement statement, long rowCount, UpdateCursor rows) {
        ExecutablePlan plan = statement.getPlan();
        return new StatementResult(
                rowCount,
                plan != null && plan.getPlan() instanceof StatementPlan.Query query

                        // The transaction may have committed, so this sort must not be refused. It spills early
                        // instead.
                        ? ResultOrdering.sortAndProject(rows, query, DataflowLimits.DEFAULT)
                        : rows);
    }
}
