package dev.tidemark.sql.ddl;

import com.google.common.collect.Iterables;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.SchemaReferences;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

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
}
