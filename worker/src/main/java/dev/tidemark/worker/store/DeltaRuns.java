package dev.tidemark.worker.store;

import java.util.List;

/** Writes delta runs: sorted, consolidated changes without timestamps. */
public final class DeltaRuns {
    private DeltaRuns() {}

    /** Writes the sum, per key, of the deltas in {@code unconsolidated}. The caller owns the result. */
    public static Run writeBuffer(RunDirectory directory, KeyspaceOptions options, DeltaBuffer unconsolidated) {
        Cursor sums = unconsolidated.sortEntries(options.kind());
        return write(directory, sums, options, unconsolidated.getEntryCount());
    }

    /** Writes the sum of {@code inputs}, which remain owned by their owners. The caller owns the result. */
    public static Run merge(RunDirectory directory, KeyspaceOptions options, List<Run> inputs) {
        DeltaLayer sum = new DeltaLayer(inputs, options, 0);
        return write(directory, sum.openDeltaCursor(), options, sum.getEntryCount());
    }

    private static Run write(RunDirectory directory, Cursor deltas, KeyspaceOptions options, long maxEntryCount) {
        boolean hasDiffLists = options.kind() instanceof ValueKind.Replacing;
        try (RunWriter writer = new RunWriter(directory, options.createFilter(maxEntryCount))) {
            for (boolean found = deltas.seek(Cursor.NO_BYTES); found; found = deltas.next()) {
                writer.append(deltas, 0);
                if (hasDiffLists && DiffList.sumDiffs(deltas.readValue()) < 0) {
                    writer.countRetraction();
                }
            }
            return writer.finish();
        }
    }
}
