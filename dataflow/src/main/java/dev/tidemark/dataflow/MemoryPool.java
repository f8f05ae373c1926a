package dev.tidemark.dataflow;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all dataflows of a process may fill together. Any thread may use it. */
public final class MemoryPool {
    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Takes {@code byteCount} bytes, or throws 53200 and takes none. */
    public void acquire(long byteCount) {
        if (usedBytes.addAndGet(byteCount) > capacityBytes) {
            usedBytes.addAndGet(-byteCount);
            throw SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                    .withDetail(
                            "The statements on this node together need more than " + (capacityBytes >> 20) + " MiB.")
                    .withHint("Retry when fewer large statements are running.")
                    .toException();
        }
    }

    public void release(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }

    /** Returns whether so little is left that operators should spill what they can. */
    public boolean isScarce() {
        return usedBytes.get() > capacityBytes / 2;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }
}
