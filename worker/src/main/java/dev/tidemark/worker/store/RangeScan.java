package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An ascending scan that learns to skip tombstones. Not thread-safe.
 *
 * <p>A table that is used as a queue, or whose oldest rows expire, is scanned again and again from a point that precedes
 * millions of tombstones, which must be kept until {@code since} passes them. A scan that starts with many tombstones
 * reports that {@link DeletedRange}. Within it, later scans read only the layers that were written afterwards. The fact
 * concerns a fixed timestamp, so writes never have to invalidate it.
 */
public final class RangeScan implements AutoCloseable {
    private static final int MIN_REPORTED_TOMBSTONES = 256;

    private final Snapshot snapshot;
    private final Bytes lowerKey;
    private final byte[] upperKey;
    private final @Nullable DeletedRange knownRange;
    private final Consumer<DeletedRange> listener;
    private Cursor cursor;
    /** While the scan is within {@link #knownRange}, the key at which it must return to all layers. */
    private byte @Nullable [] resumeKey;

    private boolean started;
    private boolean foundValue;
    private boolean finished;
    private long leadingTombstoneCount;

    RangeScan(
            Snapshot snapshot,
            byte[] lowerKey,
            byte[] upperKey,
            @Nullable DeletedRange knownRange,
            Consumer<DeletedRange> listener) {
        this.snapshot = snapshot;
        this.lowerKey = Bytes.wrap(lowerKey);
        this.upperKey = upperKey;
        this.knownRange = knownRange;
        this.listener = listener;
        if (knownRange != null && knownRange.appliesTo(this.lowerKey, snapshot.getTimestamp())) {
            resumeKey = knownRange.upperKey().getArray();
            cursor = snapshot.openCursorAfter(knownRange.timestamp());
        } else {
            cursor = snapshot.openCursor();
        }
    }

    /** Returns a cursor at the next entry, which may be a tombstone, or null after the last. */
    public @Nullable Cursor next() {
        boolean found = started ? cursor.next() : cursor.seek(lowerKey.getArray());
        started = true;
        if (resumeKey != null && (!found || cursor.compareKey(resumeKey) >= 0)) {
            cursor = snapshot.openCursor();
            found = cursor.seek(resumeKey);
            resumeKey = null;
        }
        if (!found || cursor.compareKey(upperKey) >= 0) {
            finished = true;
            return null;
        }
        if (!foundValue) {
            if (cursor.isTombstone()) {
                leadingTombstoneCount++;
            } else {
                reportDeletedRange();
                foundValue = true;
            }
        }
        return cursor;
    }

    @Override
    public void close() {
        if (!foundValue) {
            reportDeletedRange();
        }
    }

    private void reportDeletedRange() {
        if (leadingTombstoneCount < MIN_REPORTED_TOMBSTONES) {
            return;
        }
        boolean continuesPreviousPage = knownRange != null
                && knownRange.timestamp() == snapshot.getTimestamp()
                && knownRange.upperKey().equals(lowerKey);
        Bytes start = knownRange != null && continuesPreviousPage ? knownRange.lowerKey() : lowerKey;
        Bytes end = Bytes.wrap(finished ? upperKey : cursor.copyKey());
        listener.accept(new DeletedRange(start, end, snapshot.getTimestamp()));
    }
}
