package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlException;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.view.MaterializedViews;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Replaces the {@linkplain ViewDefinition#isOutdated outdated} views of a catalog by new plans of their texts. A materialized view
 * gets storage with new ids, which is built like that of a new view, so no stored row of it is read again.
 */
public final class ViewUpgrade {
    private final Catalog original;
    private final SystemCatalog systemCatalog;
    private final Map<Integer, ViewDefinition> views;
    private int nextId;

    private ViewUpgrade(Catalog original, SystemCatalog systemCatalog) {
        this.original = original;
        this.systemCatalog = systemCatalog;
        views = new TreeMap<>(original.views());
        nextId = original.nextId();
    }

    /** Returns the next version of {@code catalog}. A view that cannot be planned has a {@link ViewDefinition#planningError} in it. */
    public static Catalog upgradeViews(Catalog catalog, SystemCatalog systemCatalog) {
        ViewUpgrade upgrade = new ViewUpgrade(catalog, systemCatalog);
        new TreeSet<>(catalog.views().keySet()).forEach(upgrade::upgradeView);
        return MaterializedViews.reconcileStorage(upgrade.buildCatalog(), StatementContext.EMPTY);
    }

    private Catalog buildCatalog() {
        return new Catalog(
                original.version() + 1, nextId, original.tables(), views, original.users(), original.settings());
    }

    /** A replaced view may read one with a greater id, so those that it reads come first. */
    private void upgradeView(int id) {
        if (!(views.get(id) instanceof ViewDefinition stored) || !stored.isOutdated()) {
            return;
        }
        stored.dependencyIds().forEach(this::upgradeView);
        try {
            ViewReplanner.Candidate replanned = new ViewReplanner(stored, buildCatalog(), systemCatalog).replanView();
            ViewDefinition view = replanned.view();
            views.put(
                    id,
                    view.withIndexes(stored.indexes().stream()
                            .filter(index -> MaterializedViews.canStoreIndex(view, index))
                            .toList()));
            nextId = replanned.nextId();
        } catch (SqlException e) {
            e.throwIfAbort();
            views.put(id, stored.withPlanningError(e.getError().message()));
        } catch (RuntimeException | StackOverflowError e) {
            // One view must not keep all others from being read.
            views.put(id, stored.withPlanningError(e.toString()));
        }
    }
}
