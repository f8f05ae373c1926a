package dev.tidemark.dataflow.source;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link ReadSpec} selects a row of its table. It ignores the reduction. Any thread may use it. */
public final class RowSelector {
    private final KeyCondition condition;
    private final @Nullable Evaluator filter;

    private RowSelector(KeyCondition condition, @Nullable Evaluator filter) {
        this.condition = condition;
        this.filter = filter;
    }

    public static RowSelector compile(ReadSpec spec) {
        return compile(spec.condition(), spec.filter());
    }

    /** Returns the selector of a condition and a filter, such as those of a {@link ReadSpec.StoredAccumulation}. */
    public static RowSelector compile(KeyCondition condition, @Nullable Expression filter) {
        return new RowSelector(condition, filter == null ? null : ExpressionCompiler.compile(filter));
    }

    public boolean matches(Row row) {
        return condition.matches(row) && matchesFilter(row);
    }

    /** Returns whether the filter is true for {@code row} or throws; the reader then evaluates it to obtain the error. */
    public boolean matchesFilter(Row row) {
        try {
            return filter == null || filter.isTrue(row, StatementContext.EMPTY);
        } catch (SqlException e) {
            e.throwIfAbort();
            return true;
        }
    }
}
