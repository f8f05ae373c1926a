package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.Predicates;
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
        NEGATED;

        Expression markExpression(Expression value) {
            return wrapExpression(value, ordinal() + 1);
        }

        /** Marks a key that equals {@code earlierCount} keys which name earlier outputs. */
        static Expression markRepeatedKey(Expression key, int earlierCount) {
            return wrapExpression(key, values().length + earlierCount);
        }

        private static Expression wrapExpression(Expression value, int nullCount) {
            if (value.type().equals(SqlType.UNKNOWN)) {
                return value;
            }
            List<Expression> nulls = Collections.nCopies(nullCount, new Expression.Constant(null, value.type()));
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
            case ExpressionNode.NotDistinct test -> bindDistinctTest(test, isNegated);
            case ExpressionNode.Between between when isNegated -> bindNotBetween(between);
            case ExpressionNode.InList in -> bindInList(in, isNegated);
            case ExpressionNode.Quantified test
            when !isNegated && SubqueryBinder.findQuantifiedQuery(test) == null -> bindArrayComparison(test);
            default -> null;
        };
    }

    /** A comparison with the literal NULL is a test for NULL. Otherwise IS NOT DISTINCT FROM is the negation of IS DISTINCT FROM. */
    private Expression bindDistinctTest(ExpressionNode.NotDistinct test, boolean isDistinct) {
        if (isNullLiteral(test.left()) || isNullLiteral(test.right())) {
            Expression operand = binder.bind(isNullLiteral(test.right()) ? test.left() : test.right());
            return isDistinct
                    ? Predicates.createIsNotNull(Marker.REWRITTEN.markExpression(operand))
                    : new Expression.IsNull(operand);
        }
        Expression distinct = Predicates.combineDisjuncts(
                Relations.mapAll(Expressions.splitConjuncts(binder.bindNotDistinct(test)), Expression.Not::new));
        return isDistinct ? distinct : new Expression.Not(distinct);
    }

    private static boolean isNullLiteral(ExpressionNode node) {
        return node instanceof ExpressionNode.Literal literal && literal.value() == null;
    }

    /** Constant elements are folded, so that {@code ARRAY[1, 2]}, {@code '{1,2}'} and a list of IN are the same array. */
    private Expression bindArrayComparison(ExpressionNode.Quantified test) {
        Expression left = binder.bind(test.left());
        Expression array = binder.bind(test.right());
        return binder.getContext()
                .getFunctions()
                .resolveQuantifiedOperator(
                        test.operator(),
                        test.isAll() ? Marker.NEGATED.markExpression(left) : left,
                        array instanceof Expression.Tuple tuple
                                        && tuple.elements().stream().allMatch(Expression.Constant.class::isInstance)
                                ? ConstantFolder.foldConstants(array)
                                : array,
                        test.isAll());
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
