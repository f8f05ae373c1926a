package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.ArrayList;
import java.util.List;

/** Resolves the tables of TRUNCATE. */
public final class Truncations {
    private Truncations() {}

    /**
     * Returns the tables {@code names}, and with {@code cascade} those that reference them directly or indirectly.
     *
     * @throws SqlException 0A000, as PostgreSQL does, if another table references one of the result
     */
    public static List<TableDefinition> listTables(Catalog catalog, List<QualifiedName> names, boolean cascade) {
        List<TableDefinition> tables = new ArrayList<>();
        for (QualifiedName name : names) {
            if (RelationNames.findView(catalog, name) != null) {
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table");
            }
            tables.add(RelationNames.getTable(catalog, name));
        }
        for (int index = 0; index < tables.size(); index++) {
            TableDefinition parent = tables.get(index);
            for (TableDefinition child : catalog.listChildTables(parent.id())) {
                if (tables.contains(child)) {
                    continue;
                }
                if (!cascade) {
                    throw SqlError.of(
                                    SqlState.FEATURE_NOT_SUPPORTED,
                                    "cannot truncate a table referenced in a foreign key constraint")
                            .withDetail("Table \"" + child.name() + "\" references \"" + parent.name() + "\".")
                            .withHint("Truncate table \"" + child.name()
                                    + "\" at the same time, or use TRUNCATE ... CASCADE.")
                            .toException();
                }
                tables.add(child);
            }
        }
        return tables;
    }
}
