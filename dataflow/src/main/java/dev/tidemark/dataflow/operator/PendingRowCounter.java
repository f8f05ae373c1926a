package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;

/** Counts the rows of an operator's current input batch that still need a sequence value, so that one request can get them all. */
final class PendingRowCounter {
    private final OrdinalSelection selection;
    private long pendingCount;

    PendingRowCounter(OrdinalSelection selection) {
        this.selection = selection;
    }

    /** Returns the batches of {@code input}, each of which restarts the count. */
    UpdateCursor countBatches(UpdateCursor input) {
        return Cursors.create(
                () -> {
                    List<Update> batch = input.next();
                    pendingCount = 0;
                    if (batch != null) {
                        batch.forEach(update ->
                                pendingCount += selection.isSelected(update.row()) ? Math.max(0, update.diff()) : 0);
                    }
                    return batch;
                },
                input::close);
    }

    /** Returns the count including the next row, and removes that row. */
    long takeRow() {
        return pendingCount--;
    }
}
