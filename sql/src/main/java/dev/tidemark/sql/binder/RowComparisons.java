package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.expression.Expression;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Expands a comparison of two rows into comparisons of their columns. */
final class RowComparisons {
    private RowComparisons() {}

    /** Resolves a binary operator. */
    @FunctionalInterface
    interface OperatorResolver {
        Expression resolveOperator(String operator, Expression left, Expression right);
    }

    static Expression compareRows(
            String operator,
            List<? extends Expression> left,
            List<? extends Expression> right,
            OperatorResolver resolver) {
        List<Expression> comparisons =
                zipRows(left, right, (first, second) -> resolver.resolveOperator(operator, first, second));
        if (comparisons.size() == 1) {
            return comparisons.getFirst();
        }
        return switch (operator) {
            case "=" -> new Expression.And(comparisons);
            case "<>" -> new Expression.Or(comparisons);
            case "<", "<=", ">", ">=" -> {
                String strict = operator.substring(0, 1);
                Expression result = comparisons.getLast();
                for (int index = left.size() - 2; index >= 0; index--) {
                    // The form "a >= b AND (a > b OR rest)" gives an index a bound on the first column.
                    Expression decided = resolver.resolveOperator(strict, left.get(index), right.get(index));
                    result = new Expression.And(List.of(
                            resolver.resolveOperator(strict + "=", left.get(index), right.get(index)),
                            new Expression.Or(List.of(decided, result))));
                }
                yield result;
            }
            default -> throw SqlException.createUnsupported("operator " + operator + " on rows");
        };
    }

    static List<Expression> zipRows(
            List<? extends Expression> left,
            List<? extends Expression> right,
            BiFunction<Expression, Expression, Expression> combiner) {
        if (left.size() != right.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        if (left.isEmpty()) {
            throw SqlException.createUnsupported("a comparison of rows of zero length");
        }
        return IntStream.range(0, left.size())
                .mapToObj(index -> combiner.apply(left.get(index), right.get(index)))
                .toList();
    }
}
