package dev.tidemark.sql.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A named set of tables whose changes a replication slot can deliver.
 *
 * @param tableIds empty if {@code hasAllTables}
 */
public record Publication(int id, String name, boolean hasAllTables, Set<Integer> tableIds, Set<Operation> operations) {
    private static final int OPERATION_COUNT = Operation.values().length;

    /** A kind of change, in the order in which a transaction delivers them. TRUNCATE is published as the deletions of its rows. */
    public enum Operation {
        DELETE,
        UPDATE,
        INSERT;

        public static Operation classifyChange(@Nullable Object oldRow, @Nullable Object newRow) {
            return oldRow == null ? INSERT : newRow == null ? DELETE : UPDATE;
        }
    }

    /** Returns whether {@code operations} are only some of the operations. */
    public static boolean omitsOperations(Set<Operation> operations) {
        return operations.size() < OPERATION_COUNT;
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
