package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values that a right row must have to match a left row under a join condition other than an equality, such as
 * {@code e.at BETWEEN s.departure AND s.arrival} or {@code s.truck = t.id OR s.truck = t.spare}. A right row outside all
 * {@code ranges} neither matches nor fails, provided that all {@code leftOperands} can be evaluated.
 */
public record JoinRanges(List<Range> ranges, List<Expression> leftOperands) {
    /** Values of one right column. Its expressions read no right column. */
    public sealed interface Range {
        Column column();
    }

    /** The values from {@code lower} to {@code upper}, both included. */
    public record Between(
            Column column,
            @Nullable Expression lower,
            @Nullable Expression upper) implements Range {}

    /** The elements of {@code array}. */
    public record AnyOf(Column column, Expression array) implements Range {}

    /** Returns null if {@code condition}, in which the right input has the columns {@code rightIds}, has no ranges. */
    public static @Nullable JoinRanges find(Expression condition, BitSet rightIds) {
        Expression guard = condition instanceof Expression.Case choice
                        && choice.conditions().size() == 1
                        && choice.otherwise().equals(Expressions.FALSE)
                ? choice.conditions().getFirst()
                : condition;
        List<Expression> leftOperands = new ArrayList<>();
        List<Range> ranges =
                collectLeftOperands(guard, rightIds, leftOperands) ? findRanges(guard, rightIds) : List.of();
        return ranges.isEmpty() ? null : new JoinRanges(ranges, leftOperands);
    }

    /** Returns whether no range is open at one end. */
    boolean isBounded() {
        return isBounded(ranges);
    }

    private static boolean isBounded(List<Range> ranges) {
        return ranges.stream()
                .noneMatch(range ->
                        range instanceof Between between && (between.lower() == null || between.upper() == null));
    }

    /** Adds the parts of {@code expression} that read no right column and may fail, and returns whether no other part can. */
    private static boolean collectLeftOperands(Expression expression, BitSet rightIds, List<Expression> leftOperands) {
        if (!ColumnSets.readsAny(expression, rightIds)) {
            if (!(expression instanceof Column) && !(expression instanceof Expression.Constant)) {
                leftOperands.add(expression);
            }
            return true;
        }
        Expression operator = Expressions.stripRelabeling(expression);
        return !(operator instanceof Expression.Call)
                && !(operator instanceof Expression.Raise)
                && Expressions.getChildren(operator).stream()
                        .allMatch(operand -> collectLeftOperands(operand, rightIds, leftOperands));
    }

    private static List<Range> findRanges(Expression predicate, BitSet rightIds) {
        return switch (predicate) {
            case Expression.And _ -> intersectRanges(Expressions.splitConjuncts(predicate), rightIds);
            case Expression.Or or -> {
                List<List<Range>> alternatives = or.operands().stream()
                        .map(operand -> findRanges(operand, rightIds))
                        .toList();
                yield alternatives.contains(List.<Range>of())
                        ? List.of()
                        : alternatives.stream().flatMap(List::stream).toList();
            }
            case Expression.AnyComparison any
            when any.operator() == ComparisonOperator.EQUAL
                    && findRightColumn(any.left(), any.array(), rightIds) instanceof Column column ->
                List.of(new AnyOf(column, any.array()));
            case Comparison comparison
            when findRightColumn(comparison.left(), comparison.right(), rightIds) instanceof Column column ->
                createRange(column, comparison.operator(), comparison.right(), false);
            case Comparison comparison
            when findRightColumn(comparison.right(), comparison.left(), rightIds) instanceof Column column ->
                createRange(column, comparison.operator(), comparison.left(), true);
            default -> List.of();
        };
    }

    /** Joins the lower and the upper bound of each column, and returns the ranges of one conjunct, bounded ones if there are any. */
    private static List<Range> intersectRanges(List<Expression> conjuncts, BitSet rightIds) {
        List<List<Range>> candidates = new ArrayList<>();
        Map<Column, Between> boundsByColumn = new LinkedHashMap<>();
        for (Expression conjunct : conjuncts) {
            List<Range> ranges = findRanges(conjunct, rightIds);
            if (ranges.size() == 1 && ranges.getFirst() instanceof Between bound && !isBounded(ranges)) {
                boundsByColumn.merge(
                        bound.column(),
                        bound,
                        (first, second) -> new Between(
                                first.column(),
                                first.lower() != null ? first.lower() : second.lower(),
                                first.upper() != null ? first.upper() : second.upper()));
            } else if (!ranges.isEmpty()) {
                candidates.add(ranges);
            }
        }
        boundsByColumn.values().forEach(bounds -> candidates.add(List.of(bounds)));
        return candidates.stream()
                .filter(JoinRanges::isBounded)
                .findFirst()
                .orElse(candidates.isEmpty() ? List.of() : candidates.getFirst());
    }

    private static @Nullable Column findRightColumn(Expression operand, Expression value, BitSet rightIds) {
        return ColumnSets.findPlainColumn(operand) instanceof Column column
                        && rightIds.get(column.index())
                        && !ColumnSets.readsAny(value, rightIds)
                ? column
                : null;
    }

    private static List<Range> createRange(
            Column column, ComparisonOperator operator, Expression value, boolean isReversed) {
        Range upToValue = new Between(column, null, value);
        Range fromValue = new Between(column, value, null);
        return switch (operator) {
            case EQUAL -> List.of(new Between(column, value, value));
            case LESS, LESS_OR_EQUAL -> List.of(isReversed ? fromValue : upToValue);
            case GREATER, GREATER_OR_EQUAL -> List.of(isReversed ? upToValue : fromValue);
            case NOT_EQUAL, NOT_DISTINCT -> List.of();
        };
    }
}
