package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlError;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.function.IntPredicate;

/** The detail of a violated unique constraint or foreign key quotes stored values. As in PostgreSQL, only their readers receive it. */
final class ViolatedKeys {
    /** No grant has this id, so only a user who reads every table passes. */
    private static final int UNKNOWN_TABLE_ID = -1;

    private ViolatedKeys() {}

    /** Returns {@code error}, without such a detail unless {@code mayReadTable} accepts the id of the table that the key is from. */
    static SqlError hideUnreadableKey(SqlError error, Catalog catalog, IntPredicate mayReadTable) {
        return switch (error.state()) {
            case UNIQUE_VIOLATION, FOREIGN_KEY_VIOLATION, RESTRICT_VIOLATION ->
                mayReadTable.test(findTableId(error, catalog)) ? error : error.withDetail(null);
            default -> error;
        };
    }

    /** The table that a foreign key's error names is always the child, but the key is the parent's unless a child row lacks its parent. */
    private static int findTableId(SqlError error, Catalog catalog) {
        for (TableDefinition table : catalog.tables().values()) {
            if (table.kind() == TableKind.BASE && table.name().equals(error.tableName())) {
                for (ForeignKey key : table.foreignKeys()) {
                    if (key.name().equals(error.constraintName())
                            && !error.message()
                                    .startsWith(key.createMissingParentError(table.name())
                                            .message())) {
                        return key.parentTableId();
                    }
                }
                return table.id();
            }
        }
        return UNKNOWN_TABLE_ID;
    }
}
