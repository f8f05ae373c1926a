package dev.tidemark.sql.catalog;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A constraint of a <em>child</em> table: unless one of its {@code columns} is NULL, the <em>parent</em> table has a row with the
 * same values in {@code parentColumns}, which are those of its primary key or of a unique constraint.
 *
 * @param validated false if rows that are older than the constraint may violate it
 * @param excludesPrimaryKey whether the parent had no primary key on {@code parentColumns} when this constraint was added, so that it
 *     does not depend on a later one
 * @param unvalidatedId unless {@code validated}, an id that tells it from an equal constraint that is added after it was dropped. It is 0
 *     for one from before {@link ClusterVersion#V0_6}.
 */
public record ForeignKey(
        String name,
        List<Integer> columns,
        int parentTableId,
        List<Integer> parentColumns,
        ReferentialAction onDelete,
        ReferentialAction onUpdate,
        Deferral deferral,
        boolean validated,
        @Since(ClusterVersion.V0_6) boolean excludesPrimaryKey,
        @Since(ClusterVersion.V0_6) int unvalidatedId) {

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
        return new ForeignKey(
                newName,
                columns,
                parentTableId,
                parentColumns,
                onDelete,
                onUpdate,
                deferral,
                validated,
                excludesPrimaryKey,
                unvalidatedId);
    }

    public ForeignKey withParentTableId(int tableId) {
        return new ForeignKey(
                name,
                columns,
                tableId,
                parentColumns,
                onDelete,
                onUpdate,
                deferral,
                validated,
                excludesPrimaryKey,
                unvalidatedId);
    }

    public ForeignKey withValidation() {
        return new ForeignKey(
                name, columns, parentTableId, parentColumns, onDelete, onUpdate, deferral, true, excludesPrimaryKey, 0);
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

    /** Returns the unique constraint in which a check finds the keys of {@code parent}, or null if it uses the primary key. */
    public TableDefinition.@Nullable UniqueConstraint findLookupConstraint(TableDefinition parent) {
        return references(parent.primaryKey()) ? null : findUniqueConstraint(parent);
    }

    /** Returns the name of the primary key of {@code parent} if that is on the referenced columns, and otherwise null. */
    public @Nullable String findPrimaryKeyName(TableDefinition parent) {
        return references(parent.primaryKey())
                ? parent.primaryKeyName()
                : parent.uniqueConstraints().stream()
                        .filter(constraint -> constraint.primary() && references(constraint.columns()))
                        .map(TableDefinition.UniqueConstraint::name)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the name of the key of {@code parent} with which this constraint is dropped, or null if no key is on the referenced columns. */
    public @Nullable String findReferencedKeyName(TableDefinition parent) {
        String primaryKeyName = findPrimaryKeyName(parent);
        return (primaryKeyName == null || excludesPrimaryKey)
                        && findUniqueConstraint(parent) instanceof TableDefinition.UniqueConstraint oldest
                ? oldest.name()
                : primaryKeyName;
    }

    /** Returns this constraint, which is being added, without a dependency on a primary key that {@code parent} gets later. */
    public ForeignKey withCurrentKeyOf(TableDefinition parent) {
        return new ForeignKey(
                name,
                columns,
                parentTableId,
                parentColumns,
                onDelete,
                onUpdate,
                deferral,
                validated,
                findPrimaryKeyName(parent) == null,
                unvalidatedId);
    }

    /** Returns the 23503 error for a row of the table {@code childName} without a parent. */
    public SqlError createMissingParentError(String childName) {
        return SqlError.of(
                        SqlState.FOREIGN_KEY_VIOLATION,
                        "insert or update on table \"" + childName + "\" violates foreign key constraint \"" + name
                                + "\"")
                .withTableName(childName)
                .withConstraintName(name);
    }
}
