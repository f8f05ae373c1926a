package dev.tidemark.worker.store;

import java.util.List;

/** Writes delta runs: sorted, consolidated changes without timestamps. */
public final class DeltaRuns {
    private DeltaRuns() {}

    /** Writes the sum, per key, of the deltas in {@code unconsolidated}. The caller owns the result. */
    public static Run writeBuffer(RunDirectory directory, KeyspaceOptions options, DeltaBuffer unconsolidated) {
        Cursor sums = unconsolidated.sortEntries(options.kind());
        return write(directory, sums, options.getBloomKeyCount(unconsolidated.getEntryCount()));
    }

    /** Writes the sum of {@code inputs}, which remain owned by their owners. The caller owns the result. */
    public static Run merge(RunDirectory directory, KeyspaceOptions options, List<Run> inputs) {
        DeltaLayer sum = new DeltaLayer(inputs, options, 0);
        return write(directory, sum.openDeltaCursor(), options.getBloomKeyCount(sum.getEntryCount()));
    }

    private static Run write(RunDirectory directory, Cursor deltas, long bloomKeyCount) {
        try (RunWriter writer = new RunWriter(directory, bloomKeyCount)) {
            for (boolean found = deltas.seek(Cursor.NO_BYTES); found; found = deltas.next()) {
                writer.append(deltas, 0);
            }
            return writer.finish();
        }
    }
}
