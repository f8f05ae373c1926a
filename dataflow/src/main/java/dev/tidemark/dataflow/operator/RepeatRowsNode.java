package dev.tidemark.dataflow.operator;

import com.google.common.primitives.Ints;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.value.ExactSum;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns additive rows, such as those of a view fragment without aggregates, back into rows: their leading keys, repeated by their count. */
final class RepeatRowsNode extends LinearNode {
    private final int width;
    private final int keyWidth;

    /** The columns whose keys only tell whether they are NULL, and whose totals are the sums of the additive row. */
    private final int[] summedColumns;

    RepeatRowsNode(Node input, int width, int keyWidth) {
        this(input, width, keyWidth, List.of());
    }

    RepeatRowsNode(Node input, int width, int keyWidth, List<Integer> summedColumns) {
        super(input);
        this.summedColumns = Ints.toArray(summedColumns);
        this.width = width;
        this.keyWidth = keyWidth;
    }

    @Override
    UpdateCursor transformUpdates(UpdateCursor updates, Execution execution) {
        return execution.mapUpdates(updates, (update, output) -> {
            Row additiveRow = update.row();
            if (ErrorRows.isError(additiveRow, keyWidth + 1 + summedColumns.length)) {
                output.add(new Update(
                        ErrorRows.create(additiveRow.slice(0, width), ErrorRows.getError(additiveRow)), update.diff()));
                return;
            }
            long rowCount;
            if (additiveRow.get(keyWidth) instanceof Long plainCount) {
                rowCount = plainCount;
            } else {
                ExactSum count = AdditiveRows.getCount(additiveRow, keyWidth);
                count.forEachError((error, errorCount) -> output.add(
                        new Update(ErrorRows.createPadded(additiveRow, 0, width, error), errorCount * update.diff())));
                rowCount = count.toLong();
            }
            // One row carries the totals and the others zeros, so every count stays that of the table's rows.
            if (summedColumns.length > 0) {
                output.add(new Update(createRow(additiveRow, true), update.diff()));
                rowCount--;
            }
            if (rowCount != 0) {
                output.add(new Update(createRow(additiveRow, false), rowCount * update.diff()));
            }
        });
    }

    private Row createRow(Row additiveRow, boolean hasTotals) {
        @Nullable Object[] values = Arrays.copyOf(additiveRow.getValues(), width);
        for (int index = 0; index < summedColumns.length; index++) {
            Object total = hasTotals ? additiveRow.get(keyWidth + 1 + index) : (Object) 0L;
            values[summedColumns[index]] = Boolean.FALSE.equals(values[summedColumns[index]]) ? total : null;
        }
        return Row.of(values);
    }
}
