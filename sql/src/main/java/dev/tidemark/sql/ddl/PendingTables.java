package dev.tidemark.sql.ddl;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The empty tables that a first DDL step adds for the second one to fill. A statement that is interrupted between them leaves one for the next to reuse. */
final class PendingTables {
    static final String NEW_TABLE_PREFIX = "$new_";

    private PendingTables() {}

    /** Returns the pending table that equals {@code template} apart from its id, after adding it if there is none. */
    static TableDefinition findOrAdd(CatalogEditor catalog, TableDefinition template) {
        Set<Integer> usedIds = collectUsedIds(catalog);
        for (TableDefinition table : catalog.getTables().values()) {
            if (!usedIds.contains(table.id()) && table.equals(withId(template, table.id()))) {
                return table;
            }
        }
        TableDefinition table = withId(template, catalog.allocateId());
        catalog.putTable(table);
        return table;
    }

    /** Removes the tables that satisfy {@code isSelected} and are still pending. */
    private static void removeUnused(CatalogEditor catalog, Predicate<TableDefinition> isSelected) {
        Set<Integer> usedIds = collectUsedIds(catalog);
        catalog.getTables()
                .values()
                .removeIf(table ->
                        table.kind() != TableKind.BASE && isSelected.test(table) && !usedIds.contains(table.id()));
    }

    private static Set<Integer> collectUsedIds(CatalogEditor catalog) {
        return catalog.getTables().values().stream()
                .flatMap(table -> table.uniqueConstraints().stream())
                .map(TableDefinition.UniqueConstraint::keyTableId)
                .collect(Collectors.toSet());
    }

    static void removeUnusedKeyTables(CatalogEditor catalog, int tableId) {
        removeUnused(catalog, table -> table.name().startsWith(TableEditor.KEY_TABLE_PREFIX + tableId + "_"));
    }

    /** Returns a first step's result: {@code catalog} with only the table {@code pending} added. It always commits, so that the second step runs. */
    static DdlStep.Result addOnly(Catalog catalog, TableDefinition pending) {
        CatalogEditor editor = new CatalogEditor(catalog);
        int pendingId = findOrAdd(editor, pending).id();
        return new DdlStep.Result(editor.buildCatalog(), List.of(), List.of(), (latest, _) -> {
            CatalogEditor undoEditor = new CatalogEditor(latest);
            removeUnused(undoEditor, table -> table.id() == pendingId);
            return undoEditor.buildResult(List.of());
        });
    }

    /** Restarts the statement unless {@code catalog} already has the table {@code tableId}. */
    static void checkPresent(Catalog catalog, int tableId) {
        if (!catalog.tables().containsKey(tableId)) {
            throw new DdlStep.MissingPendingTableException();
        }
    }

    private static TableDefinition withId(TableDefinition template, int id) {
        return TableDefinition.create(
                id,
                template.name(),
                template.kind(),
                template.columns(),
                template.primaryKey(),
                template.primaryKeyName());
    }
}
