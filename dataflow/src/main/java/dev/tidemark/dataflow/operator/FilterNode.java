package dev.tidemark.dataflow.operator;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;

/** Passes the rows for which a predicate is true. */
final class FilterNode extends LinearNode {
    private final Evaluator predicate;
    private final int width;

    FilterNode(Node input, Expression predicate, int width) {
        super(input);
        this.predicate = ExpressionCompiler.compile(predicate);
        this.width = width;
    }

    @Override
    UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
        StatementContext context = execution.getContext();
        return execution.mapUpdates(updates, (update, output) -> {
            try {
                if (ErrorRows.isError(update.row(), width) || predicate.isTrue(update.row(), context)) {
                    output.add(update);
                }
            } catch (SqlException e) {
                e.throwIfAbort();
                output.add(new Update(ErrorRows.create(update.row(), e.getError()), update.diff()));
            }
        });
    }
}
