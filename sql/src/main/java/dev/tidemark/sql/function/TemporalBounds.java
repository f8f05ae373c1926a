package dev.tidemark.sql.function;

import com.google.common.math.LongMath;
import dev.tidemark.core.Interval;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.TypeKind;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.TimeZones;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Keeps an index usable in a comparison such as {@code ship_date < now()}, which casts the column. The cast cannot be
 * inverted exactly, because local time is not monotonic, so bounds on the uncast column are added that the comparison implies.
 */
final class TemporalBounds {
    private static final String LOCAL_BOUND = "$local_bound";
    /** No change of a zone's offset shifts local time by this much. */
    private static final long VICINITY_MICROS = 2 * Interval.MICROS_PER_DAY;

    private TemporalBounds() {}

    static void defineAll(FunctionRegistry registry) {
        registry.define(
                LOCAL_BOUND + "(timestamptz,bool,$zone):timestamp",
                (Long instant, Boolean isUpper, String zone) ->
                        computeLocalBound(instant, isUpper, TimeZones.getZone(zone)));
    }

    /** Returns {@code comparison}, which was resolved from {@code left} and {@code right}, with any bounds as further conjuncts. */
    static Expression addBounds(Expression.Comparison comparison, Expression left, Expression right) {
        boolean isColumnLeft = isCastColumn(left, right);
        if (!isColumnLeft && !isCastColumn(right, left)) {
            return comparison;
        }
        List<Boolean> upperFlags = switch (comparison.operator()) {
            case LESS, LESS_OR_EQUAL -> List.of(isColumnLeft);
            case GREATER, GREATER_OR_EQUAL -> List.of(!isColumnLeft);
            case EQUAL -> List.of(false, true);
            case NOT_EQUAL, NOT_DISTINCT -> List.of();
        };
        List<Expression> conjuncts = new ArrayList<>();
        upperFlags.forEach(isUpper ->
                conjuncts.add(isColumnLeft ? createBound(left, right, isUpper) : createBound(right, left, isUpper)));
        conjuncts.add(comparison);
        return Expressions.combineConjuncts(conjuncts);
    }

    private static boolean isCastColumn(Expression column, Expression value) {
        SqlType source = column.type().withoutModifiers();
        SqlType target = value.type().withoutModifiers();
        boolean isWidened = (source.equals(SqlType.DATE) && target.equals(SqlType.TIMESTAMP))
                || ((source.equals(SqlType.DATE) || source.equals(SqlType.TIMESTAMP))
                        && target.equals(SqlType.TIMESTAMPTZ));
        return isWidened
                && column instanceof Expression.Column
                && Expressions.collectColumns(value).isEmpty();
    }

    private static Expression createBound(Expression column, Expression value, boolean isUpper) {
        Expression local = value.type().kind() == TypeKind.TIMESTAMP
                ? value
                : Functions.BUILT_IN.resolveFunction(
                        LOCAL_BOUND, List.of(value, isUpper ? Expressions.TRUE : Expressions.FALSE));
        return new Expression.Comparison(
                isUpper ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.GREATER_OR_EQUAL,
                column,
                Casts.createCast(local, column.type().withoutModifiers(), CastContext.ASSIGNMENT));
    }

    private static long computeLocalBound(long instant, boolean isUpper, ZoneId zone) {
        if (DateTimes.isInfinite(instant)) {
            return instant;
        }
        IntSummaryStatistics offsets = LongStream.of(-VICINITY_MICROS, 0, VICINITY_MICROS)
                .mapToInt(shift -> DateTimes.getOffsetSeconds(LongMath.saturatedAdd(instant, shift), zone))
                .summaryStatistics();
        return instant + (isUpper ? offsets.getMax() : offsets.getMin()) * DateTimes.MICROS_PER_SECOND;
    }
}
