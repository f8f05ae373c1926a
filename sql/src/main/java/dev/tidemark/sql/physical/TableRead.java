package dev.tidemark.sql.physical;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.optimizer.LookupPaths;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.Collections;
import java.util.List;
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
                catalog.getTable(scan.tableId()),
                scan.access(),
                LinearPlan.collapse(scan).getFilter(),
                keyColumns,
                scan.types().size());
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
                int count = countOrderedKeys(table, key.subList(fixedCount, key.size()), totalOrder);
                if (count > bestCount) {
                    best = key.subList(0, Math.max(selectedColumns.size(), fixedCount + count));
                    bestCount = count;
                }
            }
        }
        return best;
    }

    /** Returns how many of the first keys of {@code order} a scan in the order of {@code columns} provides, forward or backward. */
    public static int countOrderedKeys(TableDefinition table, List<Integer> columns, List<SortKey> order) {
        int count = 0;
        while (count < order.size()
                && count < columns.size()
                && isProvided(table, order.get(count), columns.get(count), order.getFirst())) {
            count++;
        }
        return count;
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

    /** Returns whether an index starts with {@code groupColumns}, in any order, and continues with {@code sortColumn}. */
    static boolean hasIndexForGroups(TableDefinition table, List<Integer> groupColumns, int sortColumn) {
        return table.listKeyOrders().stream()
                .anyMatch(index -> index.indexOf(sortColumn) == groupColumns.size()
                        && groupColumns.containsAll(index.subList(0, groupColumns.size())));
    }

    /** Keys place NULL after all values, so it comes first exactly in a descending scan. */
    private static boolean isProvided(TableDefinition table, SortKey key, int keyColumn, SortKey firstKey) {
        return key.column() == keyColumn
                && key.descending() == firstKey.descending()
                && (key.nullsFirst() == key.descending()
                        || table.columns().get(keyColumn).isNeverNull());
    }
}
