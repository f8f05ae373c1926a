package dev.tidemark.sql.ddl;

import com.google.common.collect.Maps;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The empty, unnamed tables that stand for the new tables of open transactions in the shared catalog. Workers therefore accept reads
 * and staged rows of such a table, and its commit only gives it a name.
 */
public final class DraftTables {
    private static final String NAME_PREFIX = "$draft_";

    /** The gateway of an older draft has stopped. Removing it can at worst fail its transaction. */
    private static final long MAX_AGE_MICROS = TimeUnit.DAYS.toMicros(1);

    private DraftTables() {}

    /** Returns the tables of {@code changed} that {@code original} lacks. Those of materialized views and of the change feed get no rows before the commit. */
    public static List<TableDefinition> listNewTables(Catalog original, Catalog changed) {
        return changed.tables().values().stream()
                .filter(table -> table.kind() != TableKind.ACCUMULATION
                        && table.kind() != TableKind.HISTORY_ONLY
                        && !original.tables().containsKey(table.id()))
                .toList();
    }

    /** Returns the successor of {@code shared} in which the ids below {@code nextId} are used, and {@code newTables} have drafts. */
    public static Catalog addDrafts(Catalog shared, List<TableDefinition> newTables, int nextId, long nowMicros) {
        Map<Integer, TableDefinition> tables = new TreeMap<>(shared.tables());
        tables.values()
                .removeIf(table -> isDraft(table)
                        && nowMicros - Long.parseLong(table.name().substring(NAME_PREFIX.length())) > MAX_AGE_MICROS);
        for (TableDefinition table : newTables) {
            tables.put(
                    table.id(),
                    TableDefinition.create(
                            table.id(),
                            NAME_PREFIX + nowMicros,
                            TableKind.SYSTEM,
                            table.columns(),
                            table.primaryKey(),
                            table.primaryKeyName()));
        }
        return shared.withDefinitions(nextId, tables, shared.views()).withNextVersion();
    }

    /** Returns {@code shared} with the table of the change feed if {@code changed} has it, so that a transaction that creates the first publication can write it. */
    public static Catalog addFeedTable(Catalog shared, Catalog changed) {
        if (!changed.tables().containsKey(SystemTables.STATEMENT_CHANGES.id())) {
            return shared;
        }
        Map<Integer, TableDefinition> tables = new TreeMap<>(shared.tables());
        tables.put(SystemTables.STATEMENT_CHANGES.id(), SystemTables.STATEMENT_CHANGES);
        return shared.withDefinitions(shared.nextId(), tables, shared.views());
    }

    /** Returns whether {@code shared} has a draft that can store the rows of {@code table}. */
    public static boolean hasDraft(Catalog shared, TableDefinition table) {
        return shared.tables().get(table.id()) instanceof TableDefinition draft
                && isDraft(draft)
                && draft.getColumnTypes().equals(table.getColumnTypes())
                && draft.primaryKey().equals(table.primaryKey());
    }

    /** Returns {@code shared}, with the same version, without the drafts whose ids {@code isRemoved} accepts. */
    public static Catalog removeDrafts(Catalog shared, IntPredicate isRemoved) {
        Map<Integer, TableDefinition> tables = new TreeMap<>(shared.tables());
        tables.values().removeIf(table -> isDraft(table) && isRemoved.test(table.id()));
        return shared.withDefinitions(shared.nextId(), tables, shared.views()).withRetiredNames(shared.retiredNames());
    }

    /** Returns whether two shared catalogs differ only in their drafts and their reserved ids. */
    public static boolean haveSameDefinitions(Catalog first, Catalog second) {
        return keepDefinitions(first).equals(keepDefinitions(second));
    }

    private static Catalog keepDefinitions(Catalog shared) {
        return shared.withDefinitions(0, removeDrafts(shared, _ -> true).tables(), shared.views())
                .withVersion(0);
    }

    /** Returns the successor of {@code shared} with its drafts, and with all other definitions from {@code changed}. */
    public static Catalog publishChanges(Catalog shared, Catalog changed) {
        Map<Integer, TableDefinition> tables = new TreeMap<>(Maps.filterValues(shared.tables(), DraftTables::isDraft));
        tables.putAll(changed.tables());
        return changed.withDefinitions(shared.nextId(), tables, changed.views()).withVersion(shared.version() + 1);
    }

    private static boolean isDraft(TableDefinition table) {
        return table.kind() == TableKind.SYSTEM && table.name().startsWith(NAME_PREFIX);
    }
}
