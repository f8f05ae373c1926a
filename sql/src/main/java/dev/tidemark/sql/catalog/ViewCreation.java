package dev.tidemark.sql.catalog;

import dev.tidemark.core.Row;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the text of a view meant when it was created. With it, a later release can plan the text again after any renames.
 *
 * @param startMicros the value of {@code now()}
 * @param settings those settings of the session, such as the time zone, that the plan has as constants
 * @param namesByRelationId of each table and view that the text names
 */
public record ViewCreation(long startMicros, Map<String, String> settings, Map<Integer, Names> namesByRelationId) {
    /** The name of a relation and, for a table, those of all its columns by position. A hidden column has the empty name. */
    public record Names(String relationName, List<String> columnNames) {}

    public static ViewCreation capture(Catalog catalog, Set<Integer> relationIds, StatementContext context) {
        Map<Integer, Names> names = new TreeMap<>();
        relationIds.forEach(id -> names.put(id, listNames(catalog, id)));
        return new ViewCreation(context.getTransactionStartMicros(), context.settings(), names);
    }

    private static Names listNames(Catalog catalog, int relationId) {
        if (catalog.views().get(relationId) instanceof ViewDefinition view) {
            return new Names(view.name(), List.of());
        }
        TableDefinition table = catalog.getTable(relationId);
        return new Names(
                table.name(),
                table.columns().stream()
                        .map(column -> column.hidden() ? "" : column.name())
                        .toList());
    }

    /** Returns this for {@code catalog}, in which relations have been replaced as {@code newIds} says. A table may have lost its trailing row id. */
    public ViewCreation replaceIds(Map<Integer, Integer> newIds, Catalog catalog) {
        Map<Integer, Names> replaced = new TreeMap<>();
        namesByRelationId.forEach((oldId, names) -> {
            int id = newIds.getOrDefault(oldId, oldId);
            int width = listNames(catalog, id).columnNames().size();
            replaced.put(
                    id,
                    new Names(
                            names.relationName(),
                            names.columnNames().stream().limit(width).toList()));
        });
        return new ViewCreation(startMicros, settings, replaced);
    }

    public StatementContext toContext() {
        return new StatementContext(Row.EMPTY, startMicros, 0, settings);
    }
}
