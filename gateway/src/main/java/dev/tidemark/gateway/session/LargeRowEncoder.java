package dev.tidemark.gateway.session;

import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.value.OutputExpansion;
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

    private static final int EXPANSION_COPY_COUNT = 3;

    private LargeRowEncoder() {}

    /** Returns an encoder that passes its rows to {@code encoder}, which must not block. */
    static Consumer<Row> wrap(
            Consumer<Row> encoder,
            Action action,
            OutputExpansion expansion,
            boolean mayBeCommitted,
            MemoryContext memory) {
        return row -> {
            long rowBytes = row.estimateHeapBytes();
            long expansionBytes = expansion.estimateTotalBytes(row);
            if (rowBytes + expansionBytes < ValueMeter.LARGE_BYTES) {
                encoder.accept(row);
                return;
            }
            long stringFactor = expansionBytes == 0 ? 1 : OutputExpansion.estimateStringFactor(row);
            // COPY builds a whole line, and a DataRow one value at a time into a buffer that holds all their
            // expansions.
            long copyBytes = action instanceof Action.CopyOut
                    ? 2 * rowBytes + EXPANSION_COPY_COUNT * stringFactor * expansionBytes
                    : measureLargestValue(row)
                            + Math.max(expansionBytes, 2 * stringFactor * expansion.estimateLargestBytes(row));
            boolean bypassesPool = mayBeCommitted && copyBytes <= MAX_UNREFUSED_BYTES;
            try (MemoryContext copies = memory.createChild()) {
                if (bypassesPool) {
                    WRITE_PERMIT.acquireUninterruptibly();
                    copies.addBytes(copyBytes);
                } else {
                    copies.acquireBytes(copyBytes, rowBytes + expansionBytes);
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
