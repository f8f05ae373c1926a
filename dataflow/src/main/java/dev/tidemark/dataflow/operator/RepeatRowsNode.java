package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.ExactSum;
import dev.tidemark.dataflow.source.UpdateCursor;

/** Turns the additive rows of a view fragment without aggregates back into rows: their leading keys, repeated by their count. */
final class RepeatRowsNode extends LinearNode {
    private final int width;
    private final int keyWidth;

    RepeatRowsNode(Node input, int width, int keyWidth) {
        super(input);
        this.width = width;
        this.keyWidth = keyWidth;
    }

    @Override
    UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
        return execution.mapUpdates(updates, (update, output) -> {
            Row row = update.row().slice(0, width);
            if (ErrorRows.isError(update.row(), keyWidth + 1)) {
                output.add(new Update(ErrorRows.create(row, ErrorRows.getError(update.row())), update.diff()));
                return;
            }
            ExactSum count = AdditiveRows.getCount(update.row(), keyWidth);
            count.forEachError((error, errorCount) ->
                    output.add(new Update(ErrorRows.createPadded(row, 0, width, error), errorCount * update.diff())));
            if (count.toLong() != 0) {
                output.add(new Update(row, count.toLong() * update.diff()));
            }
        });
    }
}
