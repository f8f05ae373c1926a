package dev.tidemark.sql.catalog;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the change feed delivers. The id of a dropped table, which is never reused, remains until the next change of the catalog.
 *
 * @param fullIdentityTableIds the tables with REPLICA IDENTITY FULL
 * @param firstIdsByTableId for each table that a rewrite has created, the id that it had before any rewrite
 */
public record Publications(
        Map<String, Publication> byName, Set<Integer> fullIdentityTableIds, Map<Integer, Integer> firstIdsByTableId) {
    public static final Publications NONE = new Publications(Map.of(), Set.of(), Map.of());

    /** Returns these with {@code name} defined as {@code publication}, or removed if that is null. */
    public Publications withPublication(String name, @Nullable Publication publication) {
        Map<String, Publication> changed = new TreeMap<>(byName);
        changed.compute(name, (_, _) -> publication);
        return new Publications(changed, fullIdentityTableIds, firstIdsByTableId);
    }

    public Publications withFullIdentity(int tableId, boolean isFull) {
        Set<Integer> tableIds = isFull
                ? Sets.union(fullIdentityTableIds, Set.of(tableId))
                : Sets.difference(fullIdentityTableIds, Set.of(tableId));
        return new Publications(byName, Set.copyOf(tableIds), firstIdsByTableId);
    }

    /** Returns these after a rewrite has replaced the table {@code oldId} by the table {@code newId}. */
    public Publications withReplacedTable(int oldId, int newId) {
        Map<Integer, Integer> firstIds = new TreeMap<>(firstIdsByTableId);
        firstIds.put(newId, getFirstId(oldId));
        UnaryOperator<Set<Integer>> replacer = tableIds ->
                tableIds.stream().map(id -> id == oldId ? newId : id).collect(Collectors.toUnmodifiableSet());
        return new Publications(
                new TreeMap<>(Maps.transformValues(
                        byName, publication -> publication.withTableIds(replacer.apply(publication.tableIds())))),
                replacer.apply(fullIdentityTableIds),
                firstIds);
    }

    /** Returns these without the entries of the tables whose ids fail {@code isRetained}. */
    public Publications retainTables(Predicate<Integer> isRetained) {
        UnaryOperator<Set<Integer>> filter = tableIds -> Set.copyOf(Sets.filter(tableIds, isRetained::test));
        return new Publications(
                new TreeMap<>(Maps.transformValues(
                        byName, publication -> publication.withTableIds(filter.apply(publication.tableIds())))),
                filter.apply(fullIdentityTableIds),
                new TreeMap<>(Maps.filterKeys(firstIdsByTableId, isRetained::test)));
    }

    /** Returns a value that the table {@code tableId} shares with exactly the tables that it replaces, and that replace it. */
    public int getFirstId(int tableId) {
        return firstIdsByTableId.getOrDefault(tableId, tableId);
    }

    public boolean includesTable(TableDefinition table) {
        for (Publication publication : byName.values()) {
            if (publication.includesTable(table)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code table} is in a publication of only some operations. */
    public boolean omitsOperations(TableDefinition table) {
        for (Publication publication : byName.values()) {
            if (Publication.omitsOperations(publication.operations()) && publication.includesTable(table)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the operations on {@code table} that publications of only some operations have. */
    public Set<Publication.Operation> collectSelectedOperations(TableDefinition table) {
        Set<Publication.Operation> operations = EnumSet.noneOf(Publication.Operation.class);
        for (Publication publication : byName.values()) {
            if (Publication.omitsOperations(publication.operations()) && publication.includesTable(table)) {
                operations.addAll(publication.operations());
            }
        }
        return operations;
    }

    /** Returns the values of {@link #listKeyColumns} in {@code row} as a key, or its stored key if {@code table} has none. */
    public static Bytes encodeVisibleKey(TableDefinition table, Row row) {
        List<Integer> columns = listKeyColumns(table);
        return columns.isEmpty()
                ? table.encodePrimaryKey(row)
                : KeyCodec.encodeRow(Row.of(columns.stream().map(row::get).toArray()));
    }

    /** Returns the columns of the primary key that users know, or an empty list if {@code table} has none. */
    public static List<Integer> listKeyColumns(TableDefinition table) {
        if (!table.columns().get(table.primaryKey().getFirst()).hidden()) {
            return table.primaryKey();
        }
        return table.uniqueConstraints().stream()
                .filter(TableDefinition.UniqueConstraint::primary)
                .map(TableDefinition.UniqueConstraint::columns)
                .findFirst()
                .orElse(List.of());
    }
}
