package dev.tidemark.worker.partition;

import com.google.common.base.Verify;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.DerivedKeyspace;
import dev.tidemark.worker.table.DerivedKeyspaceBuilder;
import dev.tidemark.worker.table.KeyspaceProvider;
import dev.tidemark.worker.table.StoredTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables of a replica under its current catalog. The apply thread changes it, and any thread reads it. */
final class TableSet {
    private final ReplicaTasks tasks;
    private volatile State state = new State(Catalog.INITIAL, Map.of(), Map.of());

    private record State(Catalog catalog, Map<Integer, StoredTable> tables, Map<Integer, Keyspace> keyspaces) {}

    TableSet(ReplicaTasks tasks, Manifest manifest) {
        this.tasks = tasks;
        bindTables(manifest.catalog(), Map.of(), manifest.keyspaces(), manifest.timestamp());
    }

    Catalog getCatalog() {
        return state.catalog();
    }

    Map<Integer, Keyspace> getKeyspaces() {
        return state.keyspaces();
    }

    /** Returns the table, or null if it has yet to be created. Throws {@link SqlException} if it has been dropped. */
    @Nullable
    StoredTable resolveTable(int tableId) {
        State current = state;
        if (tableId >= current.catalog().nextId()) {
            return current.tables().get(tableId);
        }
        return current.tables().get(current.catalog().getTable(tableId).id());
    }

    /** Returns the table, or null if it has been dropped. The log never writes to a table before creating it. */
    @Nullable
    StoredTable findWrittenTable(int tableId) {
        StoredTable table = state.tables().get(tableId);
        Verify.verify(table != null || tableId < getCatalog().nextId(), "the log writes to unknown table %s", tableId);
        return table;
    }

    void applyCatalog(Catalog catalog, long timestamp) {
        bindTables(catalog, state.keyspaces(), Map.of(), timestamp);
    }

    /** Makes {@code batches} visible at {@code timestamp}, and becomes an owner of the runs that it uses. */
    void commitBatches(StoredTable table, List<DeltaBatch> batches, long timestamp) {
        Set<Integer> unpreparedIds = new HashSet<>();
        for (DeltaTarget target : table.getDeltaTargets()) {
            List<Run> runs = DeltaBatch.collectRuns(batches, target.getId());
            if (runs == null) {
                unpreparedIds.add(target.getId());
                continue;
            }
            target.getKeyspace().commitDeltas(runs, timestamp);
            if (target == table) {
                table.getHistory().keyspace().commitDeltas(runs, timestamp);
            }
        }
        // An index or accumulation that is newer than a chunk lacks its deltas, so it starts over from the new rows.
        if (!unpreparedIds.isEmpty()) {
            Map<Integer, Keyspace> retained = new HashMap<>(state.keyspaces());
            retained.keySet().removeAll(unpreparedIds);
            bindTables(getCatalog(), retained, Map.of(), timestamp);
        }
    }

    private void bindTables(
            Catalog catalog,
            Map<Integer, Keyspace> retained,
            Map<Integer, Manifest.KeyspaceEntry> stored,
            long timestamp) {
        Map<Integer, Keyspace> keyspaces = new HashMap<>();
        KeyspaceProvider provider = (id, options, needsBuild) -> keyspaces.computeIfAbsent(id, _ -> {
            Keyspace existing = retained.get(id);
            return existing != null ? existing : openKeyspace(options, stored.get(id), needsBuild);
        });
        Map<Integer, StoredTable> tables = new HashMap<>();
        catalog.tables().forEach((id, definition) -> tables.put(id, new StoredTable(definition, provider)));
        State previous = state;
        state = new State(catalog, tables, keyspaces);
        previous.keyspaces().forEach((id, keyspace) -> {
            if (keyspaces.get(id) != keyspace) {
                keyspace.drop();
            }
        });
        for (StoredTable table : tables.values()) {
            for (DerivedKeyspace derived : table.getDerivedKeyspaces()) {
                if (derived.getKeyspace().isBuilding() && !retained.containsKey(derived.getId())) {
                    startBuild(table, derived, timestamp);
                }
            }
        }
    }

    private Keyspace openKeyspace(KeyspaceOptions options, Manifest.@Nullable KeyspaceEntry entry, boolean needsBuild) {
        if (entry == null) {
            return new Keyspace(tasks.directory(), options, List.of(), needsBuild ? Long.MAX_VALUE : 0);
        }
        List<Layer> layers = entry.layers().stream()
                .map(layer -> layer.openLayer(tasks.directory(), options))
                .toList();
        return new Keyspace(tasks.directory(), options, layers, entry.completeSince());
    }

    private void startBuild(StoredTable table, DerivedKeyspace derived, long timestamp) {
        if (table.getKeyspace().getLayers().stream().allMatch(layer -> layer.getEntryCount() == 0)) {
            derived.getKeyspace().addBaseLayer(List.of(), timestamp);
        } else {
            tasks.executeTask(
                    tasks.pools().builds, new DerivedKeyspaceBuilder(tasks.directory(), table, derived, timestamp));
        }
    }
}
