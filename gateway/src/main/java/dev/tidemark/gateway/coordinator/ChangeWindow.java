package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The changes of one table in a recent range of timestamps, indexed by the columns that readers select by. Not thread-safe. */
final class ChangeWindow {
    /** The objects that hold a change and index it. */
    private static final int CHANGE_OVERHEAD_BYTES = 128;

    private final ArrayDeque<Change> changes = new ArrayDeque<>();
    private final Map<List<Integer>, Map<Bytes, ArrayDeque<Change>>> indexes = new HashMap<>(2);
    private long since;
    private long frontier;
    private long sizeBytes;

    /** One update of the transaction at {@code timestamp}. */
    record Change(long timestamp, Update update, long sizeBytes) {
        static Change of(long timestamp, Update update) {
            return new Change(
                    timestamp, update, CHANGE_OVERHEAD_BYTES + update.row().estimateHeapBytes());
        }
    }

    /** Creates a window that is empty, and starts and ends at {@code timestamp}. */
    ChangeWindow(long timestamp) {
        since = timestamp;
        frontier = timestamp;
    }

    /** Returns the timestamp after which it has all changes. */
    long getSince() {
        return since;
    }

    /** Returns the timestamp up to which it has all changes. */
    long getFrontier() {
        return frontier;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Appends {@code newChanges}, which are all changes up to {@code newFrontier} in ascending order of timestamp. */
    void appendChanges(List<Change> newChanges, long newFrontier) {
        for (Change change : newChanges) {
            changes.add(change);
            sizeBytes += change.sizeBytes();
        }
        indexes.forEach((columns, index) -> addToIndex(index, columns, newChanges));
        frontier = newFrontier;
    }

    /** Discards the changes up to {@code timestamp}, and further ones while it is larger than {@code maxBytes}. */
    void discardChanges(long timestamp, long maxBytes) {

        while (!changes.isEmpty()
                && (changes.getFirst().timestamp() <= Math.max(since, timestamp) || sizeBytes > maxBytes)) {
            Change oldest = changes.removeFirst();
            since = Math.max(since, oldest.timestamp());
            sizeBytes -= oldest.sizeBytes();
            indexes.forEach((columns, index) -> index.computeIfPresent(
                    KeyCodec.encodeColumns(oldest.update().row(), columns), (_, keyChanges) -> {
                        keyChanges.removeFirst();
                        return keyChanges.isEmpty() ? null : keyChanges;
                    }));
        }
    }

    /** Returns the updates in {@code (afterTimestamp, timestamp]}, which the window must cover, that satisfy {@code condition}. */
    List<Update> selectUpdates(KeyCondition.Equal condition, long afterTimestamp, long timestamp) {
        List<Update> updates = new ArrayList<>();
        Iterator<Change> newest = changes.descendingIterator();
        // A range with fewer changes than the condition has keys is cheaper to scan.
        for (int remaining = condition.keys().size(); remaining > 0; remaining--) {
            Change change = newest.hasNext() ? newest.next() : null;
            if (change == null || change.timestamp() <= afterTimestamp) {
                updates.removeIf(update -> !condition.matches(update.row()));
                return updates;
            }
            if (change.timestamp() <= timestamp) {
                updates.add(change.update());
            }
        }
        return lookUpUpdates(condition, afterTimestamp, timestamp);
    }

    private List<Update> lookUpUpdates(KeyCondition.Equal condition, long afterTimestamp, long timestamp) {
        Map<Bytes, ArrayDeque<Change>> index =
                indexes.computeIfAbsent(condition.columns(), columns -> addToIndex(new HashMap<>(), columns, changes));
        List<Update> updates = new ArrayList<>();
        for (Bytes key : condition.keys()) {
            ArrayDeque<Change> keyChanges = index.get(key);
            if (keyChanges == null) {
                continue;
            }
            for (Iterator<Change> newest = keyChanges.descendingIterator(); newest.hasNext(); ) {
                Change change = newest.next();
                if (change.timestamp() <= afterTimestamp) {
                    break;
                }
                if (change.timestamp() <= timestamp) {
                    updates.add(change.update());
                }
            }
        }
        return updates;
    }

    private static Map<Bytes, ArrayDeque<Change>> addToIndex(
            Map<Bytes, ArrayDeque<Change>> index, List<Integer> columns, Collection<Change> added) {
        for (Change change : added) {
            index.computeIfAbsent(KeyCodec.encodeColumns(change.update().row(), columns), _ -> new ArrayDeque<>(2))
                    .add(change);
        }
        return index;
    }
}
