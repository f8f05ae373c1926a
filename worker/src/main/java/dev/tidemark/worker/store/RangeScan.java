package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Scans ascending key ranges, and learns to skip tombstones. Not thread-safe.
 *
 * <p>A table that is used as a queue, or whose oldest rows expire, is scanned again and again from a point that precedes
 * millions of tombstones, which must be kept until {@code since} passes them. A range that starts with many tombstones is
 * reported as a {@link DeletedRange}. Within it, later scans read only the layers that were written afterwards,
 * from the first key that was inserted afterwards. The fact
 * concerns a fixed timestamp, so writes never have to invalidate it.
 */
public final class RangeScan implements AutoCloseable {

    private final Snapshot snapshot;
    private final @Nullable DeletedRanges ranges;
    private final Cursor allLayers;
    private Cursor cursor;
    private @Nullable DeletedRange knownRange;
    private boolean hasEntry;
    private boolean hasSought;
    /** While {@link #cursor} omits the layers that {@link #knownRange} covers, the key at which that range ends. */
    private byte @Nullable [] resumeKey;

    private Bytes lowerKey = Bytes.EMPTY;
    private byte[] upperKey = Cursor.NO_BYTES;
    /** The number of entries of the current range if all of them were tombstones, and otherwise negative. */
    private long leadingTombstoneCount;

    RangeScan(Snapshot snapshot, @Nullable DeletedRanges ranges) {
        this.snapshot = snapshot;
        this.ranges = ranges;
        this.allLayers = snapshot.openCursor();
        this.cursor = allLayers;
    }

    /**
     * Starts the range from {@code lower}, inclusive, to {@code upper}, exclusive, which follows all earlier ranges.
     *
     * @return a cursor at its first entry, which may be a tombstone, or null if it is empty
     */
    public @Nullable Cursor startRange(Bytes lower, Bytes upper) {
        finishLeadingTombstones();
        leadingTombstoneCount = 0;
        lowerKey = lower;
        upperKey = upper.getArray();
        // Among many look-ups, the entry that ended the previous range often shows that this one is empty.
        boolean isPositioned =
                hasSought && resumeKey == null && (!hasEntry || cursor.compareKey(lower.getArray()) >= 0);
        if (!isPositioned) {
            resumeKey = null;
            cursor = allLayers;
            byte[] startKey = lower.getArray();
            knownRange = ranges == null ? null : ranges.findRange(lower, snapshot.getTimestamp());
            if (knownRange != null) {
                resumeKey = knownRange.upperKey().getArray();
                cursor = snapshot.openCursorAfter(knownRange.timestamp());
                startKey = snapshot.findFirstInsertion(knownRange.timestamp(), startKey, resumeKey);
            }
            hasEntry = cursor.seek(startKey);
            hasSought = true;
        }
        return visitEntry();
    }

    /** Returns a cursor at the next entry of the range, or null after the last. */
    public @Nullable Cursor next() {
        hasEntry = cursor.next();
        return visitEntry();
    }

    @Override
    public void close() {
        finishLeadingTombstones();
    }

    private @Nullable Cursor visitEntry() {
        if (resumeKey != null && (!hasEntry || cursor.compareKey(resumeKey) >= 0)) {
            cursor = allLayers;
            hasEntry = cursor.seek(resumeKey);
            resumeKey = null;
        }
        if (!isInRange()) {
            return null;
        }
        if (leadingTombstoneCount >= 0) {
            if (cursor.isTombstone()) {
                leadingTombstoneCount++;
            } else {
                finishLeadingTombstones();
            }
        }
        return cursor;
    }

    private boolean isInRange() {
        return hasEntry && cursor.compareKey(upperKey) < 0;
    }

    private void finishLeadingTombstones() {
        if (leadingTombstoneCount > 0 && ranges != null) {
            DeletedRange previousPage = ranges.findPreviousPage(lowerKey, snapshot.getTimestamp());
            // A repeated scan renews the range even on a short page. Otherwise a later page would report one that
            // starts too late.
            boolean renewsRange = previousPage != null
                    || (knownRange != null && knownRange.lowerKey().equals(lowerKey));
            if (renewsRange || leadingTombstoneCount >= DeletedRange.MIN_TOMBSTONE_COUNT) {
                Bytes start = previousPage != null ? previousPage.lowerKey() : lowerKey;
                Bytes end = Bytes.wrap(isInRange() ? cursor.copyKey() : upperKey);
                ranges.addRange(new DeletedRange(start, end, snapshot.getTimestamp()));
            }
        }
        leadingTombstoneCount = -1;
    }
}
