package dev.tidemark.sql.catalog;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the change feed delivers. The sets may hold ids of dropped tables, which are never reused.
 *
 * @param fullIdentityTableIds the tables with REPLICA IDENTITY FULL
 */
public record Publications(Map<String, Publication> byName, Set<Integer> fullIdentityTableIds) {
    public static final Publications NONE = new Publications(Map.of(), Set.of());

    /** Returns these with {@code name} defined as {@code publication}, or removed if that is null. */
    public Publications withPublication(String name, @Nullable Publication publication) {
        Map<String, Publication> changed = new TreeMap<>(byName);
        changed.compute(name, (_, _) -> publication);
        return new Publications(changed, fullIdentityTableIds);
    }

    public Publications withFullIdentity(int tableId, boolean isFull) {
        Set<Integer> tableIds = isFull
                ? Sets.union(fullIdentityTableIds, Set.of(tableId))
                : Sets.difference(fullIdentityTableIds, Set.of(tableId));
        return new Publications(byName, Set.copyOf(tableIds));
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
