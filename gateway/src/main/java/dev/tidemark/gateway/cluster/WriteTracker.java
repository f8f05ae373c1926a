package dev.tidemark.gateway.cluster;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.core.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * When the tables and keys that this gateway queries were last written, from the {@link RecentWrites} that come with its read
 * timestamps. A read has the same result at every timestamp from that one on, so it need not wait for a worker to apply later entries.
 *
 * <p>The invariant is that for each change of a watched table up to its {@code frontier}, the table's {@code lastWrite} is at least the
 * change's timestamp, and so is its {@code lastUnlistedWrite} or the slot of the key. All these only rise, so responses may be applied
 * in any order, twice and concurrently. Any thread may call any method.
 */
public final class WriteTracker {
    /** One for each value of a key hash in {@link RecentWrites}. */
    private static final int SLOT_COUNT = 1 << Short.SIZE;
    /** Each request names all watched tables. Reads of further ones wait for the workers. */
    private static final int MAX_TABLE_COUNT = 32;

    /** By the hash of a table and a primary key. */
    private final AtomicLongArray lastKeyWrites = new AtomicLongArray(SLOT_COUNT);

    private final Map<Integer, WatchedTable> tables = new ConcurrentHashMap<>();
    private volatile RecentWrites.Request nextRequest = new RecentWrites.Request(0, List.of(), List.of());

    private static final class WatchedTable {
        private final AtomicLong frontier = new AtomicLong();
        private final AtomicLong lastWrite = new AtomicLong();
        /** The last change whose keys are not known. */
        private final AtomicLong lastUnlistedWrite = new AtomicLong();

        // Whether that has happened since the last call of expireTables.
        private volatile boolean isRead;
        private volatile boolean isReadByKey;
    }

    /** Asks for the writes to {@code tableId} from now on, until no query has read it between two calls of {@link #expireTables}. */
    public void watchTable(int tableId, boolean isReadByKey) {
        WatchedTable table = tables.get(tableId);
        if (table == null ? tables.size() < MAX_TABLE_COUNT : !table.isRead || (isReadByKey && !table.isReadByKey)) {
            addTable(tableId, isReadByKey);
        }
    }

    /**
     * Returns a timestamp from which on, up to {@code timestamp}, no entry has changed the catalog or the rows of {@code tableId} that have
     * {@code primaryKeys}, or any row if that is null. It is {@code timestamp} if nothing is known.
     */
    public long findUnchangedSince(int tableId, @Nullable Set<Bytes> primaryKeys, long timestamp) {
        WatchedTable table = tables.get(tableId);
        if (table == null || table.frontier.get() < timestamp) {
            return timestamp;
        }
        if (primaryKeys == null) {
            return Math.min(timestamp, table.lastWrite.get());
        }
        long lastWrite = table.lastUnlistedWrite.get();
        for (Bytes key : primaryKeys) {
            lastWrite = Math.max(lastWrite, lastKeyWrites.get(getSlot(tableId, key.hashCode())));
        }
        return Math.min(timestamp, lastWrite);
    }

    /** Returns the latest timestamp up to {@code timestamp} at which a read of {@code tableId} may not have to wait for its worker. */
    public long chooseSpeculativeTimestamp(int tableId, long timestamp) {
        long frontier = tables.get(tableId) instanceof WatchedTable table ? table.frontier.get() : 0;
        return frontier == 0 ? timestamp : Math.min(frontier, timestamp);
    }

    /** Returns null if no table is watched. */
    RecentWrites.@Nullable Request createRequest(long afterTimestamp) {
        RecentWrites.Request request = nextRequest;
        return request.tableIds().isEmpty()
                ? null
                : new RecentWrites.Request(afterTimestamp, request.tableIds(), request.keyedTableIds());
    }

    /** Applies the response to {@code request}, whose confirmed timestamp is {@code timestamp}. */
    void applyWrites(RecentWrites.Request request, RecentWrites response, long timestamp) {
        for (Integer tableId : request.tableIds()) {
            if (tables.get(tableId) instanceof WatchedTable table && table.frontier.get() < timestamp) {
                long frontier = table.frontier.get();
                if (response.since() > frontier) {
                    raiseTimestamp(table.lastUnlistedWrite, response.since());
                    raiseTimestamp(table.lastWrite, response.since());
                }
                for (RecentWrites.TableWrite write : response.writes()) {
                    if (write.tableId() == tableId && write.timestamp() > frontier) {
                        applyWrite(table, write);
                    }
                }
                raiseTimestamp(table.frontier, timestamp);
            }
        }
    }

    /** Stops asking for the tables and the keys that no query has needed since the previous call. */
    synchronized void expireTables() {
        tables.values().removeIf(table -> !table.isRead);
        nextRequest = new RecentWrites.Request(
                0,
                List.copyOf(tables.keySet()),
                List.copyOf(
                        Maps.filterValues(tables, table -> table.isReadByKey).keySet()));
        for (WatchedTable table : tables.values()) {
            table.isRead = false;
            table.isReadByKey = false;
        }
    }

    private synchronized void addTable(int tableId, boolean isReadByKey) {
        WatchedTable table = tables.computeIfAbsent(tableId, _ -> new WatchedTable());
        table.isRead = true;
        table.isReadByKey = table.isReadByKey || isReadByKey;
        List<Integer> keyedTableIds = nextRequest.keyedTableIds();
        nextRequest = new RecentWrites.Request(
                0,
                List.copyOf(tables.keySet()),
                isReadByKey && !keyedTableIds.contains(tableId)
                        ? ImmutableList.<Integer>builder()
                                .addAll(keyedTableIds)
                                .add(tableId)
                                .build()
                        : keyedTableIds);
    }

    private void applyWrite(WatchedTable table, RecentWrites.TableWrite write) {
        raiseTimestamp(table.lastWrite, write.timestamp());
        if (write.keyHashes() == null) {
            raiseTimestamp(table.lastUnlistedWrite, write.timestamp());
        }
        for (int index = 0; index < write.getKeyCount(); index++) {
            lastKeyWrites.accumulateAndGet(
                    getSlot(write.tableId(), write.getKeyHash(index)), write.timestamp(), Math::max);
        }
    }

    private static void raiseTimestamp(AtomicLong target, long timestamp) {
        target.accumulateAndGet(timestamp, Math::max);
    }

    private static int getSlot(int tableId, int keyHash) {
        return (keyHash + HashCommon.mix(tableId)) & (SLOT_COUNT - 1);
    }
}
