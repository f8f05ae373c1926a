package dev.tidemark.sql.catalog;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the names whose meaning DDL has ended: by a drop, a rename or the replacement of a view. A read at a past timestamp
 * is planned with the current catalog, so it is refused if one of its names meant something else at that timestamp.
 */
public final class RetiredNames {
    private static final int NO_TABLE = 0;

    private RetiredNames() {}

    /** The name of a column of the table {@code tableId}, or of a relation if that is 0. */
    public record Name(int tableId, String name) {}

    /** Returns {@code changed}, which follows {@code previous} at {@code timestamp}, with the names retired after {@code since}. */
    public static Catalog recordChange(Catalog previous, Catalog changed, long timestamp, long since) {
        Map<Name, Long> retired = new LinkedHashMap<>(previous.retiredNames());
        retired.values().removeIf(retiredTimestamp -> retiredTimestamp <= since);
        for (TableDefinition table : previous.tables().values()) {
            if (table.kind() == TableKind.BASE) {
                listRetiredNames(table, changed.tables().get(table.id())).forEach(name -> retired.put(name, timestamp));
            }
        }
        for (ViewDefinition view : previous.views().values()) {
            ViewDefinition current = changed.views().get(view.id());
            if (current == null
                    || !current.name().equals(view.name())
                    || (!view.materialized() && !current.plan().equals(view.plan()))) {
                retired.put(new Name(NO_TABLE, view.name()), timestamp);
            }
        }
        return changed.withRetiredNames(retired);
    }

    private static List<Name> listRetiredNames(TableDefinition table, @Nullable TableDefinition current) {
        List<Name> names = new ArrayList<>();
        if (current == null || !current.name().equals(table.name())) {
            names.add(new Name(NO_TABLE, table.name()));
        }
        for (int position = 0; current != null && position < table.columns().size(); position++) {
            String name = table.columns().get(position).name();
            if (!name.equals(current.columns().get(position).name())) {
                names.add(new Name(table.id(), name));
            }
        }
        return names;
    }

    /** Throws {@code errorState} if a relation or column in {@code namedColumns}, which holds positions by relation id, had another meaning at {@code timestamp}. */
    public static void checkUnchangedSince(
            Catalog catalog, Map<Integer, Set<Integer>> namedColumns, long timestamp, SqlState errorState) {
        namedColumns.forEach((id, positions) -> {
            if (catalog.views().get(id) instanceof ViewDefinition view) {
                checkName(catalog, new Name(NO_TABLE, view.name()), timestamp, errorState);
                return;
            }
            TableDefinition table = catalog.getTable(id);
            checkName(catalog, new Name(NO_TABLE, table.name()), timestamp, errorState);
            positions.forEach(position -> checkName(
                    catalog, new Name(id, table.columns().get(position).name()), timestamp, errorState));
        });
    }

    private static void checkName(Catalog catalog, Name name, long timestamp, SqlState errorState) {
        long retiredTimestamp = catalog.retiredNames().getOrDefault(name, Long.MIN_VALUE);
        if (timestamp < retiredTimestamp) {
            throw new SqlException(
                    errorState,
                    "cannot read at timestamp %d: the %s name \"%s\" had another definition until timestamp %d"
                            .formatted(
                                    timestamp,
                                    name.tableId() == NO_TABLE ? "relation" : "column",
                                    name.name(),
                                    retiredTimestamp));
        }
    }
}
