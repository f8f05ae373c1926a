package dev.tidemark.sql.catalog;

import java.util.Set;

/**
 * A named set of tables whose changes a replication slot can deliver.
 *
 * @param tableIds empty if {@code hasAllTables}
 */
public record Publication(int id, String name, boolean hasAllTables, Set<Integer> tableIds, Set<Operation> operations) {
    /** A kind of change, in the order in which a transaction delivers them. TRUNCATE is published as the deletions of its rows. */
    public enum Operation {
        DELETE,
        UPDATE,
        INSERT
    }

    public boolean includesTable(TableDefinition table) {
        return table.kind() == TableKind.BASE && (hasAllTables || tableIds.contains(table.id()));
    }

    public Publication withTableIds(Set<Integer> newTableIds) {
        return new Publication(id, name, hasAllTables, Set.copyOf(newTableIds), operations);
    }

    public Publication withOperations(Set<Operation> newOperations) {
        return new Publication(id, name, hasAllTables, tableIds, newOperations);
    }
}
