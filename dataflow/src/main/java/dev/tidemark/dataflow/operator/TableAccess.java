package dev.tidemark.dataflow.operator;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.math.LongMath;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.optimizer.FilterRanges;
import dev.tidemark.sql.optimizer.LookupPaths;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link ReadSpec}s of one scan. Any thread may use it.
 *
 * <p>For a load by keys it uses the index prefix that consists of the key columns and of columns that the access path or the filter
 * fixes.
 */
final class TableAccess {
    /** The most combinations of join keys and IN lists that one read of {@link #splitKeys} holds, unless one join key has more. */
    private static final int MAX_READ_COMBINATION_COUNT = 1 << 13;

    /** Past this many, the lists are left to the filter. Only one partition looks for a primary key, so the limit of other keys is lower. */
    private static final int MAX_PRIMARY_KEY_COMBINATION_COUNT = 1 << 19;

    private final TableDefinition table;
    private final AccessPathEvaluator access;

    /** Has the values of {@link #equalityColumns}, which complete the keys of a look-up. */
    private final AccessPathEvaluator lookupAccess;

    private final List<Integer> equalityColumns;
    private final @Nullable Expression filter;
    private final boolean narrowsByFilter;
    private final List<Integer> keyColumns;
    private final List<Integer> lookupColumns;

    /** The conjuncts of the filter that read no column. Nothing is read unless they are true. */
    private final List<Expression> guards;

    TableAccess(TableDefinition table, AccessPath path, @Nullable Expression filter, List<Integer> keyColumns) {
        this.table = table;
        this.access = new AccessPathEvaluator(path);
        AccessPath lookupPath = LookupPaths.addFilterEqualities(table, path, filter, keyColumns);
        this.lookupAccess = lookupPath == path ? access : new AccessPathEvaluator(lookupPath);
        this.equalityColumns = lookupPath.getEqualityColumns();
        this.filter = filter;
        this.narrowsByFilter = path instanceof AccessPath.Range range && hasFurtherBounds(range, filter);
        this.guards = table.kind() != TableKind.BASE
                ? List.of()
                : Expressions.splitConjuncts(filter).stream()
                        .filter(ColumnSets::readsNoColumn)
                        .toList();
        this.keyColumns = keyColumns;
        this.lookupColumns =
                keyColumns.isEmpty() ? List.of() : TableRead.findIndexPrefix(table, lookupPath, keyColumns);
    }

    TableAccess(TableRead read) {
        this(read.table(), read.path(), read.filter(), read.keyColumns());
    }

    TableDefinition getTable() {
        return table;
    }

    KeyCondition evaluateAccessPath(StatementContext context) {
        for (Expression guard : guards) {
            if (ConstantFolder.bindContext(guard, context) instanceof Expression.Constant value
                    && !Boolean.TRUE.equals(value.value())) {
                return new KeyCondition.Equal(table.primaryKey(), Set.of());
            }
        }
        KeyCondition condition = access.evaluate(context);
        return narrowsByFilter && filter != null && condition instanceof KeyCondition.Range range
                ? narrowRange(range, ConstantFolder.bindContext(filter, context))
                : condition;
    }

    /** Returns the span of the parts of {@code range} that {@code boundFilter} can select, which is a smaller read set. */
    private static KeyCondition narrowRange(KeyCondition.Range range, Expression boundFilter) {
        if (AccessPathEvaluator.isEmpty(range)) {
            return range;
        }
        RangeSet<Bytes> ranges = FilterRanges.deriveRanges(boundFilter, range.columns())
                .subRangeSet(Range.closedOpen(range.lower(), range.upper()));
        return ranges.isEmpty()
                ? new KeyCondition.Range(range.columns(), Bytes.EMPTY, Bytes.EMPTY)
                : new KeyCondition.Range(
                        range.columns(),
                        ranges.span().lowerEndpoint(),
                        ranges.span().upperEndpoint());
    }

    /** Returns whether {@code filter} restricts the bounded column of {@code range} by more than the bounds do. */
    private static boolean hasFurtherBounds(AccessPath.Range range, @Nullable Expression filter) {
        if (range.isUnbounded() || range.columns().size() != range.prefix().size() + 1) {
            return range.isUnbounded();
        }
        return LinearPlan.listGuards(filter).stream()
                        .filter(conjunct -> FilterRanges.restrictsColumn(
                                conjunct, range.columns().getLast()))
                        .count()
                > Stream.of(range.lower(), range.upper(), range.textPrefix())
                        .filter(Objects::nonNull)
                        .count();
    }

    /** Returns the IN lists of several values that a look-up combines with each of its keys. */
    List<KeyCondition.Equal> evaluateLists(StatementContext context) {
        List<KeyCondition.Equal> lists = new ArrayList<>(0);
        for (int column : lookupColumns) {
            List<Bytes> values = evaluateFixedValues(column, context);
            if (values.size() > 1) {
                lists.add(new KeyCondition.Equal(List.of(column), ImmutableSet.copyOf(values)));
            }
        }
        return lists;
    }

    static long countCombinations(long keyCount, List<KeyCondition.Equal> lists) {
        long combinationCount = keyCount;
        for (KeyCondition.Equal list : lists) {
            combinationCount =
                    LongMath.saturatedMultiply(combinationCount, list.keys().size());
        }
        return combinationCount;
    }

    /** Divides {@code keys} among look-ups of bounded size that select no row twice. */
    List<List<Row>> splitKeys(List<Row> keys, List<KeyCondition.Equal> lists) {
        if (lists.isEmpty()
                || countCombinations(keys.size(), lists) <= MAX_READ_COMBINATION_COUNT
                || omitsLists(keys, lists)) {
            return List.of(keys);
        }
        List<Integer> positions = lookupColumns.stream()
                .filter(keyColumns::contains)
                .map(keyColumns::indexOf)
                .toList();
        Set<Bytes> encodedKeys = new HashSet<>();
        return Lists.partition(
                keys.stream()
                        .filter(key -> encodedKeys.add(KeyCodec.encodeColumns(key, positions)))
                        .toList(),
                (int) Math.max(1, MAX_READ_COMBINATION_COUNT / countCombinations(1, lists)));
    }

    private boolean omitsLists(List<Row> keys, List<KeyCondition.Equal> lists) {
        return countCombinations(keys.size(), lists)
                > (lookupColumns.equals(table.primaryKey())
                        ? MAX_PRIMARY_KEY_COMBINATION_COUNT
                        : AccessPathEvaluator.MAX_KEY_COMBINATIONS);
    }

    /** Returns the condition that selects the rows whose key columns equal one of {@code keys}. */
    KeyCondition.Equal createLookup(List<Row> keys, StatementContext context) {
        List<KeyCondition.Equal> lists = evaluateLists(context);
        return createLookup(keys, omitsLists(keys, lists) ? lists : List.of(), context);
    }

    /** The same without the columns of {@code omittedLists}. No index may serve it. */
    KeyCondition.Equal createLookup(List<Row> keys, List<KeyCondition.Equal> omittedLists, StatementContext context) {
        List<Integer> columns = omittedLists.isEmpty()
                ? lookupColumns
                : lookupColumns.stream()
                        .filter(column -> omittedLists.stream()
                                .noneMatch(list -> list.columns().contains(column)))
                        .toList();
        Set<Bytes> encodedKeys = HashSet.newHashSet(keys.size());
        List<Integer> positions = columns.stream().map(keyColumns::indexOf).toList();
        if (!positions.contains(-1)) {
            keys.forEach(key -> encodedKeys.add(KeyCodec.encodeColumns(key, positions)));
            return new KeyCondition.Equal(columns, encodedKeys);
        }
        List<List<Bytes>> values = new ArrayList<>();
        columns.forEach(column -> values.add(evaluateFixedValues(column, context)));
        for (Row key : keys) {
            for (int index = 0; index < positions.size(); index++) {
                if (positions.get(index) >= 0) {
                    values.set(index, List.of(KeyCodec.encode(key.get(positions.get(index)))));
                }
            }
            AccessPathEvaluator.addCombinations(values, encodedKeys);
        }
        return new KeyCondition.Equal(columns, encodedKeys);
    }

    /** Returns the distinct values that the access path or the filter allows in {@code column}, or none for a key column. */
    private List<Bytes> evaluateFixedValues(int column, StatementContext context) {
        return keyColumns.contains(column)
                ? List.of()
                : ImmutableSet.copyOf(
                                lookupAccess.evaluateCandidates(equalityColumns.indexOf(column), Row.EMPTY, context))
                        .asList();
    }

    /** A read of primary keys has no filter, so that the sequencer receives the rows that a concurrent write may make match. */
    ReadSpec createSpec(KeyCondition condition, StatementContext context) {
        boolean byPrimaryKey =
                condition instanceof KeyCondition.Equal equal && equal.columns().equals(table.primaryKey());
        return byPrimaryKey ? new ReadSpec(table.id(), condition, null, null) : createFilteredSpec(condition, context);
    }

    /** Keeps the filter for any {@code condition}, as a read must whose rows the replicas rank or project. */
    ReadSpec createFilteredSpec(KeyCondition condition, StatementContext context) {
        return new ReadSpec(
                table.id(), condition, filter == null ? null : ConstantFolder.bindContext(filter, context), null);
    }
}
