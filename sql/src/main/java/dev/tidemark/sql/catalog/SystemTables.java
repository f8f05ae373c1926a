package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import java.util.List;

/** The stored tables that the system defines. */
public final class SystemTables {
    /** Ids below this value are reserved. */
    public static final int FIRST_USER_ID = 16384;

    /** The column of an outcome table that holds the timestamp by which a row expires. */
    public static final int OUTCOME_TIMESTAMP_COLUMN = 2;

    /** The outcomes of permanent request ids, without result rows. Releases up to 0.2.0 wrote all outcomes here. */
    public static final TableDefinition PERMANENT_OUTCOMES = defineOutcomeTable(1, "$outcomes");

    /** The outcomes of timed request ids and of sessions, and the result rows of {@link #PERMANENT_OUTCOMES}. */
    public static final TableDefinition EXPIRING_OUTCOMES = defineOutcomeTable(3, "$expiring_outcomes");

    /** For each {@link TableKind#ACCUMULATION} table, the timestamp of the inputs that its rows reflect. */
    public static final TableDefinition VIEW_PROGRESS = defineTable(
            2,
            "$view_progress",
            TableKind.SYSTEM,
            List.of(0),
            ColumnDefinition.of("table_id", SqlType.INT8),
            ColumnDefinition.of("timestamp", SqlType.INT8));

    /** What the change feed delivers besides the net changes of transactions. The first publication adds it to the catalog. */
    public static final TableDefinition STATEMENT_CHANGES = defineTable(
            4,
            "$statement_changes",
            TableKind.HISTORY_ONLY,
            List.of(0),
            ColumnDefinition.of("index", SqlType.INT8),
            ColumnDefinition.of("follows_rewrite", SqlType.BOOLEAN),
            ColumnDefinition.of("table_id", SqlType.INT8),
            ColumnDefinition.of("old_row", SqlType.BYTEA),
            ColumnDefinition.of("new_row", SqlType.BYTEA));

    private SystemTables() {}

    /** Such a table has one row per fenced transaction, and per sequence of transactions that committed together. */
    private static TableDefinition defineOutcomeTable(int id, String name) {
        return defineTable(
                id,
                name,
                TableKind.OUTCOMES,
                List.of(0, 1),
                ColumnDefinition.of("name", SqlType.TEXT),
                ColumnDefinition.of("sequence", SqlType.INT8),
                ColumnDefinition.of("timestamp", SqlType.INT8),
                ColumnDefinition.of("results", SqlType.BYTEA));
    }

    private static TableDefinition defineTable(
            int id, String name, TableKind kind, List<Integer> primaryKey, ColumnDefinition... columns) {
        return TableDefinition.create(id, name, kind, List.of(columns), primaryKey, name + "_pkey");
    }
}
