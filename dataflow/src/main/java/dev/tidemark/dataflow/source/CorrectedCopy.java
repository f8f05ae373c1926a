package dev.tidemark.dataflow.source;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored copy of a view fragment as of {@code timestamp}: its rows at {@code storedTimestamp}, plus {@code corrections}. It is
 * immutable, so the readers of a gateway share it.
 *
 * @param corrections additive rows with the copy's columns, by their encoded keys
 */
public record CorrectedCopy(
        long storedTimestamp, long timestamp, NavigableMap<Bytes, Row> corrections, long sizeBytes) {
    /** The objects that hold a correction in a few successive maps. */
    private static final int ENTRY_BYTES = 384;

    /** Computes a corrected copy. */
    @FunctionalInterface
    public interface Corrector {
        /**
         * Returns the copy as of {@code timestamp}, or null if it has errors, is not built or lags.
         *
         * @param committed serves committed history, and records no reads
         * @param base the copy as of a nearby timestamp, or null to start from the stored progress
         */
        @Nullable
        CorrectedCopy correctCopy(DataSource committed, @Nullable CorrectedCopy base, long timestamp);
    }

    /** Returns the rows at {@code storedTimestamp}, which reflect {@code progress}. */
    public static CorrectedCopy ofStoredRows(long storedTimestamp, long progress) {
        return new CorrectedCopy(storedTimestamp, progress, Collections.emptyNavigableMap(), 0);
    }

    /** Returns this copy as of {@code newTimestamp}, given the {@code changes} until then in the form of corrections. */
    public CorrectedCopy addChanges(Map<Bytes, Row> changes, int keyWidth, long newTimestamp) {
        NavigableMap<Bytes, Row> sums = changes.isEmpty() ? corrections : new TreeMap<>(corrections);
        long newBytes = sizeBytes;
        for (Map.Entry<Bytes, Row> change : changes.entrySet()) {
            newBytes += sums.containsKey(change.getKey())
                    ? 0
                    : ENTRY_BYTES
                            + change.getKey().getLength()
                            + change.getValue().estimateHeapBytes();
            sums.merge(change.getKey(), change.getValue(), (left, right) -> AdditiveRows.add(left, right, keyWidth));
        }
        return new CorrectedCopy(storedTimestamp, newTimestamp, sums, newBytes);
    }

    /** Passes the corrections that {@code spec}, a read of the copy, selects to {@code consumer}. */
    public void visitCorrections(ReadSpec spec, Consumer<Row> consumer) {
        if (corrections.isEmpty()) {
            return;
        }
        List<Integer> columns = spec.condition().getColumns();
        Stream<Row> candidates = spec.condition() instanceof KeyCondition.Equal equal
                        && IntStream.range(0, columns.size()).allMatch(index -> columns.get(index) == index)
                ? equal.keys().stream()
                        .flatMap(key -> corrections.subMap(key, KeyCodec.getPrefixEnd(key)).values().stream())
                : corrections.values().stream();
        candidates.filter(RowSelector.compile(spec)::matches).forEach(consumer);
    }
}
