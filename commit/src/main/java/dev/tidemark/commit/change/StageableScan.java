package dev.tidemark.commit.change;

import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.function.Consumer;

/** A read of a row-local write. The caller takes {@code rows} until the write turns out large, and then calls {@code remainder} once. */
public record StageableScan(UpdateCursor rows, Remainder remainder) {
    /** The part of the read that {@link StageableScan#rows} has not returned. */
    public interface Remainder {
        /**
         * Lets the workers evaluate {@code write}, stages their changes, and passes each page of those to {@code listener}.
         *
         * @return the rows that the workers have not evaluated, such as those that fail
         */
        UpdateCursor stageChanges(RowLocalWrite write, Consumer<EncodedChanges> listener);
    }
}
