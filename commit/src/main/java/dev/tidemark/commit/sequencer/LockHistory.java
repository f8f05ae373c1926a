package dev.tidemark.commit.sequencer;

import com.google.common.collect.Maps;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.sql.expression.RowLockIds;
import dev.tidemark.sql.syntax.LockingClause;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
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

    /** The stored form. {@code rowTimestamps} has the timestamp of each of {@code rowIds}, in ascending order. Only release 0.4.0 fills {@code anyRowTimestamps}. */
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
                Map.of());
    }

    static ControlRecord.RowsLocked createRecord(RowLocks.Held locks, long commitTimestamp) {
        return new ControlRecord.RowsLocked(
                commitTimestamp,
                locks.rows().stream()
                        .map(lock -> computeRowId(lock, lock.mode()))
                        .toList(),
                locks.tableIds());
    }

    /** Returns whether a lock that conflicts with {@code locks} may have committed since their first grant. */
    boolean hasConflict(RowLocks.Held locks) {
        long grantTimestamp = locks.grantTimestamp();
        return grantTimestamp < startTimestamp
                || !locks.tableIds().isEmpty()
                || locks.rows().stream()
                        .anyMatch(lock -> hasRowConflict(lock, grantTimestamp)
                                || allRowsTimestamps.get(lock.tableId()) > grantTimestamp);
    }

    /** Returns whether this history has a lock that conflicts with {@code lock}, and that committed after {@code timestamp}. */
    boolean hasRowConflict(RowLock lock, long timestamp) {
        return Arrays.stream(LockingClause.Mode.values())
                .anyMatch(mode ->
                        mode.conflictsWith(lock.mode()) && rowTimestamps.get(computeRowId(lock, mode)) > timestamp);
    }

    /** A row has one id for each mode. A collision of hashes costs only a 40001 after the loss of a lease. */
    private static long computeRowId(RowLock lock, LockingClause.Mode mode) {
        int modeOffset = switch (mode) {
            case UPDATE -> 0;
            case NO_KEY_UPDATE -> 1;
            case SHARE -> 2;
            case KEY_SHARE -> 3;
        };
        return ChangeCursor.combineIdentity(lock.tableId(), RowLockIds.getSecondKeyHash(lock.id()) + modeOffset);
    }

    void recordCommit(ControlRecord.RowsLocked locks) {
        long timestamp = locks.timestamp();
        for (int tableId : locks.tableIds()) {
            allRowsTimestamps.put(tableId, timestamp);
        }
        for (long rowId : locks.rowIds()) {

            rowTimestamps.putAndMoveToLast(rowId, timestamp);
            if (rowTimestamps.size() > MAX_ROW_COUNT) {
                int evictedTableId = (int) (rowTimestamps.firstLongKey() >> Integer.SIZE);
                allRowsTimestamps.mergeLong(evictedTableId, rowTimestamps.removeFirstLong(), Math::max);
            }
        }
    }
}
