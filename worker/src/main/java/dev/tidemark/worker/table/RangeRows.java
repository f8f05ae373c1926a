package dev.tidemark.worker.table;

import com.google.common.collect.Comparators;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.RetainedLayers;
import dev.tidemark.worker.store.RowRangeMatcher;
import dev.tidemark.worker.store.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a range deletion selects at one timestamp. It retains their layers, so that no later compaction can discard them.
 * One thread at a time uses it.
 */
public final class RangeRows implements AutoCloseable {
    /** A look-up through the index costs about as much as scanning this many rows. */
    private static final int SCANNED_ROWS_PER_LOOK_UP = 8;

    /** The sorted keys stay in memory, so more of them are found by a scan of the table. */
    private static final int MAX_SORTED_KEY_COUNT = 1 << 16;

    private static final int MAX_SORTED_KEY_BYTES = 8 << 20;

    private static final int KEY_OVERHEAD_BYTES = 24;

    private final PageSetups setups;
    private final RangeDeletion deletion;
    private final long timestamp;
    private final RetainedLayers rows;

    /** The table or the index in whose order the range has its bounds, if there is one at {@link #timestamp}. */
    private final @Nullable DeltaTarget source;

    private final @Nullable RetainedLayers sourceLayers;

    /** The primary keys that the index has in the range, or null if the table must be scanned instead. */
    private record SortedKeys(@Nullable List<byte[]> keys) {}

    /** Identifies those of the committed deletion at {@code timestamp}. */
    private record SetupKey(long timestamp) implements PageSetups.Key<SortedKeys> {
        @Override
        public Class<SortedKeys> getValueType() {
            return SortedKeys.class;
        }
    }

    /** Receives primary keys in ascending order. */
    public interface Visitor {
        /** Returns false to stop. {@code row} is null for a key that is not selected, which only lets the visitor bound its work. */
        boolean visitKey(byte[] primaryKey, byte @Nullable [] row);
    }

    /**
     * The table must be readable at {@code timestamp}.
     *
     * @throws CancellationException if it has been dropped
     */
    public RangeRows(StoredTable table, RangeDeletion deletion, long timestamp) {
        setups = table.getPageSetups();
        this.deletion = deletion;
        this.timestamp = timestamp;
        rows = table.retainLayers(table.getKeyspace());
        source = table.findRangeSource(deletion.range(), timestamp);
        sourceLayers = source == null ? null : source.getKeyspace().retainLayers();
    }

    /** Visits the keys from {@code firstKey} on, and returns the one for which {@code visitor} returns false, if any. */
    public byte @Nullable [] scanRows(byte[] firstKey, Visitor visitor) {
        Snapshot snapshot = rows.openSnapshot(timestamp);
        RowRangeMatcher matcher = new RowRangeMatcher(deletion);
        KeyBounds bounds = deletion.primaryKeys();
        Bytes start = Comparators.max(Bytes.wrap(firstKey), bounds.minKey());
        List<byte[]> sortedKeys = isSparse(snapshot) ? findSortedKeys() : null;
        if (sortedKeys != null) {
            // No key compares as equal, so the search ends at the first that is not below start.
            int startIndex = -1
                    - Collections.binarySearch(
                            sortedKeys,
                            start.getArray(),
                            (key, lower) -> Arrays.compareUnsigned(key, lower) < 0 ? -1 : 1);
            return sortedKeys.subList(startIndex, sortedKeys.size()).stream()
                    .filter(key -> !visitor.visitKey(
                            key, snapshot.get(key) instanceof byte[] row && matcher.matchesRow(row) ? row : null))
                    .findFirst()
                    .orElse(null);
        }

        Cursor entry = snapshot.openCursor();
        for (boolean found = entry.seek(start.getArray());
                found && entry.compareKey(bounds.maxKey().getArray()) <= 0;
                found = entry.next()) {
            rows.directory().checkOpen();
            byte[] key = entry.copyKey();
            if (!visitor.visitKey(
                    key, !entry.isTombstone() && matcher.matchesValue(entry) ? entry.copyValue() : null)) {
                return key;
            }
        }
        return null;
    }

    /** Counts the rows in the range. With an index and no filter, that includes any outside the bounds of the primary keys. */
    public long countRows() {
        long[] rowCount = {0};
        if (sourceLayers == null || !deletion.range().filters().isEmpty()) {
            scanRows(new byte[0], (_, row) -> {
                rowCount[0] += row == null ? 0 : 1;
                return true;
            });
        } else {
            scanSource(entry -> {
                rowCount[0] += entry.isTombstone() ? 0 : 1;
                return true;
            });
        }
        return rowCount[0];
    }

    @Override
    public void close() {
        rows.close();
        if (sourceLayers != null) {
            sourceLayers.close();
        }
    }

    private boolean isSparse(Snapshot snapshot) {
        KeyBounds bounds = deletion.primaryKeys();
        return source instanceof SecondaryIndex
                && sourceLayers != null
                && deletion.rowCount() <= MAX_SORTED_KEY_COUNT
                && snapshot.estimateKeyCount(
                                bounds.minKey().getArray(), bounds.maxKey().getArray())
                        > SCANNED_ROWS_PER_LOOK_UP * deletion.rowCount();
    }

    /** The rows that a committed deletion has removed are read page by page, so their keys are sorted only once. */
    private @Nullable List<byte[]> findSortedKeys() {
        if (timestamp != deletion.timestamp() - 1) {
            return sortKeys(deletion.primaryKeys());
        }
        SetupKey setupKey = new SetupKey(deletion.timestamp());
        if (setups.findValue(setupKey) instanceof SortedKeys known) {
            return known.keys();
        }
        List<byte[]> keys = sortKeys(deletion.primaryKeys());
        if (keys == null
                || !setups.tryRetainValue(
                        setupKey,
                        new SortedKeys(keys),
                        keys.stream()
                                .mapToInt(key -> KEY_OVERHEAD_BYTES + key.length)
                                .sum())) {
            setups.tryRetainValue(setupKey, new SortedKeys(null), 0);
        }
        return keys;
    }

    /** Returns the primary keys within {@code bounds} that the index has in the range, or null if they are too large to sort. */
    private @Nullable List<byte[]> sortKeys(KeyBounds bounds) {
        List<byte[]> keys = new ArrayList<>();
        long[] byteCount = {0};
        scanSource(entry -> {
            byte[] key = entry.isTombstone() ? null : entry.copyIndexedKey();
            if (key != null && bounds.contains(Bytes.wrap(key))) {
                keys.add(key);
                byteCount[0] += key.length;
            }
            return byteCount[0] <= MAX_SORTED_KEY_BYTES;
        });
        keys.sort(Arrays::compareUnsigned);
        return byteCount[0] <= MAX_SORTED_KEY_BYTES ? keys : null;
    }

    private void scanSource(Predicate<Cursor> visitor) {
        Snapshot snapshot = Objects.requireNonNull(sourceLayers).openSnapshot(timestamp);
        try (RangeScan scan = Objects.requireNonNull(source).getKeyspace().openScan(snapshot)) {
            Cursor entry =
                    scan.startRange(deletion.range().lower(), deletion.range().upper());
            while (entry != null && visitor.test(entry)) {
                rows.directory().checkOpen();
                entry = scan.next();
            }
        }
    }
}
