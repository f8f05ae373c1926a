package dev.tidemark.sql.plan;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate.
 *
 * @param function {@code count}, {@code sum}, {@code avg}, {@code min}, {@code max} or another supported name
 * @param arguments none for {@code count(*)}
 * @param order the order in which {@code string_agg} and {@code array_agg} combine their input; empty for other functions
 */
public record AggregateCall(
        String function,
        List<Expression> arguments,
        boolean distinct,
        @Nullable Expression filter,
        SqlType type,
        List<Ordering> order) {
    public AggregateCall(
            String function, List<Expression> arguments, boolean distinct, @Nullable Expression filter, SqlType type) {
        this(function, arguments, distinct, filter, type, List.of());
    }

    /** One key of an ordering of the input rows. */
    public record Ordering(Expression key, boolean descending, boolean nullsFirst) {}
}
