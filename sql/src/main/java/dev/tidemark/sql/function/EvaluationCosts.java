package dev.tidemark.sql.function;

import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.TypeKind;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes evaluators charge the active {@link WorkBudget}. Every node pays for the size of its value. A call that may take more
 * than linear time also pays for the square of each argument's size, before it starts.
 */
final class EvaluationCosts {
    private static final int BYTES_PER_STEP = 8;
    private static final int BYTE_PAIRS_PER_STEP = 64;
    private static final int NUMERIC_STEPS = 4;
    private static final int SQUARE_ROOT_STEPS = 1_000;

    /** The functions of several variable-length arguments that are known to take linear time. */
    private static final Set<String> LINEAR_FUNCTIONS = Set.of(
            "||",
            "concat",
            "concat_ws",
            "->",
            "->>",
            "#>",
            "#>>",
            "jsonb_set",
            "jsonb_build_object",
            "jsonb_build_array");

    /** The functions in which an integer argument is the size of the result. */
    private static final Set<String> SIZED_FUNCTIONS = Set.of("repeat", "lpad", "rpad", "round", "trunc", "array_fill");

    /** The functions that can take long on short arguments, unless these are floating-point values. */
    private static final Set<String> UNBOUNDED_FUNCTIONS =
            Set.of("exp", "ln", "log", "log10", "power", "pow", "^", "factorial", "format");

    private EvaluationCosts() {}

    static Evaluator meterNode(Evaluator evaluator) {
        return meterValue(evaluator, EvaluationCosts::countSteps);
    }

    /** Replaces those of {@code arguments} whose size bounds the time of {@code call} by evaluators that charge for it. */
    static void meterArguments(Expression.Call call, Evaluator[] arguments) {
        ToLongFunction<@Nullable Object> cost = findArgumentCost(call);
        if (cost != null) {
            Arrays.setAll(arguments, index -> meterValue(arguments[index], cost));
        }
    }

    private static @Nullable ToLongFunction<@Nullable Object> findArgumentCost(Expression.Call call) {
        String name = call.function().substring(0, Math.max(call.function().indexOf('('), 0));
        boolean isFloatingPoint = call.type().kind() == TypeKind.FLOAT8;
        if (UNBOUNDED_FUNCTIONS.contains(name) && !isFloatingPoint) {
            return _ -> Long.MAX_VALUE;
        }
        if (name.equals("sqrt") && !isFloatingPoint) {
            return _ -> SQUARE_ROOT_STEPS;
        }
        if (SIZED_FUNCTIONS.contains(name)) {
            return value -> countQuadraticSteps(value instanceof Long size ? size : estimateBytes(value));
        }
        long variableLengthCount = call.arguments().stream()
                .filter(EvaluationCosts::hasVariableLength)
                .count();
        return variableLengthCount < 2 || LINEAR_FUNCTIONS.contains(name)
                ? null
                : value -> countQuadraticSteps(estimateBytes(value));
    }

    static boolean hasVariableLength(Expression argument) {
        return argument.type().isArray()
                || switch (argument.type().kind()) {
                    case TEXT, VARCHAR, BPCHAR, BYTEA, JSON, JSONB -> true;
                    default -> false;
                };
    }

    private static Evaluator meterValue(Evaluator evaluator, ToLongFunction<@Nullable Object> cost) {
        return (row, context) -> {
            Object value = evaluator.evaluate(row, context);
            WorkBudget.chargeActive(cost.applyAsLong(value));
            return value;
        };
    }

    /** Arithmetic on a numeric, and its conversion to text, take quadratic time. */
    private static long countSteps(@Nullable Object value) {
        return value instanceof BigDecimal
                ? NUMERIC_STEPS + countQuadraticSteps(estimateBytes(value))
                : 1 + estimateBytes(value) / BYTES_PER_STEP;
    }

    private static long countQuadraticSteps(long size) {
        return (long) ((double) size * (double) size / BYTE_PAIRS_PER_STEP);
    }

    /** Returns the heap size of {@code value}, with the digits and the padding that only its text has. */
    private static long estimateBytes(@Nullable Object value) {
        // A fold measures every value of every row, and a pattern switch or a stream costs several times as much as
        // these tests.
        if (value instanceof Row row) {
            long byteCount = 0;
            for (Object element : row.getValues()) {
                byteCount += BYTES_PER_STEP + estimateBytes(element);
            }
            return byteCount;
        }
        if (value instanceof PaddedText padded) {
            return estimateBytes(padded.text()) + padded.spaceCount();
        }
        return value instanceof BigDecimal number
                ? Math.max(number.precision(), Math.abs((long) number.scale()))
                : Row.estimateValueBytes(value) - Row.estimateValueBytes(null);
    }
}
