package dev.tidemark.worker.partition;

import com.google.common.base.Verify;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.DerivedKeyspace;
import dev.tidemark.worker.table.KeyspaceProvider;
import dev.tidemark.worker.table.StoredTable;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of a replica under its current catalog. The apply thread changes it, and any thread reads it. */
final class TableSet {

    private final ReplicaTasks tasks;
    private final DerivedKeyspaceUpdater updater;
    private final DamageReporter damageReporter;
    private final BackgroundChecks backgroundChecks;
    private final DroppedTables droppedTables = new DroppedTables();

    /** The tables whose derived keyspaces are built again at the end of the current entry. Background checks also add to it. */
    private final Set<Integer> damagedTableIds = ConcurrentHashMap.newKeySet();

    /** Whether the replica has applied a {@link ControlRecord.DataUpgraded}. Until then, its derived keyspaces may be wrong. */
    private volatile boolean isUpgraded;

    private volatile State state = new State(Catalog.INITIAL, Map.of(), Map.of(), Map.of());

    /** In {@code keyspaces}, the rows of a table precede its indexes. */
    private record State(
            Catalog catalog,
            Map<Integer, StoredTable> tables,
            Map<Integer, Keyspace> keyspaces,
            Map<Integer, StoredTable> tablesByTargetId) {}

    /** {@code sinceSupplier} returns the oldest readable timestamp, on any thread. */
    TableSet(ReplicaTasks tasks, Manifest manifest, LongSupplier sinceSupplier) {
        this.tasks = tasks;
        this.updater = new DerivedKeyspaceUpdater(tasks);
        this.damageReporter = new DamageReporter(tasks, manifest.staleCommits());
        this.backgroundChecks = new BackgroundChecks(tasks, sinceSupplier, this::recordDamage);
        this.isUpgraded = manifest.version() == Manifest.CURRENT_VERSION;
        bindTables(manifest.catalog(), Map.of(), manifest.keyspaces(), manifest.timestamp());
        state.tables().values().forEach(updater::resumeDeletions);
        for (int id : manifest.keyspaces().keySet()) {
            if (id > 0
                    && manifest.keyspaces().containsKey(-id)
                    && !state.tables().containsKey(id)) {
                droppedTables.addTable(
                        id,
                        manifest.timestamp(),
                        (keyspaceId, options, _) ->
                                openKeyspace(options, manifest.keyspaces().get(keyspaceId), false));
            }
        }
    }

    Catalog getCatalog() {
        return state.catalog();
    }

    Map<Integer, Keyspace> getKeyspaces() {
        return state.keyspaces();
    }

    /** Returns {@link #getKeyspaces} and those of the {@link DroppedTables}. */
    Map<Integer, Keyspace> collectCheckpointedKeyspaces() {
        Map<Integer, Keyspace> keyspaces = new LinkedHashMap<>(droppedTables.collectKeyspaces());
        keyspaces.putAll(state.keyspaces());
        return keyspaces;
    }

    long getMemtableBytes() {
        return Stream.concat(state.keyspaces().values().stream(), droppedTables.collectKeyspaces().values().stream())
                .mapToLong(Keyspace::getMemtableBytes)
                .sum();
    }

    Collection<StoredTable> listTables() {
        return state.tables().values();
    }

    void measureSpace(SpaceMeter meter) {
        state.tables().values().forEach(meter::addTable);
        droppedTables.measureSpace(meter);
    }

    /** Builds the derived keyspaces again that were abandoned for lack of disk space, if there is enough now. {@code timestamp} ends an entry. */
    void rebuildKeyspacesThatFit(long timestamp) {
        List<DerivedKeyspace> due = state.tables().values().stream()
                .flatMap(table -> table.getDerivedKeyspaces().stream())
                .filter(derived -> derived.getKeyspace().isRebuildDue())
                .toList();
        if (!due.isEmpty()) {
            rebuildKeyspaces(due, timestamp);
        }
    }

    void releaseDroppedTables(Horizon horizon) {
        droppedTables.releaseTables(horizon);
    }

    @Nullable
    StoredTable findRetainedTable(int tableId) {
        return state.tables().get(tableId) instanceof StoredTable table ? table : droppedTables.findTable(tableId);
    }

    /** Returns the table, or null if it has yet to be created. Throws {@link SqlException} if it has been dropped. */
    @Nullable
    StoredTable resolveTable(int tableId) {
        State current = state;
        StoredTable table = current.tables().get(tableId);
        if (table == null && tableId < current.catalog().nextId()) {
            // This throws the error for a dropped table.
            current.catalog().getTable(tableId);
        }
        return table;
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

    void applyChanges(StoredTable table, List<RowChange> changes, long timestamp) {
        if (!table.applyChanges(changes, timestamp)) {
            recordDamage(table, timestamp);
        }
        updater.applyChanges(table, changes, timestamp);
    }

    /** Applies the sum of the staged updates in {@code chunks} like the changes of a small transaction. */
    void applyChunks(StoredTable table, List<Bytes> chunks, long timestamp) {
        if (table.storesRows()) {
            applyChanges(table, table.sumChunks(chunks, () -> recordDamage(table, timestamp)), timestamp);
        } else {
            table.appendChunksToHistory(chunks, timestamp);
        }
    }

    /** Returns the version of a checkpoint of the current state. */
    int getManifestVersion() {
        return isUpgraded ? Manifest.CURRENT_VERSION : Manifest.UNVERIFIED_VERSION;
    }

    /** Treats all tables as damaged, and searches their retained history for those that are. Only the first call has an effect. */
    void upgradeTables(long timestamp) {
        if (!isUpgraded) {
            isUpgraded = true;
            damagedTableIds.addAll(state.tables().keySet());
            rebuildDamagedTables(timestamp);
            state.tables().values().forEach(table -> backgroundChecks.checkHistory(table, timestamp));
        }
    }

    /** Replaces the derived keyspaces of damaged tables by new ones, built from the rows at {@code timestamp}, which ends an entry. */
    void rebuildDamagedTables(long timestamp) {
        if (damagedTableIds.isEmpty()) {
            return;
        }
        Set<Integer> rebuiltIds = Set.copyOf(damagedTableIds);
        damagedTableIds.removeAll(rebuiltIds);
        List<DerivedKeyspace> damaged = Maps.filterKeys(state.tables(), rebuiltIds::contains).values().stream()
                .flatMap(table -> table.getDerivedKeyspaces().stream())
                .toList();

        rebuildKeyspaces(damaged, timestamp);
    }

    private void rebuildKeyspaces(List<DerivedKeyspace> replaced, long timestamp) {
        Map<Integer, Keyspace> retained = new HashMap<>(state.keyspaces());
        for (DerivedKeyspace derived : replaced) {
            retained.remove(derived.getId());
            updater.discardDeferredChanges(derived);
        }
        bindTables(getCatalog(), retained, Map.of(), timestamp);
    }

    int getStaleCommitCount() {
        return damageReporter.getStaleCommitCount();
    }

    List<StaleCommit> listStaleCommits() {
        return damageReporter.listStaleCommits(getCatalog());
    }

    /** Starts the checks that are due at {@code timestamp}, which ends an entry. */
    void startChecks(long timestamp) {
        backgroundChecks.startDueChecks(state.tables(), timestamp);
    }

    int getQueuedCheckCount() {
        return backgroundChecks.getQueuedCheckCount();
    }

    private void recordDamage(StoredTable table, long timestamp) {
        damageReporter.reportDamage(getCatalog(), table.getDefinition(), timestamp);
        if (isUpgraded) {
            damagedTableIds.add(table.getId());
        }
    }

    /** Makes {@code batches} visible at {@code timestamp}, and becomes an owner of the runs that it uses. */
    void commitBatches(StoredTable table, List<DeltaBatch> batches, long timestamp) {
        List<Run> runs = Objects.requireNonNull(DeltaBatch.collectRuns(batches, table.getId()));
        if (table.storesRows()) {
            table.getKeyspace().commitDeltas(runs, timestamp);
        }
        table.getHistory().keyspace().commitDeltas(runs, timestamp);
        updater.commitBatches(table, batches, timestamp);
        backgroundChecks.recordStage(table, timestamp);
    }

    /** Deletes the range of {@code staged} at {@code timestamp}, and returns whether that sealed a memtable. */
    boolean commitRange(StoredTable table, StagedRange staged, long timestamp) {
        RangeDeletion deletion = staged.getEntry().createDeletion(table, timestamp);
        StagedRange.Prepared prepared = staged.takePrepared(table);
        backgroundChecks.checkRangeDeletion(table, deletion, staged.getEntry());
        boolean hasSealed = false;
        if (deletion.rowCount() != 0) {
            table.deleteRange(deletion);
            hasSealed = updater.deleteRange(table, deletion, prepared);
        }
        staged.releaseRuns(prepared);
        return hasSealed;
    }

    /** Returns the bytes that the entry added to the memtables of derived keyspaces. */
    long finishEntry() {
        return updater.finishEntry();
    }

    /** Lets derived keyspaces catch up on the changes that they deferred, and returns whether any started to. */
    boolean startCatchUps(long appliedTimestamp) {
        return updater.startCatchUps(state.tables(), appliedTimestamp);
    }

    /** Returns what the keyspace {@code keyspaceId} may discard if readers need nothing before {@code horizon}. */
    Horizon getHorizon(int keyspaceId, Horizon readerHorizon) {
        StoredTable owner = state.tablesByTargetId().get(keyspaceId);
        Horizon horizon = readerHorizon.limitSince(
                readerHorizon.getTableSince(owner != null ? owner.getId() : Math.abs(keyspaceId)));
        StoredTable historyOwner = state.tables().get(-keyspaceId);
        if (historyOwner != null) {
            return historyOwner.getHistoryHorizon(horizon);
        }
        return owner != null ? owner.getRowHorizon(horizon) : horizon;
    }

    private void bindTables(
            Catalog catalog,
            Map<Integer, Keyspace> retained,
            Map<Integer, Manifest.KeyspaceEntry> stored,
            long timestamp) {
        Map<Integer, Keyspace> keyspaces = new LinkedHashMap<>();
        KeyspaceProvider provider = (id, options, needsBuild) -> keyspaces.computeIfAbsent(id, _ -> {
            Keyspace existing = retained.get(id);
            return existing != null ? existing : openKeyspace(options, stored.get(id), needsBuild);
        });
        Map<Integer, StoredTable> tables = new HashMap<>();
        catalog.tables().forEach((id, definition) -> tables.put(id, new StoredTable(definition, provider, isUpgraded)));
        State previous = state;
        Map<Integer, StoredTable> tablesByTargetId = new HashMap<>();
        tables.values()
                .forEach(table ->
                        table.getDeltaTargets().forEach(target -> tablesByTargetId.put(target.getId(), table)));
        // A reader of the change feed finds a dropped table in one of the two at all times.
        for (int id : Sets.difference(previous.tables().keySet(), tables.keySet())) {
            droppedTables.addTable(
                    id,
                    timestamp,
                    (keyspaceId, _, _) ->
                            Objects.requireNonNull(previous.keyspaces().get(keyspaceId)));
        }
        state = new State(catalog, tables, keyspaces, tablesByTargetId);
        previous.keyspaces().forEach((id, keyspace) -> {
            if (keyspaces.get(id) != keyspace && !previous.tables().containsKey(Math.abs(id))) {
                keyspace.drop();
            }
        });
        for (StoredTable table : tables.values()) {
            for (DerivedKeyspace derived : table.getDerivedKeyspaces()) {
                if (derived.getKeyspace().isBuilding() && !retained.containsKey(derived.getId())) {
                    updater.startBuild(table, derived, timestamp);
                }
            }
        }
    }

    private Keyspace openKeyspace(KeyspaceOptions options, Manifest.@Nullable KeyspaceEntry entry, boolean needsBuild) {
        if (entry == null) {
            return new Keyspace(tasks.directory(), options, List.of(), needsBuild ? Coverage.NONE : 0);
        }
        List<Layer> layers = entry.layers().stream()
                .map(layer -> layer.openLayer(tasks.directory(), options))
                .toList();
        Keyspace keyspace = new Keyspace(tasks.directory(), options, layers, entry.completeSince());
        keyspace.restoreDeletions(entry.deletions());
        return keyspace;
    }
}
