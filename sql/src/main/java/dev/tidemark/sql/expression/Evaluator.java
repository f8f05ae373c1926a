package dev.tidemark.sql.expression;

import dev.tidemark.core.Row;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It is stateless, so any thread may call it, and it throws {@link SqlException} for bad data. */
@FunctionalInterface
public interface Evaluator {
    @Nullable
    Object evaluate(Row row, StatementContext context);

    default boolean isTrue(Row row, StatementContext context) {
        return Boolean.TRUE.equals(evaluate(row, context));
    }
}
