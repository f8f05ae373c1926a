package dev.tidemark.worker.read;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.List;

/** Counts the rows of a range from the entries of an index, without reading the rows. */
final class RangeCounter {
    /** A few milliseconds. */
    static final int PAGE_ENTRY_COUNT = 1 << 16;

    private RangeCounter() {}

    /** Answers {@code request} from at most {@code maxEntryCount} entries. The caller must hold a pin. */
    static WorkerProtocol.Rows countPage(
            PartitionReplica replica, WorkerProtocol.CountRange request, int maxEntryCount) {
        int partition = replica.getPartition();
        StoredTable table = replica.resolveTable(request.tableId());
        PageToken token = PageToken.decode(request.cursor().token());
        DeltaTarget source = table == null || !table.acceptsRangeDeletion()
                ? null
                : table.findRangeSource(request.range(), request.timestamp());
        if (source == null || (token != null && token.keyspaceId() != source.getId())) {
            return new RangeCount(partition, RangeCount.DECLINED, null).toPage(List.of());
        }
        long rowCount = 0;
        KeyBounds primaryKeys = null;
        try (RangeScan scan = source.getKeyspace().openScan(request.timestamp())) {
            Cursor entry = scan.startRange(
                    token == null ? request.range().lower() : token.position(),
                    request.range().upper());
            for (int entryCount = 0; entry != null && entryCount < maxEntryCount; entryCount++) {
                if (!entry.isTombstone()) {
                    rowCount++;
                    primaryKeys = KeyBounds.extend(
                            primaryKeys,
                            Bytes.wrap(source instanceof SecondaryIndex ? entry.copyIndexedKey() : entry.copyKey()));
                }
                entry = scan.next();
            }
            return new RangeCount(partition, rowCount, primaryKeys)
                    .toPage(
                            entry == null
                                    ? List.of()
                                    : List.of(new WorkerProtocol.PartitionCursor(
                                            partition,
                                            PageToken.of(source.getId(), entry.copyKey())
                                                    .encode())));
        }
    }
}
