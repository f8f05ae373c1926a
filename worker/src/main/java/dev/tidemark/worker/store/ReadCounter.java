package dev.tidemark.worker.store;

import dev.tidemark.commit.protocol.StorageProtocol;
import java.util.concurrent.atomic.LongAdder;

/** Counts reads of one keyspace and the rows that they examine. Any thread may use it. */
public final class ReadCounter {
    private final LongAdder readCount = new LongAdder();
    private final LongAdder rowCount = new LongAdder();

    public void addReads(long addedReadCount, long addedRowCount) {
        if (addedReadCount != 0) {
            readCount.add(addedReadCount);
        }
        if (addedRowCount != 0) {
            rowCount.add(addedRowCount);
        }
    }

    public StorageProtocol.Reads sumReads() {
        return new StorageProtocol.Reads(readCount.sum(), rowCount.sum());
    }
}
