package dev.tidemark.worker.partition;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.table.KeyspaceProvider;
import dev.tidemark.worker.table.StoredTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The rows and histories of the tables that were dropped after {@code since}, or that a slot holds. With them a {@link
 * CheckpointRollback} can undo a drop like any other change. The apply thread changes it, and any thread reads it.
 */
final class DroppedTables {
    /** Bounds what a stream of short-lived tables that no slot holds adds to each checkpoint. */
    private static final int MAX_TABLE_COUNT = 64;

    private final Queue<DroppedTable> tables = new ConcurrentLinkedQueue<>();

    private record DroppedTable(long dropTimestamp, StoredTable table) {}

    /** Takes ownership of the rows and the history that {@code keyspaces} supplies. Readers do not decode them, so the table needs no columns. */
    void addTable(int tableId, long dropTimestamp, KeyspaceProvider keyspaces) {
        TableDefinition definition = TableDefinition.create(tableId, "", TableKind.BASE, List.of(), List.of(), "");
        tables.add(new DroppedTable(dropTimestamp, new StoredTable(definition, keyspaces, false)));
    }

    @Nullable
    StoredTable findTable(int tableId) {
        return tables.stream()
                .map(DroppedTable::table)
                .filter(table -> table.getId() == tableId)
                .findFirst()
                .orElse(null);
    }

    /** Releases the tables that no slot holds, if they were dropped at or before {@code since} or exceed the limit. */
    void releaseTables(Horizon horizon) {
        List<DroppedTable> unheld = tables.stream()
                .filter(dropped ->
                        !horizon.getHolds().holdsTable(dropped.table().getId()))
                .toList();
        for (int index = 0; index < unheld.size(); index++) {
            DroppedTable dropped = unheld.get(index);
            if (dropped.dropTimestamp() <= horizon.since() || index < unheld.size() - MAX_TABLE_COUNT) {
                tables.remove(dropped);
                dropped.table().getKeyspace().drop();
                dropped.table().getHistory().keyspace().drop();
            }
        }
    }

    /** Returns a new map. The history of a table has the table's negated id. */
    Map<Integer, Keyspace> collectKeyspaces() {
        Map<Integer, Keyspace> keyspaces = new HashMap<>();
        for (DroppedTable dropped : tables) {
            keyspaces.put(dropped.table().getId(), dropped.table().getKeyspace());
            keyspaces.put(
                    dropped.table().getHistoryId(), dropped.table().getHistory().keyspace());
        }
        return keyspaces;
    }

    void measureSpace(SpaceMeter meter) {
        tables.forEach(dropped -> meter.addDroppedTable(dropped.table(), dropped.dropTimestamp()));
    }
}
