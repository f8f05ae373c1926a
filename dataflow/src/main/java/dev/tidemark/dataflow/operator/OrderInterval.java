package dev.tidemark.dataflow.operator;

import com.google.common.collect.Comparators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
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
    /** Returns the read of those rows of {@code selection} that lie in this interval. */
    ReadSpec restrict(ReadSpec selection) {
        List<Expression> conjuncts = new ArrayList<>();
        if (after != null) {
            conjuncts.add(createFollowsPredicate(after));
        }
        if (last != null) {
            conjuncts.add(new Expression.Not(createFollowsPredicate(last)));
        }
        if (conjuncts.isEmpty()) {
            return selection;
        }
        conjuncts.addAll(Expressions.splitConjuncts(selection.filter()));
        return new ReadSpec(
                selection.tableId(),
                last == null ? selection.condition() : narrowCondition(selection.condition(), last),
                Expressions.combineConjuncts(conjuncts),
                null);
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

    /** Bounds {@code condition} by the leading sort column of {@code bound}, if an index continues with that column. */
    private KeyCondition narrowCondition(KeyCondition condition, Row bound) {
        SortKey key = order.getFirst();
        Object value = bound.get(key.column());
        // An index has NULL last, so the rows up to an ascending bound are not contiguous if NULL sorts first.
        boolean contiguous = key.descending()
                || !key.nullsFirst()
                || table.columns().get(key.column()).notNull();
        KeyCondition.Range range = value == null || !contiguous ? null : extendToSortColumn(condition, key.column());
        if (range == null) {
            return condition;
        }
        Bytes boundKey = KeyCodec.encodeColumns(bound, range.columns());
        return key.descending()
                ? new KeyCondition.Range(range.columns(), Comparators.max(range.lower(), boundKey), range.upper())
                : new KeyCondition.Range(
                        range.columns(),
                        range.lower(),
                        Comparators.min(range.upper(), KeyCodec.getPrefixEnd(boundKey)));
    }

    /** Returns {@code condition} as an index range in which only the last column, {@code sortColumn}, varies. */
    private KeyCondition.@Nullable Range extendToSortColumn(KeyCondition condition, int sortColumn) {
        return switch (condition) {
            case KeyCondition.All _ -> createPrefixRange(List.of(), Bytes.EMPTY, sortColumn);
            case KeyCondition.Equal equal ->
                equal.keys().size() == 1
                        ? createPrefixRange(
                                equal.columns(), equal.keys().iterator().next(), sortColumn)
                        : null;
            case KeyCondition.Range range -> range.columns().getLast() == sortColumn ? range : null;
        };
    }

    private KeyCondition.@Nullable Range createPrefixRange(List<Integer> prefixColumns, Bytes prefix, int sortColumn) {
        List<Integer> columns =
                Stream.concat(prefixColumns.stream(), Stream.of(sortColumn)).toList();
        return TableAccess.listIndexes(table).anyMatch(index -> Collections.indexOfSubList(index, columns) == 0)
                ? new KeyCondition.Range(columns, prefix, KeyCodec.getPrefixEnd(prefix))
                : null;
    }
}
