package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the input rows that get a number: those that are no errors and in which {@code conditionColumn}, if present, is true. */
record OrdinalSelection(int inputWidth, @Nullable Integer conditionColumn) {
    private static final Row NO_NUMBER = Row.of(new Object[1]);

    boolean isSelected(Row row) {
        return !ErrorRows.isError(row, inputWidth)
                && (conditionColumn == null || Boolean.TRUE.equals(row.get(conditionColumn)));
    }

    /** Adds {@code update} to {@code output} without a number, unless its row is selected. Returns whether it has. */
    boolean tryForward(Update update, List<Update> output) {
        Row row = update.row();
        if (isSelected(row)) {
            return false;
        }
        output.add(new Update(
                ErrorRows.isError(row, inputWidth) ? ErrorRows.widen(row, inputWidth + 1) : row.concat(NO_NUMBER),
                update.diff()));
        return true;
    }
}
