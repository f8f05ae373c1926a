package dev.tidemark.sql.optimizer;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives from a filter the ranges of a key that hold all rows which it selects. It runs when parameters are constants, so
 * it can intersect bounds and combine lists with ranges, which an {@link AccessPath} cannot express.
 */
public final class FilterRanges {
    public static final Range<Bytes> ALL_KEYS = createPrefixRange(Bytes.EMPTY);

    /** Bounds the ranges that one derivation creates. Past it, the result is coarser. */
    private static final int MAX_RANGE_COUNT = 1 << 16;

    private static final int MAX_LIST_LENGTH = 4096;
    private static final Bytes NULL_KEY = KeyCodec.encode(null);

    private final List<Integer> keyColumns;
    private int remainingRangeCount = MAX_RANGE_COUNT;

    /** The keys of the values that one column may have. If {@code isDiscrete}, each range holds one value. */
    private record ValueSet(RangeSet<Bytes> ranges, boolean isDiscrete) {
        ValueSet intersect(ValueSet other) {
            return new ValueSet(intersectRanges(ranges, other.ranges), isDiscrete || other.isDiscrete);
        }
    }

    private FilterRanges(List<Integer> keyColumns) {
        this.keyColumns = keyColumns;
    }

    /** Returns ranges of the key of {@code keyColumns}, outside which {@code filter} is neither true nor fails. */
    public static RangeSet<Bytes> deriveRanges(@Nullable Expression filter, List<Integer> keyColumns) {
        return new FilterRanges(keyColumns).deriveFromConjuncts(LinearPlan.listSafeConjuncts(filter), Map.of());
    }

    /** Returns the keys of {@code keyColumns} for which all {@code conjuncts} are true, or null if those also test something else. */
    public static @Nullable RangeSet<Bytes> findExactRanges(List<Expression> conjuncts, List<Integer> keyColumns) {
        FilterRanges derivation = new FilterRanges(keyColumns);
        Map<Integer, ValueSet> valuesByColumn = new HashMap<>();
        for (Expression conjunct : conjuncts) {
            // The prefix of a LIKE pattern is weaker than the pattern.
            if (LinearPlan.canFailForAnyRow(conjunct) || !derivation.addRestriction(conjunct, valuesByColumn)) {
                return null;
            }
        }
        long discreteCount = keyColumns.stream()
                .takeWhile(column -> valuesByColumn.get(column) instanceof ValueSet values && values.isDiscrete())
                .count();
        if (!keyColumns.stream().limit(discreteCount + 1).toList().containsAll(valuesByColumn.keySet())) {
            return null;
        }
        RangeSet<Bytes> ranges = TreeRangeSet.create();
        derivation.addRanges(valuesByColumn, 0, Bytes.EMPTY, ranges);
        return derivation.remainingRangeCount > 0 ? ranges : null;
    }

    /** Returns whether {@code predicate} can limit the values of the column {@code columnIndex} once its parameters are known. */
    public static boolean restrictsColumn(Expression predicate, int columnIndex) {
        if (predicate instanceof Expression.Or or) {
            return !LinearPlan.canFail(or)
                    && or.operands().stream()
                            .allMatch(operand -> Expressions.splitConjuncts(operand).stream()
                                    .anyMatch(conjunct -> restrictsColumn(conjunct, columnIndex)));
        }
        return findNotNullColumn(predicate) == columnIndex
                || (Restriction.matchWeakly(predicate) instanceof Restriction restriction
                        && restriction.column().index() == columnIndex);
    }

    public static RangeSet<Bytes> intersectRanges(RangeSet<Bytes> left, RangeSet<Bytes> right) {
        RangeSet<Bytes> result = TreeRangeSet.create(left);
        result.removeAll(right.complement());
        return result;
    }

    public static Range<Bytes> createPrefixRange(Bytes prefix) {
        return Range.closedOpen(prefix, KeyCodec.getPrefixEnd(prefix));
    }

    /** Returns the keys that consist of {@code prefix} and a key of {@code suffixes}. */
    public static Range<Bytes> prependKey(Bytes prefix, Range<Bytes> suffixes) {
        return Range.closedOpen(
                KeyCodec.concatenate(prefix, suffixes.lowerEndpoint()),
                KeyCodec.concatenate(prefix, suffixes.upperEndpoint()));
    }

    private RangeSet<Bytes> deriveFromConjuncts(List<Expression> conjuncts, Map<Integer, ValueSet> outerValues) {
        Map<Integer, ValueSet> valuesByColumn = new HashMap<>(outerValues);
        for (Expression conjunct : conjuncts) {
            addRestriction(conjunct, valuesByColumn);
        }
        RangeSet<Bytes> result = TreeRangeSet.create();
        addRanges(valuesByColumn, 0, Bytes.EMPTY, result);
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Or or
                    && deriveFromDisjuncts(or.operands(), valuesByColumn) instanceof RangeSet<Bytes> union) {
                result = intersectRanges(result, union);
            }
        }
        return result;
    }

    /** Returns null if they do not restrict the key, or take too many ranges. */
    private @Nullable RangeSet<Bytes> deriveFromDisjuncts(
            List<Expression> disjuncts, Map<Integer, ValueSet> outerValues) {
        RangeSet<Bytes> union = TreeRangeSet.create();
        for (Expression disjunct : disjuncts) {
            if (remainingRangeCount <= 0 || union.encloses(ALL_KEYS)) {
                return null;
            }
            union.addAll(deriveFromConjuncts(Expressions.splitConjuncts(disjunct), outerValues));
        }
        return union;
    }

    private void addRanges(Map<Integer, ValueSet> valuesByColumn, int position, Bytes prefix, RangeSet<Bytes> result) {
        ValueSet values = position < keyColumns.size() ? valuesByColumn.get(keyColumns.get(position)) : null;
        if (values == null || remainingRangeCount-- <= 0) {
            result.add(createPrefixRange(prefix));
            return;
        }
        for (Range<Bytes> range : values.ranges().asRanges()) {
            remainingRangeCount--;
            if (values.isDiscrete()) {
                addRanges(valuesByColumn, position + 1, KeyCodec.concatenate(prefix, range.lowerEndpoint()), result);
            } else {
                result.add(prependKey(prefix, range));
            }
        }
    }

    /** Returns whether {@code predicate} restricts a key column to constants. */
    private boolean addRestriction(Expression predicate, Map<Integer, ValueSet> valuesByColumn) {
        Restriction restriction = Restriction.matchWeakly(predicate);
        int column = restriction == null
                ? findNotNullColumn(predicate)
                : restriction.column().index();
        if (!keyColumns.contains(column)) {
            return false;
        }
        ValueSet values = restriction == null ? createInterval(Bytes.EMPTY, NULL_KEY) : toValueSet(restriction);
        if (values != null) {
            remainingRangeCount -= valuesByColumn.get(column) instanceof ValueSet known
                    ? known.ranges().asRanges().size()
                    : 0;
            valuesByColumn.merge(column, values, ValueSet::intersect);
        }
        return values != null;
    }

    private static int findNotNullColumn(Expression predicate) {
        return predicate instanceof Expression.Not(Expression.IsNull test)
                ? Expressions.findColumn(test.operand())
                : -1;
    }

    /** Returns null unless the values of {@code restriction} are constants. */
    private static @Nullable ValueSet toValueSet(Restriction restriction) {
        return switch (restriction) {
            case Restriction.OneOf oneOf -> createValues(oneOf.values(), false);
            case Restriction.NotDistinct test -> createValues(List.of(test.value()), true);
            case Restriction.Bound(Expression.Column _, AccessPath.Bound bound, boolean isLower)
            when bound.value() instanceof Expression.Constant constant && constant.value() != null -> {
                Bytes key = KeyCodec.encode(constant.value());
                Bytes endpoint = bound.inclusive() == isLower ? key : KeyCodec.getPrefixEnd(key);
                yield isLower ? createInterval(endpoint, NULL_KEY) : createInterval(Bytes.EMPTY, endpoint);
            }
            case Restriction.TextPrefix prefix
            when prefix.test().arguments().getLast() instanceof Expression.Constant(String text, SqlType _) -> {
                Bytes key = KeyCodec.encodeTextPrefix(text);
                yield createInterval(key, KeyCodec.getPrefixEnd(key));
            }
            default -> null;
        };
    }

    private static ValueSet createInterval(Bytes lower, Bytes upper) {
        return new ValueSet(ImmutableRangeSet.of(Range.closedOpen(lower, upper)), false);
    }

    private static @Nullable ValueSet createValues(List<Expression> values, boolean nullsMatch) {
        if (values.size() > MAX_LIST_LENGTH) {
            return null;
        }
        RangeSet<Bytes> ranges = TreeRangeSet.create();
        for (Expression value : values) {
            if (!(value instanceof Expression.Constant constant)) {
                return null;
            }
            if (nullsMatch || constant.value() != null) {
                ranges.add(createPrefixRange(KeyCodec.encode(constant.value())));
            }
        }
        return new ValueSet(ranges, true);
    }
}
