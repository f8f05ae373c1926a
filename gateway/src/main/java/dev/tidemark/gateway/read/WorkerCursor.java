package dev.tidemark.gateway.read;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Update;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The pages of a {@link WorkerCall}. */
final class WorkerCursor implements ClusterSource.HistoryCursor {
    private final boolean readsChanges;
    private final AtomicLong workCount;
    private @Nullable WorkerCall call;
    private List<Long> timestamps = List.of();

    /** {@code workCount} counts the updates if the call {@code readsChanges}, and otherwise the rows that the workers examine. */
    WorkerCursor(WorkerCall call, boolean readsChanges, AtomicLong workCount) {
        this.call = call;
        this.readsChanges = readsChanges;
        this.workCount = workCount;
    }

    @Override
    public @Nullable List<Update> next() {
        WorkerProtocol.Rows rows = call == null ? null : call.next();
        if (rows == null) {
            return null;
        }
        workCount.addAndGet(readsChanges ? rows.updates().size() : rows.scannedRowCount());
        timestamps = rows.timestamps();
        return rows.updates();
    }

    @Override
    public List<Long> getTimestamps() {
        return timestamps;
    }

    @Override
    public void close() {
        if (call != null) {
            call.close();
            call = null;
        }
    }
}
