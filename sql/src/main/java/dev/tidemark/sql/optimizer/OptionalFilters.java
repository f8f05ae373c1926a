package dev.tidemark.sql.optimizer;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Relations;
import java.util.List;

/** Resolves the parts of a predicate that only parameters decide, as in {@code $1 IS NULL OR a = $1} or {@code a = coalesce($1, a)}. */
final class OptionalFilters {
    private final Statistics statistics;

    OptionalFilters(Statistics statistics) {
        this.statistics = statistics;
    }

    /** Returns an expression that has the value of {@code predicate} in this execution. */
    Expression resolvePredicate(Expression predicate) {
        if (ColumnSets.readsNoColumn(predicate)) {
            return predicate;
        }
        return switch (predicate) {
            case Expression.Or _ -> Expressions.mapChildren(predicate, this::resolveOperand);
            case Expression.And _, Expression.Not _ -> Expressions.mapChildren(predicate, this::resolvePredicate);
            case Expression.Comparison _ -> Expressions.mapChildren(predicate, this::resolveValue);
            default -> resolveValue(predicate);
        };
    }

    private Expression resolveOperand(Expression operand) {
        if (ColumnSets.readsNoColumn(operand)) {
            return statistics.resolveCondition(operand);
        }
        return operand instanceof Expression.And
                ? Expressions.mapChildren(operand, this::resolveOperand)
                : resolvePredicate(operand);
    }

    private Expression resolveValue(Expression value) {
        if (ColumnSets.readsNoColumn(value)) {
            return value;
        }
        if (value instanceof Expression.Case choice) {
            return new Expression.Case(
                    Relations.mapAll(choice.conditions(), statistics::resolveCondition),
                    choice.results(),
                    choice.otherwise());
        }
        if (value instanceof Expression.Coalesce(List<Expression> operands, SqlType type)
                && operands.size() == 2
                && statistics.resolveCondition(new Expression.IsNull(operands.getFirst()))
                        instanceof Expression.Constant isNull) {
            return Intrinsics.createRelabeling(
                    isNull.equals(Expressions.TRUE) ? operands.getLast() : operands.getFirst(), type);
        }
        return value;
    }
}
