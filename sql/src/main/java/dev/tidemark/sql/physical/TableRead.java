package dev.tidemark.sql.physical;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.FilterRanges;
import dev.tidemark.sql.optimizer.LookupPaths;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that one operator reads.
 *
 * @param keyColumns the columns by whose values it is loaded; empty if it loads all rows of {@code path}
 * @param width the number of columns that the plan knows, which a stored plan may have fewer of than the table
 */
public record TableRead(
        TableDefinition table, AccessPath path, @Nullable Expression filter, List<Integer> keyColumns, int width) {
    public static TableRead of(Plan.Scan scan, List<Integer> keyColumns, Catalog catalog) {
        return new TableRead(
                getTable(scan, catalog),
                scan.access(),
                LinearPlan.collapse(scan).getFilter(),
                keyColumns,
                scan.types().size());
    }

    /** Returns the table of {@code scan}, with the partial indexes that can serve it. */
    public static TableDefinition getTable(Plan.Scan scan, Catalog catalog) {
        return catalog.getTable(scan.tableId()).selectIndexes(Expressions.splitConjuncts(scan.filter()));
    }

    /** Returns the index prefix by which it is loaded, which consists of key columns and of columns that the path or the filter fixes. */
    public List<Integer> findLookupColumns() {
        return keyColumns.isEmpty()
                ? List.of()
                : findIndexPrefix(table, LookupPaths.addFilterEqualities(table, path, filter, keyColumns), keyColumns);
    }

    /**
     * Returns the leading columns of the key or index that has its rows in the order of the most of the first keys of {@code order}, up to the last such key. It
     * is empty if none has them in the order of the first.
     */
    public List<Integer> findOrderedColumns(List<SortKey> order) {
        List<Integer> selectedColumns = keyColumns.isEmpty() ? path.getColumns() : findLookupColumns();
        List<SortKey> totalOrder = SortKey.appendColumns(order, table.primaryKey());
        List<Integer> best = List.of();
        int bestCount = 0;
        for (List<Integer> key : table.listKeyOrders()) {
            for (int fixedCount = 0;
                    fixedCount <= selectedColumns.size() && Collections.indexOfSubList(key, selectedColumns) == 0;
                    fixedCount++) {
                int count = countOrderedKeys(key.subList(fixedCount, key.size()), totalOrder);
                if (count > bestCount) {
                    best = key.subList(0, Math.max(selectedColumns.size(), fixedCount + count));
                    bestCount = count;
                }
            }
        }
        return best;
    }

    /** Returns how many of the first keys of {@code order} the key {@code columns} provide. Their directions do not matter. */
    public static int countOrderedKeys(List<Integer> columns, List<SortKey> order) {
        int count = 0;
        while (count < order.size()
                && count < columns.size()
                && order.get(count).column() == columns.get(count)) {
            count++;
        }
        return count;
    }

    /** Returns how many of the first {@code keys} one scan provides, forward or backward. Keys place NULL after all values. */
    public static int countUniformKeys(List<SortKey> keys) {
        return (int) keys.stream()
                .takeWhile(
                        key -> key.descending() == keys.getFirst().descending() && key.nullsFirst() == key.descending())
                .count();
    }

    /**
     * Returns the number of leading {@code keyColumns} that consist of all {@code groupColumns} and of some of the first
     * {@code fixedCount} columns, and that the first key of {@code order} follows; or -1.
     */
    public static int findGroupWidth(
            List<Integer> keyColumns, int fixedCount, List<Integer> groupColumns, List<SortKey> order) {
        int width = keyColumns.indexOf(order.getFirst().column());
        return width >= 0
                        && keyColumns.subList(0, width).containsAll(groupColumns)
                        && groupColumns.containsAll(keyColumns.subList(Math.min(fixedCount, width), width))
                ? width
                : -1;
    }

    /** Returns the position in {@link TableDefinition#listKeyOrders} of the key that replicas prefer for {@code columns}, or -1. */
    public int findKeyPosition(List<Integer> columns) {
        List<List<Integer>> keys = table.listKeyOrders();
        return IntStream.range(0, keys.size())
                .filter(position -> Collections.indexOfSubList(keys.get(position), columns) == 0)
                .boxed()
                .max(Comparator.<Integer, Boolean>comparing(position -> position > 0
                                && !table.listCompleteIndexes()
                                        .get(position - 1)
                                        .listSatisfiedColumns()
                                        .isEmpty())
                        .thenComparing(
                                position -> columns.size() < keys.get(position).size()
                                        && isRestricted(keys.get(position).get(columns.size())))
                        .thenComparing(Comparator.reverseOrder()))
                .orElse(-1);
    }

    /** Returns whether the filter can narrow a read by {@code column}. */
    public boolean isRestricted(int column) {
        return LinearPlan.listGuards(filter).stream()
                .anyMatch(conjunct -> FilterRanges.restrictsColumn(conjunct, column));
    }

    /** Returns whether {@code path} names complete primary keys, so that it selects few rows. */
    public static boolean isPrimaryKeyAccess(TableDefinition table, AccessPath path) {
        return path instanceof AccessPath.Equal equal && equal.columns().equals(table.primaryKey());
    }

    /**
     * Returns the best index prefix that has one of {@code candidates} that {@code path} does not fix: the complete
     * primary key, or else the longest. It is empty if there is none.
     */
    public static List<Integer> findIndexPrefix(TableDefinition table, AccessPath path, List<Integer> candidates) {
        return table.findKeyPrefix(path.getEqualityColumns(), candidates);
    }

    /** Returns whether an index has the rows of each group in {@code order}, among the rows that this read selects by key. */
    boolean hasOrderedGroups(List<Integer> groupColumns, List<SortKey> order) {
        List<Integer> selectedColumns = keyColumns.isEmpty() ? path.getColumns() : findLookupColumns();
        return hasIndexForGroups(table, groupColumns, order.getFirst().column())
                || table.listKeyOrders().stream()
                        .anyMatch(key -> Collections.indexOfSubList(key, selectedColumns) == 0
                                && findGroupWidth(key, selectedColumns.size(), groupColumns, order) >= 0);
    }

    /** Returns whether an index starts with {@code groupColumns}, in any order, and continues with {@code sortColumn}. */
    static boolean hasIndexForGroups(TableDefinition table, List<Integer> groupColumns, int sortColumn) {
        return table.listKeyOrders().stream()
                .anyMatch(index -> index.indexOf(sortColumn) == groupColumns.size()
                        && groupColumns.containsAll(index.subList(0, groupColumns.size())));
    }
}
