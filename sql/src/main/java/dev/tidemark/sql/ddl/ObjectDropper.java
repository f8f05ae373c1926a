package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.syntax.Definition;
import dev.tidemark.sql.syntax.QualifiedName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Drops tables, indexes and views. */
final class ObjectDropper {
    private final CatalogEditor catalog;
    private final Binder binder;

    ObjectDropper(CatalogEditor catalog, Binder binder) {
        this.catalog = catalog;
        this.binder = binder;
    }

    void dropObjects(Definition.Drop drop) {
        Map<Integer, TableDefinition> earlierTables = Map.copyOf(catalog.getTables());
        Map<Integer, String> namesById = new LinkedHashMap<>();
        for (QualifiedName name : drop.names()) {
            CatalogEditor.NamedRelation relation =
                    name.canResolveIn(QualifiedName.PUBLIC_SCHEMA) ? catalog.findRelation(name.name()) : null;
            boolean isIndex = drop.kind() == Definition.ObjectKind.INDEX;
            if (relation == null) {
                catalog.reportConflict(
                        drop.ifExists(),
                        isIndex ? SqlState.UNDEFINED_OBJECT : SqlState.UNDEFINED_TABLE,
                        drop.kind() + " \"" + name + "\" does not exist");
            } else if (relation.kind() != drop.kind()) {
                throw SqlError.of(
                                SqlState.WRONG_OBJECT_TYPE,
                                "\"" + name + "\" is not " + (isIndex ? "an " : "a ") + drop.kind())
                        .withHint("Use DROP " + relation.kind().toString().toUpperCase(Locale.ROOT) + " to remove it.")
                        .toException();
            } else if (isIndex) {
                dropIndex(relation.ownerId(), name.name());
            } else {
                namesById.put(relation.ownerId(), name.name());
            }
        }
        namesById.keySet().forEach(this::removeRelation);
        namesById.forEach((id, name) -> dropDependents(id, drop.kind() + " " + name, drop.cascade()));
        ForeignKeyEditor.reconcileKeys(catalog, earlierTables, drop.cascade());
        new SequenceEditor(catalog).reconcileSequences(drop.cascade());
    }

    private void dropIndex(int ownerId, String name) {
        if (catalog.getViews().get(ownerId) instanceof ViewDefinition view) {
            catalog.getViews()
                    .put(
                            ownerId,
                            view.withIndexes(view.indexes().stream()
                                    .filter(index -> !index.name().equals(name))
                                    .toList()));
            return;
        }
        TableEditor table = new TableEditor(
                catalog, binder, Objects.requireNonNull(catalog.getTables().get(ownerId)));
        if (table.getTable().hasKeyConstraint(name)) {
            throw SqlError.of(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop index " + name + " because constraint " + name + " on table "
                                    + table.getTable().name() + " requires it")
                    .withHint("Use ALTER TABLE ... DROP CONSTRAINT instead.")
                    .toException();
        }
        table.dropIndex(name);
    }

    private void dropDependents(int id, String description, boolean cascade) {
        dropDependents(catalog.findDependents(id), description, cascade);
    }

    void dropDependents(List<ViewDefinition> dependents, String description, boolean cascade) {
        if (!cascade && !dependents.isEmpty()) {
            throw createDependencyError(
                    description,
                    dependents.stream().map(ObjectDropper::describeView).toList());
        }
        dropViews(dependents);
    }

    static SqlException createDependencyError(String description, List<String> dependents) {
        return SqlError.of(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop " + description + " because other objects depend on it")
                .withDetail(dependents.stream()
                        .map(dependent -> dependent + " depends on " + description)
                        .collect(Collectors.joining("\n")))
                .withHint("Use DROP ... CASCADE to drop the dependent objects too.")
                .toException();
    }

    /** Drops {@code views} and the views that read them, as CASCADE does. */
    void dropViews(List<ViewDefinition> views) {
        Deque<ViewDefinition> dependents = new ArrayDeque<>(views);
        while (!dependents.isEmpty()) {
            ViewDefinition view = dependents.remove();
            if (catalog.getViews().containsKey(view.id())) {
                catalog.addNotice(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + describeView(view));
                removeRelation(view.id());
                dependents.addAll(catalog.findDependents(view.id()));
            }
        }
    }

    private void removeRelation(int id) {
        catalog.getViews().remove(id);
        catalog.getTables().remove(id);
        PendingTables.removeUnusedKeyTables(catalog, id);
    }

    private static String describeView(ViewDefinition view) {
        return CatalogEditor.getKind(view) + " " + view.name();
    }
}
