package dev.tidemark.commit.change;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A predicate on one column, as the {@link KeyCodec} keys of the values for which it is true and false. It is NULL for the others. */
record ColumnTruth(int column, ImmutableRangeSet<Bytes> trueKeys, ImmutableRangeSet<Bytes> falseKeys) {
    /** Combining more operands would take quadratic time, for a filter that is too long to test on every read. */
    private static final int MAX_OPERAND_COUNT = 32;

    private static final Bytes NULL_KEY = KeyCodec.encode(null);
    private static final ImmutableRangeSet<Bytes> NO_KEYS = ImmutableRangeSet.of();
    private static final ImmutableRangeSet<Bytes> VALUE_KEYS = createKeys(Bytes.EMPTY, NULL_KEY);

    /** Returns null unless {@code predicate} only compares one column with constants. */
    static @Nullable ColumnTruth match(Expression predicate) {
        return switch (predicate) {
            case Expression.Comparison(ComparisonOperator operator, Expression operand, Expression.Constant constant) ->
                matchComparison(operator, operand, constant.value(), false);
            case Expression.Comparison(ComparisonOperator operator, Expression.Constant constant, Expression operand) ->
                matchComparison(operator, operand, constant.value(), true);
            case Expression.AnyComparison(
                    ComparisonOperator operator,
                    Expression operand,
                    Expression.Constant(Row array, SqlType _))
            when operator != ComparisonOperator.NOT_DISTINCT ->
                unite(Arrays.asList(array.getValues()), element -> matchComparison(operator, operand, element, false));
            case Expression.IsNull(Expression operand) ->
                matchComparison(ComparisonOperator.NOT_DISTINCT, operand, null, false);
            case Expression.Column column -> matchComparison(ComparisonOperator.EQUAL, column, true, false);
            case Expression.Not(Expression operand) -> negate(match(operand));
            case Expression.Or(List<Expression> operands) -> unite(operands, ColumnTruth::match);
            case Expression.And(List<Expression> operands) ->
                negate(unite(operands, operand -> negate(match(operand))));
            default -> null;
        };
    }

    /** Returns the key of the only value for which it is true, if there is exactly one. */
    @Nullable
    Bytes findOnlyKey() {
        Bytes first = trueKeys.isEmpty() ? Bytes.EMPTY : trueKeys.span().lowerEndpoint();
        return trueKeys.equals(createKeys(first, KeyCodec.getPrefixEnd(first))) ? first : null;
    }

    RowRange.ColumnFilter toFilter() {
        return new RowRange.ColumnFilter(
                column,
                trueKeys.asRanges().stream()
                        .flatMap(keys -> Stream.of(keys.lowerEndpoint(), keys.upperEndpoint()))
                        .toList());
    }

    private static @Nullable ColumnTruth negate(@Nullable ColumnTruth truth) {
        return truth == null ? null : new ColumnTruth(truth.column, truth.falseKeys, truth.trueKeys);
    }

    /** Returns the disjunction of what {@code matcher} returns for {@code operands}. */
    private static <T extends @Nullable Object> @Nullable ColumnTruth unite(
            List<T> operands, Function<T, @Nullable ColumnTruth> matcher) {
        ColumnTruth union = null;
        for (T operand : operands.size() > MAX_OPERAND_COUNT ? List.<T>of() : operands) {
            ColumnTruth next = matcher.apply(operand);
            if (next == null || (union != null && union.column != next.column)) {
                return null;
            }
            union = union == null
                    ? next
                    : new ColumnTruth(
                            next.column,
                            union.trueKeys.union(next.trueKeys),
                            union.falseKeys.intersection(next.falseKeys));
        }
        return union;
    }

    private static @Nullable ColumnTruth matchComparison(
            ComparisonOperator operator, Expression operand, @Nullable Object value, boolean isReversed) {
        int column = Expressions.findColumn(operand);
        if (column < 0 || value instanceof Row) {
            return null;
        }
        if (value == null && operator != ComparisonOperator.NOT_DISTINCT) {
            return new ColumnTruth(column, NO_KEYS, NO_KEYS);
        }
        Bytes key = KeyCodec.encode(value);
        ImmutableRangeSet<Bytes> equal = createKeys(key, KeyCodec.getPrefixEnd(key));
        ImmutableRangeSet<Bytes> less = createKeys(Bytes.EMPTY, key);
        ImmutableRangeSet<Bytes> greater = VALUE_KEYS.difference(less).difference(equal);
        ImmutableRangeSet<Bytes> trueKeys = switch (operator) {
            case EQUAL, NOT_DISTINCT -> equal;
            case NOT_EQUAL -> less.union(greater);
            case LESS -> isReversed ? greater : less;
            case GREATER -> isReversed ? less : greater;
            case LESS_OR_EQUAL -> equal.union(isReversed ? greater : less);
            case GREATER_OR_EQUAL -> equal.union(isReversed ? less : greater);
        };
        ImmutableRangeSet<Bytes> knownKeys = operator == ComparisonOperator.NOT_DISTINCT
                ? createKeys(Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY))
                : VALUE_KEYS;
        return new ColumnTruth(column, trueKeys, knownKeys.difference(trueKeys));
    }

    private static ImmutableRangeSet<Bytes> createKeys(Bytes lower, Bytes upper) {
        return ImmutableRangeSet.of(Range.closedOpen(lower, upper));
    }
}
