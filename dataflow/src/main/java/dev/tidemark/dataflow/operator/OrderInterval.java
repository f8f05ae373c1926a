package dev.tidemark.dataflow.operator;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.Predicates;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code table} that come after the row {@code after} and not after the row {@code last} in {@code order}.
 * A null row leaves that end open.
 */
record OrderInterval(
        TableDefinition table,
        List<SortKey> order,
        @Nullable Row after,
        @Nullable Row last) {
    private static final int MAX_BOUND_COLUMN_COUNT = 4;

    /** Returns the read of those rows of {@code selection} that lie in this interval. */
    ReadSpec restrictRead(ReadSpec selection) {
        List<Expression> conjuncts = new ArrayList<>();
        if (after != null) {
            conjuncts.add(createFollowsPredicate(after));
            // Replicas skip the earlier rows by this predicate.
            conjuncts.add(createBoundPredicate(
                    Lists.transform(order, key -> new SortKey(key.column(), !key.descending(), !key.nullsFirst())),
                    after));
        }
        if (last != null) {
            conjuncts.add(new Expression.Not(createFollowsPredicate(last)));
        }
        if (conjuncts.isEmpty()) {
            return selection;
        }
        KeyCondition condition = last == null ? selection.condition() : narrowCondition(selection, last);
        if (last != null
                && (TableRead.countUniformKeys(order) < order.size() || condition.equals(selection.condition()))) {
            // The condition also spans rows after the interval, which replicas skip by this predicate.
            conjuncts.add(createBoundPredicate(order, last));
        }
        Expression filter = selection.filter();
        boolean canFail = filter != null && LinearPlan.canFailForAnyRow(filter);
        conjuncts.addAll(canFail ? List.of() : Expressions.splitConjuncts(filter));
        Expression safePart = Expressions.combineConjuncts(conjuncts);
        return new ReadSpec(
                selection.tableId(),
                condition,
                filter != null && canFail
                        ? new Expression.Case(List.of(safePart), List.of(filter), Expressions.FALSE)
                        : safePart,
                null);
    }

    /** Returns comparisons of the leading columns of {@code keys} that are true for all rows up to {@code bound} in that order. */
    private Expression createBoundPredicate(List<SortKey> keys, Row bound) {
        Expression predicate = Expressions.TRUE;
        for (SortKey key :
                keys.subList(0, Math.min(keys.size(), MAX_BOUND_COLUMN_COUNT)).reversed()) {
            SqlType type = table.columns().get(key.column()).type();
            Expression column = new Expression.Column(key.column(), type);
            Expression value = new Expression.Constant(bound.get(key.column()), type);
            Expression isNull = new Expression.IsNull(column);
            List<Expression> disjuncts = new ArrayList<>();
            if (bound.get(key.column()) == null) {
                disjuncts.add(new Expression.And(List.of(isNull, predicate)));
                disjuncts.addAll(key.nullsFirst() ? List.of() : List.of(new Expression.Not(isNull)));
            } else {
                disjuncts.add(new Expression.And(
                        List.of(new Expression.Comparison(ComparisonOperator.EQUAL, column, value), predicate)));
                disjuncts.add(new Expression.Comparison(
                        key.descending() ? ComparisonOperator.GREATER : ComparisonOperator.LESS, column, value));
                disjuncts.addAll(key.nullsFirst() ? List.of(isNull) : List.of());
            }
            predicate = Predicates.combineDisjuncts(disjuncts);
        }
        return predicate;
    }

    /** Returns a predicate, never NULL, that is true for the rows that sort after {@code bound}. */
    private Expression createFollowsPredicate(Row bound) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (SortKey key : order) {
            SqlType type = table.columns().get(key.column()).type();
            Expression column = new Expression.Column(key.column(), type);
            Expression value = new Expression.Constant(bound.get(key.column()), type);
            conditions.add(
                    new Expression.Not(new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, column, value)));
            boolean followsIfOneIsNull = (bound.get(key.column()) == null) == key.nullsFirst();
            ComparisonOperator follows = key.descending() ? ComparisonOperator.LESS : ComparisonOperator.GREATER;
            results.add(new Expression.Coalesce(
                    List.of(
                            new Expression.Comparison(follows, column, value),
                            followsIfOneIsNull ? Expressions.TRUE : Expressions.FALSE),
                    SqlType.BOOLEAN));
        }
        return new Expression.Case(conditions, results, Expressions.FALSE);
    }

    /** Bounds {@code condition} by as many leading sort columns of {@code bound} as an index continues with. */
    private KeyCondition narrowCondition(ReadSpec selection, Row bound) {
        KeyCondition condition = selection.condition();
        KeyCondition.Range range = toRange(condition);
        if (range == null) {
            return condition;
        }
        int fixedCount = 0;
        while (fixedCount < range.columns().size()
                && isFixed(range, range.columns().subList(0, fixedCount + 1), bound)) {
            fixedCount++;
        }
        List<Integer> fixedColumns = range.columns().subList(0, fixedCount);
        List<SortKey> varyingOrder = order.stream()
                .filter(key -> !fixedColumns.contains(key.column()))
                .toList();
        List<Integer> boundColumns = fixedColumns;
        List<Integer> orderedColumns = range.columns();
        for (List<Integer> index : table.selectIndexes(LinearPlan.listSafeConjuncts(selection.filter()))
                .listKeyOrders()) {
            if (Collections.indexOfSubList(index, range.columns()) == 0) {
                int length =
                        fixedCount + countOrderedColumns(index.subList(fixedCount, index.size()), varyingOrder, bound);
                boundColumns = length > boundColumns.size() ? index.subList(0, length) : boundColumns;
                if (TableRead.countOrderedKeys(index.subList(fixedCount, index.size()), varyingOrder) > 0) {
                    orderedColumns = List.copyOf(index.subList(
                            0, Math.max(fixedCount + 1, range.columns().size())));
                }
            }
        }
        if (boundColumns.size() == fixedCount) {
            // With NULL at the other end, only the filter can narrow the index.
            return orderedColumns.equals(range.columns()) ? condition : range.withColumns(orderedColumns);
        }
        List<Integer> columns =
                List.copyOf(boundColumns.size() > range.columns().size() ? boundColumns : range.columns());
        Bytes boundKey = KeyCodec.encodeColumns(bound, boundColumns);
        return varyingOrder.getFirst().descending()
                ? new KeyCondition.Range(columns, Comparators.max(range.lower(), boundKey), range.upper())
                : new KeyCondition.Range(
                        columns, range.lower(), Comparators.min(range.upper(), KeyCodec.getPrefixEnd(boundKey)));
    }

    /** Returns null if {@code condition} has several keys, or computed ones. */
    private static KeyCondition.@Nullable Range toRange(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _ -> createPrefixRange(List.of(), Bytes.EMPTY);
            case KeyCondition.Equal equal ->
                equal.keys().size() == 1
                        ? createPrefixRange(
                                equal.columns(), equal.keys().iterator().next())
                        : null;
            case KeyCondition.Range range -> range;
            case KeyCondition.Computed _, KeyCondition.Hashed _ -> null;
        };
    }

    private static KeyCondition.Range createPrefixRange(List<Integer> columns, Bytes prefix) {
        return new KeyCondition.Range(columns, prefix, KeyCodec.getPrefixEnd(prefix));
    }

    /** Returns whether all rows of {@code range} have the values of {@code row} in {@code columns}. */
    private static boolean isFixed(KeyCondition.Range range, List<Integer> columns, Row row) {
        Bytes prefix = KeyCodec.encodeColumns(row, columns);
        return range.lower().startsWith(prefix) && range.upper().startsWith(prefix);
    }

    /** Counts the leading {@code indexColumns} by which all rows up to {@code bound} in {@code keys} lie on one side of it. */
    private int countOrderedColumns(List<Integer> indexColumns, List<SortKey> keys, Row bound) {
        int count = 0;
        while (count < Math.min(indexColumns.size(), keys.size())) {
            SortKey key = keys.get(count);
            // An index has NULL last.
            boolean contiguous = key.nullsFirst() == key.descending()
                    || (key.descending()
                            ? bound.get(key.column()) != null
                            : table.columns().get(key.column()).isNeverNull());
            if (key.column() != indexColumns.get(count)
                    || key.descending() != keys.getFirst().descending()
                    || !contiguous) {
                break;
            }
            count++;
        }
        return count;
    }
}
