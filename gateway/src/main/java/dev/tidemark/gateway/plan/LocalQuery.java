package dev.tidemark.gateway.plan;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.value.ValueMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A query that computes one row from no table, such as {@code SELECT set_config(...)}. It needs no snapshot and no RPC. */
public final class LocalQuery {
    /** The projections below {@link #outputs}, innermost first. The first reads no columns. */
    private final List<Evaluator> projections;

    private final Evaluator[] outputs;

    private LocalQuery(List<Evaluator> projections, Evaluator[] outputs) {
        this.projections = projections;
        this.outputs = outputs;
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
        List<Expression> outputs = expressions.removeFirst().subList(0, query.outputWidth());
        return new LocalQuery(
                expressions.reversed().stream()
                        .map(projection -> ExpressionCompiler.compile(new Expression.Tuple(projection, SqlType.RECORD)))
                        .toList(),
                ExpressionCompiler.compileAll(outputs));
    }

    /** {@code afterColumn} receives the index and the context of each evaluated column, and returns the context of the next one. */
    public Row evaluateRow(
            StatementContext context, BiFunction<Integer, StatementContext, StatementContext> afterColumn) {
        // One evaluation of the meter counts all columns together.
        return ValueMeter.evaluate(this::evaluateColumns, context, afterColumn);
    }

    private Row evaluateColumns(
            StatementContext context, BiFunction<Integer, StatementContext, StatementContext> afterColumn) {
        Row row = Row.EMPTY;
        for (Evaluator projection : projections) {
            row = (Row) Objects.requireNonNull(projection.evaluate(row, context));
        }
        @Nullable Object[] values = new Object[outputs.length];
        StatementContext columnContext = context;
        for (int index = 0; index < outputs.length; index++) {
            values[index] = outputs[index].evaluate(row, columnContext);
            columnContext = afterColumn.apply(index, columnContext);
        }
        return Row.of(values);
    }
}
