package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The tables in which the parts of one statement read the RETURNING rows of its writes in WITH. They have negative ids, and are not stored. */
public final class ReturnedTables {
    private ReturnedTables() {}

    /** Returns the table of {@code part}, which must have one. A last column numbers its rows. */
    public static TableDefinition defineTable(StatementPlan.Part part, Catalog catalog) {
        List<ColumnDefinition> columns = new ArrayList<>();
        part.returnedTypes().forEach(type -> columns.add(ColumnDefinition.of("column" + (columns.size() + 1), type)));
        columns.add(ColumnDefinition.createHidden("$number", SqlType.INT8).withNotNull(true));
        return TableDefinition.create(
                part.returnedTableId(),
                "returned_" + catalog.getTable(part.tableId()).name(),
                TableKind.SYSTEM,
                columns,
                List.of(columns.size() - 1),
                "");
    }

    /** Returns {@code catalog} with the tables of the parts of {@code plan}. */
    public static Catalog extendCatalog(Catalog catalog, StatementPlan plan) {
        if (!(plan instanceof StatementPlan.Write write) || write.parts().isEmpty()) {
            return catalog;
        }
        Map<Integer, TableDefinition> tables = new HashMap<>(catalog.tables());
        write.parts().stream()
                .filter(StatementPlan.Part::isScanned)
                .forEach(part -> tables.put(part.returnedTableId(), defineTable(part, catalog)));
        return catalog.withDefinitions(catalog.nextId(), tables, catalog.views());
    }
}
