package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyHashes;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The trackers of the right inputs of the joins within one resumed operator. Other executions of the same nodes compute its rows, and
 * report here every key that those joins read. Once it is filled, any thread may use it.
 */
final class LookupTrackers {
    private final Map<JoinInput, CountingTracker> trackersByInput = new IdentityHashMap<>(2);

    /** Counts the keys that it passes on, with repetitions. */
    static final class CountingTracker implements KeyTracker {
        private final KeyTracker tracker;
        private final AtomicLong keyCount = new AtomicLong();

        CountingTracker(KeyTracker tracker) {
            this.tracker = tracker;
        }

        @Override
        public void trackKeys(@Nullable List<Row> keys) {
            keyCount.addAndGet(keys == null ? 0 : keys.size());
            tracker.trackKeys(keys);
        }

        /** Returns false if all rows are tracked, or there have been more keys than a read set can tell apart. */
        boolean isSelective() {
            return tracker != NONE && keyCount.get() <= KeyHashes.MAX_COUNT;
        }
    }

    void addTracker(JoinInput input, CountingTracker tracker) {
        Verify.verify(trackersByInput.put(input, tracker) == null, "an operator has two joins with the same input");
    }

    @Nullable
    CountingTracker findTracker(JoinInput input) {
        return trackersByInput.get(input);
    }

    boolean isEmpty() {
        return trackersByInput.isEmpty();
    }
}
