package dev.tidemark.gateway.read;

import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a read, of which the workers can evaluate those that have not been returned. */
public final class RowScan implements UpdateCursor {
    /** The reads that have not started. Their rows together are the result. */
    private final Iterator<ReadSpec> parts;

    private final @Nullable LongKeyList longList;
    private final BiFunction<ReadSpec, Supplier<@Nullable RowLocalWrite>, WorkerCall> callStarter;
    private final AtomicLong scannedRowCount;
    private final @Nullable LookUpCursor lookUps;
    private boolean hasReturnedLookUps;
    private @Nullable WorkerCall call;
    private @Nullable RowLocalWrite write;

    /** If {@code lookUpCall} is present and has a result, that is the result of {@code spec}. */
    RowScan(
            ReadSpec spec,
            @Nullable LongKeyList longList,
            BiFunction<ReadSpec, Supplier<@Nullable RowLocalWrite>, WorkerCall> callStarter,
            @Nullable LookUpCall lookUpCall,
            MemoryContext memory,
            AtomicLong scannedRowCount) {
        this.longList = longList;
        parts = longList == null ? List.of(spec).iterator() : longList.divideRead();
        this.callStarter = callStarter;
        this.scannedRowCount = scannedRowCount;
        lookUps =
                lookUpCall == null ? null : new LookUpCursor(lookUpCall, memory, scannedRowCount, () -> Cursors.EMPTY);
        call = lookUpCall == null ? startNextPart() : null;
    }

    @Override
    public @Nullable List<Update> next() {
        if (lookUps != null && lookUps.next() instanceof List<Update> rows) {
            hasReturnedLookUps = true;
            return rows;
        }
        WorkerProtocol.Rows page = readPage();
        return page == null ? null : page.updates();
    }

    /** Passes each remaining page to {@code consumer}, after its worker has evaluated {@code newWrite} on it. */
    public void evaluateRemainingPages(RowLocalWrite newWrite, Consumer<WorkerProtocol.Rows> consumer) {
        write = longList == null ? newWrite : longList.simplifyWrite(newWrite);
        if (lookUps != null) {
            lookUps.close();
        }
        if (call != null) {
            call.repeatPendingRequests();
        }
        for (WorkerProtocol.Rows page = readPage(); page != null; page = readPage()) {
            consumer.accept(page);
        }
    }

    @Override
    public void close() {
        if (lookUps != null) {
            lookUps.close();
        }
        if (call != null) {
            call.close();
        }
    }

    private WorkerProtocol.@Nullable Rows readPage() {
        WorkerProtocol.Rows page = call == null ? null : call.next();
        while (page == null && !hasReturnedLookUps && parts.hasNext()) {
            call = startNextPart();
            page = call.next();
        }
        scannedRowCount.addAndGet(page == null ? 0 : page.scannedRowCount());
        return page;
    }

    private WorkerCall startNextPart() {
        return callStarter.apply(parts.next(), () -> write);
    }
}
