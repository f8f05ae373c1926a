package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.RowSizeLimit;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.ViewFragment;

/** Fails the additive rows of a view's definition that exceed {@link RowSizeLimit#VIEW}, as its replicas do. */
final class ViewRowLimitNode extends LinearNode {
    private final int keyWidth;
    private final int width;

    ViewRowLimitNode(Node input, ViewFragment fragment) {
        super(input);
        this.keyWidth = fragment.keyWidth();
        this.width = fragment.getAdditiveWidth();
    }

    @Override
    UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
        return execution.mapUpdates(updates, (update, output) -> output.add(applyLimit(update)));
    }

    private Update applyLimit(Update update) {
        Row row = update.row();
        long remainingBytes = RowSizeLimit.VIEW.getMaxBytes();
        for (int retainedWidth = 0; retainedWidth < keyWidth; retainedWidth++) {
            remainingBytes -= RowSizeLimit.measureValue(row.get(retainedWidth));
            if (remainingBytes < 0) {
                SqlError error =
                        ErrorRows.isError(row, width) ? ErrorRows.getError(row) : RowSizeLimit.VIEW.createError();
                return new Update(ErrorRows.createPadded(row, retainedWidth, width, error), update.diff());
            }
        }
        return update;
    }
}
