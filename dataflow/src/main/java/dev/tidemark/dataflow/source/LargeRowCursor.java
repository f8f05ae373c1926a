package dev.tidemark.dataflow.source;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input of an operator that encodes rows and their keys. It yields a large row only once the pool has room for those copies. */
public final class LargeRowCursor implements UpdateCursor {
    /** Stored rows are smaller, and admission bounds the number of statements that copy them. */
    public static final long MIN_ROW_BYTES = 2L * Limits.MAX_ROW_BYTES;

    /** A row and its key are each encoded into a buffer that grows by doubling, and copied to a sort buffer and to a block. */
    private static final int COPY_COUNT = 8;

    private final UpdateCursor input;
    private final MemoryContext memory;
    private MemoryContext headroom = MemoryContext.UNTRACKED;

    public LargeRowCursor(UpdateCursor input, MemoryContext memory) {
        this.input = input;
        this.memory = memory;
    }

    @Override
    public @Nullable List<Update> next() {
        headroom.close();
        List<Update> batch = input.next();
        // A large row fills its batch, so it is the last.
        long rowBytes =
                batch == null || batch.isEmpty() ? 0 : batch.getLast().row().estimateHeapBytes();
        if (rowBytes > MIN_ROW_BYTES) {
            headroom = memory.acquireHeadroom(COPY_COUNT * rowBytes);
        }
        return batch;
    }

    @Override
    public void close() {
        headroom.close();
        input.close();
    }
}
