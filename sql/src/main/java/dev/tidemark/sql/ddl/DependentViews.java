package dev.tidemark.sql.ddl;

import com.google.common.collect.Iterables;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.Binder;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Refuses the changes of {@code table} that would invalidate the stored plan of a view. */
record DependentViews(CatalogEditor catalog, TableDefinition table) {
    void checkNoViewReads(int position, SqlState state) {
        if (Iterables.getFirst(findReaders(position), null) instanceof ViewDefinition view) {
            throw SqlError.of(
                            state,
                            "view \"" + view.name() + "\" reads column \""
                                    + table.columns().get(position).name() + "\"")
                    .withHint("Drop the view first.")
                    .toException();
        }
    }

    void checkNoViewHas(Function<SchemaReferences, Set<Integer>> getIds, String description) {
        for (ViewDefinition view : catalog.findDependents(table.id())) {
            if (view.schemaReferences() != null
                    && getIds.apply(view.schemaReferences()).contains(table.id())) {
                throw SqlException.createUnsupported(description + " view \"" + view.name() + "\" reads")
                        .getError()
                        .withHint("Drop the view first, and create it again afterwards.")
                        .toException();
            }
        }
    }

    List<ViewDefinition> findReaders(int position) {
        return ColumnChanges.findReaders(catalog.buildCatalog(), table.id(), position);
    }

    /** Drops the views whose grouping relies on the primary key {@code name}, which takes {@code cascade}. */
    void dropUsersOfPrimaryKey(Binder binder, String name, boolean cascade) {
        List<ViewDefinition> dependents = catalog.findDependents(table.id()).stream()
                .filter(view -> view.schemaReferences() != null
                        && view.schemaReferences().usesPrimaryKey(table.id()))
                .toList();
        new ObjectDropper(catalog, binder).dropDependents(dependents, "constraint " + name, cascade);
    }

    /** Returns the views that read the table directly or through others, each after those that it reads. */
    List<ViewDefinition> listAllReaders() {
        Map<Integer, ViewDefinition> readers = new LinkedHashMap<>();
        collectReaders(table.id(), readers);
        return List.copyOf(readers.values()).reversed();
    }

    private void collectReaders(int relationId, Map<Integer, ViewDefinition> readers) {
        for (ViewDefinition view : catalog.findDependents(relationId)) {
            if (!readers.containsKey(view.id())) {
                collectReaders(view.id(), readers);
                readers.put(view.id(), view);
            }
        }
    }

    /** Returns one of {@link #listAllReaders} that an earlier release has stored without what planning it again takes, or null. */
    @Nullable
    ViewDefinition findUnplannableReader() {
        return listAllReaders().stream()
                .filter(view -> view.creation() == null || view.planningError() != null)
                .findFirst()
                .orElse(null);
    }
}
