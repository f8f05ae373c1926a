package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream of updates in batches, for one thread at a time. Closing it early abandons the rest; closing it again has no effect. */
public interface UpdateCursor extends AutoCloseable {
    /** Blocks for the next batch, which may be empty, and returns null after the last. The caller must not modify it. */
    @Nullable
    List<Update> next();

    @Override
    void close();

    /** Passes every remaining update to {@code consumer} and closes the cursor. */
    default void drain(Consumer<Update> consumer) {
        try (this) {
            for (List<Update> batch = next(); batch != null; batch = next()) {
                batch.forEach(consumer);
            }
        }
    }

    static UpdateCursor of(List<Update> updates) {
        return new UpdateCursor() {
            private boolean consumed;

            @Override
            public @Nullable List<Update> next() {
                List<Update> batch = consumed ? null : updates;
                consumed = true;
                return batch;
            }

            @Override
            public void close() {
                consumed = true;
            }
        };
    }
}
