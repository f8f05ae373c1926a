package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import java.util.List;

/** The stored tables that every cluster has. */
public final class SystemTables {
    /** Ids below this value are reserved. */
    public static final int FIRST_USER_ID = 16384;

    /** The column of {@link #OUTCOMES} that holds the timestamp by which a row expires. */
    public static final int OUTCOME_TIMESTAMP_COLUMN = 2;

    /** One row per fenced transaction, and per sequence of transactions that committed together. */
    public static final TableDefinition OUTCOMES = defineTable(
            1,
            "$outcomes",
            TableKind.OUTCOMES,
            List.of(0, 1),
            ColumnDefinition.of("name", SqlType.TEXT),
            ColumnDefinition.of("sequence", SqlType.INT8),
            ColumnDefinition.of("timestamp", SqlType.INT8),
            ColumnDefinition.of("results", SqlType.BYTEA));

    /** For each {@link TableKind#ACCUMULATION} table, the timestamp of the inputs that its rows reflect. */
    public static final TableDefinition VIEW_PROGRESS = defineTable(
            2,
            "$view_progress",
            TableKind.SYSTEM,
            List.of(0),
            ColumnDefinition.of("table_id", SqlType.INT8),
            ColumnDefinition.of("timestamp", SqlType.INT8));

    private SystemTables() {}

    private static TableDefinition defineTable(
            int id, String name, TableKind kind, List<Integer> primaryKey, ColumnDefinition... columns) {
        return TableDefinition.create(id, name, kind, List.of(columns), primaryKey, name + "_pkey");
    }
}
