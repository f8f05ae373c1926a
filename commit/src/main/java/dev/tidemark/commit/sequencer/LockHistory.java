package dev.tidemark.commit.sequencer;

import com.google.common.collect.Maps;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.RowLocks;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When each row was last locked by a transaction that committed. What this history has evicted, or what preceded its start,
 * counts as a conflict. Not thread-safe.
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

    /** The stored form. {@code rowTimestamps} has the timestamp of each of {@code rowIds}, in ascending order. */
    record Snapshot(
            long startTimestamp,
            List<Long> rowIds,
            List<Long> rowTimestamps,
            Map<Integer, Long> allRowsTimestamps,
            Map<Integer, Long> anyRowTimestamps) {}

    LockHistory(long startTimestamp) {
        this.startTimestamp = startTimestamp;
    }

    LockHistory(Snapshot snapshot) {
        this(snapshot.startTimestamp());
        for (int index = 0; index < snapshot.rowIds().size(); index++) {
            rowTimestamps.put(
                    snapshot.rowIds().get(index).longValue(),
                    snapshot.rowTimestamps().get(index).longValue());
        }
        allRowsTimestamps.putAll(snapshot.allRowsTimestamps());
        anyRowTimestamps.putAll(snapshot.anyRowTimestamps());
    }

    /** Returns the locks after {@code since}, which is the oldest snapshot that a transaction can still have. */
    Snapshot takeSnapshot(long since) {
        LongList rowIds = new LongArrayList();
        LongList timestamps = new LongArrayList();
        Long2LongMaps.fastForEach(rowTimestamps, entry -> {
            if (entry.getLongValue() > since) {
                rowIds.add(entry.getLongKey());
                timestamps.add(entry.getLongValue());
            }
        });
        return new Snapshot(
                Math.max(startTimestamp, since),
                rowIds,
                timestamps,
                new TreeMap<>(Maps.filterValues(allRowsTimestamps, timestamp -> timestamp > since)),
                new TreeMap<>(Maps.filterValues(anyRowTimestamps, timestamp -> timestamp > since)));
    }

    boolean hasConflict(RowLocks locks) {
        long snapshot = locks.snapshotTimestamp();
        return snapshot < startTimestamp
                || locks.tableIds().stream().anyMatch(tableId -> anyRowTimestamps.get(tableId.intValue()) > snapshot)
                || locks.rowIds().stream()
                        .anyMatch(rowId -> rowTimestamps.get(rowId.longValue()) > snapshot
                                || allRowsTimestamps.get(RowLocks.getTableId(rowId)) > snapshot);
    }

    void recordCommit(ControlRecord.RowsLocked locks) {
        long timestamp = locks.timestamp();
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
