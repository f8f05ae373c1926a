package dev.tidemark.dataflow.operator;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns an {@link AccessPath} into the {@link KeyCondition} for a statement's parameters. Any thread may use it. */
final class AccessPathEvaluator {
    /** Past this many combinations of IN lists, further columns are left to the filter. */
    static final int MAX_KEY_COMBINATIONS = 1 << 16;

    /** The expressions to whose values {@link #path} applies, or none if it applies to the columns. */
    private final List<Expression> computedKeys;

    private final AccessPath path;

    /** The candidate arrays of an equality, or the prefix of a range. */
    private final Evaluator[] operands;

    private final Evaluator[] lowerValues;
    private final Evaluator[] upperValues;
    private final @Nullable Evaluator textPrefix;

    AccessPathEvaluator(AccessPath tablePath) {
        this.computedKeys = tablePath instanceof AccessPath.Computed computed ? computed.keys() : List.of();
        this.path = tablePath instanceof AccessPath.Computed computed ? computed.keyPath() : tablePath;
        AccessPath.Range range =
                path instanceof AccessPath.Range value ? value : new AccessPath.Range(List.of(), List.of(), null, null);
        this.operands = ExpressionCompiler.compileAll(
                path instanceof AccessPath.Equal equal ? equal.candidates() : range.prefix());
        this.lowerValues = compileBound(range.lower());
        this.upperValues = compileBound(range.upper());
        this.textPrefix = range.textPrefix() == null ? null : ExpressionCompiler.compile(range.textPrefix());
    }

    private static Evaluator[] compileBound(AccessPath.@Nullable Bound bound) {
        return ExpressionCompiler.compileAll(bound == null ? List.of() : bound.listValues());
    }

    /** Returns whether {@code condition} is known to select no row. */
    static boolean isEmpty(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _, KeyCondition.Hashed _ -> false;
            case KeyCondition.Computed computed -> isEmpty(computed.keyCondition());
            case KeyCondition.Equal equal -> equal.keys().isEmpty();
            case KeyCondition.Range range -> range.lower().compareTo(range.upper()) >= 0;
        };
    }

    /** Returns the keys that consist of one value of each list. */
    static void addCombinations(List<List<Bytes>> encodedValues, Set<Bytes> keys) {
        for (List<Bytes> parts : Lists.cartesianProduct(encodedValues)) {
            keys.add(concatenate(parts));
        }
    }

    static Bytes concatenate(List<Bytes> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ByteWriter writer = new ByteWriter(32);
        parts.forEach(part -> writer.writeRaw(part.getArray(), 0, part.getLength()));
        return Bytes.wrap(writer.toByteArray());
    }

    KeyCondition evaluate(StatementContext context) {
        return evaluate(Row.EMPTY, context);
    }

    /** {@code row} is the left row of a join, if the path is correlated with it. */
    KeyCondition evaluate(Row row, StatementContext context) {
        KeyCondition condition = switch (path) {
            case AccessPath.Full _, AccessPath.Computed _ -> KeyCondition.ALL;
            case AccessPath.Equal equal -> evaluateEquality(equal.columns(), row, context);
            case AccessPath.Range range -> evaluateRange(range, row, context);
        };
        return computedKeys.isEmpty() || condition instanceof KeyCondition.All
                ? condition
                : new KeyCondition.Computed(computedKeys, condition);
    }

    /** Returns the keys of the values that the equality column at {@code position} may have. */
    List<Bytes> evaluateCandidates(int position, Row row, StatementContext context) {
        Object value = operands[position].evaluate(row, context);
        if (path instanceof AccessPath.Range) {
            return List.of(KeyCodec.encode(value));
        }
        if (value == null) {
            return List.of();
        }
        @Nullable Object[] elements = ((Row) value).getValues();
        List<Bytes> keys = new ArrayList<>(elements.length);
        for (Object element : elements) {
            if (element != null) {
                keys.add(KeyCodec.encode(element));
            }
        }
        return keys;
    }

    private KeyCondition evaluateEquality(List<Integer> columns, Row row, StatementContext context) {
        List<Bytes> first = evaluateCandidates(0, row, context);
        if (operands.length == 1) {
            // Every request and page sorts the keys, which takes one pass if they arrive in order.
            return new KeyCondition.Equal(
                    columns,
                    first.size() == 1
                            ? Set.of(first.getFirst())
                            : new LinkedHashSet<>(Ordering.natural().sortedCopy(first)));
        }
        List<List<Bytes>> lists = new ArrayList<>(List.of(first));
        long combinationCount = first.size();
        while (lists.size() < operands.length) {
            List<Bytes> candidates = evaluateCandidates(lists.size(), row, context);
            combinationCount *= candidates.size();
            if (combinationCount > MAX_KEY_COMBINATIONS && candidates.size() > 1) {
                break;
            }
            lists.add(candidates);
        }
        Set<Bytes> keys = new HashSet<>();
        addCombinations(lists, keys);
        return new KeyCondition.Equal(List.copyOf(columns.subList(0, lists.size())), keys);
    }

    private KeyCondition evaluateRange(AccessPath.Range range, Row row, StatementContext context) {
        Bytes prefix = KeyCodec.encodeRow(Row.of(ExpressionCompiler.evaluateAll(operands, row, context)));
        Row lowerRow = Row.of(ExpressionCompiler.evaluateAll(lowerValues, row, context));
        Row upperRow = Row.of(ExpressionCompiler.evaluateAll(upperValues, row, context));
        String text = textPrefix == null ? "" : (String) textPrefix.evaluate(row, context);
        if (text == null || startsWithNull(lowerRow) || startsWithNull(upperRow)) {
            return new KeyCondition.Range(range.columns(), Bytes.EMPTY, Bytes.EMPTY);
        }
        if (range.isUnbounded()) {
            return new KeyCondition.Range(range.columns(), prefix, KeyCodec.getPrefixEnd(prefix));
        }
        if (range.lower() == null && range.upper() == null && text.isEmpty()) {
            return operands.length == 0
                    ? KeyCondition.ALL
                    : new KeyCondition.Equal(List.copyOf(range.getEqualityColumns()), Set.of(prefix));
        }
        Bytes lower = text.isEmpty() ? prefix : concatenate(List.of(prefix, KeyCodec.encodeTextPrefix(text)));
        Bytes upper = text.isEmpty() ? appendValue(prefix, null) : KeyCodec.getPrefixEnd(lower);
        if (range.lower() != null) {
            Bytes key = concatenate(List.of(prefix, KeyCodec.encodeRow(lowerRow)));
            lower = Comparators.max(lower, range.lower().includesEndpoint() ? key : KeyCodec.getPrefixEnd(key));
        }
        if (range.upper() != null) {
            Bytes key = concatenate(List.of(prefix, KeyCodec.encodeRow(upperRow)));
            upper = Comparators.min(upper, range.upper().includesEndpoint() ? KeyCodec.getPrefixEnd(key) : key);
        }
        return new KeyCondition.Range(range.columns(), lower, upper);
    }

    private static boolean startsWithNull(Row boundValues) {
        return boundValues.getWidth() > 0 && boundValues.get(0) == null;
    }

    static Bytes appendValue(Bytes prefix, @Nullable Object value) {
        return concatenate(List.of(prefix, KeyCodec.encode(value)));
    }
}
