package dev.tidemark.worker.benchmark;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a partition needs from the store under its memtables, so that implementations can be compared. */
interface RowStore extends AutoCloseable {
    /** Writes a batch of small transactions. A null row deletes its key. */
    void writeRows(List<byte[]> keys, List<byte @Nullable []> rows) throws Exception;

    /** Applies a large change, whose keys ascend, at once. */
    void commitStage(List<byte[]> keys, List<byte[]> rows, boolean isDeletion) throws Exception;

    /** Makes all writes durable, and waits for the compactions that this causes. */
    void flush() throws Exception;

    /** Returns a function from a key to its row, for one request. */
    UnaryOperator<byte @Nullable []> openReader();

    /** Passes every row to {@code consumer} in key order. */
    void scanRows(Consumer<byte[]> consumer);

    long getByteCount() throws Exception;
}
