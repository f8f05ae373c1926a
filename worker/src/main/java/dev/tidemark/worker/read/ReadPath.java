package dev.tidemark.worker.read;

import dev.tidemark.core.Row;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A way to find the selected rows of one partition.
 *
 * @param source the table itself, one of its indexes, or one of its accumulations
 * @param ranges disjoint and ascending
 * @param isPointLookUp whether each range starts with a whole primary key and holds no other
 * @param coversCondition whether all rows in {@code ranges} satisfy the key condition of the read
 * @param order the requested order, if the scan can stop early
 * @param isRefined whether the filter of the read has narrowed {@code ranges}
 */
record ReadPath(
        DeltaTarget source,
        List<KeyRange> ranges,
        boolean isPointLookUp,
        boolean coversCondition,
        @Nullable OrderMatch order,
        boolean isRefined) {
    /** The keys of more ranges often share blocks, which one scan for all of them decodes once. */
    private static final int MAX_SEPARATE_SCAN_COUNT = 64;

    ReadPath(
            DeltaTarget source,
            List<KeyRange> ranges,
            boolean isPointLookUp,
            boolean coversCondition,
            @Nullable OrderMatch order) {
        this(source, ranges, isPointLookUp, coversCondition, order, false);
    }

    /** Returns whether each range has a scan of its own, which omits the layers without its prefix. */
    boolean scansByPrefix() {
        return !ranges.isEmpty()
                && ranges.size() <= MAX_SEPARATE_SCAN_COUNT
                && (order == null || !(order.isDescending() || order.needsSkipScan()))
                && ranges.getFirst().findPrefix() != null;
    }

    /** Returns this path through the same table, index or accumulation of another partition. */
    ReadPath replaceSource(DeltaTarget newSource) {
        return new ReadPath(newSource, ranges, isPointLookUp, coversCondition, order, isRefined);
    }

    ReadPath withRanges(List<KeyRange> refinedRanges) {
        return new ReadPath(source, refinedRanges, isPointLookUp, coversCondition, order, true);
    }

    /** Returns the row of {@code entry}, which is no tombstone. {@code rows} are those of {@code table} at the same timestamp. */
    Row readRow(StoredTable table, Snapshot rows, Cursor entry) {
        return table.decodeRow(Objects.requireNonNull(
                source instanceof SecondaryIndex ? rows.get(SecondaryIndex.getPrimaryKey(entry)) : entry.copyValue()));
    }

    /** The same for the entry {@code key} with {@code value}. */
    Row readRow(StoredTable table, Snapshot rows, byte[] key, byte[] value) {
        return table.decodeRow(
                source instanceof SecondaryIndex
                        ? Objects.requireNonNull(rows.get(SecondaryIndex.getPrimaryKey(key, value)))
                        : value);
    }
}
