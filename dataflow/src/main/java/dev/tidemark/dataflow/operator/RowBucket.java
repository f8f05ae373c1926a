package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a join input that have one key. Insertions only append; equal rows are merged once there is a retraction,
 * so loading never hashes a row.
 */
final class RowBucket {
    static final RowBucket EMPTY = new RowBucket();

    private final List<Update> entries = new ArrayList<>(1);
    private @Nullable Object2IntOpenHashMap<Row> positions;

    /** The rows that a join needs only the number of. */
    private long unlistedCount;

    private @Nullable SortedRows sortedRows;

    List<Update> getEntries() {
        return entries;
    }

    long getUnlistedCount() {
        return unlistedCount;
    }

    boolean isEmpty() {
        return entries.isEmpty() && unlistedCount == 0;
    }

    void addUnlisted(long diff) {
        unlistedCount += diff;
    }

    /** Returns the entries in the structure that {@code factory} creates on the first call, and keeps that current. */
    SortedRows getSortedRows(Supplier<SortedRows> factory) {
        if (sortedRows == null) {
            sortedRows = factory.get();
            entries.forEach(sortedRows::add);
        }
        return sortedRows;
    }

    void add(Update update) {
        if (sortedRows != null) {
            sortedRows.add(update);
        }
        addEntry(update);
    }

    private void addEntry(Update update) {
        if (positions == null && update.diff() < 0) {
            List<Update> appended = List.copyOf(entries);
            entries.clear();
            positions = new Object2IntOpenHashMap<>(appended.size() + 1);
            positions.defaultReturnValue(-1);
            appended.forEach(this::addEntry);
        }
        int position = positions == null ? -1 : positions.putIfAbsent(update.row(), entries.size());
        if (positions == null || position < 0) {
            entries.add(update);
            return;
        }
        long count = entries.get(position).diff() + update.diff();
        if (count != 0) {
            entries.set(position, new Update(update.row(), count));
            return;
        }
        positions.removeInt(update.row());
        Update last = entries.removeLast();
        if (position < entries.size()) {
            entries.set(position, last);
            positions.put(last.row(), position);
        }
    }
}
