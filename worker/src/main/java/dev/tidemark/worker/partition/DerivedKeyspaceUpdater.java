package dev.tidemark.worker.partition;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.table.DeltaBatch;
import dev.tidemark.worker.table.DerivationBudget;
import dev.tidemark.worker.table.DerivedKeyspace;
import dev.tidemark.worker.table.DerivedKeyspaceBuilder;
import dev.tidemark.worker.table.LocalAggregate;
import dev.tidemark.worker.table.SecondaryIndex;
import dev.tidemark.worker.table.StoredTable;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the indexes and accumulations of a replica up to date. However much they widen rows, one log entry adds a bounded
 * number of bytes to their memtables: what exceeds that is deferred to a background catch-up, during which reads scan the
 * table. Apply thread only.
 */
final class DerivedKeyspaceUpdater {
    /** The processor time of one transaction's changes to one keyspace. */
    private static final long MAX_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Each failed attempt halves the budgets of the same transaction, up to this, which bounds the work that is wasted. */
    private static final int MAX_BUDGET_DIVISOR = 128;

    /** Adding this many groups to a memtable takes about a millisecond, which is less than flushing and merging two further layers. */
    private static final int MAX_ADDED_GROUP_COUNT = 4096;

    private final ReplicaTasks tasks;

    /** The id of the table of each keyspace that has deferred changes, by the id of that keyspace. */
    private final Int2IntMap deferredKeyspaces = new Int2IntOpenHashMap();

    private long entryBytes;

    DerivedKeyspaceUpdater(ReplicaTasks tasks) {
        this.tasks = tasks;
    }

    /** Applies or defers the transaction at {@code timestamp}, which the history of {@code table} has. */
    void applyChanges(StoredTable table, List<RowChange> changes, long timestamp) {
        applyChanges(table, table.getDerivedKeyspaces(), changes, timestamp);
    }

    private void applyChanges(
            StoredTable table, List<DerivedKeyspace> targets, List<RowChange> changes, long timestamp) {
        int divisor = 2;
        for (DerivedKeyspace derived : targets) {
            if (derived.getKeyspace().getCoverage().isDeferred()) {
                continue;
            }
            // One keyspace may take only half of what is left, so that it is deferred before the others are.
            long maxBytes = (tasks.pools().getMemtableLimitBytes() - entryBytes) / divisor;
            long byteCount = derived.tryApplyChanges(
                    table.padChanges(changes),
                    timestamp,
                    new DerivationBudget(maxBytes, 2 * MAX_APPLY_NANOS / divisor));
            if (byteCount == DerivedKeyspace.BUDGET_EXCEEDED) {
                deferChanges(table, derived, timestamp);
                divisor = Math.min(2 * divisor, MAX_BUDGET_DIVISOR);
            } else {
                entryBytes += byteCount;
            }
        }
    }

    /** Commits or defers {@code batches}, which the history of {@code table} has at {@code timestamp}. */
    void commitBatches(StoredTable table, List<DeltaBatch> batches, long timestamp) {
        for (DerivedKeyspace derived : table.getDerivedKeyspaces()) {
            commitRuns(table, derived, DeltaBatch.collectRuns(batches, derived.getId()), timestamp);
        }
    }

    /** Applies {@code deletion} to the keyspaces that {@link StoredTable#deleteRange} leaves out, and returns whether that sealed a memtable. */
    boolean deleteRange(StoredTable table, RangeDeletion deletion, StagedRange.@Nullable Prepared prepared) {
        List<DerivedKeyspace> targets = table.listUnmaskedKeyspaces(deletion.range());
        if (prepared instanceof StagedRange.PreparedRows(Map<Bytes, RowChange> changes)) {
            applyChanges(table, targets, List.copyOf(changes.values()), deletion.timestamp());
            return false;
        }
        boolean hasSealed = false;
        for (DerivedKeyspace derived : targets) {
            if (derived instanceof SecondaryIndex
                    && !derived.getKeyspace().getCoverage().isDeferred()) {
                derived.getKeyspace().addDeletion(deletion.withTest(RangeDeletion.Test.LOOK_UP));
                startDeletionPass(table, derived, deletion);
                hasSealed = true;
            } else {
                List<Run> runs = prepared instanceof StagedRange.PreparedBatches(List<DeltaBatch> batches)
                        ? DeltaBatch.collectRuns(batches, derived.getId())
                        : null;
                hasSealed |= commitRuns(table, derived, runs, deletion.timestamp());
            }
        }
        return hasSealed;
    }

    /** Starts the passes that a checkpoint lists as unfinished. */
    void resumeDeletions(StoredTable table) {
        for (DerivedKeyspace derived : table.getDerivedKeyspaces()) {
            derived.getKeyspace()
                    .getDeletions()
                    .listUnfinished()
                    .forEach(deletion -> startDeletionPass(table, derived, deletion));
        }
    }

    private void startDeletionPass(StoredTable table, DerivedKeyspace index, RangeDeletion deletion) {
        tasks.executeThrottled(
                tasks.pools().getDeletionPool(),
                () -> createBuilder(table, index).finishDeletion(deletion));
    }

    /** Defers the change if {@code runs} is null. Returns whether it has added a layer. */
    private boolean commitRuns(StoredTable table, DerivedKeyspace derived, @Nullable List<Run> runs, long timestamp) {
        if (runs == null || derived.getKeyspace().getCoverage().isDeferred()) {
            deferChanges(table, derived, timestamp);
            return false;
        }
        if (derived instanceof LocalAggregate && tryAddGroups(derived.getKeyspace(), runs, timestamp)) {
            return false;
        }
        derived.getKeyspace().commitDeltas(runs, timestamp);
        return true;
    }

    /** Adds the deltas in {@code runs} to the memtable of {@code aggregate} if they are few. Most large changes have few groups. */
    private boolean tryAddGroups(Keyspace aggregate, List<Run> runs, long timestamp) {
        DeltaLayer deltas = new DeltaLayer(runs, aggregate.getOptions(), timestamp);
        long byteCount = deltas.getByteCount() + deltas.getEntryCount() * DerivedKeyspace.ENTRY_OVERHEAD_BYTES;
        if (deltas.getEntryCount() > MAX_ADDED_GROUP_COUNT
                || byteCount > (tasks.pools().getMemtableLimitBytes() - entryBytes) / 2
                || !runs.stream().allMatch(Run::isOnHeap)) {
            return false;
        }
        Cursor groups = deltas.openDeltaCursor();
        for (boolean found = groups.seek(new byte[0]); found; found = groups.next()) {
            aggregate.add(groups.copyKey(), timestamp, Objects.requireNonNull(groups.copyValue()));
        }
        entryBytes += byteCount;
        return true;
    }

    /** Starts the budget of the next entry, and returns the bytes that were added to memtables since the last call. */
    long finishEntry() {
        long byteCount = entryBytes;
        entryBytes = 0;
        return byteCount;
    }

    /** Starts to build {@code derived} from the rows at {@code timestamp}, the last that {@code table} has applied. */
    void startBuild(StoredTable table, DerivedKeyspace derived, long timestamp) {
        if (table.getKeyspace().getLayers().stream().allMatch(layer -> layer.getEntryCount() == 0)) {
            derived.getKeyspace().addBaseLayer(List.of(), timestamp);
            return;
        }
        derived.getKeyspace().setQueuedBuildTimestamp(timestamp);
        tasks.executeBuild(() -> createBuilder(table, derived).buildBaseLayer(timestamp));
    }

    /** Starts the catch-ups that can start, up to the applied {@code timestamp}, and returns whether there were any. */
    boolean startCatchUps(Map<Integer, StoredTable> tables, long timestamp) {
        if (deferredKeyspaces.isEmpty()) {
            return false;
        }
        boolean hasStarted = false;
        for (int keyspaceId : deferredKeyspaces.keySet().toIntArray()) {
            StoredTable table = tables.get(deferredKeyspaces.get(keyspaceId));
            DerivedKeyspace derived = table == null ? null : table.findDerivedKeyspace(keyspaceId);
            if (table == null
                    || derived == null
                    || derived.getKeyspace().getCoverage().isAbandoned()) {
                deferredKeyspaces.remove(keyspaceId);
            } else if (derived.getKeyspace().startCatchUp(timestamp) instanceof Coverage.TimestampRange range) {
                deferredKeyspaces.remove(keyspaceId);
                tasks.executeWithOwnedRuns(
                        tasks.pools().catchUps,
                        () -> createBuilder(table, derived).catchUp(range));
                hasStarted = true;
            }
        }
        return hasStarted;
    }

    /** Forgets the deferred changes of {@code derived}, which is about to be replaced. */
    void discardDeferredChanges(DerivedKeyspace derived) {
        deferredKeyspaces.remove(derived.getId());
    }

    private DerivedKeyspaceBuilder createBuilder(StoredTable table, DerivedKeyspace derived) {
        return new DerivedKeyspaceBuilder(tasks.directory(), table, derived);
    }

    private void deferChanges(StoredTable table, DerivedKeyspace derived, long timestamp) {
        derived.getKeyspace().deferChanges(timestamp);
        deferredKeyspaces.put(derived.getId(), table.getId());
    }
}
