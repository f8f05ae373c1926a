package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the rows whose changes an operator returns after {@link Operator#resumeByKeys}. Any thread may call it, except during an advance. */
interface KeyTracker {
    /** For an operator that tracks all rows already. */
    KeyTracker NONE = _ -> {};

    /** Tracks the rows of {@code keys}, as {@link Operator#loadRows} does. They may repeat earlier ones, and null stands for all rows. */
    void trackKeys(@Nullable List<Row> keys);
}
