package dev.tidemark.sql.optimizer;

import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.function.CastContext;
import dev.tidemark.sql.function.Casts;
import dev.tidemark.sql.function.Functions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Derives bounds on a date or timestamp column from a comparison that converts it to a wider type, such as {@code created_at < now()}.
 * The bounds may include a few more rows than the comparison, which the filter then removes.
 */
final class TemporalBounds {
    /** Longer than any jump of a zone's offset, and shorter than the time between two jumps. */
    private static final Expression MARGIN =
            new Constant(new Interval(0, 0, TimeUnit.HOURS.toMicros(72)), SqlType.INTERVAL);

    private static final Functions FUNCTIONS = Functions.BUILT_IN;

    private TemporalBounds() {}

    static List<Restriction> deriveBounds(Comparison comparison) {
        List<Restriction> bounds = new ArrayList<>();
        ComparisonOperator operator = comparison.operator();
        boolean leftIsAtMost = operator == ComparisonOperator.EQUAL
                || operator == ComparisonOperator.LESS
                || operator == ComparisonOperator.LESS_OR_EQUAL;
        boolean leftIsAtLeast = operator == ComparisonOperator.EQUAL
                || operator == ComparisonOperator.GREATER
                || operator == ComparisonOperator.GREATER_OR_EQUAL;
        if (leftIsAtMost) {
            addBound(comparison.left(), comparison.right(), false, bounds);
            addBound(comparison.right(), comparison.left(), true, bounds);
        }
        if (leftIsAtLeast) {
            addBound(comparison.left(), comparison.right(), true, bounds);
            addBound(comparison.right(), comparison.left(), false, bounds);
        }
        return bounds;
    }

    private static void addBound(Expression operand, Expression value, boolean isLower, List<Restriction> bounds) {
        if (operand instanceof Expression.Call cast
                && Casts.isCast(cast)
                && isTimestamp(cast.type())
                && cast.arguments().getFirst() instanceof Column column
                && (column.type().equals(SqlType.DATE)
                        || column.type().withoutModifiers().equals(SqlType.TIMESTAMP))
                && ColumnSets.readsNoColumn(value)) {
            Expression local = cast.type().kind() == TypeKind.TIMESTAMPTZ ? convertToLocalBound(value, isLower) : value;
            bounds.add(new Restriction.Bound(
                    column,
                    new AccessPath.Bound(
                            FUNCTIONS.castExpression(local, column.type().withoutModifiers(), CastContext.EXPLICIT),
                            true),
                    isLower));
        }
    }

    /** Near a change of the zone's offset, local times and instants are ordered differently, so it takes the extreme over the offsets around {@code instant}. */
    private static Expression convertToLocalBound(Expression instant, boolean isLower) {
        Expression before =
                FUNCTIONS.resolveOperator("+", convertToLocal(FUNCTIONS.resolveOperator("-", instant, MARGIN)), MARGIN);
        Expression after =
                FUNCTIONS.resolveOperator("-", convertToLocal(FUNCTIONS.resolveOperator("+", instant, MARGIN)), MARGIN);
        return FUNCTIONS.resolveFunction(
                isLower ? "least" : "greatest", List.of(before, convertToLocal(instant), after));
    }

    private static Expression convertToLocal(Expression instant) {
        return FUNCTIONS.castExpression(instant, SqlType.TIMESTAMP, CastContext.EXPLICIT);
    }

    private static boolean isTimestamp(SqlType type) {
        return type.equals(SqlType.TIMESTAMP) || type.equals(SqlType.TIMESTAMPTZ);
    }
}
