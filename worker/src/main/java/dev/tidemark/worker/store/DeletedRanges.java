package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recently reported {@link DeletedRange}s of the scans of one keyspace in one direction, by the key at which those scans start.
 * Concurrent readers have different timestamps, and a range helps none that is older, so it keeps a few of different ages for each key.
 * Any thread may use it; a race only loses a report.
 */
final class DeletedRanges {
    private static final int MAX_START_KEY_COUNT = 512;
    private static final int MAX_COUNT_PER_START_KEY = 12;
    private static final int SEARCHED_START_KEY_COUNT = 4;
    private static final long INTERVAL_MICROS = 16_000;

    private final boolean isDescending;

    /** The keys are in scan order. The most recently reported range of each comes first. */
    private final NavigableMap<Bytes, List<DeletedRange>> rangesByStartKey;

    DeletedRanges(boolean isDescending) {
        this.isDescending = isDescending;
        rangesByStartKey = new ConcurrentSkipListMap<>(
                isDescending ? Comparator.<Bytes>reverseOrder() : Comparator.<Bytes>naturalOrder());
    }

    void addRange(DeletedRange range) {
        Bytes startKey = isDescending ? range.upperKey() : range.lowerKey();
        List<DeletedRange> kept = new ArrayList<>(List.of(range));
        for (DeletedRange other : rangesByStartKey.getOrDefault(startKey, List.of())) {
            if (other.timestamp() / INTERVAL_MICROS != range.timestamp() / INTERVAL_MICROS
                    && kept.size() < MAX_COUNT_PER_START_KEY) {
                kept.add(other);
            }
        }
        if (rangesByStartKey.put(startKey, kept) == null && rangesByStartKey.size() > MAX_START_KEY_COUNT) {
            rangesByStartKey.entrySet().stream()
                    .min(Comparator.comparingLong(
                            entry -> entry.getValue().getFirst().timestamp()))
                    .ifPresent(oldest -> rangesByStartKey.remove(oldest.getKey()));
        }
    }

    /** Returns the newest range that helps a scan from {@code key} at {@code readTimestamp}, if any. A descending scan excludes {@code key}. */
    @Nullable
    DeletedRange findRange(Bytes key, long readTimestamp) {
        return findNewest(
                key,
                range -> range.timestamp() <= readTimestamp
                        && (isDescending ? range.lowerKey().compareTo(key) < 0 : key.compareTo(range.upperKey()) < 0));
    }

    /** Returns the range that the previous page of a scan at {@code readTimestamp} reported, if it ends at {@code key}. */
    @Nullable
    DeletedRange findPreviousPage(Bytes key, long readTimestamp) {
        return findNewest(
                key,
                range -> range.timestamp() == readTimestamp
                        && key.equals(isDescending ? range.lowerKey() : range.upperKey()));
    }

    /** Considers only ranges that start at or before {@code key}. */
    private @Nullable DeletedRange findNewest(Bytes key, Predicate<DeletedRange> predicate) {
        DeletedRange newest = null;
        Map.Entry<Bytes, List<DeletedRange>> entry = rangesByStartKey.floorEntry(key);
        for (int count = 0; entry != null && count < SEARCHED_START_KEY_COUNT; count++) {
            for (DeletedRange range : entry.getValue()) {
                if ((newest == null || range.timestamp() > newest.timestamp()) && predicate.test(range)) {
                    newest = range;
                }
            }
            entry = rangesByStartKey.lowerEntry(entry.getKey());
        }
        return newest;
    }
}
