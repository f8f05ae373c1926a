package dev.tidemark.server.backup;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the values of dropped columns, which stored rows and the catalog still hold, out of a backup. */
final class DroppedColumns {
    private DroppedColumns() {}

    /** Returns the function that replaces the dropped columns of a row of {@code table} with NULL, or null if it has none. */
    static TableScanner.@Nullable RowConverter createRowEraser(TableDefinition table) {
        int[] positions = listPositions(table);
        if (positions.length == 0) {
            return null;
        }
        return row -> {
            @Nullable Object[] values = row.getValues().clone();
            for (int position : positions) {
                values[position] = null;
            }
            return Row.of(values);
        };
    }

    /** Returns {@code catalog} without the values that dropped columns have in the rows from before they were added. */
    static Catalog eraseMissingValues(Catalog catalog) {
        Map<Integer, TableDefinition> tables = new TreeMap<>(catalog.tables());
        tables.replaceAll((_, table) -> {
            List<ColumnDefinition> columns = new ArrayList<>(table.columns());
            for (int position : listPositions(table)) {
                columns.set(position, columns.get(position).withMissingValue(null));
            }
            return table.withColumns(columns);
        });
        return catalog.withDefinitions(catalog.nextId(), tables, catalog.views());
    }

    /** The only other hidden column of a user's table is its row id, which is its primary key. */
    private static int[] listPositions(TableDefinition table) {
        return IntStream.range(
                        0, table.kind() == TableKind.BASE ? table.columns().size() : 0)
                .filter(position -> table.columns().get(position).hidden()
                        && !table.primaryKey().contains(position))
                .toArray();
    }
}
