package dev.tidemark.commit.change;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** The net changes of the statements that a transaction has evaluated so far, which later statements see. Not thread-safe. */
public final class Overlay {
    private static final int MAP_ENTRY_BYTES = 64;

    private final MemoryContext transactionMemory;

    /** Counts the indexes and {@link #supersededBytes}. {@link ChangeRouter} counts the changes themselves. */
    private final MemoryContext memory;

    private final Map<Integer, IndexedChanges> changesByTable = new Int2ObjectArrayMap<>(2);
    private final List<TableChanges> additiveChanges = new ArrayList<>(0);
    /** The tables with changes that were too large to keep. */
    private final Set<Integer> unreadableTableIds = new HashSet<>(0);
    /** The changes of undone statements that are still visible. Savepoints nest, so the last is undone first. */
    private final List<UndoneChanges> undoneChanges = new ArrayList<>(0);

    private int openCursorCount;
    private boolean released;

    /** The size of the maps, while only cursors keep them. */
    private long supersededBytes;

    private record UndoneChanges(int discardIndex, List<TableChanges> changes) {}

    Overlay(MemoryContext transactionMemory) {
        this.transactionMemory = transactionMemory;
        memory = transactionMemory.createChild();
    }

    /** Returns the net changes of {@code tables}, which apply in order. */
    public static List<TableChanges> mergeChanges(List<TableChanges> tables) {
        Overlay overlay = new Overlay(MemoryContext.UNTRACKED);
        overlay.applyChanges(tables);
        List<TableChanges> result = new ArrayList<>(overlay.additiveChanges);
        overlay.changesByTable.forEach((tableId, changes) -> result.add(new TableChanges(
                tableId, false, new ArrayList<>(changes.getChanges().values()))));
        return result;
    }

    /** Applies {@code changes} of the statement at {@code index}, and reverts those of the statements that it undoes. */
    void applyStatement(int index, LiveStatement statement, List<TableChanges> changes) {
        applyChanges(changes);
        if (statement.isOnlyStaged() && !statement.hasReceivedError()) {
            statement.listWrittenTables().forEach(this::markUnreadable);
        }
        Integer discardIndex = statement.getDiscardIndex();
        if (discardIndex != null && !changes.isEmpty()) {
            undoneChanges.add(new UndoneChanges(discardIndex, changes));
        }
        while (!undoneChanges.isEmpty() && undoneChanges.getLast().discardIndex() == index) {
            revertChanges(undoneChanges.removeLast().changes());
        }
    }

    private void markUnreadable(TableDefinition table) {
        unreadableTableIds.add(table.id());
        table.uniqueConstraints().forEach(constraint -> unreadableTableIds.add(constraint.keyTableId()));
    }

    /** Reverts {@code tables}, which must be the last changes that were applied and not reverted. */
    void revertChanges(List<TableChanges> tables) {
        for (TableChanges table : tables) {
            IndexedChanges changes =
                    changesByTable.computeIfAbsent(table.tableId(), _ -> new IndexedChanges(Map.of(), memory));
            for (RowChange change : table.changes()) {
                changes.applyChange(new RowChange(change.key(), change.newRow(), change.oldRow()));
            }
        }
    }

    /** Returns whether it has all changes of the tables that {@code statement} writes. */
    boolean isReadable(LiveStatement statement) {
        return unreadableTableIds.isEmpty()
                || statement.listWrittenTables().stream().allMatch(table -> isReadable(table.id()));
    }

    boolean isReadable(int tableId) {
        return !unreadableTableIds.contains(tableId);
    }

    boolean isEmpty() {
        return unreadableTableIds.isEmpty()
                && changesByTable.values().stream()
                        .allMatch(changes -> changes.getChanges().isEmpty());
    }

    /** Returns another overlay of the same transaction with the changes of {@code statements}, which only a cursor may read. */
    Overlay createForCursor(List<LiveStatement> statements) {
        Overlay earlier = new Overlay(transactionMemory);
        for (int index = 0; index < statements.size(); index++) {
            LiveStatement statement = statements.get(index);
            earlier.applyStatement(index, statement, statement.getVisibleChanges());
        }
        earlier.released = true;
        return earlier;
    }

    /** Returns the cursor that {@code opener} opens on {@code committed} with these changes. Further statements do not affect it. */
    UpdateCursor openCursor(
            DataSource committed, Catalog catalog, long timestamp, Function<DataSource, UpdateCursor> opener) {
        openCursorCount++;
        if (released) {
            releaseMemory();
        }
        try {
            DataSource source = isEmpty() ? committed : new OverlaySource(committed, catalog, timestamp, this, this);
            return Cursors.withCloseAction(opener.apply(source), this::unregisterCursor);
        } catch (RuntimeException | StackOverflowError e) {
            unregisterCursor();
            throw e;
        }
    }

    private void unregisterCursor() {
        if (--openCursorCount == 0 && released) {
            releaseMemory();
        }
    }

    /** Notes that the transaction no longer uses this overlay, which then counts only for as long as a cursor reads it. */
    void releaseMemory() {
        released = true;
        long byteCount = 0;
        for (IndexedChanges changes : changesByTable.values()) {
            changes.dropIndexes();
            byteCount += openCursorCount == 0
                    ? 0
                    : (long) MAP_ENTRY_BYTES * changes.getChanges().size();
        }
        memory.addBytes(byteCount - supersededBytes);
        supersededBytes = byteCount;
    }

    /** Returns this overlay, or a copy if a cursor is reading it. */
    Overlay toWritable() {
        if (openCursorCount == 0) {
            return this;
        }
        Overlay copy = new Overlay(transactionMemory);
        changesByTable.forEach((tableId, changes) ->
                copy.changesByTable.put(tableId, new IndexedChanges(changes.getChanges(), copy.memory)));
        copy.unreadableTableIds.addAll(unreadableTableIds);
        releaseMemory();
        return copy;
    }

    void applyChanges(List<TableChanges> tables) {
        for (TableChanges table : tables) {
            if (table.additive()) {
                additiveChanges.add(table);
                continue;
            }
            IndexedChanges changes =
                    changesByTable.computeIfAbsent(table.tableId(), _ -> new IndexedChanges(Map.of(), memory));
            table.changes().forEach(changes::applyChange);
        }
    }

    Map<Bytes, RowChange> getChanges(int tableId) {
        IndexedChanges changes = changesByTable.get(tableId);
        return changes == null ? Map.of() : changes.getChanges();
    }

    /** Returns the retractions and insertions that this overlay makes among the rows that {@code spec} selects. */
    List<Update> selectUpdates(ReadSpec spec, TableDefinition table) {
        Map<Bytes, RowChange> changes = getChanges(spec.tableId());
        List<Update> updates = new ArrayList<>();
        if (changes.isEmpty()) {
            return updates;
        }
        RowSelector selector = RowSelector.compile(spec);
        Set<Bytes> keys = Updates.findPrimaryKeys(spec, table);
        if (keys == null || keys.size() > changes.size()) {
            Objects.requireNonNull(changesByTable.get(spec.tableId()))
                    .selectCandidates(spec.condition())
                    .forEach(change -> Updates.addMatches(change, selector::matches, updates));
            return updates;
        }
        for (Bytes key : keys) {
            RowChange change = changes.get(key);
            if (change != null) {
                Updates.addMatches(change, selector::matchesFilter, updates);
            }
        }
        return updates;
    }
}
