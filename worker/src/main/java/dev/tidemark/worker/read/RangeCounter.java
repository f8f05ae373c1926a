package dev.tidemark.worker.read;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.AscendingLookUps;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.RowRangeMatcher;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Counts the rows of a range. Unless it has filters, that needs only the entries of an index. */
final class RangeCounter {
    /** A few milliseconds. */
    static final int PAGE_ENTRY_COUNT = 1 << 15;

    /** Wide rows, or rows that are not cached, end a page sooner. */
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int ENTRIES_PER_CLOCK_READ = 128;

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
        if (table == null || source == null || (token != null && token.keyspaceId() != source.getId())) {
            return new RangeCount(partition, RangeCount.DECLINED, null).toPage(List.of(), 0);
        }
        RowRangeMatcher matcher = request.range().filters().isEmpty()
                ? null
                : new RowRangeMatcher(request.range(), table.getMissingValues(request.range()));
        AscendingLookUps rows = new AscendingLookUps(table.getKeyspace().openSnapshot(request.timestamp()));
        long deadlineNanos = System.nanoTime() + PAGE_NANOS;
        long scannedCount = 0;
        long rowCount = 0;
        KeyBounds primaryKeys = null;
        try (RangeScan scan = source.getKeyspace().openScan(request.timestamp())) {
            Cursor entry = scan.startRange(
                    token == null ? request.range().lower() : token.position(),
                    request.range().upper());
            for (int entryCount = 0;
                    entry != null
                            && entryCount < maxEntryCount
                            && (entryCount % ENTRIES_PER_CLOCK_READ != ENTRIES_PER_CLOCK_READ - 1
                                    || System.nanoTime() - deadlineNanos < 0);
                    entryCount++) {
                if (!entry.isTombstone()) {
                    scannedCount++;
                    boolean isIndexed = source instanceof SecondaryIndex;
                    byte[] key = isIndexed ? entry.copyIndexedKey() : entry.copyKey();
                    if (matcher == null
                            || (isIndexed
                                    ? matcher.matchesRow(Objects.requireNonNull(rows.get(key)))
                                    : matcher.matchesValue(entry))) {
                        rowCount++;
                        primaryKeys = KeyBounds.extend(primaryKeys, Bytes.wrap(key));
                    }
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
                                                    .encode())),
                            scannedCount);
        }
    }
}
