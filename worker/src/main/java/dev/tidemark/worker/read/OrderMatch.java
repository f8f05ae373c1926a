package dev.tidemark.worker.read;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the key order of a keyspace provides the first keys of a requested order.
 *
 * @param fixedColumns the key columns that precede those of {@code orderPrefix}; the match holds where they are constant
 * @param limit the number of first rows to read from one partition, or from one group in it
 * @param isGrouped whether each value of {@code fixedColumns} has its own first rows
 * @param needsSkipScan whether a single scan in one direction does not provide them; see {@link SkipScanReader}
 */
record OrderMatch(
        List<Integer> fixedColumns, List<SortKey> orderPrefix, long limit, boolean isGrouped, boolean needsSkipScan) {
    private static final int HINT_SLACK_ROW_COUNT = 4;

    /** A skip scan may seek once for each row, so for more rows a scan that provides only the first keys is preferred. */
    private static final int MAX_SKIP_SCAN_ROW_COUNT = 1024;

    /** Returns the longest match that skips at most {@code maxFixedCount} of {@code keyColumns}, or null. */
    static @Nullable OrderMatch find(
            TableDefinition table,
            List<Integer> keyColumns,
            int maxFixedCount,
            ReadSpec.TopRows top,
            int partitionCount) {
        List<SortKey> order = SortKey.appendColumns(top.order(), table.primaryKey());
        long limit = computePartitionLimit(top, partitionCount);
        if (!top.groupColumns().isEmpty()) {
            int groupWidth = TableRead.findGroupWidth(keyColumns, maxFixedCount, top.groupColumns(), order);
            return groupWidth < 0
                    ? null
                    : new OrderMatch(
                            keyColumns.subList(0, groupWidth),
                            order.subList(
                                    0,
                                    TableRead.countOrderedKeys(
                                            keyColumns.subList(groupWidth, keyColumns.size()), order)),
                            limit,
                            true,
                            true);
        }
        OrderMatch best = null;
        for (int fixedCount = 0; fixedCount <= maxFixedCount; fixedCount++) {
            List<SortKey> keys = order.subList(
                    0, TableRead.countOrderedKeys(keyColumns.subList(fixedCount, keyColumns.size()), order));
            int uniformCount = TableRead.countUniformKeys(keys);
            int length = uniformCount > 0 && limit > MAX_SKIP_SCAN_ROW_COUNT ? uniformCount : keys.size();
            if (length > getLength(best)) {
                best = new OrderMatch(
                        keyColumns.subList(0, fixedCount),
                        keys.subList(0, length),
                        limit,
                        false,
                        length > uniformCount);
            }
        }
        return best;
    }

    /** Rows are spread by hash, so a partition rarely has twice its share of the first rows, or four standard deviations more. */
    private static long computePartitionLimit(ReadSpec.TopRows top, int partitionCount) {
        double share = (double) top.limit() / partitionCount;
        return top.isHint()
                ? Math.min(top.limit(), (long) Math.min(2 * share, share + 4 * Math.sqrt(share)) + HINT_SLACK_ROW_COUNT)
                : top.limit();
    }

    static int getLength(@Nullable OrderMatch match) {
        return match == null ? 0 : match.orderPrefix.size();
    }

    boolean isDescending() {
        return orderPrefix.getFirst().descending();
    }

    /** Returns whether {@code row} and all rows that follow it in {@code range} sort after {@code boundaryRow}. */
    boolean isPastBoundary(Row row, Row boundaryRow, KeyRange range) {
        if (new RowOrder(orderPrefix).compare(row, boundaryRow) <= 0) {
            return false;
        }
        Bytes fixedKey = KeyCodec.encodeColumns(row, fixedColumns);
        return range.lower().startsWith(fixedKey) && range.upper().startsWith(fixedKey);
    }
}
