package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Interval;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Sleep;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.plan.Plan;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Determines which rows of one join input, the <em>matched</em> one, are affected when rows of the <em>changed</em> input are
 * replaced. Any thread may use it.
 *
 * <p>The join's condition and the consumers of its output use a changed row in two ways. A <em>threshold</em> is compared with an
 * <em>operand</em> of the matched row, as {@code d.scanned_at - interval '6 hours'} is with {@code h.created_at}. Every other use is
 * a <em>fixed value</em>. If a replacement keeps the fixed values, then both versions yield the same values and errors for every
 * matched row that has no operand between an old and a new threshold, so the retraction and the insertion of that pair cancel.
 *
 * <p>The values in a branch of CASE or COALESCE that the matched row selects are a threshold too. Its operand is NULL for the other rows.
 */
final class JoinThresholds {
    /** An {@link OperandIndex} stores each row once per operand. It has this many for comparisons, and about as many for other usages. Further thresholds count as fixed values. */
    private static final int MAX_OPERAND_COUNT = 4;

    /** For each subtraction, the magnitude of its arguments up to which it cannot fail. */
    private static final Map<String, Long> SAFE_MAGNITUDES = Map.of(
            "-(timestamp,timestamp)", 1L << 61,
            "-(timestamptz,timestamptz)", 1L << 61,
            "-(int8,int8)", 1L << 61,
            "-(int4,int4)", (1L << 30) - 1);

    private static final Map<String, Usage> USAGES_BY_FUNCTION =
            Map.of("$least(record)", Usage.LEAST, "$greatest(record)", Usage.GREATEST);

    private static final Expression EPOCH_UNIT = new Expression.Constant("epoch", SqlType.TEXT);
    private static final int MICROS_SCALE = 6;

    // The operands of Usage.BRANCH.
    private static final Expression SELECTED = new Expression.Constant(0L, SqlType.INT8);
    private static final Expression NOT_SELECTED = new Expression.Constant(null, SqlType.INT8);

    private static final Range<Bytes> ALL_KEYS = Range.closed(Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY));

    private final int changedWidth;
    private final int matchedWidth;
    private final int leftWidth;
    private final BitSet changedColumns = new BitSet();
    private final List<Evaluator> fixedValues = new ArrayList<>();
    private final List<Comparison> comparisons = new ArrayList<>();

    /** Determines the operands that a change of a threshold affects. */
    private enum Usage {
        /** Those between its versions. */
        COMPARISON,
        /** Those from its lowest version on. */
        LEAST,
        /** Those up to its highest version. */
        GREATEST,
        /** All. */
        BRANCH
    }

    /** {@code failingRanges} has the operands for which the comparison may fail with one threshold and not with another. */
    private record Comparison(Usage usage, Evaluator threshold, Evaluator operand, List<Range<Bytes>> failingRanges) {}

    private JoinThresholds(Plan.Join join, List<Expression> expressions, boolean isLeftChanged) {
        leftWidth = join.left().types().size();
        int rightWidth = join.right().types().size();
        changedWidth = isLeftChanged ? leftWidth : rightWidth;
        matchedWidth = isLeftChanged ? rightWidth : leftWidth;
        int firstColumn = isLeftChanged ? 0 : leftWidth;
        changedColumns.set(firstColumn, firstColumn + changedWidth);
        expressions.forEach(expression -> addExpression(expression, fixedValues));
    }

    /**
     * Returns null if an expression is volatile or calls {@code pg_sleep}.
     *
     * @param consumers all expressions that read the output of {@code join}
     */
    static @Nullable JoinThresholds create(Plan.Join join, List<Expression> consumers, boolean isLeftChanged) {
        List<Expression> expressions = new ArrayList<>(consumers);
        expressions.addAll(Expressions.splitConjuncts(join.residual()));
        return expressions.stream()
                        .anyMatch(expression -> Expressions.isVolatile(expression)
                                || Expressions.containsNode(expression, Sleep::isCall))
                ? null
                : new JoinThresholds(join, expressions, isLeftChanged);
    }

    /** Adds the uses of the changed row that are no thresholds to {@code values}. */
    private void addExpression(Expression expression, List<Evaluator> values) {
        if (!ColumnSets.readsAny(expression, changedColumns)) {
            return;
        }
        if (ColumnSets.readsOnly(expression, changedColumns)) {
            values.add(compileForInput(expression));
        } else if (!tryAddThresholds(expression)) {
            Expressions.getChildren(expression).forEach(child -> addExpression(child, values));
        }
    }

    private boolean tryAddThresholds(Expression expression) {
        long comparisonCount = comparisons.stream()
                .filter(other -> other.usage() == Usage.COMPARISON)
                .count();
        if (expression instanceof Expression.Comparison comparison) {
            return comparisonCount < MAX_OPERAND_COUNT
                    && (tryAddThreshold(comparison.left(), comparison.right())
                            || tryAddThreshold(comparison.right(), comparison.left()));
        }
        return comparisons.size() - comparisonCount < MAX_OPERAND_COUNT
                && switch (expression) {
                    case Expression.Case choice -> tryAddCase(choice);
                    case Expression.Coalesce coalesce -> tryAddCoalesce(coalesce);
                    case Expression.Call call -> tryAddExtreme(call);
                    default -> false;
                };
    }

    /** Returns false unless the leading conditions select some branch without reading the changed row. */
    private boolean tryAddCase(Expression.Case choice) {
        List<Expression> conditions = listUnchangedPrefix(choice.conditions());
        List<Expression> operands = choice.results().stream()
                .limit(conditions.size())
                .map(this::selectIfChanged)
                .toList();
        Expression otherwise =
                conditions.size() < choice.conditions().size() ? SELECTED : selectIfChanged(choice.otherwise());
        if (!operands.contains(NOT_SELECTED) && otherwise.equals(SELECTED)) {
            return false;
        }
        addBranches(choice, new Expression.Case(conditions, operands, otherwise));
        return true;
    }

    private boolean tryAddCoalesce(Expression.Coalesce coalesce) {
        List<Expression> leading = listUnchangedPrefix(coalesce.operands());
        if (leading.isEmpty()) {
            return false;
        }
        addBranches(coalesce, selectIfNull(new Expression.Coalesce(leading, coalesce.type())));
        return true;
    }

    /** {@code operand} is NULL, or fails, only for the matched rows whose {@code choice} does not depend on the changed row. */
    private void addBranches(Expression choice, Expression operand) {
        List<Evaluator> values = new ArrayList<>();
        int index = comparisons.size();
        comparisons.add(new Comparison(
                Usage.BRANCH,
                (row, context) -> evaluateRow(values, row, context),
                compileForInput(operand),
                List.of()));
        Expressions.getChildren(choice).forEach(child -> addExpression(child, values));
        if (values.isEmpty()) {
            comparisons.remove(index);
        }
    }

    /** Handles {@code least} and {@code greatest} of one value of each input. They return the threshold if the operand is NULL. */
    private boolean tryAddExtreme(Expression.Call call) {
        Usage usage = USAGES_BY_FUNCTION.get(call.function());
        if (usage == null
                || Values.canDiffer(call.type())
                || !(call.arguments().getFirst() instanceof Expression.Tuple tuple)
                || tuple.elements().size() != 2) {
            return false;
        }
        int changedIndex = findChangedArgument(tuple.elements());
        if (changedIndex < 0) {
            return false;
        }
        Expression threshold = tuple.elements().get(changedIndex);
        Expression operand = tuple.elements().get(1 - changedIndex);
        comparisons.add(new Comparison(usage, compileForInput(threshold), compileForInput(operand), List.of()));
        comparisons.add(new Comparison(
                Usage.BRANCH, compileForInput(threshold), compileForInput(selectIfNull(operand)), List.of()));
        return true;
    }

    /** Returns the index of the one of two {@code arguments} that reads only the changed row, if the other does not read it, or else -1. */
    private int findChangedArgument(List<Expression> arguments) {
        int index = ColumnSets.readsAny(arguments.getFirst(), changedColumns) ? 0 : 1;
        return ColumnSets.readsOnly(arguments.get(index), changedColumns)
                        && !ColumnSets.readsAny(arguments.get(1 - index), changedColumns)
                ? index
                : -1;
    }

    private List<Expression> listUnchangedPrefix(List<Expression> expressions) {
        return expressions.stream()
                .takeWhile(expression -> !ColumnSets.readsAny(expression, changedColumns))
                .toList();
    }

    private Expression selectIfChanged(Expression result) {
        return ColumnSets.readsAny(result, changedColumns) ? SELECTED : NOT_SELECTED;
    }

    private static Expression selectIfNull(Expression value) {
        return new Expression.Case(List.of(new Expression.IsNull(value)), List.of(SELECTED), NOT_SELECTED);
    }

    private boolean tryAddThreshold(Expression threshold, Expression operand) {
        if (!ColumnSets.readsOnly(threshold, changedColumns)) {
            return false;
        }
        if (ColumnSets.readsAny(operand, changedColumns)) {
            return Expressions.stripRelabeling(operand) instanceof Expression.Call call
                    && tryAddDifference(removeEpochExtraction(call), threshold);
        }
        comparisons.add(
                new Comparison(Usage.COMPARISON, compileForInput(threshold), compileForInput(operand), List.of()));
        return true;
    }

    /** Returns the call whose interval {@code call} converts to seconds, or else {@code call}. */
    private static Expression.Call removeEpochExtraction(Expression.Call call) {
        return call.function().equals("extract(text,interval)")
                        && call.arguments().getFirst().equals(EPOCH_UNIT)
                        && call.arguments().getLast() instanceof Expression.Call interval
                ? interval
                : call;
    }

    /** Solves the comparison of {@code bound} with {@code changed - operand} or {@code operand - changed} for the operand. */
    private boolean tryAddDifference(Expression.Call call, Expression bound) {
        Long magnitude = SAFE_MAGNITUDES.get(call.function());
        int changedIndex = magnitude == null ? -1 : findChangedArgument(call.arguments());
        if (magnitude == null || changedIndex < 0) {
            return false;
        }
        Expression changed = call.arguments().get(changedIndex);
        Expression operand = call.arguments().get(1 - changedIndex);
        Evaluator changedEvaluator = compileForInput(changed);
        Evaluator boundEvaluator = compileForInput(bound);
        Evaluator threshold = (row, context) -> {
            if (!(changedEvaluator.evaluate(row, context) instanceof Long value)) {
                return null;
            }
            long offset = toOffset(boundEvaluator.evaluate(row, context));
            if (Math.min(value, offset) < -magnitude || Math.max(value, offset) > magnitude) {
                throw new SqlException(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a threshold's magnitude exceeds " + magnitude);
            }
            return changedIndex == 0 ? value - offset : value + offset;
        };
        fixedValues.add(boundEvaluator);
        comparisons.add(new Comparison(
                Usage.COMPARISON,
                threshold,
                compileForInput(operand),
                List.of(
                        Range.closed(KeyCodec.encode(Long.MIN_VALUE), KeyCodec.encode(-magnitude)),
                        Range.closed(KeyCodec.encode(magnitude), KeyCodec.encode(Long.MAX_VALUE)))));
        return true;
    }

    /**
     * Returns an integer as it is, and the microseconds by which an interval or a number of seconds compares. Any offset is valid for NULL.
     * Operands are integers, so rounding down loses none of those between two thresholds.
     */
    private static long toOffset(@Nullable Object bound) {
        return switch (bound) {
            case null -> 0;
            case Interval interval ->
                LongMath.saturatedAdd(
                        LongMath.saturatedMultiply(interval.getSpanDays(), Interval.MICROS_PER_DAY),
                        interval.getSpanMicros());
            case BigDecimal seconds ->
                seconds.movePointRight(MICROS_SCALE)
                        .max(BigDecimal.valueOf(Long.MIN_VALUE))
                        .min(BigDecimal.valueOf(Long.MAX_VALUE))
                        .setScale(0, RoundingMode.FLOOR)
                        .longValue();
            default -> (Long) bound;
        };
    }

    /** Compiles {@code expression}, which reads the columns of one input in a joined row, for the rows of that input. */
    private Evaluator compileForInput(Expression expression) {
        return ExpressionCompiler.compile(
                Expressions.remapColumns(expression, column -> column < leftWidth ? column : column - leftWidth));
    }

    int getOperandCount() {
        return comparisons.size();
    }

    /** Returns the key of an operand of {@code matchedRow}, or null if it is NULL or fails, so that no threshold affects the comparison. */
    @Nullable
    Bytes encodeOperand(int operandIndex, Row matchedRow, StatementContext context) {
        try {
            Object value = ErrorRows.isError(matchedRow, matchedWidth)
                    ? null
                    : comparisons.get(operandIndex).operand().evaluate(matchedRow, context);
            return value == null ? null : KeyCodec.encode(value);
        } catch (SqlException e) {
            e.throwIfAbort();
            return null;
        }
    }

    /**
     * Returns for each operand the keys of the values that {@code changes}, which have one join key, can affect. Returns null if they
     * can affect any matched row.
     */
    @Nullable
    List<RangeSet<Bytes>> findAffectedRanges(List<Update> changes, StatementContext context) {
        List<Evaluator> thresholds = Lists.transform(comparisons, Comparison::threshold);
        Map<Row, List<Update>> thresholdsByFixedValues = new HashMap<>();
        try {
            for (Update change : changes) {
                if (ErrorRows.isError(change.row(), changedWidth)) {
                    return null;
                }
                thresholdsByFixedValues
                        .computeIfAbsent(evaluateRow(fixedValues, change.row(), context), _ -> new ArrayList<>(2))
                        .add(new Update(evaluateRow(thresholds, change.row(), context), change.diff()));
            }
        } catch (SqlException e) {
            e.throwIfAbort();
            return null;
        }
        List<RangeSet<Bytes>> ranges = comparisons.stream()
                .<RangeSet<Bytes>>map(_ -> TreeRangeSet.create())
                .toList();
        return thresholdsByFixedValues.values().stream().allMatch(versions -> tryAddRanges(versions, ranges))
                ? ranges
                : null;
    }

    /** Returns false unless the diffs of {@code versions}, which are rows of thresholds, cancel, and no threshold changes to or from NULL. */
    private boolean tryAddRanges(List<Update> versions, List<RangeSet<Bytes>> ranges) {
        if (versions.stream().mapToLong(Update::diff).sum() != 0) {
            return false;
        }
        for (int index = 0; index < ranges.size(); index++) {
            Comparison comparison = comparisons.get(index);
            if (comparison.usage() == Usage.BRANCH) {
                if (!haveEqualValues(versions, index)) {
                    ranges.get(index).add(ALL_KEYS);
                }
                continue;
            }
            NavigableSet<Bytes> keys = new TreeSet<>();
            boolean hasNull = false;
            for (Update version : versions) {
                hasNull |= version.row().get(index) == null;
                keys.add(KeyCodec.encode(version.row().get(index)));
            }
            if (keys.size() > 1) {
                if (hasNull) {
                    return false;
                }
                ranges.get(index)
                        .add(Range.closed(
                                comparison.usage() == Usage.GREATEST ? ALL_KEYS.lowerEndpoint() : keys.first(),
                                comparison.usage() == Usage.LEAST ? ALL_KEYS.upperEndpoint() : keys.last()));
                ranges.get(index).addAll(comparison.failingRanges());
            }
        }
        return true;
    }

    private static boolean haveEqualValues(List<Update> versions, int column) {
        return versions.stream()
                        .map(version -> version.row().slice(column, column + 1))
                        .distinct()
                        .count()
                == 1;
    }

    private static Row evaluateRow(List<Evaluator> evaluators, Row row, StatementContext context) {
        return Row.of(evaluators.stream()
                .map(evaluator -> evaluator.evaluate(row, context))
                .toArray());
    }
}
