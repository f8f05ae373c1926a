package dev.tidemark.worker.read;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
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

    boolean containsRow(TableDefinition table, Row row) {
        byte[] key = SecondaryIndex.encodeKey(
                columns, row, table.encodePrimaryKey(row).getArray(), new ByteWriter(32));
        return isDescending == (Bytes.wrap(key).compareTo(position) < 0)
                || skippedRanges.stream().anyMatch(range -> range.contains(Bytes.wrap(key)));
    }
}
