package dev.tidemark.dataflow;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.dataflow.operator.FragmentChanges;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.dataflow.source.ViewProgress;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.view.MaterializedViews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Defines materialized views over a {@link FakeDatabase}, and stands in for their maintainer. */
public final class ViewFixture {
    private final FakeDatabase database;

    public ViewFixture(FakeDatabase database) {
        this.database = database;
    }

    /** Returns the id of a new materialized view of {@code definition}. */
    int createView(Plan definition) {
        return createView(definition, false);
    }

    public int createView(Plan definition, boolean resultTable) {
        Catalog catalog = database.getCatalog();
        int id = catalog.nextId();
        putView(new ViewDefinition(
                id, "v" + id, true, List.of(), "", Optimizer.replan(definition, catalog), Set.of(), resultTable));
        return id;
    }

    void createIndex(int viewId, List<Integer> columns) {
        putView(getView(viewId).withIndexes(List.of(new TableDefinition.Index(0, "index", columns))));
    }

    void dropView(int viewId) {
        changeViews(views -> views.remove(viewId));
    }

    public ViewDefinition getView(int viewId) {
        return database.getCatalog().views().get(viewId);
    }

    /** Commits one transaction that brings the copies that {@code selector} accepts to the current timestamp. */
    public void maintainCopies(BooleanSupplier selector, boolean rebuild) {
        Catalog catalog = database.getCatalog();
        long timestamp = database.getTimestamp();
        database.beginTransaction();
        for (ViewDefinition view : new TreeMap<>(catalog.views()).values()) {
            for (ViewFragment fragment : view.listFragments()) {
                for (TableDefinition.Index copy : fragment.table().indexes()) {
                    if (!fragment.local() && selector.getAsBoolean()) {
                        FragmentChanges changes = new FragmentChanges(fragment, copy, catalog);
                        long progress = ViewProgress.readProgress(database, copy.id(), timestamp)
                                .orElse(-1);
                        UpdateCursor rows = progress < 0 || rebuild
                                ? changes.computeRebuild(database, timestamp)
                                : computeInShares(changes, progress, timestamp);
                        rows.drain(update -> database.addRow(copy.id(), update.row()));
                        database.upsertRow(SystemTables.VIEW_PROGRESS.id(), Row.of((long) copy.id(), timestamp));
                    }
                }
            }
        }
    }

    /** Divides the changes by row between two computations, as the threads of a maintainer do by partition. */
    private UpdateCursor computeInShares(FragmentChanges changes, long progress, long timestamp) {
        Set<Integer> dividedIds = changes.getDivisibleTableIds();
        if (dividedIds.isEmpty() || timestamp % 2 == 0) {
            return changes.computeChanges(database, progress, timestamp);
        }
        List<Update> rows = new ArrayList<>();
        for (int share : List.of(0, 1)) {
            database.setChangeFilter(
                    (tableId, row) -> (dividedIds.contains(tableId) ? row.hashCode() & 1 : 0) == share);
            changes.computeChanges(database, progress, timestamp).drain(rows::add);
        }
        database.setChangeFilter((_, _) -> true);
        return UpdateCursor.of(rows);
    }

    private void putView(ViewDefinition view) {
        changeViews(views -> views.put(view.id(), view));
    }

    private void changeViews(Consumer<Map<Integer, ViewDefinition>> change) {
        Catalog catalog = database.getCatalog();
        Map<Integer, ViewDefinition> views = new HashMap<>(catalog.views());
        change.accept(views);
        Map<Integer, TableDefinition> tables = new HashMap<>(catalog.tables());
        tables.putAll(Catalog.INITIAL.tables());
        Catalog changed = new Catalog(catalog.version() + 1, catalog.nextId() + 1, tables, views, Map.of(), Map.of())
                .withClusterVersion(catalog.clusterVersion());
        Codec<Catalog> codec = Codec.of(Catalog.class);
        database.setCatalog(
                codec.decode(codec.encode(MaterializedViews.reconcileStorage(changed, StatementContext.EMPTY))));
    }
}
