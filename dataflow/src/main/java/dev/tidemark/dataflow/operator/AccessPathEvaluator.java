package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.ByteWriter;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.ExpressionCompiler;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.AccessPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns an {@link AccessPath} into the {@link KeyCondition} for a statement's parameters. Any thread may use it. */
final class AccessPathEvaluator {
    /** Past this many combinations of IN lists, further columns are left to the filter. */
    private static final int MAX_KEY_COMBINATIONS = 1 << 16;

    private final AccessPath path;

    /** The candidate arrays of an equality; or the prefix, the lower bound and the upper bound of a range. */
    private final Evaluator[] operands;

    AccessPathEvaluator(AccessPath path) {
        this.path = path;
        this.operands = ExpressionCompiler.compileAll(
                switch (path) {
                    case AccessPath.Full _ -> List.of();
                    case AccessPath.Equal equal -> equal.candidates();
                    case AccessPath.Range range ->
                        Stream.concat(
                                        range.prefix().stream(),
                                        Stream.of(range.lower(), range.upper())
                                                .filter(Objects::nonNull)
                                                .map(AccessPath.Bound::value))
                                .toList();
                });
    }

    /** Returns whether {@code condition} is known to select no row. */
    static boolean isEmpty(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _ -> false;
            case KeyCondition.Equal equal -> equal.keys().isEmpty();
            case KeyCondition.Range range -> range.lower().compareTo(range.upper()) >= 0;
        };
    }

    static List<Integer> getColumns(AccessPath path) {
        return path instanceof AccessPath.Range range ? range.columns() : getEqualityColumns(path);
    }

    /** Returns the columns that the path restricts to lists of values. */
    static List<Integer> getEqualityColumns(AccessPath path) {
        return switch (path) {
            case AccessPath.Full _ -> List.of();
            case AccessPath.Equal equal -> equal.columns();
            case AccessPath.Range range ->
                range.columns().subList(0, range.prefix().size());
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
        return switch (path) {
            case AccessPath.Full _ -> KeyCondition.ALL;
            case AccessPath.Equal equal -> evaluateEquality(equal.columns(), context);
            case AccessPath.Range range -> evaluateRange(range, context);
        };
    }

    /** Returns the keys of the values that the equality column at {@code position} may have. */
    List<Bytes> evaluateCandidates(int position, StatementContext context) {
        Object value = operands[position].evaluate(Row.EMPTY, context);
        if (value == null) {
            return List.of();
        }
        if (path instanceof AccessPath.Range) {
            return List.of(KeyCodec.encode(value));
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

    private KeyCondition evaluateEquality(List<Integer> columns, StatementContext context) {
        List<Bytes> first = evaluateCandidates(0, context);
        if (operands.length == 1) {
            return new KeyCondition.Equal(columns, first.size() == 1 ? Set.of(first.getFirst()) : new HashSet<>(first));
        }
        List<List<Bytes>> lists = new ArrayList<>(List.of(first));
        long combinationCount = first.size();
        while (lists.size() < operands.length) {
            List<Bytes> candidates = evaluateCandidates(lists.size(), context);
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

    private KeyCondition evaluateRange(AccessPath.Range range, StatementContext context) {
        @Nullable Object[] values = ExpressionCompiler.evaluateAll(operands, Row.EMPTY, context);
        if (Arrays.asList(values).contains(null)) {
            return new KeyCondition.Range(range.columns(), Bytes.EMPTY, Bytes.EMPTY);
        }
        int prefixLength = range.prefix().size();
        Bytes prefix = KeyCodec.encodeRow(Row.of(values).slice(0, prefixLength));
        Bytes lower = prefix;
        Bytes upper = KeyCodec.getPrefixEnd(prefix);
        if (range.lower() != null) {
            Bytes key = appendValue(prefix, values[prefixLength]);
            lower = range.lower().inclusive() ? key : KeyCodec.getPrefixEnd(key);
            upper = appendValue(prefix, null);
        }
        if (range.upper() != null) {
            Bytes key = appendValue(prefix, values[values.length - 1]);
            upper = range.upper().inclusive() ? KeyCodec.getPrefixEnd(key) : key;
        }
        return new KeyCondition.Range(range.columns(), lower, upper);
    }

    static Bytes appendValue(Bytes prefix, @Nullable Object value) {
        return concatenate(List.of(prefix, KeyCodec.encode(value)));
    }
}
