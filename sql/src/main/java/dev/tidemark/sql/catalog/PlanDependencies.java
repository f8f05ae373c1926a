package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The definitions that a long-running plan relies on, and that DDL may change while it runs. One thread uses it. */
public final class PlanDependencies {
    private final Catalog original;
    private final Map<Integer, Set<Integer>> namedColumns;
    private long checkedVersion;

    /** {@code namedColumns} holds the column positions that the query names in each table and view of {@code catalog}. */
    public PlanDependencies(Map<Integer, Set<Integer>> namedColumns, Catalog catalog) {
        this.original = catalog;
        this.namedColumns = namedColumns;
        this.checkedVersion = catalog.version();
    }

    /** Throws if the plan could give a wrong result for rows that were written under {@code catalog}. */
    public void checkUnchanged(Catalog catalog) {
        if (catalog.version() == checkedVersion) {
            return;
        }
        namedColumns.forEach((id, positions) -> {
            if (original.views().get(id) instanceof ViewDefinition view) {
                checkView(view, catalog.views().get(id));
                return;
            }
            TableDefinition table = original.getTable(id);
            TableDefinition current = catalog.getTable(id);
            positions.stream()
                    .filter(position -> position >= 0)
                    .forEach(position -> checkColumn(
                            table,
                            table.columns().get(position),
                            current.columns().get(position)));
            if (positions.contains(RetiredNames.COLUMN_LIST_POSITION)
                    && !RetiredNames.hasSameColumnNames(table, current)) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "the columns of table \"" + table.name() + "\" have changed");
            }
        });
        checkedVersion = catalog.version();
    }

    private static void checkView(ViewDefinition view, @Nullable ViewDefinition current) {
        if (current == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + view.name() + "\" was dropped");
        }
        if (current.isReplannedSince(view)
                || (!view.materialized() && !view.plan().equals(current.plan()))) {
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, "view \"" + view.name() + "\" was replaced");
        }
    }

    private static void checkColumn(TableDefinition table, ColumnDefinition column, ColumnDefinition current) {
        String description = "column \"" + column.name() + "\" of table \"" + table.name() + "\"";
        if (current.hidden()) {
            throw new SqlException(SqlState.UNDEFINED_COLUMN, description + " was dropped");
        }
        if (!current.type().equals(column.type()) || (column.isNeverNull() && !current.isNeverNull())) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the type or NOT NULL constraint of " + description + " has changed");
        }
    }
}
