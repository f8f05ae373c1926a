package dev.tidemark.gateway.read;

import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link LookUpCall} in one batch, or those of a fallback if the call has no result or the memory has no room for it. */
final class LookUpCursor implements UpdateCursor {
    private final MemoryContext memory;
    private final AtomicLong scannedRowCount;
    private final Supplier<UpdateCursor> fallbackOpener;
    private @Nullable LookUpCall call;
    private @Nullable UpdateCursor fallback;
    private @Nullable MemoryContext rowMemory;

    LookUpCursor(
            LookUpCall call, MemoryContext memory, AtomicLong scannedRowCount, Supplier<UpdateCursor> fallbackOpener) {
        this.call = call;
        this.memory = memory;
        this.scannedRowCount = scannedRowCount;
        this.fallbackOpener = fallbackOpener;
    }

    @Override
    public @Nullable List<Update> next() {
        LookUpCall started = call;
        call = null;
        releaseRows();
        if (started != null) {
            List<Update> rows = started.awaitRows();
            if (rows != null && tryCountRows(rows)) {
                scannedRowCount.addAndGet(started.getScannedRowCount());
                return rows;
            }
            fallback = fallbackOpener.get();
        }
        return fallback == null ? null : fallback.next();
    }

    @Override
    public void close() {
        call = null;
        releaseRows();
        if (fallback != null) {
            fallback.close();
        }
    }

    private boolean tryCountRows(List<Update> rows) {
        long byteCount = UpdateBatch.estimateHeapBytes(rows);
        if (byteCount <= WorkerCall.MIN_DISCARDED_BYTES) {
            return true;
        }
        if (!memory.hasCapacityFor(byteCount)) {
            return false;
        }
        rowMemory = memory.createChild();
        rowMemory.addBytes(byteCount);
        return true;
    }

    private void releaseRows() {
        if (rowMemory != null) {
            rowMemory.close();
            rowMemory = null;
        }
    }
}
