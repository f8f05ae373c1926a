package dev.tidemark.worker.read;

import com.google.common.base.Verify;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DescendingScan;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the rows that a {@link ReadPath} finds at one timestamp into a page. Not thread-safe. */
final class SnapshotReader {

    private final StoredTable table;
    private final ReadPath path;
    private final Page page;
    private final long timestamp;
    private final Snapshot rows;
    private final @Nullable ScanTrace trace;
    private long rangeRowCount;
    private @Nullable Row boundaryRow;
    private @Nullable Row pageCutoffRow;

    /** Present if this scan of the table continues that of an index. */
    private @Nullable IndexRemainder indexRemainder;

    /** Reads the part {@code remaining} of {@code range}, and returns the position at which the page ended, if it did. */
    private interface RangeReader {
        byte @Nullable [] readRange(KeyRange remaining, KeyRange range);
    }

    SnapshotReader(StoredTable table, ReadPath path, Page page, @Nullable ScanTrace trace) {
        this.trace = trace;
        this.table = table;
        this.path = path;
        this.page = page;
        this.timestamp = page.getRequest().timestamp();
        this.rows = table.getKeyspace().openSnapshot(timestamp);
    }

    /** Continues at {@code token}, and returns the next token, or null if the partition is finished. */
    @Nullable
    PageToken read(@Nullable PageToken token) {
        if (path.isPointLookUp()) {
            return readRanges(token, false, this::lookUpRow);
        }
        if (path.order() != null && path.order().isDescending()) {
            return readRanges(token, true, this::scanDescending);
        }
        Keyspace keyspace = path.source().getKeyspace();
        if (path.scansByPrefix()) {
            return readRanges(token, false, (remaining, range) -> {
                try (RangeScan scan = keyspace.openScan(timestamp, range.findPrefix())) {
                    return scanAscending(scan, remaining, range);
                }
            });
        }
        try (RangeScan scan = keyspace.openScan(timestamp)) {
            return readRanges(token, false, (remaining, range) -> scanAscending(scan, remaining, range));
        }
    }

    private @Nullable PageToken readRanges(@Nullable PageToken token, boolean isDescending, RangeReader reader) {
        KeyRange remainder = KeyRange.ALL;
        if (token != null) {
            remainder = token.getRemainingKeys(isDescending);
            rangeRowCount = token.rowCount();
            boundaryRow = token.boundaryRow();
            indexRemainder = path.source() == table ? token.indexRemainder() : null;
        }
        for (KeyRange range : isDescending ? path.ranges().reversed() : path.ranges()) {
            KeyRange remaining = range.intersect(remainder);
            if (remaining.isEmpty()) {
                continue;
            }
            pageCutoffRow = path.order() == null ? null : page.findCutoffRow();
            byte[] position = reader.readRange(remaining, range);
            if (position != null) {
                IndexRemainder unvisited = path.source() instanceof SecondaryIndex index
                        ? new IndexRemainder(index.definition().columns(), Bytes.wrap(position), isDescending)
                        : indexRemainder;
                return new PageToken(
                        path.source().getId(), Bytes.wrap(position), rangeRowCount, boundaryRow, unvisited);
            }
            rangeRowCount = 0;
            boundaryRow = null;
        }
        return null;
    }

    private byte @Nullable [] lookUpRow(KeyRange remaining, KeyRange range) {
        if (!page.tryVisit()) {
            return remaining.lower().getArray();
        }
        byte[] encoded = rows.get(remaining.lower().getArray());
        if (encoded != null) {
            addRow(encoded, range, true);
        }
        return null;
    }

    private byte @Nullable [] scanAscending(RangeScan scan, KeyRange remaining, KeyRange range) {
        if (!page.tryVisit()) {
            return remaining.lower().getArray();
        }
        if (trace != null) {
            trace.startRange(table.getDefinition(), path.source());
        }
        Cursor entry = scan.startRange(remaining.lower(), remaining.upper());
        while (entry != null && (entry.isTombstone() || addEntry(entry, range))) {
            entry = scan.next();
            if (entry != null && !page.tryVisit()) {
                return entry.copyKey();
            }
        }
        return null;
    }

    private byte @Nullable [] scanDescending(KeyRange remaining, KeyRange range) {
        try (DescendingScan scan =
                path.source().getKeyspace().openDescendingScan(timestamp, remaining.lower(), remaining.upper())) {
            for (Bytes position = scan.getPosition(); position != null; position = scan.getPosition()) {
                if (!page.tryVisit()) {
                    return position.getArray();
                }
                for (Iterator<DescendingScan.Entry> entries = scan.readWindow().iterator(); entries.hasNext(); ) {
                    DescendingScan.Entry entry = entries.next();
                    if (!addEntry(entry.key(), entry.value().get(), range)) {
                        return null;
                    }
                    if (entries.hasNext() && !page.tryVisit()) {
                        return entry.key();
                    }
                }
            }
        }
        return null;
    }

    private boolean addEntry(Cursor entry, KeyRange range) {
        if (path.source() instanceof LocalAggregate aggregate) {
            page.addStoredGroup(entry, aggregate.getKeyspace().getOptions().kind(), !path.coversCondition());
            return true;
        }
        byte[] indexedKey = path.source() instanceof SecondaryIndex ? SecondaryIndex.getPrimaryKey(entry) : null;
        int previousRowCount = page.getRowCount();
        boolean hasMore = indexedKey != null
                ? addIndexedRow(entry.getKeyLength(), indexedKey, range)
                : addRow(Objects.requireNonNull(entry.copyValue()), range, true);
        if (trace != null) {
            trace.visitRow(
                    indexedKey != null ? indexedKey : entry.copyKey(),
                    indexedKey != null && SecondaryIndex.isTruncated(entry.getKeyLength(), indexedKey),
                    page.getRowCount() > previousRowCount);
        }
        return hasMore;
    }

    private boolean addEntry(byte[] key, byte[] value, KeyRange range) {
        return path.source() instanceof SecondaryIndex
                ? addIndexedRow(key.length, SecondaryIndex.getPrimaryKey(key, value), range)
                : addRow(value, range, true);
    }

    private boolean addIndexedRow(int indexKeyLength, byte[] primaryKey, KeyRange range) {
        byte[] encoded =
                Verify.verifyNotNull(rows.get(primaryKey), "an index entry refers to a row that does not exist");
        return addRow(encoded, range, !SecondaryIndex.isTruncated(indexKeyLength, primaryKey));
    }

    /**
     * Adds the row if it is selected. Returns false if the rest of {@code range} cannot be part of the result.
     *
     * @param isOrdered whether all rows that the scan reaches later sort after this one, so that it counts toward a limit
     */
    private boolean addRow(byte[] encoded, KeyRange range, boolean isOrdered) {
        Row row = table.decodeRow(encoded);
        OrderMatch order = path.order();
        if (order != null
                && ((boundaryRow != null && order.isPastBoundary(row, boundaryRow, range))
                        || (isOrdered && pageCutoffRow != null && order.isPastBoundary(row, pageCutoffRow, range)))) {
            return false;
        }
        if (page.selectsRow(row, !path.coversCondition())
                && (indexRemainder == null
                        || indexRemainder.containsRow(
                                table.getDefinition(), page.getRequest().spec().condition(), row))) {
            page.addRow(table, row, 1, timestamp);
            if (order != null && isOrdered && ++rangeRowCount == order.limit()) {
                boundaryRow = row;
            }
        }
        return true;
    }
}
