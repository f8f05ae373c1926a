package dev.tidemark.gateway.plan;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A query that computes one row from no table, such as {@code SELECT set_config(...)}. It needs no snapshot and no RPC. */
public final class LocalQuery {
    /** The projections, innermost first. The first reads no columns. */
    private final List<Evaluator> projections;

    private final int outputWidth;

    private LocalQuery(List<Evaluator> projections, int outputWidth) {
        this.projections = projections;
        this.outputWidth = outputWidth;
    }

    /** Returns null unless {@code query} consists of projections of one constant row. */
    static @Nullable LocalQuery tryCompile(StatementPlan.Query query) {
        List<List<Expression>> expressions = new ArrayList<>();
        Plan plan = query.source();
        for (; plan instanceof Plan.Project project; plan = project.input()) {
            expressions.add(project.expressions());
        }
        if (!(plan instanceof Plan.Values values) || values.rows().size() != 1) {
            return null;
        }
        expressions.add(values.rows().getFirst());
        return new LocalQuery(
                expressions.reversed().stream()
                        .map(projection -> ExpressionCompiler.compile(new Expression.Tuple(projection, SqlType.RECORD)))
                        .toList(),
                query.outputWidth());
    }

    public Row evaluateRow(StatementContext context) {
        Row row = Row.EMPTY;
        for (Evaluator projection : projections) {
            row = (Row) Objects.requireNonNull(projection.evaluate(row, context));
        }
        return row.getWidth() == outputWidth ? row : row.slice(0, outputWidth);
    }
}
