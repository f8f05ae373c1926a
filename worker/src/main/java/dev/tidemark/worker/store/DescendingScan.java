package dev.tidemark.worker.store;

import com.google.common.collect.Comparators;
import dev.tidemark.core.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans one key range backward, in windows of a few entries, because cursors only ascend. Like a {@link RangeScan}, it learns to skip the
 * tombstones that it starts with, so that a maximum stays one look-up after the greatest rows are deleted. Not thread-safe.
 */
public final class DescendingScan implements AutoCloseable {
    /** A larger value is read when the caller reaches its key, and not with the window. */
    private static final int MAX_BUFFERED_VALUE_BYTES = 16 << 10;

    private final Snapshot snapshot;
    private final DeletedRanges ranges;
    private final Bytes lowerKey;
    private final Bytes upperKey;
    private final @Nullable DeletedRange knownRange;

    /** The exclusive upper end of the keys that are not read yet. */
    private Bytes position;

    /** No key from this one to {@link #upperKey} has a value. */
    private Bytes emptyStart;

    private long tombstoneCount;

    /** A key that has a value. */
    public record Entry(byte[] key, Supplier<byte[]> value) {}

    DescendingScan(Snapshot snapshot, DeletedRanges ranges, Bytes lowerKey, Bytes upperKey) {
        this.snapshot = snapshot;
        this.ranges = ranges;
        this.lowerKey = lowerKey;
        this.upperKey = upperKey;
        knownRange = ranges.findRange(upperKey, snapshot.getTimestamp());
        position = upperKey;
        emptyStart = upperKey;
    }

    /** Returns the key below which the next window lies, or null after the last window. */
    public @Nullable Bytes getPosition() {
        return position.compareTo(lowerKey) > 0 ? position : null;
    }

    /** Returns the entries of the next window in descending order. There may be none. */
    public List<Entry> readWindow() {
        DeletedRange skipped = knownRange != null && knownRange.lowerKey().compareTo(position) < 0 ? knownRange : null;
        long afterTimestamp = skipped == null ? -1 : skipped.timestamp();
        Bytes start = Comparators.max(
                Bytes.wrap(snapshot.findWindowStart(position.getArray(), afterTimestamp)),
                skipped == null ? lowerKey : Comparators.max(lowerKey, skipped.lowerKey()));
        boolean isLeading = emptyStart.equals(position);
        List<Entry> entries = new ArrayList<>();
        long trailingTombstoneCount = 0;
        Cursor cursor = snapshot.openCursorAfter(afterTimestamp);
        for (boolean found = cursor.seek(start.getArray());
                found && cursor.compareKey(position.getArray()) < 0;
                found = cursor.next()) {
            trailingTombstoneCount = cursor.isTombstone() ? trailingTombstoneCount + 1 : 0;
            if (!cursor.isTombstone()) {
                entries.add(copyEntry(cursor));
            }
        }
        if (isLeading) {
            tombstoneCount += trailingTombstoneCount;
            emptyStart = entries.isEmpty()
                    ? start
                    : Bytes.wrap(entries.getLast().key()).append((byte) 0);
        }
        position = start;
        return entries.reversed();
    }

    @Override
    public void close() {
        DeletedRange previousPage =
                tombstoneCount == 0 ? null : ranges.findPreviousPage(upperKey, snapshot.getTimestamp());
        if (previousPage != null || tombstoneCount >= (knownRange == null ? DeletedRange.MIN_TOMBSTONE_COUNT : 1)) {
            ranges.addRange(new DeletedRange(
                    emptyStart, previousPage == null ? upperKey : previousPage.upperKey(), snapshot.getTimestamp()));
        }
    }

    private Entry copyEntry(Cursor cursor) {
        byte[] key = cursor.copyKey();
        byte[] value = cursor.getValueLength() <= MAX_BUFFERED_VALUE_BYTES ? cursor.copyValue() : null;
        return new Entry(key, () -> value != null ? value : Objects.requireNonNull(snapshot.get(key)));
    }
}
