package dev.tidemark.worker.read;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.FilterRanges;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the rows of an index range if the read uses only leading columns of that index, as {@code count(*)} does. It
 * fetches one row for each value of those columns, and counts the other entries. Not thread-safe.
 */
final class IndexCountReader {
    private final StoredTable table;
    private final ReadPath path;
    private final SecondaryIndex index;
    private final List<Integer> usedColumns;
    private final Page page;
    private final long timestamp;

    private IndexCountReader(
            StoredTable table, ReadPath path, SecondaryIndex index, List<Integer> usedColumns, Page page) {
        this.table = table;
        this.path = path;
        this.index = index;
        this.usedColumns = usedColumns;
        this.page = page;
        this.timestamp = page.getRequest().timestamp();
    }

    /** Returns null if the read of {@code page} needs each row. */
    static @Nullable IndexCountReader tryCreate(StoredTable table, ReadPath path, Page page) {
        ReadSpec spec = page.getRequest().spec();
        if (!(spec.reduction()
                        instanceof
                        ReadSpec.Accumulate(
                                Accumulation accumulation,
                                ReadSpec.StoredAccumulation _,
                                ReadSpec.Summary _))
                || !(path.source() instanceof SecondaryIndex index)
                || index.computedKeys() != null
                || !path.coversCondition()
                || !Objects.equals(accumulation.filter(), spec.filter())) {
            return null;
        }
        List<Integer> keyColumns = index.definition().columns();
        BitSet readColumns = ColumnSets.collectIds(Relations.concat(accumulation.keys(), accumulation.sums()));
        if (!readColumns.stream().allMatch(keyColumns::contains)) {
            return null;
        }
        // The entries of a partial index satisfy its conditions.
        List<Expression> conjuncts = Expressions.splitConjuncts(spec.filter()).stream()
                .filter(conjunct -> index.definition().listConditions().stream()
                        .noneMatch(condition -> Expressions.isSameTest(conjunct, condition)))
                .toList();
        RangeSet<Bytes> selectedKeys = FilterRanges.findExactRanges(conjuncts, keyColumns);
        if (selectedKeys == null
                || !path.ranges().stream()
                        .allMatch(range -> range.isEmpty()
                                || selectedKeys.encloses(Range.closedOpen(range.lower(), range.upper())))) {
            readColumns.or(ColumnSets.collectIds(conjuncts));
        }
        if (!readColumns.stream()
                .allMatch(column -> keyColumns.contains(column)
                        && !Values.canDiffer(
                                table.getDefinition().columns().get(column).type()))) {
            return null;
        }
        int usedCount = readColumns.stream()
                .map(column -> keyColumns.indexOf(column) + 1)
                .max()
                .orElse(0);
        return new IndexCountReader(table, path, index, keyColumns.subList(0, usedCount), page);
    }

    /** Continues at {@code token}, and returns the next token, or null if the partition is finished. */
    @Nullable
    PageToken read(@Nullable PageToken token) {
        KeyRange remainder = token == null ? KeyRange.ALL : token.getRemainingKeys(false);
        Snapshot rows = table.getKeyspace().openSnapshot(timestamp);
        try (RangeScan scan = index.keyspace().openScan(timestamp)) {
            for (KeyRange range : path.ranges()) {
                KeyRange remaining = range.intersect(remainder);
                if (!remaining.isEmpty() && readRange(scan, remaining, rows) instanceof Bytes position) {
                    return new PageToken(
                            index.getId(),
                            position,
                            0,
                            null,
                            new IndexRemainder(index.definition().columns(), position, false));
                }
            }
        }
        return null;
    }

    /** Returns the position at which the page ended, if it did. */
    private @Nullable Bytes readRange(RangeScan scan, KeyRange range, Snapshot rows) {
        if (!page.tryVisit()) {
            return range.lower();
        }
        Cursor entry = scan.startRange(range.lower(), range.upper());
        boolean hasTime = true;
        while (entry != null && hasTime) {
            Row row = entry.isTombstone() ? null : path.readRow(table, rows, entry);
            Bytes prefix = row == null ? null : KeyCodec.encodeColumns(row, usedColumns);
            // Entries whose stored keys are truncated can differ in the rest.
            byte[] groupEnd = prefix == null || prefix.getLength() >= DerivedKeys.MAX_COLUMN_BYTES
                    ? new byte[0]
                    : KeyCodec.getPrefixEnd(prefix).getArray();
            int rowCount = 0;
            do {
                rowCount += entry.isTombstone() ? 0 : 1;
                entry = scan.next();
                hasTime = page.tryVisit();
            } while (entry != null && hasTime && entry.compareKey(groupEnd) < 0);
            if (row != null) {
                page.countScannedRows(rowCount - 1);
                if (page.selectsRow(row, false)) {
                    page.addRow(table, row, rowCount, timestamp);
                }
            }
        }
        return entry == null ? null : Bytes.wrap(entry.copyKey());
    }
}
