package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the keys of an index on expressions. Any thread may use it.
 *
 * <p>A key that fails counts as NULL. Writes refuse such rows, but they can exist at timestamps before the index.
 */
public final class ComputedKeys {
    private static final Map<String, Integer> ZONE_NAME_INDEXES = Map.of(
            "timezone(text,timestamptz,#2,$zone)", 0,
            "timezone(text,timestamp,#2,$zone)", 0,
            "date_trunc(text,timestamptz,text,#2,$zone)", 2);
    private static final Expression UTC = new Expression.Constant("UTC", SqlType.TEXT);

    private final Evaluator[] evaluators;

    /** {@code keys} read no statement context. */
    public ComputedKeys(List<Expression> keys) {
        evaluators = ExpressionCompiler.compileAll(keys);
    }

    /**
     * Returns {@code expression} without the session's time zone in the conversions to a zone whose name {@code isFixedZone} accepts.
     * They need it only to resolve an abbreviation.
     */
    public static Expression removeSessionZone(Expression expression, Predicate<Expression> isFixedZone) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Call(String function, List<Expression> arguments, SqlType type)
                                && ZONE_NAME_INDEXES.get(function) instanceof Integer nameIndex
                                && isFixedZone.test(arguments.get(nameIndex))
                        ? new Expression.Call(
                                function,
                                Stream.concat(arguments.stream().limit(arguments.size() - 1), Stream.of(UTC))
                                        .toList(),
                                type)
                        : node);
    }

    /** Returns whether {@code name} is a constant that no session's time zone can use as an abbreviation for another offset. */
    public static boolean isFixedZone(Expression name) {
        return name instanceof Expression.Constant(String text, SqlType _)
                && (text.contains("/") || text.equalsIgnoreCase("UTC"));
    }

    /** Returns whether {@link #removeSessionZone} has made {@code node} a conversion to a fixed zone. */
    public static boolean isFixedConversion(Expression node) {
        return node instanceof Expression.Call(String function, List<Expression> arguments, SqlType _)
                && ZONE_NAME_INDEXES.get(function) instanceof Integer nameIndex
                && isFixedZone(arguments.get(nameIndex))
                && arguments.getLast().equals(UTC);
    }

    public Row evaluateKeys(Row row) {
        @Nullable Object[] values = new Object[evaluators.length];
        for (int index = 0; index < values.length; index++) {
            try {
                values[index] = evaluators[index].evaluate(row, StatementContext.EMPTY);
            } catch (SqlException e) {
                e.throwIfAbort();
            }
        }
        return Row.of(values);
    }
}
