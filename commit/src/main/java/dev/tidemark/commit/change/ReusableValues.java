package dev.tidemark.commit.change;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sequence values of a statement's earlier evaluations, each of which a new evaluation may use once. A row gets the value that
 * it had, in whatever order the rows arrive, because the client may have received it. Not thread-safe.
 */
final class ReusableValues {
    /** By sequence id and row hash; without a hash, all values of the sequence. */
    private final Map<Key, Queue<DrawnValue>> candidates = new HashMap<>();

    private final Set<DrawnValue> usedValues = new HashSet<>();

    private record Key(int sequenceId, @Nullable Integer rowHash) {}

    ReusableValues(List<DrawnValue> values) {
        for (DrawnValue drawn : values) {
            addCandidate(new Key(drawn.sequenceId(), drawn.rowHash()), drawn);
            addCandidate(new Key(drawn.sequenceId(), null), drawn);
        }
    }

    /**
     * Returns the earlier value of the row, or else the least unused one, which lets the sequencer fold a row that has changed. Only values
     * above {@code lowerBound} qualify, and it must not decrease between calls.
     */
    @Nullable
    DrawnValue takeValue(int sequenceId, int rowHash, long lowerBound) {
        DrawnValue own = takeUnused(new Key(sequenceId, rowHash), lowerBound);
        return own != null ? own : takeUnused(new Key(sequenceId, null), lowerBound);
    }

    private void addCandidate(Key key, DrawnValue drawn) {
        candidates.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(drawn);
    }

    private @Nullable DrawnValue takeUnused(Key key, long lowerBound) {
        Queue<DrawnValue> values = candidates.get(key);
        while (values != null && !values.isEmpty()) {
            DrawnValue drawn = values.remove();
            if (drawn.value() > lowerBound && usedValues.add(drawn)) {
                return drawn;
            }
        }
        return null;
    }
}
