package dev.tidemark.worker.read;

import dev.tidemark.commit.change.ScanPositions;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.SecondaryIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records where a scan has found the rows of a page, so that their retractions can be staged by reference. Not thread-safe. */
final class ScanTrace {
    private final IntList rowNumbers = new IntArrayList();
    private List<Integer> keyColumns = List.of();
    private @Nullable KeyBounds primaryKeys;
    private int rangeCount;
    private int visitedRowCount;
    private boolean hasTruncatedKey;

    /** Positions count all rows in key order, of which a partial index omits some. */
    private boolean isPartialIndex;

    /** Notes an ascending scan of one key range of {@code source}, which is {@code table} or one of its indexes. */
    void startRange(TableDefinition table, DeltaTarget source) {
        rangeCount++;
        isPartialIndex = source instanceof SecondaryIndex index && index.selector() != null;
        keyColumns = source instanceof SecondaryIndex index ? index.listKeyColumns(table) : table.primaryKey();
    }

    /** Notes a row of that range. The order of a truncated index key differs from that of its columns. */
    void visitRow(byte[] primaryKey, boolean isTruncated, boolean isSelected) {
        primaryKeys = KeyBounds.extend(primaryKeys, Bytes.wrap(primaryKey));
        hasTruncatedKey |= isTruncated;
        if (isSelected) {
            rowNumbers.add(visitedRowCount);
        }
        visitedRowCount++;
    }

    /** Returns the positions of the rows that {@code request} has produced, or null unless they are from one range in key order. */
    @Nullable
    ScanPositions toPositions(WorkerProtocol.ReadRequest request) {
        boolean isOrdered = request.partitions().size() == 1 && rangeCount == 1 && !hasTruncatedKey && !isPartialIndex;
        return isOrdered && primaryKeys != null && Collections.max(keyColumns) < request.columnCount()
                ? new ScanPositions(
                        request.partitions().getFirst().partition(),
                        request.timestamp(),
                        keyColumns,
                        primaryKeys,
                        rowNumbers)
                : null;
    }
}
