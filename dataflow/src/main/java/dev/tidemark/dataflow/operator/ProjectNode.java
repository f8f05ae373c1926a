package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import java.util.List;
import java.util.Objects;

/** Evaluates a list of expressions for each row. */
final class ProjectNode extends LinearNode {
    private final Evaluator projection;
    private final List<Expression> expressions;
    private final int inputWidth;

    ProjectNode(Node input, List<Expression> expressions, int inputWidth) {
        super(input);
        this.projection = ExpressionCompiler.compile(new Expression.Tuple(expressions, SqlType.RECORD));
        this.expressions = expressions;
        this.inputWidth = inputWidth;
    }

    @Override
    UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
        StatementContext context = execution.getContext();
        return execution.mapUpdates(
                updates, (update, output) -> output.add(new Update(projectRow(update.row(), context), update.diff())));
    }

    private Row projectRow(Row row, StatementContext context) {
        if (ErrorRows.isError(row, inputWidth)) {
            return ErrorRows.project(row, expressions, ErrorRows.getError(row));
        }
        try {
            return (Row) Objects.requireNonNull(projection.evaluate(row, context));
        } catch (SqlException e) {
            e.throwIfAbort();
            return ErrorRows.project(row, expressions, e.getError());
        }
    }
}
