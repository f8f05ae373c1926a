package dev.tidemark.sql.ddl;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The empty tables that a first DDL step adds for the second one to fill. A statement that is interrupted between them leaves one for the next to reuse. */
public final class PendingTables {
    static final String NEW_TABLE_PREFIX = "$new_";

    private static final String KEY_TABLE_PREFIX = "$keys_";
    private static final String REPLACEMENT_PREFIX = "$rewrite_";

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

    /** Removes the key tables and the pending replacements of the table {@code tableId}, which is gone. */
    static void removeUnusedKeyTables(CatalogEditor catalog, int tableId) {
        removeUnused(catalog, table -> table.name().startsWith(KEY_TABLE_PREFIX + tableId + "_"));
        removeReplacements(catalog, tableId, _ -> true);
    }

    static String getReplacementName(int tableId) {
        return REPLACEMENT_PREFIX + tableId;
    }

    /** Returns the id of the table that {@code table} is the pending replacement of, or null if it is none. */
    public static @Nullable Integer findReplacedId(TableDefinition table) {
        return table.kind() == TableKind.SYSTEM && table.name().startsWith(REPLACEMENT_PREFIX)
                ? Integer.valueOf(table.name().substring(REPLACEMENT_PREFIX.length()))
                : null;
    }

    /** Removes the pending replacements of the table {@code tableId} whose ids satisfy {@code isSelected}. */
    static void removeReplacements(CatalogEditor catalog, int tableId, IntPredicate isSelected) {
        for (TableDefinition table : List.copyOf(catalog.getTables().values())) {
            if (table.name().equals(getReplacementName(tableId)) && isSelected.test(table.id())) {
                catalog.getTables().remove(table.id());
                removeUnusedKeyTables(catalog, table.id());
            }
        }
    }

    /** Returns the key table of {@code constraint}, which belongs to {@code table}. Errors show the names of its columns. */
    static TableDefinition createKeyTable(TableDefinition table, TableDefinition.UniqueConstraint constraint) {
        List<Expression> keys = constraint.isComputed()
                ? constraint.keys()
                : constraint.listKeyValues(LinearPlan.createColumns(table.getColumnTypes()));
        return TableDefinition.create(
                constraint.keyTableId(),
                KEY_TABLE_PREFIX + table.id() + "_" + constraint.name(),
                TableKind.UNIQUE_KEYS,
                keys.stream()
                        .map(key -> ColumnDefinition.of(
                                ExpressionPrinter.printIndexKey(
                                        key,
                                        position ->
                                                table.columns().get(position).name()),
                                key.type()))
                        .toList(),
                IntStream.range(0, keys.size()).boxed().toList(),
                constraint.name());
    }

    /** Returns a first step's result: {@code catalog} with only the table {@code pending} added.  */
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
