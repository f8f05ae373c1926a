package dev.tidemark.gateway.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table in a recent range of timestamps, indexed by the columns that readers select by. One thread at a time
 * appends to it, while any number select from it without a lock.
 */
final class ChangeWindow {
    /** The objects that hold a change, and index it twice. */
    private static final int CHANGE_OVERHEAD_BYTES = 288;

    /** Changes are discarded a segment at a time. A segment takes about the window's size divided by this. */
    private static final int SEGMENT_COUNT = 8;

    private final long catalogVersion;

    /** Newest first, and never empty. */
    private volatile List<Segment> segments;

    private volatile long frontier;

    /** One update of the transaction at {@code timestamp}. */
    record Change(long timestamp, Update update, long sizeBytes) {
        static Change of(long timestamp, Update update) {
            return new Change(
                    timestamp, update, CHANGE_OVERHEAD_BYTES + update.row().estimateHeapBytes());
        }
    }

    /** Creates a window that is empty, and starts and ends at {@code timestamp}. Its rows have the columns of that catalog. */
    ChangeWindow(long timestamp, long catalogVersion) {
        this.catalogVersion = catalogVersion;
        segments = List.of(new Segment(timestamp));
        frontier = timestamp;
    }

    long getCatalogVersion() {
        return catalogVersion;
    }

    /** Returns the timestamp after which it has all changes. */
    long getSince() {
        return segments.getLast().since;
    }

    /** Returns the timestamp up to which it has all changes. */
    long getFrontier() {
        return frontier;
    }

    /** Only the appending thread may call it. */
    long getSizeBytes() {
        return segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
    }

    /**
     * Appends {@code changes}, which are all changes up to {@code newFrontier} in ascending order of timestamp. It then discards
     * the older ones that exceed {@code maxBytes}.
     */
    void appendChanges(List<Change> changes, long newFrontier, long maxBytes) {
        List<Segment> retained = new ArrayList<>(segments);

        if (retained.getFirst().sizeBytes > maxBytes / SEGMENT_COUNT) {
            retained.addFirst(new Segment(frontier));
        }
        retained.getFirst().appendChanges(changes);
        int count = 1;
        long byteCount = retained.getFirst().sizeBytes;
        while (count < retained.size() && byteCount + retained.get(count).sizeBytes <= maxBytes) {

            byteCount += retained.get(count++).sizeBytes;
        }
        segments = List.copyOf(retained.subList(0, count));
        frontier = newFrontier;
    }

    /**
     * Returns the updates in {@code (afterTimestamp, timestamp]} whose key satisfies {@code condition}, or null if they are more
     * than {@code maxCount} or some were discarded. {@code timestamp} must not be after the frontier.
     */
    @Nullable
    List<Update> selectUpdates(KeyCondition.Equal condition, long afterTimestamp, long timestamp, long maxCount) {
        Selection selection = new Selection(afterTimestamp, timestamp, maxCount, new ArrayList<>(0));
        for (Segment segment : segments) {
            if (segment.since < timestamp) {
                segment.getIndex(condition.columns()).collectUpdates(condition, selection);
            }
            if (selection.isOverLimit()) {
                return null;
            }
            if (segment.since <= afterTimestamp) {
                return selection.updates();
            }
        }
        return null;
    }

    private record Selection(long afterTimestamp, long timestamp, long maxCount, List<Update> updates) {
        boolean isOverLimit() {
            return updates.size() > maxCount;
        }

        /** Returns whether {@code link} is in the range or after it, so that older links may be in it too. */
        boolean reaches(Link link) {
            return link.change.timestamp() > afterTimestamp && !isOverLimit();
        }

        void addIfInRange(Link link) {
            if (link.change.timestamp() <= timestamp) {
                updates.add(link.change.update());
            }
        }
    }

    /** The changes after {@link #since} and up to that of the next segment. */
    private static final class Segment {
        private final long since;
        private final List<Change> changes = new ArrayList<>();
        private final Map<List<Integer>, Index> indexes = new ConcurrentHashMap<>(2);
        private long sizeBytes;

        Segment(long since) {
            this.since = since;
        }

        synchronized void appendChanges(List<Change> added) {
            changes.addAll(added);
            added.forEach(change -> sizeBytes += change.sizeBytes());
            indexes.forEach((columns, index) -> index.addChanges(added, columns));
        }

        Index getIndex(List<Integer> columns) {
            Index index = indexes.get(columns);
            return index != null ? index : buildIndex(columns);
        }

        private synchronized Index buildIndex(List<Integer> columns) {
            return indexes.computeIfAbsent(columns, _ -> {
                Index index = new Index();
                index.addChanges(changes, columns);
                return index;
            });
        }
    }

    /** A change in two immutable lists, newest first: of all changes of its segment, and of those with its key. */
    private static final class Link {
        private final Change change;
        private final Bytes key;
        private final @Nullable Link older;
        private final @Nullable Link olderWithKey;

        Link(Change change, Bytes key, @Nullable Link older, @Nullable Link olderWithKey) {
            this.change = change;
            this.key = key;
            this.older = older;
            this.olderWithKey = olderWithKey;
        }
    }

    private static final class Index {
        private final Map<Bytes, Link> newestByKey = new ConcurrentHashMap<>();
        private volatile @Nullable Link newest;

        void addChanges(List<Change> changes, List<Integer> columns) {
            Link link = newest;
            for (Change change : changes) {
                Bytes key = KeyCodec.encodeColumns(change.update().row(), columns);
                link = new Link(change, key, link, newestByKey.get(key));
                newestByKey.put(key, link);
            }
            newest = link;
        }

        void collectUpdates(KeyCondition.Equal condition, Selection selection) {
            Link first = newest;
            Link end = first;
            for (int count = 1; count < condition.keys().size() && end != null && selection.reaches(end); count++) {
                end = end.older;
            }
            if (end == null || !selection.reaches(end)) {
                // The range has fewer changes than the condition has keys.
                for (Link link = first; link != null && selection.reaches(link); link = link.older) {
                    if (condition.keys().contains(link.key)) {
                        selection.addIfInRange(link);
                    }
                }
                return;
            }
            for (Bytes key : condition.keys()) {
                for (Link link = newestByKey.get(key);
                        link != null && selection.reaches(link);
                        link = link.olderWithKey) {
                    selection.addIfInRange(link);
                }
            }
        }
    }
}
