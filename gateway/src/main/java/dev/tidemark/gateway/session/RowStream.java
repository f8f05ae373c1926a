package dev.tidemark.gateway.session;

import com.google.common.base.Verify;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a cursor row by row, repeating each row as often as its diff says. The current batch counts in the memory of the session, because the client may not read it for a long time. */
final class RowStream implements AutoCloseable {
    private final UpdateCursor cursor;
    private List<Update> batch = List.of();
    private final MemoryContext memory;
    private long batchBytes;
    private int index;
    private long repeatCount;

    RowStream(UpdateCursor cursor, MemoryContext memory) {
        this.cursor = cursor;
        this.memory = memory;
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
                releaseBatch();
                beforeFetch.run();
                List<Update> nextBatch = cursor.next();
                if (nextBatch == null) {
                    return null;
                }
                batch = nextBatch;
                batchBytes = UpdateBatch.estimateHeapBytes(batch);
                memory.addBytes(batchBytes);
                index = 0;
            }
        }
    }

    private void releaseBatch() {
        memory.addBytes(-batchBytes);
        batchBytes = 0;
        batch = List.of();
    }

    @Override
    public void close() {
        releaseBatch();
        cursor.close();
    }
}
