package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rows that do not depend on any stored table, and therefore never change. */
record ConstantNode(Function<Execution, UpdateCursor> opener) implements Node {
    /** Workers refuse a read at this timestamp, whereas one at 0 would return an empty table until history is discarded. */
    private static final long NO_TIMESTAMP = -1;

    /** Runs {@code subtree}, which reads no table, without the state that advancing needs. */
    static ConstantNode wrap(Node subtree) {
        return new ConstantNode(
                execution -> subtree.start(execution.isLive() ? execution.createChild(false) : execution)
                        .loadRows(null, NO_TIMESTAMP));
    }

    static ConstantNode compileValues(Plan.Values plan) {
        List<Evaluator> rows = plan.rows().stream()
                .map(row -> ExpressionCompiler.compile(new Expression.Tuple(row, SqlType.RECORD)))
                .toList();
        int width = plan.types().size();
        return new ConstantNode(execution -> Cursors.fromIterator(Iterators.transform(
                rows.iterator(), row -> new Update(evaluateRow(row, width, execution.getContext()), 1))));
    }

    static ConstantNode compileSystemScan(Plan.SystemScan plan) {
        Evaluator[] arguments = ExpressionCompiler.compileAll(plan.arguments());
        return new ConstantNode(execution -> {
            Row values = Row.of(ExpressionCompiler.evaluateAll(arguments, Row.EMPTY, execution.getContext()));
            return UpdateCursor.of(execution.getEnvironment().readSystemRelation(plan.name(), values).stream()
                    .map(row -> new Update(row, 1))
                    .toList());
        });
    }

    private static Row evaluateRow(Evaluator tuple, int width, StatementContext context) {
        try {
            return (Row) Objects.requireNonNull(tuple.evaluate(Row.EMPTY, context));
        } catch (SqlException e) {
            e.throwIfAbort();
            return ErrorRows.createPadded(Row.EMPTY, 0, width, e.getError());
        }
    }

    @Override
    public Operator start(Execution execution) {
        return new Operator() {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                return opener.apply(execution);
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return Cursors.EMPTY;
            }

            @Override
            public void resume() {}
        };
    }
}
