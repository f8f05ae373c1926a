package dev.tidemark.commit.protocol;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the selection whose first rows a small transaction has read, as one that claims a job does. The sequencer keeps a longer
 * prefix of a contended selection, and folds all such transactions from it.
 *
 * @param hint the transaction's read of the first rows
 * @param prefix its read of the rows that those span
 * @param isReserved whether the transaction was granted a reservation for this attempt
 * @param refill present only then, unless the rows are too wide
 */
public record QueueHead(
        ReadSpec hint,
        ReadSpec prefix,
        boolean isReserved,
        @Nullable Refill refill) {
    /**
     * A longer prefix of the selection at the request's read timestamp.
     *
     * @param read selects exactly {@code rows}, which are in the order of the hint
     */
    public record Refill(ReadSpec read, List<Row> rows, boolean isWholeSelection) {}
}
