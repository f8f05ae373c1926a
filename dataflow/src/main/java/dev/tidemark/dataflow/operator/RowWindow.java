package dev.tidemark.dataflow.operator;

import com.google.common.math.LongMath;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import org.jspecify.annotations.Nullable;

/** The compiled OFFSET and LIMIT of a {@link Plan.TopK}. */
record RowWindow(@Nullable Evaluator offset, @Nullable Evaluator limit) {
    /** The 0-based positions from {@code start}, inclusive, to {@code end}, exclusive. */
    record Bounds(long start, long end) {
        /** Returns how many of the {@code count} positions from {@code position} on are within the bounds. */
        long countOverlap(long position, long count) {
            return Math.max(0, Math.min(position + count, end) - Math.max(position, start));
        }
    }

    static RowWindow compile(Plan.TopK plan) {
        return new RowWindow(
                plan.offset() == null ? null : ExpressionCompiler.compile(plan.offset()),
                plan.limit() == null ? null : ExpressionCompiler.compile(plan.limit()));
    }

    Bounds evaluateBounds(StatementContext context) {
        long start = offset != null && offset.evaluate(Row.EMPTY, context) instanceof Long value ? value : 0;
        long count = limit != null && limit.evaluate(Row.EMPTY, context) instanceof Long value ? value : Long.MAX_VALUE;
        if (start < 0) {
            throw new SqlException(SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
        }
        if (count < 0) {
            throw new SqlException(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
        }
        return new Bounds(start, LongMath.saturatedAdd(start, count));
    }
}
