package dev.tidemark.sql.function;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/** Compiles comparisons, with special cases for the integer filters and IN lists that scans evaluate most. */
final class ComparisonCompiler {
    /** Below this element count, a linear search is faster than building a hash set for one execution. */
    private static final int MIN_HASHED_ELEMENT_COUNT = 8;

    private ComparisonCompiler() {}

    static Evaluator compileComparison(Expression.Comparison comparison) {
        ComparisonOperator operator = comparison.operator();
        if (Expressions.stripRelabeling(comparison.left()) instanceof Expression.Column column
                && comparison.right() instanceof Expression.Constant constant
                && constant.value() instanceof Long bound) {
            return compileLongComparison(operator, column.index(), bound);
        }
        Evaluator left = ExpressionCompiler.compile(comparison.left());
        Evaluator right = ExpressionCompiler.compile(comparison.right());
        if (operator == ComparisonOperator.NOT_DISTINCT) {
            return (row, context) -> Values.compare(left.evaluate(row, context), right.evaluate(row, context)) == 0;
        }
        IntPredicate test = createOrderTest(operator);
        return (row, context) -> {
            Object leftValue = left.evaluate(row, context);
            Object rightValue = right.evaluate(row, context);
            if (leftValue == null || rightValue == null) {
                return null;
            }
            return operator == ComparisonOperator.EQUAL && leftValue instanceof String && rightValue instanceof String
                    ? leftValue.equals(rightValue)
                    : test.test(Values.compare(leftValue, rightValue));
        };
    }

    private static Evaluator compileLongComparison(ComparisonOperator operator, int index, long bound) {
        return switch (operator) {
            case EQUAL -> (row, _) -> row.get(index) instanceof Long value ? value == bound : null;
            case NOT_EQUAL -> (row, _) -> row.get(index) instanceof Long value ? value != bound : null;
            case LESS -> (row, _) -> row.get(index) instanceof Long value ? value < bound : null;
            case LESS_OR_EQUAL -> (row, _) -> row.get(index) instanceof Long value ? value <= bound : null;
            case GREATER -> (row, _) -> row.get(index) instanceof Long value ? value > bound : null;
            case GREATER_OR_EQUAL -> (row, _) -> row.get(index) instanceof Long value ? value >= bound : null;
            case NOT_DISTINCT -> (row, _) -> row.get(index) instanceof Long value && value == bound;
        };
    }

    static Evaluator compileAnyComparison(Expression.AnyComparison comparison) {
        Evaluator left = ExpressionCompiler.compile(comparison.left());
        if (comparison.operator() == ComparisonOperator.EQUAL
                && comparison.array() instanceof Expression.Constant constant
                && constant.value() instanceof Row elements
                && elements.getWidth() >= MIN_HASHED_ELEMENT_COUNT) {
            return compileMembership(left, elements);
        }
        Evaluator array = ExpressionCompiler.compile(comparison.array());
        IntPredicate test = createOrderTest(comparison.operator());
        boolean comparesNulls = comparison.operator() == ComparisonOperator.NOT_DISTINCT;
        SortedArraySearch search = comparison.operator() == ComparisonOperator.EQUAL
                        && !Expressions.containsNode(comparison.array(), Expression.Column.class::isInstance)
                ? new SortedArraySearch()
                : null;
        return (row, context) -> {
            Object value = left.evaluate(row, context);
            if (search != null && search.findElements(context) instanceof Object[] sortedElements) {
                return SortedArraySearch.searchValue(sortedElements, value);
            }
            if (!(array.evaluate(row, context) instanceof Row elements)) {
                return null;
            }
            if (search != null && elements.getWidth() >= SortedArraySearch.MIN_ELEMENT_COUNT) {
                return SortedArraySearch.searchValue(search.sortElements(elements, context), value);
            }
            Boolean result = false;
            for (Object element : elements.getValues()) {
                if (!comparesNulls && (value == null || element == null)) {
                    result = null;
                } else if (test.test(Values.compare(value, element))) {
                    return true;
                }
            }
            return result;
        };
    }

    private static Evaluator compileMembership(Evaluator left, Row elements) {
        Set<Object> keys = HashSet.newHashSet(elements.getWidth());
        for (Object element : elements.getValues()) {
            if (element != null) {
                keys.add(toHashKey(element));
            }
        }
        Boolean resultIfAbsent = Arrays.asList(elements.getValues()).contains(null) ? null : Boolean.FALSE;
        return (row, context) -> {
            Object value = left.evaluate(row, context);
            if (value == null) {
                return null;
            }
            return keys.contains(toHashKey(value)) ? Boolean.TRUE : resultIfAbsent;
        };
    }

    /** Returns an object whose {@code equals} is SQL equality. */
    private static Object toHashKey(Object value) {
        return switch (value) {
            case Long _, String _ -> value;
            case PaddedText padded -> padded.text();
            default -> KeyCodec.encode(value);
        };
    }

    private static IntPredicate createOrderTest(ComparisonOperator operator) {
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> order -> order == 0;
            case NOT_EQUAL -> order -> order != 0;
            case LESS -> order -> order < 0;
            case LESS_OR_EQUAL -> order -> order <= 0;
            case GREATER -> order -> order > 0;
            case GREATER_OR_EQUAL -> order -> order >= 0;
        };
    }
}
