package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Tells which versions the range deletions up to one timestamp have deleted. Not thread-safe. */
final class DeletionMask {
    private final List<RangeDeletion> deletions;
    private final @Nullable LongFunction<Snapshot> rowSnapshots;
    private final @Nullable RowRangeMatcher[] matchers;
    private final @Nullable Snapshot[] rowsBeforeDeletions;

    private DeletionMask(List<RangeDeletion> deletions, @Nullable LongFunction<Snapshot> rowSnapshots) {
        this.deletions = deletions;
        this.rowSnapshots = rowSnapshots;
        matchers = new RowRangeMatcher[deletions.size()];
        rowsBeforeDeletions = new Snapshot[deletions.size()];
    }

    /**
     * Returns the mask of a read at {@code timestamp}, or null if it is empty.
     *
     * @param rowSnapshots opens the rows of the table at a timestamp; needed only for an index with unfinished deletions
     */
    static @Nullable DeletionMask create(
            RangeDeletions deletions, long timestamp, @Nullable LongFunction<Snapshot> rowSnapshots) {
        List<RangeDeletion> effective = deletions.listEffective(timestamp);
        return effective.isEmpty() ? null : new DeletionMask(effective, rowSnapshots);
    }

    long getNewestTimestamp() {
        return deletions.getLast().timestamp();
    }

    /** Returns whether {@code version}, the newest of its key in {@code layer} at the mask's timestamp, has a value that is deleted. */
    boolean isDeleted(Layer layer, Cursor version) {
        if (version.isTombstone()) {
            return false;
        }
        for (int index = deletions.size() - 1; index >= 0; index--) {
            RangeDeletion deletion = deletions.get(index);
            if (version.timestamp >= deletion.timestamp() || !deletion.affectsLayer(layer)) {
                return false;
            }
            if (selectsVersion(index, version)) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@code visibleEntries} of {@code layer}, with tombstones in place of the deleted ones. */
    Cursor maskCursor(Layer layer, Cursor visibleEntries) {
        return deletions.getLast().affectsLayer(layer) ? new MaskedCursor(layer, visibleEntries) : visibleEntries;
    }

    private boolean selectsVersion(int index, Cursor version) {
        RangeDeletion deletion = deletions.get(index);
        return switch (deletion.test()) {
            case KEY ->
                version.compareKey(deletion.range().upper().getArray()) < 0
                        && version.compareKey(deletion.range().lower().getArray()) >= 0;
            case VALUE ->
                version.compareKey(deletion.primaryKeys().maxKey().getArray()) <= 0
                        && version.compareKey(deletion.primaryKeys().minKey().getArray()) >= 0
                        && getMatcher(index).matchesValue(version);
            case LOOK_UP -> {
                // The entry is older than the deletion, so it belongs to the row at that time, whatever has replaced
                // that since.
                byte[] primaryKey = version.copyIndexedKey();
                yield deletion.primaryKeys().contains(Bytes.wrap(primaryKey))
                        && getRowsBefore(index).get(primaryKey) instanceof byte[] row
                        && getMatcher(index).matchesRow(row);
            }
        };
    }

    private RowRangeMatcher getMatcher(int index) {
        RowRangeMatcher matcher = matchers[index];
        if (matcher == null) {
            matcher = new RowRangeMatcher(deletions.get(index));
            matchers[index] = matcher;
        }
        return matcher;
    }

    private Snapshot getRowsBefore(int index) {
        Snapshot rows = rowsBeforeDeletions[index];
        if (rows == null) {
            rows = Objects.requireNonNull(rowSnapshots)
                    .apply(deletions.get(index).timestamp() - 1);
            rowsBeforeDeletions[index] = rows;
        }
        return rows;
    }

    private final class MaskedCursor extends AdapterCursor {
        private final Layer layer;

        MaskedCursor(Layer layer, Cursor input) {
            super(input);
            this.layer = layer;
        }

        @Override
        boolean loadEntry() {
            setEntry(input);
            if (isDeleted(layer, input)) {
                setValue(null);
            }
            return true;
        }
    }
}
