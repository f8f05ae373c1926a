package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A constraint of a <em>child</em> table: unless one of its {@code columns} is NULL, the <em>parent</em> table has a row with the
 * same values in {@code parentColumns}, which are those of its primary key or of a unique constraint.
 *
 * @param validated false if rows that are older than the constraint may violate it
 */
public record ForeignKey(
        String name,
        List<Integer> columns,
        int parentTableId,
        List<Integer> parentColumns,
        ReferentialAction onDelete,
        ReferentialAction onUpdate,
        Deferral deferral,
        boolean validated) {

    /** What happens to the child rows of a parent key that is deleted or changed. */
    public enum ReferentialAction {
        /** The statement fails unless another parent row has the key when the constraint is checked. */
        NO_ACTION,
        /** The statement fails, even if the constraint is deferred. */
        RESTRICT,
        CASCADE,
        SET_NULL;

        public boolean changesChildren() {
            return this == CASCADE || this == SET_NULL;
        }

        @Override
        public String toString() {
            return name().replace('_', ' ');
        }
    }

    /** Whether the check may wait for the end of the transaction. */
    public enum Deferral {
        NOT_DEFERRABLE,
        INITIALLY_IMMEDIATE,
        INITIALLY_DEFERRED
    }

    public boolean isDeferrable() {
        return deferral != Deferral.NOT_DEFERRABLE;
    }

    public ForeignKey withName(String newName) {
        return new ForeignKey(newName, columns, parentTableId, parentColumns, onDelete, onUpdate, deferral, validated);
    }

    public ForeignKey withParentTableId(int tableId) {
        return new ForeignKey(name, columns, tableId, parentColumns, onDelete, onUpdate, deferral, validated);
    }

    public ForeignKey withValidation() {
        return new ForeignKey(name, columns, parentTableId, parentColumns, onDelete, onUpdate, deferral, true);
    }

    /** Returns whether {@code keyColumns} of the parent are the referenced ones, in any order. */
    public boolean references(List<Integer> keyColumns) {
        return keyColumns.size() == parentColumns.size() && keyColumns.containsAll(parentColumns);
    }

    /** Returns the unique constraint of {@code parent} on the referenced columns, or null if it has none. */
    public TableDefinition.@Nullable UniqueConstraint findUniqueConstraint(TableDefinition parent) {
        return parent.uniqueConstraints().stream()
                .filter(constraint -> references(constraint.columns()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the 23503 error for a row of {@code child} without a parent. */
    public SqlError createMissingParentError(TableDefinition child) {
        return SqlError.of(
                        SqlState.FOREIGN_KEY_VIOLATION,
                        "insert or update on table \"" + child.name() + "\" violates foreign key constraint \"" + name
                                + "\"")
                .withTableName(child.name())
                .withConstraintName(name);
    }
}
