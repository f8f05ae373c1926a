package dev.tidemark.dataflow.source;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A stored copy of an immediate fragment. It is exact once the rows that existed at its creation have been added. Any thread may use it. */
public final class ImmediateCopy {
    /** The progress of a copy that is exact. */
    public static final long BUILT = Long.MAX_VALUE;

    private final int tableId;
    private final List<Integer> inputTableIds;

    /** The earliest timestamp at which the copy is known to be exact. */
    private final AtomicLong builtTimestamp = new AtomicLong(Long.MAX_VALUE);

    public ImmediateCopy(int tableId, List<Integer> inputTableIds) {
        this.tableId = tableId;
        this.inputTableIds = inputTableIds;
    }

    public List<Integer> getInputTableIds() {
        return inputTableIds;
    }

    boolean isBuilt(DataSource source, long timestamp) {
        if (timestamp < builtTimestamp.get()
                && ViewProgress.readProgress(source, tableId, timestamp).orElse(0) == BUILT) {
            builtTimestamp.accumulateAndGet(timestamp, Math::min);
        }
        return timestamp >= builtTimestamp.get();
    }
}
