package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recently reported {@link DeletedRange}s of one keyspace. Concurrent readers have different timestamps, and a range helps none
 * that is older, so it keeps a few of different ages. Any thread may use it; a race only loses a report.
 */
final class DeletedRanges {
    private static final int MAX_COUNT = 12;
    private static final long INTERVAL_MICROS = 16_000;

    /** The most recently reported comes first. */
    private volatile List<DeletedRange> ranges = List.of();

    void addRange(DeletedRange range) {
        List<DeletedRange> kept = new ArrayList<>(MAX_COUNT);
        kept.add(range);
        for (DeletedRange other : ranges) {
            boolean isReplaced = other.timestamp() / INTERVAL_MICROS == range.timestamp() / INTERVAL_MICROS
                    && other.lowerKey().equals(range.lowerKey());
            if (!isReplaced && kept.size() < MAX_COUNT) {
                kept.add(other);
            }
        }
        ranges = kept;
    }

    /** Returns the newest range that helps a scan from {@code key} at {@code readTimestamp}, if any. */
    @Nullable
    DeletedRange findRange(Bytes key, long readTimestamp) {
        DeletedRange newest = null;
        for (DeletedRange range : ranges) {
            if ((newest == null || range.timestamp() > newest.timestamp()) && range.appliesTo(key, readTimestamp)) {
                newest = range;
            }
        }
        return newest;
    }

    /** Returns the range that the previous page of a scan at {@code readTimestamp} reported, if it ends at {@code key}. */
    @Nullable
    DeletedRange findPreviousPage(Bytes key, long readTimestamp) {
        for (DeletedRange range : ranges) {
            if (range.timestamp() == readTimestamp && range.upperKey().equals(key)) {
                return range;
            }
        }
        return null;
    }
}
