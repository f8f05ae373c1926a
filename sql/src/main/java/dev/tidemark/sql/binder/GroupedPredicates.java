package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds the predicates of a query with grouping sets. A part of an output that equals a key is NULL in the sets without that key, so each
 * predicate needs the same parts as in PostgreSQL's parse tree, and no others.
 */
record GroupedPredicates(ExpressionBinder binder) {
    /** Each wraps a value in an expression of its own that has the same value. */
    enum Marker {
        /** See {@link Scope#markRewrittenOperand}. */
        REWRITTEN,
        /** The operand of a test that is bound to the negation of another one. */
        NEGATED,
        /** A key that equals another one, but names another output. */
        REPEATED;

        Expression markExpression(Expression value) {
            if (value.type().equals(SqlType.UNKNOWN)) {
                return value;
            }
            List<Expression> nulls = Collections.nCopies(ordinal() + 1, new Expression.Constant(null, value.type()));
            return new Expression.Coalesce(Relations.concat(nulls, List.of(value)), value.type());
        }
    }

    /** Returns null if {@code node} needs no special form. */
    @Nullable
    Expression tryBindPredicate(ExpressionNode node) {
        boolean isNegated = node instanceof ExpressionNode.Not not && not.isInfix();
        return switch (isNegated ? ((ExpressionNode.Not) node).operand() : node) {
            case ExpressionNode.IsTruthValue test -> {
                Expression operand = binder.bindCondition(test.operand(), "IS");
                Expression comparison = new Expression.Comparison(
                        ComparisonOperator.NOT_DISTINCT,
                        (isNegated ? Marker.NEGATED : Marker.REWRITTEN).markExpression(operand),
                        new Expression.Constant(test.value(), SqlType.BOOLEAN));
                yield isNegated ? new Expression.Not(comparison) : comparison;
            }
            // In PostgreSQL, IS NOT DISTINCT FROM is the negation of IS DISTINCT FROM.
            case ExpressionNode.NotDistinct test -> {
                Expression distinct = new Expression.Not(binder.bindNotDistinct(test));
                yield isNegated ? distinct : new Expression.Not(distinct);
            }
            case ExpressionNode.Between between when isNegated -> bindNotBetween(between);
            case ExpressionNode.InList in -> bindInList(in, isNegated);
            case ExpressionNode.Quantified all
            when all.isAll() && !isNegated && SubqueryBinder.findQuantifiedQuery(all) == null ->
                binder.getContext()
                        .getFunctions()
                        .resolveQuantifiedOperator(
                                all.operator(),
                                Marker.NEGATED.markExpression(binder.bind(all.left())),
                                binder.bind(all.right()),
                                true);
            default -> null;
        };
    }

    private Expression bindNotBetween(ExpressionNode.Between between) {
        List<Expression> operand = binder.bindElements(between.operand());
        List<Expression> lower = binder.bindElements(between.lower());
        List<Expression> upper = binder.bindElements(between.upper());
        Expression outside = testOutside(operand, lower, upper);
        return between.symmetric() ? new Expression.And(List.of(outside, testOutside(operand, upper, lower))) : outside;
    }

    private Expression testOutside(List<Expression> operand, List<Expression> lower, List<Expression> upper) {
        return new Expression.Or(
                List.of(binder.compareRows("<", operand, lower), binder.compareRows(">", operand, upper)));
    }

    /** Two or more elements that read no column become one array. Each other element is a comparison of its own. */
    private Expression bindInList(ExpressionNode.InList in, boolean isNegated) {
        List<Expression> operand = binder.bindElements(in.operand());
        List<List<Expression>> elements = new ArrayList<>();
        for (ExpressionNode element : in.elements()) {
            elements.add(
                    in.operand() instanceof ExpressionNode.RowConstructor
                            ? binder.bindElements(element)
                            : List.of(binder.bind(element)));
        }
        List<List<Expression>> constants = elements.stream()
                .filter(element -> !(in.operand() instanceof ExpressionNode.RowConstructor)
                        && Expressions.collectColumns(element.getFirst()).isEmpty())
                .toList();
        List<Expression> tests = new ArrayList<>();
        if (constants.size() > 1) {
            Expression test = binder.getContext()
                    .getFunctions()
                    .resolveInList(
                            isNegated ? Marker.NEGATED.markExpression(operand.getFirst()) : operand.getFirst(),
                            constants.stream().map(List::getFirst).toList());
            tests.add(isNegated ? new Expression.Not(test) : test);
            elements.removeIf(
                    element -> Expressions.collectColumns(element.getFirst()).isEmpty());
        }
        elements.forEach(element -> tests.add(binder.compareRows(isNegated ? "<>" : "=", operand, element)));
        return tests.size() == 1 ? tests.getFirst() : isNegated ? new Expression.And(tests) : new Expression.Or(tests);
    }
}
