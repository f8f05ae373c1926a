package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.value.ValueMeter;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Counts the copies that the encoding of a large row makes: as text, in a line and as bytes. */
final class LargeRowEncoder {
    /** The rows of a write may be committed, so the pool must not refuse them. They are encoded one at a time instead. */
    private static final Semaphore WRITE_PERMIT = new Semaphore(1, true);

    private LargeRowEncoder() {}

    /** Returns an encoder that passes its rows to {@code encoder}, which must not block. */
    static Consumer<Row> wrap(Consumer<Row> encoder, Action action, MemoryContext memory) {
        boolean isWrite = action instanceof Action.Write;
        return row -> {
            long rowBytes = row.estimateHeapBytes();
            if (rowBytes < ValueMeter.LARGE_BYTES) {
                encoder.accept(row);
                return;
            }
            try (MemoryContext copies = memory.createChild()) {
                if (isWrite) {
                    WRITE_PERMIT.acquireUninterruptibly();
                    copies.addBytes(measureLargestValue(row));
                } else {
                    // COPY builds a whole line, and a DataRow one value at a time.
                    copies.acquireBytes(
                            action instanceof Action.CopyOut ? 2 * rowBytes : measureLargestValue(row), rowBytes);
                }
                // The copies are counted already.
                MemoryContext.UNTRACKED.run(() -> encoder.accept(row));
            } finally {
                if (isWrite) {
                    WRITE_PERMIT.release();
                }
            }
        };
    }

    private static long measureLargestValue(Row row) {
        return Arrays.stream(row.getValues())
                .mapToLong(Row::estimateValueBytes)
                .max()
                .orElse(0);
    }
}
