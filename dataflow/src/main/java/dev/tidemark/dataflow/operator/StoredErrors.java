package dev.tidemark.dataflow.operator;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A started read of the errors in a stored copy. A maintainer counts them all in the row whose keys are all NULL. */
record StoredErrors(UpdateCursor additiveRows, int keyWidth) {
    static StoredErrors open(DataSource source, int copyId, int keyWidth, long timestamp) {
        KeyCondition key = new KeyCondition.Equal(
                IntStream.range(0, keyWidth).boxed().toList(),
                Set.of(KeyCodec.encodeRow(Row.of(new Object[keyWidth]))));
        return new StoredErrors(source.read(ReadSpec.of(copyId, key), timestamp), keyWidth);
    }

    /** Finishes the read. */
    boolean hasErrors() {
        List<SqlError> errors = new ArrayList<>();
        additiveRows.drain(
                update -> AdditiveRows.getCount(update.row(), keyWidth).forEachError((error, _) -> errors.add(error)));
        return !errors.isEmpty();
    }
}
