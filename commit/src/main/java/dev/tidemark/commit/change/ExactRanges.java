package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the reads that select all rows of one key range. An access path only promises to cover the rows that its filter accepts. */
final class ExactRanges {
    private ExactRanges() {}

    /** A test of one column against a constant, as the keys of the values that pass it: from {@code lower} to before {@code upper}. */
    private record ColumnTest(int column, Bytes lower, Bytes upper) {
        boolean isEquality() {
            return upper.equals(KeyCodec.getPrefixEnd(lower));
        }
    }

    /** Returns the range of {@code spec} if its filter is true for every row in it, and otherwise null. */
    static @Nullable RowRange findRange(ReadSpec spec) {
        RowRange range = spec.reduction() == null ? RowRange.fromCondition(spec.condition()) : null;
        List<ColumnTest> tests = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(spec.filter())) {
            ColumnTest test = matchTest(conjunct);
            if (test == null) {
                return null;
            }
            tests.add(test);
        }
        return range != null && tests.stream().allMatch(test -> holdsInRange(test, range, tests)) ? range : null;
    }

    /** The columns before that of {@code test} must have one value each, which an equality among {@code tests} names. */
    private static boolean holdsInRange(ColumnTest test, RowRange range, List<ColumnTest> tests) {
        Bytes prefix = Bytes.EMPTY;
        for (int column : range.columns()) {
            if (column == test.column()) {
                return range.lower().compareTo(concatenate(prefix, test.lower())) >= 0
                        && range.upper().compareTo(concatenate(prefix, test.upper())) <= 0;
            }
            ColumnTest equality = tests.stream()
                    .filter(other -> other.column() == column && other.isEquality())
                    .findFirst()
                    .orElse(null);
            if (equality == null) {
                return false;
            }
            prefix = concatenate(prefix, equality.lower());
        }
        return false;
    }

    private static @Nullable ColumnTest matchTest(Expression conjunct) {
        return switch (conjunct) {
            case Expression.Comparison(ComparisonOperator operator, Expression operand, Expression.Constant constant) ->
                matchComparison(operator, operand, constant, false);
            case Expression.Comparison(ComparisonOperator operator, Expression.Constant constant, Expression operand) ->
                matchComparison(operator, operand, constant, true);
            default -> null;
        };
    }

    private static @Nullable ColumnTest matchComparison(
            ComparisonOperator operator, Expression operand, Expression.Constant constant, boolean isReversed) {
        if (!(ColumnSets.findPlainColumn(operand) instanceof Expression.Column column)
                || constant.value() == null
                || constant.value() instanceof Row) {
            return null;
        }
        Bytes key = KeyCodec.encode(constant.value());
        Bytes keyEnd = KeyCodec.getPrefixEnd(key);
        boolean isInclusive =
                operator == ComparisonOperator.LESS_OR_EQUAL || operator == ComparisonOperator.GREATER_OR_EQUAL;
        ColumnTest below = new ColumnTest(column.index(), Bytes.EMPTY, isInclusive ? keyEnd : key);
        ColumnTest above = new ColumnTest(column.index(), isInclusive ? key : keyEnd, KeyCodec.encode(null));
        return switch (operator) {
            case EQUAL -> new ColumnTest(column.index(), key, keyEnd);
            case LESS, LESS_OR_EQUAL -> isReversed ? above : below;
            case GREATER, GREATER_OR_EQUAL -> isReversed ? below : above;
            case NOT_EQUAL, NOT_DISTINCT -> null;
        };
    }

    private static Bytes concatenate(Bytes prefix, Bytes suffix) {
        return Bytes.wrap(com.google.common.primitives.Bytes.concat(prefix.getArray(), suffix.getArray()));
    }
}
