package dev.tidemark.commit.change;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the statements of a transaction that catches up, whose cost does not follow the size of their change sets.
 *
 * <p>Its overlays hold only the <em>loaded</em> keys: those that a correction has touched, and those that a read has selected. Any
 * other key has the same changes at both timestamps. Not thread-safe.
 */
final class PartialPass implements AutoCloseable {
    private final UpdateLog log;
    private final List<LiveStatement> statements;
    private final Catalog catalog;
    private final long previousTimestamp;
    private final long timestamp;
    private final Overlay previous;
    private final Overlay current;
    private final Set<TableKey> loadedKeys = new HashSet<>();
    private final Set<ReadSpec> loadedReads = new HashSet<>();
    /** The keys whose collisions may differ from those at the previous timestamp. */
    private final Set<TableKey> changedKeys = new HashSet<>();
    /** The entries of the loaded keys, by statement index. */
    private final ListMultimap<Integer, UpdateLog.Entry> loadedEntries = ArrayListMultimap.create();
    /** The indexes of the undone statements that are still visible. */
    private final IntArrayList undoneIndexes = new IntArrayList();

    private int nextIndex;

    private record TableKey(int tableId, Bytes key) {}

    /** Starts before the first statement, with the keys of the corrections that {@code log} already has. */
    PartialPass(
            UpdateLog log,
            List<LiveStatement> statements,
            Catalog catalog,
            long previousTimestamp,
            long timestamp,
            MemoryContext memory) {
        this.log = log;
        this.statements = statements;
        this.catalog = catalog;
        this.previousTimestamp = previousTimestamp;
        this.timestamp = timestamp;
        previous = new Overlay(memory);
        current = new Overlay(memory);
        log.listEntriesAfter(previousTimestamp).forEach(entry -> loadKey(entry.update.tableId(), entry.update.key()));
    }

    long getPreviousTimestamp() {
        return previousTimestamp;
    }

    /** Returns the changes to the loaded keys that the next statement sees. */
    Overlay getOverlay() {
        return current;
    }

    /** Returns the tables as the next statement sees them. */
    DataSource createSource(DataSource committed) {
        return new LoadingSource(new OverlaySource(committed, catalog, timestamp, current, previous), false);
    }

    /** Notes that the committed row with {@code key} has changed. */
    void markCommittedKey(int tableId, Bytes key) {
        if (!log.listEntries(tableId, key).isEmpty()) {
            markKey(tableId, key);
        }
    }

    /** Adds a correction of the next statement. */
    void addCorrection(TableUpdate update) {
        markKey(update.tableId(), update.key());
        UpdateLog.Entry entry = new UpdateLog.Entry(nextIndex, timestamp, update);
        log.addEntry(entry);
        loadedEntries.put(nextIndex, entry);
    }

    /** Returns whether the next statement writes a key that must be checked again. */
    boolean hasChangedKeys() {
        return loadedEntries.containsKey(nextIndex)
                && loadedEntries.get(nextIndex).stream().anyMatch(this::hasChangedKey);
    }

    /** Returns the changes of the next statement whose keys must be checked again. Throws as {@link ChangeResolver} does. */
    List<TableChanges> resolveChangedKeys() {
        return resolveEntries(loadedEntries.get(nextIndex), this::hasChangedKey);
    }

    private boolean hasChangedKey(UpdateLog.Entry entry) {
        return changedKeys.contains(new TableKey(entry.update.tableId(), entry.update.key()));
    }

    /** Moves past the first {@code statementCount} statements, which must have succeeded at both timestamps. */
    void applyUpTo(int statementCount) {
        for (; nextIndex < statementCount; nextIndex++) {
            LiveStatement statement = statements.get(nextIndex);
            current.applyStatement(nextIndex, statement, List.of());
            updateOverlays(statement, loadedEntries.get(nextIndex), Overlay::applyChanges);
            if (statement.isDiscarded()) {
                undoneIndexes.push(nextIndex);
            }
            while (!undoneIndexes.isEmpty() && !isVisible(undoneIndexes.topInt(), nextIndex + 1)) {
                int undoneIndex = undoneIndexes.popInt();
                updateOverlays(statements.get(undoneIndex), loadedEntries.get(undoneIndex), Overlay::revertChanges);
            }
        }
    }

    void loadKey(int tableId, Bytes key) {
        TableKey tableKey = new TableKey(tableId, key);
        List<UpdateLog.Entry> entries = loadedKeys.contains(tableKey) ? List.of() : log.listEntries(tableId, key);
        if (entries.isEmpty()) {
            return;
        }
        loadedKeys.add(tableKey);
        entries.stream()
                .collect(Collectors.groupingBy(entry -> entry.statementIndex, TreeMap::new, Collectors.toList()))
                .forEach((index, statementEntries) -> {
                    if (isVisible(index, nextIndex)) {
                        updateOverlays(statements.get(index), statementEntries, Overlay::applyChanges);
                    }
                    loadedEntries.putAll(index, statementEntries);
                });
    }

    @Override
    public void close() {
        previous.releaseMemory();
        current.releaseMemory();
    }

    private void markKey(int tableId, Bytes key) {
        loadKey(tableId, key);
        TableKey tableKey = new TableKey(tableId, key);
        loadedKeys.add(tableKey);
        changedKeys.add(tableKey);
    }

    private boolean isVisible(int writerIndex, int readerIndex) {
        Integer discardIndex = statements.get(writerIndex).getDiscardIndex();
        return writerIndex < readerIndex && (discardIndex == null || discardIndex >= readerIndex);
    }

    private void updateOverlays(
            LiveStatement statement, List<UpdateLog.Entry> entries, BiConsumer<Overlay, List<TableChanges>> operation) {
        if (!entries.isEmpty() && !statement.hasReceivedError()) {
            operation.accept(previous, resolveEntries(entries, entry -> entry.timestamp <= previousTimestamp));
            operation.accept(current, resolveEntries(entries, _ -> true));
        }
    }

    private List<TableChanges> resolveEntries(List<UpdateLog.Entry> entries, Predicate<UpdateLog.Entry> filter) {
        return ChangeResolver.resolveChanges(
                entries.stream().filter(filter).map(entry -> entry.update).toList(), true, catalog);
    }

    private void loadRead(ReadSpec spec) {
        Set<Bytes> keys = Updates.findPrimaryKeys(spec, catalog.getTable(spec.tableId()));
        if (keys != null) {
            keys.forEach(key -> loadKey(spec.tableId(), key));
        } else if (loadedReads.add(spec.withReduction(null))) {
            RowSelector selector = RowSelector.compile(spec);
            log.visitCandidates(spec.tableId(), spec.condition(), entry -> {
                if (selector.matches(entry.update.row())) {
                    loadKey(spec.tableId(), entry.update.key());
                }
            });
        }
    }

    private final class LoadingSource implements DataSource {
        private final DataSource overlaid;
        /** A view source reports all own changes as changes, not only the corrections. */
        private final boolean isViewSource;

        LoadingSource(DataSource overlaid, boolean isViewSource) {
            this.overlaid = overlaid;
            this.isViewSource = isViewSource;
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long readTimestamp) {
            loadRead(spec);
            return overlaid.read(spec, readTimestamp);
        }

        @Override
        public UpdateCursor read(ReadSpec spec, long readTimestamp, ReadShortcut shortcut) {
            loadRead(spec);
            shortcut.premises().forEach(PartialPass.this::loadRead);
            return overlaid.read(spec, readTimestamp, shortcut);
        }

        @Override
        public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long readTimestamp) {
            loadRead(spec);
            return overlaid.readPacked(spec, columns, readTimestamp);
        }

        @Override
        public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long readTimestamp) {
            if (isViewSource) {
                loadRead(spec);
            }
            return overlaid.readChanges(spec, afterTimestamp, readTimestamp);
        }

        @Override
        public @Nullable DataSource openViewSource(long readTimestamp) {
            DataSource viewSource = overlaid.openViewSource(readTimestamp);
            return viewSource == null ? null : new LoadingSource(viewSource, true);
        }

        @Override
        public @Nullable CorrectedCopy findSharedCopy(
                int copyId, long readTimestamp, CorrectedCopy.Corrector corrector) {
            return overlaid.findSharedCopy(copyId, readTimestamp, corrector);
        }
    }
}
