package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** An append-only list of updates that knows its heap size, so that its producer can bound it. Not thread-safe. */
public final class UpdateBatch extends AbstractList<Update> implements RandomAccess {
    public static final int MAX_ROW_COUNT = 2048;

    /** A batch exceeds this by at most its last row. */
    public static final int MAX_BYTES = 1 << 20;

    private final List<Update> updates;
    private long sizeBytes;

    public UpdateBatch(int expectedRowCount) {
        updates = new ArrayList<>(Math.min(expectedRowCount, MAX_ROW_COUNT));
    }

    /** Returns the approximate heap size of the rows of {@code updates}. */
    public static long estimateHeapBytes(List<Update> updates) {
        if (updates instanceof UpdateBatch batch) {
            return batch.sizeBytes;
        }
        long byteCount = 0;
        for (Update update : updates) {
            byteCount += update.row().estimateHeapBytes();
        }
        return byteCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns whether the batch has reached {@link #MAX_ROW_COUNT} or {@link #MAX_BYTES}. */
    public boolean isFull() {
        return updates.size() >= MAX_ROW_COUNT || sizeBytes >= MAX_BYTES;
    }

    @Override
    public boolean add(Update update) {
        sizeBytes += update.row().estimateHeapBytes();
        return updates.add(update);
    }

    @Override
    public Update get(int index) {
        return updates.get(index);
    }

    @Override
    public int size() {
        return updates.size();
    }
}
