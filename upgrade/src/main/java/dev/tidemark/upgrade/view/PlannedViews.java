package dev.tidemark.upgrade.view;

import dev.tidemark.sql.catalog.ViewDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The views that {@link ViewUpgrade} has planned, which it reuses for later catalogs of the same cluster. One thread uses it. */
public final class PlannedViews {
    private final int firstId;
    private final Map<Integer, Entry> entriesByViewId = new HashMap<>();
    private int nextId;

    /** {@code inputs} are the definitions from which {@code view} was planned. It {@code isChanged} if it may have other rows. */
    record Entry(List<Object> inputs, ViewDefinition view, boolean isChanged) {}

    /** Their storage gets the ids from {@code firstId} on, which a catalog must not have used. */
    public PlannedViews(int firstId) {
        this.firstId = firstId;
        nextId = firstId;
    }

    public int getFirstId() {
        return firstId;
    }

    int getNextId() {
        return nextId;
    }

    @Nullable
    Entry findEntry(int viewId, List<Object> inputs) {
        return entriesByViewId.get(viewId) instanceof Entry entry
                        && entry.inputs().equals(inputs)
                ? entry
                : null;
    }

    void putEntry(Entry entry, int newNextId) {
        entriesByViewId.put(entry.view().id(), entry);
        nextId = newNextId;
    }
}
