package dev.tidemark.worker.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.plan.Probe;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DescendingScan;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ReadSpec.Estimate} for one partition: it counts the first entries of a range, and extrapolates the rest. */
final class RowEstimator {
    /** The layers' own estimates include deleted and replaced entries, so a range with fewer live ones is counted exactly. */
    private static final int MAX_COUNTED_ENTRY_COUNT = 16;

    private static final int MAX_TOMBSTONE_COUNT = 2048;
    private static final int MAX_WINDOW_COUNT = 128;
    private static final int MAX_SAMPLED_RANGE_COUNT = 16;
    private static final int SAMPLED_KEY_COUNT = 7;

    private final StoredTable table;
    private final ReadPath path;
    private final Page page;
    private final long timestamp;
    private int remainingTombstoneCount = MAX_TOMBSTONE_COUNT;

    RowEstimator(StoredTable table, ReadPath path, Page page) {
        this.table = table;
        this.path = path;
        this.page = page;
        this.timestamp = page.getRequest().timestamp();
    }

    void addEstimate(ReadSpec.Estimate estimate) {
        if (estimate.order() instanceof SortKey order) {
            page.appendRow(Row.of(hasEarlyMatch(order.descending()) ? 0L : 1L), 1, 0);
            return;
        }
        try (RangeScan scan = path.source().getKeyspace().openScan(timestamp)) {
            page.appendRow(
                    Row.of(
                            estimate.perKey() && path.coversCondition()
                                    ? estimateMedianKey(scan)
                                    : estimateRanges(scan)),
                    1,
                    0);
        }
    }

    /** A range that ends within the sample is cheap to read, so it counts as a match. */
    private boolean hasEarlyMatch(boolean isDescending) {
        if (path.ranges().isEmpty()) {
            return true;
        }
        Snapshot rows = table.getKeyspace().openSnapshot(timestamp);
        Keyspace keyspace = path.source().getKeyspace();
        KeyRange range = isDescending ? path.ranges().getLast() : path.ranges().getFirst();
        int rowCount = 0;
        if (!isDescending) {
            try (RangeScan scan = keyspace.openScan(timestamp)) {
                Cursor entry = skipTombstones(scan, scan.startRange(range.lower(), range.upper()));
                for (; entry != null && !entry.isTombstone(); entry = skipTombstones(scan, scan.next())) {
                    if (page.selectsRow(path.readRow(table, rows, entry), false)
                            || ++rowCount == Probe.EarlyMatch.ROW_COUNT) {
                        break;
                    }
                }
            }
            return rowCount < Probe.EarlyMatch.ROW_COUNT;
        }
        try (DescendingScan scan = keyspace.openDescendingScan(timestamp, range.lower(), range.upper())) {
            for (int windowCount = 0; scan.getPosition() != null && windowCount < MAX_WINDOW_COUNT; windowCount++) {
                for (DescendingScan.Entry entry : scan.readWindow()) {
                    if (page.selectsRow(
                                    path.readRow(
                                            table,
                                            rows,
                                            entry.key(),
                                            entry.value().get()),
                                    false)
                            || ++rowCount == Probe.EarlyMatch.ROW_COUNT) {
                        return rowCount < Probe.EarlyMatch.ROW_COUNT;
                    }
                }
            }
            return true;
        }
    }

    private long estimateRanges(RangeScan scan) {
        List<KeyRange> ranges = path.ranges();
        int sampleCount = Math.min(ranges.size(), MAX_SAMPLED_RANGE_COUNT);
        long entryCount = 0;
        for (int index = 0; index < sampleCount; index++) {
            entryCount += estimateRange(scan, ranges.get((int) ((long) index * ranges.size() / sampleCount)));
        }
        return sampleCount == 0 ? 0 : entryCount * ranges.size() / sampleCount;
    }

    /** The median of the first keys disregards a busy one among them. */
    private long estimateMedianKey(RangeScan scan) {
        List<Integer> columns = page.getRequest().spec().condition().getColumns();
        Snapshot rows = table.getKeyspace().openSnapshot(timestamp);
        List<Long> entryCounts = new ArrayList<>();
        for (Bytes position = Bytes.EMPTY; entryCounts.size() < SAMPLED_KEY_COUNT; ) {
            Cursor entry = skipTombstones(scan, scan.startRange(position, KeyRange.ALL.upper()));
            if (entry == null || entry.isTombstone()) {
                break;
            }
            Bytes key = KeyCodec.encodeColumns(path.readRow(table, rows, entry), columns);
            position = DerivedKeys.truncateUpperBound(KeyCodec.getPrefixEnd(key));
            entryCounts.add(estimateRange(scan, new KeyRange(DerivedKeys.truncateLowerBound(key), position)));
        }
        Collections.sort(entryCounts);
        return entryCounts.isEmpty() ? 0 : entryCounts.get(entryCounts.size() / 2);
    }

    private long estimateRange(RangeScan scan, KeyRange range) {
        int entryCount = 0;
        Cursor entry = skipTombstones(scan, scan.startRange(range.lower(), range.upper()));
        while (entry != null && !entry.isTombstone() && entryCount < MAX_COUNTED_ENTRY_COUNT) {
            entryCount++;
            entry = skipTombstones(scan, scan.next());
        }
        page.countScannedRows(entryCount);
        if (entry == null) {
            return entryCount;
        }
        Snapshot entries = path.source().getKeyspace().openSnapshot(timestamp);
        byte[] lowerKey = entry.copyKey();
        byte[] upperKey = range.upper().getArray();
        return entryCount
                + entries.estimateKeyCount(lowerKey, upperKey)
                + entries.estimateRecentKeyCount(lowerKey, upperKey);
    }

    /** Returns the next entry that has a value, or a tombstone once it has skipped too many. */
    private @Nullable Cursor skipTombstones(RangeScan scan, @Nullable Cursor start) {
        Cursor entry = start;
        while (entry != null && entry.isTombstone() && remainingTombstoneCount-- > 0) {
            entry = scan.next();
        }
        return entry;
    }
}
