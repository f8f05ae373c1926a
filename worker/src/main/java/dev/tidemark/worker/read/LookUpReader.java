package dev.tidemark.worker.read;

import com.google.common.base.Verify;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.GroupSums;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.ReadCounter;
import dev.tidemark.worker.store.ScanPrefix;
import dev.tidemark.worker.store.Snapshot;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers one {@link LookUp} with bounded work, or declines it. Not thread-safe. */
final class LookUpReader implements Function<PartitionReplica, Boolean> {
    /** Counts tombstones too. */
    private static final int MAX_VISIT_COUNT = 256;

    /** The calls that a connection has in flight bound the memory of responses of this size. */
    private static final int MAX_BYTES = 16 << 10;

    private static final GroupSums.Limits GROUP_LIMITS =
            new GroupSums.Limits(MAX_VISIT_COUNT, MAX_BYTES, ReadExecution.MAX_INLINE_SORTED_KEY_COUNT);

    private final LookUp lookUp;
    private final long timestamp;
    private final List<Row> rows = new ArrayList<>(0);

    /** The groups of an accumulation over the partitions so far. */
    private @Nullable GroupSums groups;

    /** That of the first partition, which counts the groups of all. */
    private @Nullable ReadCounter groupReadCounter;

    private @Nullable KeyRange range;
    private @Nullable ScanPrefix prefix;
    private int visitCount;
    private int scannedRowCount;
    private long byteCount;

    /** The reader uses the latest timestamp up to {@code frontier} that {@code lookUp} permits. */
    LookUpReader(LookUp lookUp, long frontier) {
        this.lookUp = lookUp;
        timestamp = Math.clamp(frontier, lookUp.getMinTimestamp(), lookUp.timestamp());
    }

    LookUpResult readResult(ReplicaLookup replicas) {
        try {
            for (ByteReader partitions = new ByteReader(lookUp.partitions().getArray()); partitions.hasRemaining(); ) {
                if (!ReplicaAccess.read(replicas, (int) partitions.readUnsigned(), timestamp, timestamp, this)) {
                    return LookUpResult.DECLINED;
                }
            }
        } catch (ReadRefusal | SqlException _) {
            return LookUpResult.DECLINED;
        }
        if (groups != null) {
            if (!groups.tryFinish()) {
                return LookUpResult.DECLINED;
            }
            scannedRowCount = groups.getVisitCount();
            Objects.requireNonNull(groupReadCounter).addReads(0, scannedRowCount);
            for (byte[] group : groups.listRows()) {
                rows.add(Row.wrapEncoded(group));
            }
        }
        return new LookUpResult(rows, scannedRowCount);
    }

    /** Returns the number of partitions and entries that {@link #readResult} has examined. */
    int getVisitCount() {
        return visitCount + (groups == null ? 0 : groups.getVisitCount());
    }

    /** Adds the rows of {@code replica}, and returns false to decline the look-up. */
    @Override
    public Boolean apply(PartitionReplica replica) {
        visitCount++;
        StoredTable table = replica.resolveTable(lookUp.tableId());
        if (table == null
                || lookUp.columnCount() > table.getDefinition().columns().size()) {
            return false;
        }
        if (lookUp.keyspaceId() == table.getId()
                && lookUp.keyColumnCount() == table.getDefinition().primaryKey().size()) {
            byte[] encoded =
                    table.getKeyspace().openSnapshot(timestamp).get(lookUp.key().getArray());
            table.getKeyspace().getReadCounter(false).addReads(1, encoded == null ? 0 : 1);
            return encoded == null || addRow(table, encoded);
        }
        DeltaTarget source = ReadPathSelector.findSource(table, lookUp.keyspaceId());
        int previousRowCount = scannedRowCount;
        if (source == null
                || !source.getKeyspace().getCoverage().contains(timestamp)
                || !(source instanceof LocalAggregate aggregate ? addGroups(aggregate) : scanRange(table, source))) {
            return false;
        }
        source.getKeyspace()
                .getReadCounter(false)
                .addReads(replica.getPartition() == 0 ? 1 : 0, scannedRowCount - previousRowCount);
        return true;
    }

    private boolean addGroups(LocalAggregate aggregate) {
        if (groups == null) {
            KeyRange keys = KeyRange.ofPrefix(lookUp.key());
            if (keys.exceedsDerivedKeys()) {
                return false;
            }
            groups = new GroupSums(keys.lower(), keys.upper(), timestamp, aggregate.getKeyWidth(), GROUP_LIMITS);
            groupReadCounter = aggregate.getKeyspace().getReadCounter(false);
        }
        return !aggregate.hasOversizedRows(timestamp) && groups.tryAddKeyspace(aggregate.getKeyspace());
    }

    private boolean scanRange(StoredTable table, DeltaTarget source) {
        if (range == null) {
            range = KeyRange.ofPrefix(lookUp.key());
            prefix = range.findPrefix();
        }
        Keyspace keyspace = source.getKeyspace();
        if (range.exceedsDerivedKeys()
                || keyspace.getUnorderedKeyCount(prefix != null) > ReadExecution.MAX_INLINE_SORTED_KEY_COUNT) {
            return false;
        }
        Snapshot indexedRows = null;
        try (RangeScan scan = keyspace.openScan(timestamp, prefix)) {
            for (Cursor entry = scan.startRange(range.lower(), range.upper()); entry != null; entry = scan.next()) {
                if (++visitCount > MAX_VISIT_COUNT || entry.getValueLength() > MAX_BYTES) {
                    return false;
                }
                if (entry.isTombstone()) {
                    continue;
                }
                byte[] encoded;
                if (source instanceof SecondaryIndex) {
                    indexedRows = indexedRows == null ? table.getKeyspace().openSnapshot(timestamp) : indexedRows;
                    encoded = Verify.verifyNotNull(
                            indexedRows.get(SecondaryIndex.getPrimaryKey(entry)),
                            "an index entry refers to a row that does not exist");
                } else {
                    encoded = Objects.requireNonNull(entry.copyValue());
                }
                if (!addRow(table, encoded)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean addRow(StoredTable table, byte[] encoded) {
        if (encoded.length > MAX_BYTES) {
            return false;
        }
        Row row = table.resizeRow(Row.wrapEncoded(encoded), lookUp.columnCount());
        rows.add(row);
        scannedRowCount++;
        byteCount += row.getEncoded().length;
        return byteCount <= MAX_BYTES;
    }
}
