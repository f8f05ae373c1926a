package dev.tidemark.sql.optimizer;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.function.Functions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the limits of top-k operators that the planner adds. None of them can fail. */
public final class RowLimits {
    private static final Expression ZERO = new Constant(0L, SqlType.INT8);
    private static final Expression MAX_OPERAND = new Constant(Long.MAX_VALUE / 2, SqlType.INT8);

    private RowLimits() {}

    /** Returns a limit that keeps at least the rows up to the end of the window of {@code limit} and {@code offset}. */
    public static Expression addOffset(Expression limit, @Nullable Expression offset) {
        if (offset == null) {
            return limit;
        }
        List<Expression> conditions = new ArrayList<>();
        for (Expression operand : List.of(limit, offset)) {
            conditions.add(new Expression.Comparison(ComparisonOperator.GREATER_OR_EQUAL, operand, ZERO));
            conditions.add(new Expression.Comparison(ComparisonOperator.LESS, operand, MAX_OPERAND));
        }
        return ConstantFolder.foldConstants(new Expression.Case(
                List.of(new Expression.And(conditions)),
                List.of(Functions.BUILT_IN.resolveOperator("+", limit, offset)),
                new Constant(null, SqlType.INT8)));
    }

    /** Returns the integer {@code count} as a limit, which is 0 if it is negative or NULL. */
    static Expression clampCount(Expression count) {
        return ConstantFolder.foldConstants(new Expression.Case(
                List.of(new Expression.Comparison(ComparisonOperator.GREATER, count, ZERO)),
                List.of(Intrinsics.createRelabeling(count, SqlType.INT8)),
                ZERO));
    }
}
