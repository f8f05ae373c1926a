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
    /** The pool must not refuse the rows of a committed transaction. They are encoded one at a time instead. */
    private static final Semaphore WRITE_PERMIT = new Semaphore(1, true);

    /** Larger copies outside the pool could exhaust the heap. */
    private static final long MAX_UNREFUSED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private LargeRowEncoder() {}

    /** Returns an encoder that passes its rows to {@code encoder}, which must not block. */
    static Consumer<Row> wrap(Consumer<Row> encoder, Action action, boolean mayBeCommitted, MemoryContext memory) {
        return row -> {
            long rowBytes = row.estimateHeapBytes();
            if (rowBytes < ValueMeter.LARGE_BYTES) {
                encoder.accept(row);
                return;
            }
            // COPY builds a whole line, and a DataRow one value at a time.
            long copyBytes = action instanceof Action.CopyOut ? 2 * rowBytes : measureLargestValue(row);
            boolean bypassesPool = mayBeCommitted && copyBytes <= MAX_UNREFUSED_BYTES;
            try (MemoryContext copies = memory.createChild()) {
                if (bypassesPool) {
                    WRITE_PERMIT.acquireUninterruptibly();
                    copies.addBytes(copyBytes);
                } else {
                    copies.acquireBytes(copyBytes, rowBytes);
                }
                // The copies are counted already.
                MemoryContext.UNTRACKED.run(() -> encoder.accept(row));
            } finally {
                if (bypassesPool) {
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
