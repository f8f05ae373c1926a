package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.List;

/** Derives for which rows an expression reads a column that it has only in branches of CASE or COALESCE. */
final class EvaluationConditions {
    private EvaluationConditions() {}

    /** Returns a condition that is true if evaluating {@code expressions} can read {@code column}. It fails only where one of them does. */
    static Expression deriveCondition(List<? extends Expression> expressions, Column column) {
        List<Expression> conditions = Relations.removeDuplicates(expressions.stream()
                .map(expression -> deriveCondition(expression, column))
                .filter(condition -> !condition.equals(Expressions.FALSE))
                .toList());
        return conditions.contains(Expressions.TRUE) ? Expressions.TRUE : Predicates.combineDisjuncts(conditions);
    }

    private static Expression deriveCondition(Expression expression, Column column) {
        if (!Expressions.containsNode(expression, column::equals)) {
            return Expressions.FALSE;
        }
        return switch (expression) {
            case Column _ -> Expressions.TRUE;
            case Expression.Case choice -> deriveFromBranches(choice, column);
            case Expression.Coalesce(List<Expression> operands, SqlType _)
            when operands.size() > 1 -> {
                List<Expression> leading = operands.subList(0, operands.size() - 1);
                yield deriveFromBranches(
                        new Expression.Case(
                                Relations.mapAll(leading, Predicates::createIsNotNull), leading, operands.getLast()),
                        column);
            }
            default -> {
                Expression condition = deriveCondition(Expressions.getChildren(expression), column);
                // These may skip an operand or its error, so the condition could fail where they do not.
                boolean maySkipError = expression instanceof Expression.And
                        || expression instanceof Expression.Or
                        || DeferredErrors.isDeferral(expression);
                yield maySkipError && LinearPlan.canFailForAnyRow(condition) ? Expressions.TRUE : condition;
            }
        };
    }

    /** A test that reads {@code column} cannot be evaluated before it, so every row that reaches that test counts. */
    private static Expression deriveFromBranches(Expression.Case choice, Column column) {
        List<Expression> tests = choice.conditions().stream()
                .takeWhile(test -> !Expressions.containsNode(test, column::equals))
                .toList();
        Expression otherwise = tests.size() < choice.conditions().size()
                ? Expressions.TRUE
                : deriveCondition(choice.otherwise(), column);
        return tests.isEmpty()
                ? otherwise
                : new Expression.Case(
                        tests,
                        Relations.mapAll(
                                choice.results().subList(0, tests.size()), result -> deriveCondition(result, column)),
                        otherwise);
    }
}
