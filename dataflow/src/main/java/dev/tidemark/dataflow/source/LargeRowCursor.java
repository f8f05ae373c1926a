package dev.tidemark.dataflow.source;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input of an operator that encodes rows and their keys. It yields a large row only once the pool has room for those copies. */
public final class LargeRowCursor implements UpdateCursor {
    /** The copies of smaller rows take a sixteenth of the heap if each of the 32 statements that are admitted per GiB makes them. */
    public static final long MIN_ROW_BYTES = 256 << 10;

    /** A row and its key are each encoded into a buffer that grows by doubling, and copied to a sort buffer and to a block. */
    private static final int COPY_COUNT = 8;

    /**
     * Up to this size, headroom is kept between rows, so that other statements wait before they start to hold rows. A larger row is
     * computed, and the next one needs the memory.
     */
    private static final long MAX_RETAINED_ROW_BYTES = 2L * Limits.MAX_ROW_BYTES;

    private final UpdateCursor input;
    private final MemoryContext memory;
    private MemoryContext headroom = MemoryContext.UNTRACKED;
    private long admittedRowBytes;

    public LargeRowCursor(UpdateCursor input, MemoryContext memory) {
        this.input = input;
        this.memory = memory;
    }

    @Override
    public @Nullable List<Update> next() {
        if (admittedRowBytes > MAX_RETAINED_ROW_BYTES) {
            headroom.close();
            admittedRowBytes = 0;
        }
        List<Update> batch = input.next();
        // A large row fills its batch, so it is the last.
        long rowBytes = batch == null || batch.isEmpty()
                ? 0
                : measureRow(batch.getLast().row());
        if (rowBytes > Math.max(MIN_ROW_BYTES, admittedRowBytes)) {
            headroom.close();
            admittedRowBytes = Math.ceilDiv(rowBytes, MIN_ROW_BYTES) * MIN_ROW_BYTES;
            headroom = memory.acquireHeadroom(COPY_COUNT * admittedRowBytes);
        }
        return batch;
    }

    /** Returns the approximate size of one copy. The encoding of a text can be three times as large as its estimate. */
    private static long measureRow(Row row) {
        long heapBytes = row.estimateHeapBytes();
        if (heapBytes < MIN_ROW_BYTES / 3 || heapBytes > MAX_RETAINED_ROW_BYTES) {
            return heapBytes;
        }
        // Decoding a nested row would copy it before there is room.
        return Arrays.stream(row.getValues())
                .mapToLong(value ->
                        value instanceof Row nested ? nested.estimateHeapBytes() : RowSizeLimit.measureValue(value))
                .sum();
    }

    @Override
    public void close() {
        headroom.close();
        input.close();
    }
}
