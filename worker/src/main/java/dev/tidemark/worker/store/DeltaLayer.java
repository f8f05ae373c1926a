package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sum of delta runs, made visible at one timestamp. Creating it costs nothing; compaction later rewrites it. */
public record DeltaLayer(List<Run> runs, KeyspaceOptions options, long timestamp) implements Layer {
    @Override
    public long getMinTimestamp() {
        return timestamp;
    }

    @Override
    public long getMaxTimestamp() {
        return timestamp;
    }

    @Override
    public long getByteCount() {
        return runs.stream().mapToLong(Run::getByteCount).sum();
    }

    @Override
    public long getEntryCount() {
        return runs.stream().mapToLong(run -> run.getSummary().entryCount()).sum();
    }

    @Override
    public List<Run> getRuns() {
        return runs;
    }

    @Override
    public Cursor openCursor(long oldestTimestamp) {
        if (options.isTimeOrdered()) {
            return new TimeOrderedCursor(openDeltaCursor(), timestamp);
        }
        return new DeltaCursor(
                mergeRuns(runs), options.kind(), timestamp, options.kind() instanceof ValueKind.Replacing);
    }

    /** Like {@link #openCursor} for a keyspace that is not time-ordered, but each move takes a bounded time. */
    Cursor openBoundedCursor(DeltaCursor.UnchangedValues unchangedValues) {
        return new DeltaCursor(
                mergeRuns(runs),
                options.kind(),
                timestamp,
                options.kind() instanceof ValueKind.Replacing,
                unchangedValues);
    }

    /** Returns a cursor whose values are the summed deltas themselves. */
    public Cursor openDeltaCursor() {
        return new DeltaCursor(mergeRuns(runs), options.kind(), timestamp, false);
    }

    /** Returns a cursor at the summed delta of {@code key}, or null if there is none. */
    public @Nullable Cursor findDeltaSum(byte[] key) {
        return findSum(key, Keys.getHash(key, key.length), false);
    }

    @Override
    public @Nullable Cursor findVersion(byte[] key, long keyHash, long readTimestamp, @Nullable Cursor previousCursor) {
        return readTimestamp < timestamp ? null : findSum(key, keyHash, options.kind() instanceof ValueKind.Replacing);
    }

    private @Nullable Cursor findSum(byte[] key, long keyHash, boolean resolvesDiffLists) {
        List<Run> candidates = new ArrayList<>(0);
        for (Run run : runs) {
            if (run.mightContain(key, keyHash)) {
                candidates.add(run);
            }
        }
        if (candidates.isEmpty()) {
            return null;
        }
        // Other keys may have deltas in the omitted runs, so their partial sums must not be resolved.
        Cursor deltas = new SingleKeyCursor(mergeRuns(candidates), key);
        Cursor sum = new DeltaCursor(deltas, options.kind(), timestamp, resolvesDiffLists);
        return sum.seek(key) ? sum : null;
    }

    private static Cursor mergeRuns(List<Run> inputs) {
        return inputs.size() == 1
                ? new RunCursor(inputs.getFirst())
                : new MergeCursor(inputs.stream().<Cursor>map(RunCursor::new).toList());
    }

    /** Ends its input at the first entry of another key. */
    private static final class SingleKeyCursor extends AdapterCursor {
        private final byte[] selectedKey;

        SingleKeyCursor(Cursor input, byte[] selectedKey) {
            super(input);
            this.selectedKey = selectedKey;
        }

        @Override
        boolean loadEntry() {
            setEntry(input);
            return compareKey(selectedKey) == 0;
        }
    }
}
