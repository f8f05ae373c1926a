package dev.tidemark.worker.read;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.table.SecondaryIndex;
import java.util.List;

/**
 * The rows that the scan of an index has yet to visit. A replica that lacks the index finds them by scanning the table.
 *
 * @param position the {@link PageToken#position} in the index on {@code columns}
 * @param skippedRanges further keys, which a {@link SkipScanReader} has passed over
 */
record IndexRemainder(List<Integer> columns, Bytes position, boolean isDescending, List<KeyRange> skippedRanges) {
    IndexRemainder(List<Integer> columns, Bytes position, boolean isDescending) {
        this(columns, position, isDescending, List.of());
    }

    /** {@code condition} is that of the read. It has the keys of a computed index, which has no {@code columns}. */
    boolean containsRow(TableDefinition table, KeyCondition condition, Row row) {
        byte[] primaryKey = table.encodePrimaryKey(row).getArray();
        byte[] key = columns.isEmpty() && condition instanceof KeyCondition.Computed computed
                ? SecondaryIndex.encodeKey(computed.evaluateKeys(row), primaryKey, new ByteWriter(32))
                : SecondaryIndex.encodeKey(columns, row, primaryKey, new ByteWriter(32));
        return isDescending == (Bytes.wrap(key).compareTo(position) < 0)
                || skippedRanges.stream().anyMatch(range -> range.contains(Bytes.wrap(key)));
    }
}
