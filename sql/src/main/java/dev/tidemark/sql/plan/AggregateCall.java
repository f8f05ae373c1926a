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
 */
public record AggregateCall(
        String function,
        List<Expression> arguments,
        boolean distinct,
        @Nullable Expression filter,
        SqlType type) {}
