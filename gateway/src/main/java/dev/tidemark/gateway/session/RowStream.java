package dev.tidemark.gateway.session;

import com.google.common.base.Verify;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a cursor row by row, repeating each row as often as its diff says. */
final class RowStream implements AutoCloseable {
    private final UpdateCursor cursor;
    private List<Update> batch = List.of();
    private int index;
    private long repeatCount;

    RowStream(UpdateCursor cursor) {
        this.cursor = cursor;
    }

    /** Returns the next row, or null after the last. {@code beforeFetch} runs before each call that may block. */
    @Nullable
    Row readRow(Runnable beforeFetch) {
        while (true) {
            if (index < batch.size()) {
                Update update = batch.get(index);
                Verify.verify(update.diff() >= 0, "a result row has the multiplicity %s", update.diff());
                if (repeatCount++ < update.diff()) {
                    return update.row();
                }
                index++;
                repeatCount = 0;
            } else {
                beforeFetch.run();
                List<Update> nextBatch = cursor.next();
                if (nextBatch == null) {
                    return null;
                }
                batch = nextBatch;
                index = 0;
            }
        }
    }

    @Override
    public void close() {
        cursor.close();
    }
}
