package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.RowLocks;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * When each row was last locked by a transaction that committed. Locks are not in the log: what this history has evicted, or what
 * preceded this sequencer, counts as a conflict.
 */
final class LockHistory {
    /** The most that a hash table of 2^19 entries holds, which takes 12 MiB. */
    static final int MAX_ROW_COUNT = 390_000;

    private final long startTimestamp;
    /** By row id, the oldest first. */
    private final Long2LongLinkedOpenHashMap rowTimestamps = new Long2LongLinkedOpenHashMap();
    /** By table id, when the whole table or a row that is evicted was last locked. */
    private final Int2LongOpenHashMap allRowsTimestamps = new Int2LongOpenHashMap();
    /** By table id, when any of its rows was last locked. */
    private final Int2LongOpenHashMap anyRowTimestamps = new Int2LongOpenHashMap();

    LockHistory(long startTimestamp) {
        this.startTimestamp = startTimestamp;
    }

    boolean hasConflict(RowLocks locks) {
        long snapshot = locks.snapshotTimestamp();
        return snapshot < startTimestamp
                || locks.tableIds().stream().anyMatch(tableId -> anyRowTimestamps.get(tableId.intValue()) > snapshot)
                || locks.rowIds().stream()
                        .anyMatch(rowId -> rowTimestamps.get(rowId.longValue()) > snapshot
                                || allRowsTimestamps.get(RowLocks.getTableId(rowId)) > snapshot);
    }

    void recordCommit(RowLocks locks, long timestamp) {
        for (int tableId : locks.tableIds()) {
            allRowsTimestamps.put(tableId, timestamp);
            anyRowTimestamps.put(tableId, timestamp);
        }
        for (long rowId : locks.rowIds()) {
            anyRowTimestamps.put(RowLocks.getTableId(rowId), timestamp);
            rowTimestamps.putAndMoveToLast(rowId, timestamp);
            if (rowTimestamps.size() > MAX_ROW_COUNT) {
                int evictedTableId = RowLocks.getTableId(rowTimestamps.firstLongKey());
                allRowsTimestamps.mergeLong(evictedTableId, rowTimestamps.removeFirstLong(), Math::max);
            }
        }
    }
}
