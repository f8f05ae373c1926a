package dev.tidemark.worker.partition;

import dev.tidemark.worker.store.Keyspace;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The rows and histories of the tables that were dropped after {@code since}. Only checkpoints use them, so that a {@link
 * CheckpointRollback} can undo a drop like any other change. The apply thread changes it, and any thread reads it.
 */
final class DroppedTables {
    /** Bounds what a stream of short-lived tables adds to each checkpoint. */
    private static final int MAX_TABLE_COUNT = 64;

    private final Queue<DroppedTable> tables = new ConcurrentLinkedQueue<>();

    private record DroppedTable(int id, long dropTimestamp, Keyspace rows, Keyspace history) {}

    /** Takes ownership of both keyspaces. */
    void addTable(int tableId, long dropTimestamp, Keyspace rows, Keyspace history) {
        tables.add(new DroppedTable(tableId, dropTimestamp, rows, history));
        if (tables.size() > MAX_TABLE_COUNT) {
            releaseOldestTable();
        }
    }

    /** Releases the tables that were dropped at or before {@code since}. */
    void releaseTables(long since) {
        while (tables.peek() instanceof DroppedTable oldest && oldest.dropTimestamp() <= since) {
            releaseOldestTable();
        }
    }

    /** Returns a new map. The history of a table has the table's negated id. */
    Map<Integer, Keyspace> collectKeyspaces() {
        Map<Integer, Keyspace> keyspaces = new HashMap<>();
        for (DroppedTable table : tables) {
            keyspaces.put(table.id(), table.rows());
            keyspaces.put(-table.id(), table.history());
        }
        return keyspaces;
    }

    void measureSpace(SpaceMeter meter) {
        for (DroppedTable table : tables) {
            meter.addDroppedKeyspace(table.rows(), table.dropTimestamp());
            meter.addDroppedKeyspace(table.history(), table.dropTimestamp());
        }
    }

    private void releaseOldestTable() {
        DroppedTable oldest = tables.remove();
        oldest.rows().drop();
        oldest.history().drop();
    }
}
