package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;

/** Completes 23505 errors. They arise in the table that stores a constraint's keys, which does not know the user's table. */
public final class UniqueViolations {
    private UniqueViolations() {}

    /** Returns {@code error} with the name of the constraint's table. No two unique constraints have the same name. */
    public static SqlError addTableName(SqlError error, Catalog catalog) {
        if (error.state() != SqlState.UNIQUE_VIOLATION) {
            return error;
        }
        return catalog.tables().values().stream()
                .filter(table -> table.kind() == TableKind.BASE && hasConstraint(table, error))
                .findFirst()
                .map(table -> error.withTableName(table.name()))
                .orElse(error);
    }

    private static boolean hasConstraint(TableDefinition table, SqlError error) {
        return table.primaryKeyName().equals(error.constraintName())
                || table.uniqueConstraints().stream()
                        .anyMatch(constraint -> constraint.name().equals(error.constraintName()));
    }
}
