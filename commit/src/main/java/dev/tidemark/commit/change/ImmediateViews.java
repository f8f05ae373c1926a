package dev.tidemark.commit.change;

import com.google.common.collect.MapMaker;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ImmediateShape;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;

/** The immediate views of one catalog, by input table. Any thread may use it. */
public final class ImmediateViews {
    private static final ConcurrentMap<Catalog, ImmediateViews> CACHE =
            new MapMaker().weakKeys().makeMap();

    private final Int2ObjectOpenHashMap<List<ImmediateView>> viewsByInput = new Int2ObjectOpenHashMap<>();
    private final Set<Integer> copyTableIds = new HashSet<>();

    private ImmediateViews(Catalog catalog) {
        catalog.views()
                .values()
                .forEach(view -> view.listFragments().forEach(fragment -> addFragment(fragment, catalog)));
    }

    public static ImmediateViews of(Catalog catalog) {
        return CACHE.computeIfAbsent(catalog, ImmediateViews::new);
    }

    public boolean isEmpty() {
        return copyTableIds.isEmpty();
    }

    public boolean hasInput(int tableId) {
        return viewsByInput.containsKey(tableId);
    }

    public boolean hasJoinInput(int tableId) {
        return listViews(tableId).stream().anyMatch(ImmediateView::isJoin);
    }

    /** Returns the tables that a write to the table {@code inputTableId} must maintain. */
    public List<Integer> listCopyTableIds(int inputTableId) {
        return listViews(inputTableId).stream()
                .map(view -> view.getTable().id())
                .sorted()
                .toList();
    }

    List<Integer> listReadColumns(int inputTableId) {
        return listViews(inputTableId).stream()
                .flatMapToInt(view -> view.streamReadColumns(inputTableId))
                .distinct()
                .boxed()
                .toList();
    }

    boolean isCopyTable(int tableId) {
        return copyTableIds.contains(tableId);
    }

    List<ImmediateView> listViews(int inputTableId) {
        return viewsByInput.getOrDefault(inputTableId, List.of());
    }

    private void addFragment(ViewFragment fragment, Catalog catalog) {
        ImmediateShape shape = fragment.findImmediateShape();
        if (shape == null) {
            return;
        }
        for (TableDefinition.Index copy : fragment.table().indexes()) {
            ImmediateView view = new ImmediateView(
                    catalog.getTable(copy.id()),
                    shape,
                    fragment.createAccumulation(copy, shape.filter(), shape.outputs()));
            copyTableIds.add(copy.id());
            for (int tableId : shape.listTableIds()) {
                viewsByInput.computeIfAbsent(tableId, _ -> new ArrayList<>()).add(view);
            }
        }
    }
}
