package dev.tidemark.sql.logical;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.AnyComparison;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Rewrites and analyzes predicates, for which NULL and FALSE both reject a row. */
public final class Predicates {
    public static final Expression NULL = new Constant(null, SqlType.BOOLEAN);

    private Predicates() {}

    /** Returns conjuncts that together are true exactly when {@code predicate} is. NOT is moved to the leaves, and constants are removed. */
    public static List<Expression> normalize(Expression predicate) {
        return Expressions.splitConjuncts(simplifyPredicate(predicate, false));
    }

    public static Expression createIsNotNull(Expression operand) {
        return new Expression.Not(new Expression.IsNull(operand));
    }

    public static Expression createIsNotTrue(Expression operand) {
        return new Expression.Not(new Comparison(ComparisonOperator.NOT_DISTINCT, operand, Expressions.TRUE));
    }

    public static Expression combineDisjuncts(List<Expression> disjuncts) {
        return disjuncts.isEmpty()
                ? Expressions.FALSE
                : disjuncts.size() == 1 ? disjuncts.getFirst() : new Expression.Or(List.copyOf(disjuncts));
    }

    private static Expression simplifyPredicate(Expression predicate, boolean negated) {
        return switch (predicate) {
            case Expression.Not not -> simplifyPredicate(not.operand(), !negated);
            case Expression.And and -> simplifyConnective(and.operands(), !negated, negated);
            case Expression.Or or -> simplifyConnective(or.operands(), negated, negated);
            case Constant constant ->
                Boolean.valueOf(!negated).equals(constant.value()) ? Expressions.TRUE : Expressions.FALSE;
            case Comparison comparison
            when negated && comparison.operator() != ComparisonOperator.NOT_DISTINCT ->
                new Comparison(negateOperator(comparison.operator()), comparison.left(), comparison.right());
            default -> negated ? new Expression.Not(predicate) : predicate;
        };
    }

    private static Expression simplifyConnective(List<Expression> operands, boolean isConjunction, boolean negated) {
        Expression absorbing = isConjunction ? Expressions.FALSE : Expressions.TRUE;
        Set<Expression> result = new LinkedHashSet<>();
        for (Expression operand : operands) {
            switch (simplifyPredicate(operand, negated)) {
                case Constant constant -> {
                    if (constant.equals(absorbing)) {
                        return absorbing;
                    }
                }
                case Expression.And and when isConjunction -> result.addAll(and.operands());
                case Expression.Or or when !isConjunction -> result.addAll(or.operands());
                case Expression other -> result.add(other);
            }
        }
        return isConjunction ? Expressions.combineConjuncts(List.copyOf(result)) : factorDisjuncts(List.copyOf(result));
    }

    /** Turns {@code (a AND b) OR (a AND c)} into {@code a AND (b OR c)}, so that {@code a} can be a join key. */
    private static Expression factorDisjuncts(List<Expression> disjuncts) {
        if (disjuncts.size() < 2) {
            return combineDisjuncts(disjuncts);
        }
        // Only plain comparisons move, because evaluating another conjunct ahead of its guard could fail.
        Set<Expression> common = new LinkedHashSet<>(Expressions.splitConjuncts(disjuncts.getFirst()));
        common.removeIf(conjunct -> !isPlainComparison(conjunct));
        disjuncts.forEach(disjunct -> common.retainAll(new HashSet<>(Expressions.splitConjuncts(disjunct))));
        if (common.isEmpty()) {
            return combineDisjuncts(disjuncts);
        }
        List<Expression> remainders = disjuncts.stream()
                .map(disjunct -> Expressions.combineConjuncts(Expressions.splitConjuncts(disjunct).stream()
                        .filter(conjunct -> !common.contains(conjunct))
                        .toList()))
                .toList();
        List<Expression> conjuncts = new ArrayList<>(common);
        if (!remainders.contains(Expressions.TRUE)) {
            conjuncts.add(combineDisjuncts(remainders));
        }
        return Expressions.combineConjuncts(conjuncts);
    }

    private static boolean isPlainComparison(Expression predicate) {
        return predicate instanceof Comparison
                && Expressions.getChildren(predicate).stream()
                        .allMatch(operand -> Expressions.getChildren(Expressions.stripRelabeling(operand))
                                .isEmpty());
    }

    private static ComparisonOperator negateOperator(ComparisonOperator operator) {
        return switch (operator) {
            case EQUAL -> ComparisonOperator.NOT_EQUAL;
            case NOT_EQUAL -> ComparisonOperator.EQUAL;
            case LESS -> ComparisonOperator.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> ComparisonOperator.GREATER;
            case GREATER -> ComparisonOperator.LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> ComparisonOperator.LESS;
            case NOT_DISTINCT -> throw new IllegalArgumentException("operator " + operator + " has no negation");
        };
    }

    /** Returns whether {@code predicate} rejects every row in which all of the columns {@code ids} are NULL. */
    public static boolean rejectsNulls(Expression predicate, BitSet ids) {
        return switch (predicate) {
            case Expression.And and -> and.operands().stream().anyMatch(operand -> rejectsNulls(operand, ids));
            case Expression.Or or -> or.operands().stream().allMatch(operand -> rejectsNulls(operand, ids));
            case Comparison comparison ->
                comparison.operator() != ComparisonOperator.NOT_DISTINCT
                        && (isColumnIn(comparison.left(), ids) || isColumnIn(comparison.right(), ids));
            case AnyComparison comparison ->
                comparison.operator() != ComparisonOperator.NOT_DISTINCT && isColumnIn(comparison.left(), ids);
            case Expression.Not not ->
                not.operand() instanceof Expression.IsNull test && isColumnIn(test.operand(), ids);
            default -> isColumnIn(predicate, ids);
        };
    }

    private static boolean isColumnIn(Expression expression, BitSet ids) {
        return ColumnSets.findPlainColumn(expression) instanceof Column column && ids.get(column.index());
    }
}
