package dev.tidemark.sql.optimizer;

import dev.tidemark.core.Row;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.AnyComparison;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.TextPrefixes;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A comparison of one column with values that read no column, which an index can therefore serve. */
sealed interface Restriction {
    Column column();

    /** The column equals one of {@code values}. */
    record OneOf(Column column, List<Expression> values) implements Restriction {}

    /** The column equals an element of {@code array}. */
    record InArray(Column column, Expression array) implements Restriction {}

    record Bound(Column column, AccessPath.Bound bound, boolean isLower) implements Restriction {}

    /** The column is not distinct from {@code value}; for IS NULL, that is a NULL constant. */
    record NotDistinct(Column column, Expression value) implements Restriction {}

    /** The column starts with the second argument of {@code test}, which may be weaker than the predicate that it stems from. */
    record TextPrefix(Column column, Expression.Call test) implements Restriction {}

    /** Returns the equality or bound that is equivalent to {@code predicate}, or null. */
    static @Nullable Restriction match(Expression predicate) {
        Expression operand = predicate instanceof Expression.Not not ? not.operand() : predicate;
        if (operand instanceof Column column) {
            return new OneOf(column, List.of(predicate instanceof Column ? Expressions.TRUE : Expressions.FALSE));
        }
        if (predicate instanceof Comparison comparison) {
            Restriction restriction =
                    matchComparison(comparison.operator(), comparison.left(), comparison.right(), false);
            return restriction != null
                    ? restriction
                    : matchComparison(comparison.operator(), comparison.right(), comparison.left(), true);
        }
        if (predicate instanceof AnyComparison any
                && any.operator() == ComparisonOperator.EQUAL
                && ColumnSets.findPlainColumn(any.left()) instanceof Column column
                && ColumnSets.readsNoColumn(any.array())) {
            return switch (any.array()) {
                case Expression.Tuple tuple -> new OneOf(column, tuple.elements());
                case Constant array
                when array.value() instanceof Row elements ->
                    new OneOf(
                            column,
                            Arrays.stream(elements.getValues())
                                    .<Expression>map(value ->
                                            new Constant(value, array.type().toElementType()))
                                    .toList());
                default -> new InArray(column, any.array());
            };
        }
        return null;
    }

    private static @Nullable Restriction matchComparison(
            ComparisonOperator operator, Expression operand, Expression value, boolean isReversed) {
        if (!(ColumnSets.findPlainColumn(operand) instanceof Column column) || !ColumnSets.readsNoColumn(value)) {
            return null;
        }
        return switch (operator) {
            case EQUAL -> new OneOf(column, List.of(value));
            case LESS, LESS_OR_EQUAL ->
                new Bound(
                        column, new AccessPath.Bound(value, operator == ComparisonOperator.LESS_OR_EQUAL), isReversed);
            case GREATER, GREATER_OR_EQUAL ->
                new Bound(
                        column,
                        new AccessPath.Bound(value, operator == ComparisonOperator.GREATER_OR_EQUAL),
                        !isReversed);
            case NOT_EQUAL, NOT_DISTINCT -> null;
        };
    }

    /** Returns a restriction that {@code predicate} implies, or null. */
    static @Nullable Restriction matchWeakly(Expression predicate) {
        return match(predicate) instanceof Restriction restriction ? restriction : deriveWeakRestriction(predicate);
    }

    /** Returns restrictions that every row satisfies for which all {@code predicates} are true. */
    static List<Restriction> deriveAll(List<Expression> predicates) {
        List<Restriction> restrictions = new ArrayList<>();
        for (Expression predicate : predicates) {
            if (predicate instanceof Expression.Or or) {
                restrictions.addAll(deriveFromDisjuncts(or.operands()));
            } else if (matchWeakly(predicate) instanceof Restriction restriction) {
                restrictions.add(restriction);
            }
        }
        return restrictions;
    }

    /** These restrictions may select most of a table, so joins do not propagate them. */
    private static @Nullable Restriction deriveWeakRestriction(Expression predicate) {
        if (predicate instanceof Expression.IsNull test) {
            return ColumnSets.findPlainColumn(test.operand()) instanceof Column column
                    ? new NotDistinct(column, new Constant(null, column.type()))
                    : null;
        }
        Expression.Call prefixTest = TextPrefixes.derivePrefixTest(predicate);
        if (prefixTest != null) {
            return ColumnSets.findPlainColumn(prefixTest.arguments().getFirst()) instanceof Column column
                            && ColumnSets.readsNoColumn(prefixTest.arguments().getLast())
                    ? new TextPrefix(column, prefixTest)
                    : null;
        }
        return EquiCondition.match(predicate, Expressions.collectColumns(predicate)) instanceof EquiCondition condition
                        && condition.nullsMatch()
                        && condition.inner() instanceof Column column
                ? new NotDistinct(column, condition.outer())
                : null;
    }

    /** A column that each disjunct limits to some values is limited to their union. */
    private static List<Restriction> deriveFromDisjuncts(List<Expression> disjuncts) {
        Map<Column, Set<Expression>> valuesByColumn = new LinkedHashMap<>();
        for (int index = 0; index < disjuncts.size(); index++) {
            Set<Column> limitedColumns = new HashSet<>();
            for (Restriction restriction : deriveAll(Expressions.splitConjuncts(disjuncts.get(index)))) {
                if (restriction instanceof OneOf oneOf
                        && limitedColumns.add(oneOf.column())
                        && (index == 0 || valuesByColumn.containsKey(oneOf.column()))) {
                    valuesByColumn
                            .computeIfAbsent(oneOf.column(), _ -> new LinkedHashSet<>())
                            .addAll(oneOf.values());
                }
            }
            valuesByColumn.keySet().retainAll(limitedColumns);
        }
        return valuesByColumn.entrySet().stream()
                .<Restriction>map(entry -> new OneOf(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
    }
}
