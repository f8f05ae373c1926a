package dev.tidemark.worker.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.RetainedLayers;
import dev.tidemark.worker.store.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One partition of a table under one version of its definition. Any thread may read it. */
public final class StoredTable implements DeltaTarget {
    private static final int MAX_UNFINISHED_DELETION_COUNT = 8;

    private final PageSetups pageSetups = new PageSetups();
    private final TableDefinition definition;
    private final Keyspace rows;
    private final ChangeHistory history;
    private final List<DeltaTarget> deltaTargets;
    private final List<DeltaTarget> readSources;
    private final List<DerivedKeyspace> derivedKeyspaces = new ArrayList<>();

    /**
     * Binds {@code definition} to keyspaces. Those of earlier versions of the definition stay in use.
     *
     * @param trustsDerivedKeyspaces whether reads may use the indexes and accumulations
     */
    public StoredTable(TableDefinition definition, KeyspaceProvider provider, boolean trustsDerivedKeyspaces) {
        this.definition = definition;
        this.rows = provider.getKeyspace(definition.id(), createRowOptions(definition), false);
        this.history = new ChangeHistory(
                provider.getKeyspace(
                        getHistoryId(),
                        ChangeHistory.createOptions(rows.getOptions().kind()),
                        false),
                this);
        // Changes of an accumulation table carry differences, from which no index entry or aggregate follows.
        if (!isAdditive()) {
            createDerivedKeyspaces(provider);
        }
        deltaTargets = Stream.<DeltaTarget>concat(Stream.of(this), derivedKeyspaces.stream())
                .toList();
        readSources = trustsDerivedKeyspaces ? deltaTargets : List.of(this);
    }

    public TableDefinition getDefinition() {
        return definition;
    }

    @Override
    public int getId() {
        return definition.id();
    }

    /** Returns the id of the history's keyspace. Catalog ids are positive, so it is unique. */
    public int getHistoryId() {
        return -definition.id();
    }

    /** Returns the keyspace that maps primary keys to rows. */
    @Override
    public Keyspace getKeyspace() {
        return rows;
    }

    public PageSetups getPageSetups() {
        return pageSetups;
    }

    public ChangeHistory getHistory() {
        return history;
    }

    public List<DerivedKeyspace> getDerivedKeyspaces() {
        return derivedKeyspaces;
    }

    public @Nullable DerivedKeyspace findDerivedKeyspace(int id) {
        return derivedKeyspaces.stream()
                .filter(derived -> derived.getId() == id)
                .findFirst()
                .orElse(null);
    }

    /** Returns {@code horizon}, or an earlier one if a derived keyspace has yet to catch up on older history. */
    public Horizon getHistoryHorizon(Horizon horizon) {
        long since = horizon.since();
        for (DerivedKeyspace derived : derivedKeyspaces) {
            Coverage coverage = derived.getKeyspace().getCoverage();
            since = coverage.isAbandoned() ? since : Math.min(since, coverage.getFirstMissingTimestamp() - 1);
        }
        return horizon.limitSince(since);
    }

    /**
     * Retains the layers of {@code keyspace}, which belongs to this table.
     *
     * @throws CancellationException if it has been dropped
     */
    RetainedLayers retainLayers(Keyspace keyspace) {
        RetainedLayers layers = keyspace.retainLayers();
        if (layers == null) {
            throw new CancellationException("table " + definition.name() + " was dropped");
        }
        return layers;
    }

    /** Returns {@code horizon}, or an earlier one if a derived keyspace has yet to read the rows of its build or of a range deletion. It applies to all but the history. */
    public Horizon getRowHorizon(Horizon horizon) {
        Horizon limited = horizon;
        for (DerivedKeyspace derived : derivedKeyspaces) {
            Coverage coverage = derived.getKeyspace().getCoverage();
            limited = limited.limitSince(derived.getKeyspace().getQueuedBuildTimestamp());
            if (!coverage.isAbandoned()) {
                List<RangeDeletion> deferred =
                        rows.getDeletions().listBetween(coverage.getFirstMissingTimestamp() - 1, horizon.since());
                for (RangeDeletion deletion : Iterables.concat(
                        deferred, derived.getKeyspace().getDeletions().listUnfinished())) {
                    limited = limited.limitSince(deletion.timestamp() - 1);
                }
            }
        }
        return limited;
    }

    /** Returns false while a further range deletion would slow reads, or add to a backlog of background passes. */
    public boolean acceptsRangeDeletion() {
        return deltaTargets.stream()
                .filter(target -> !target.getKeyspace().getCoverage().isAbandoned())
                .map(target -> target.getKeyspace().getDeletions())
                .noneMatch(deletions ->
                        deletions.isFull() || deletions.listUnfinished().size() >= MAX_UNFINISHED_DELETION_COUNT);
    }

    /** Returns the table or an index in whose order {@code range} has its bounds, and that holds all rows at {@code timestamp}, if any. */
    public @Nullable DeltaTarget findRangeSource(RowRange range, long timestamp) {
        return readSources.stream()
                .filter(source -> hasBounds(range, source)
                        && !(source instanceof SecondaryIndex index && index.selector() != null)
                        && source.getKeyspace().getCoverage().contains(timestamp))
                .findFirst()
                .orElse(null);
    }

    /** Returns the indexes and aggregates whose keys do not tell whether a row is in {@code range}. */
    public List<DerivedKeyspace> listUnmaskedKeyspaces(RowRange range) {
        return derivedKeyspaces.stream()
                .filter(derived -> !isContiguous(range, derived))
                .toList();
    }

    /** Applies {@code deletion} to the rows, the history and the indexes in which its range is contiguous. Apply thread only. */
    public void deleteRange(RangeDeletion deletion) {
        for (DeltaTarget target : deltaTargets) {
            if (isContiguous(deletion.range(), target)
                    && !target.getKeyspace().getCoverage().isDeferred()) {
                target.getKeyspace().addDeletion(deletion.withTest(RangeDeletion.Test.KEY));
            } else if (target.getId() == getId()) {
                rows.addDeletion(deletion.withTest(RangeDeletion.Test.VALUE));
            }
        }
    }

    /** Returns the {@link RangeDeletion#missingValues} of {@code range}. */
    public Row getMissingValues(RowRange range) {
        return Row.of(range.listTestedColumns().stream()
                .<@Nullable Object>map(
                        column -> definition.columns().get(column).missingValue())
                .toArray());
    }

    private boolean isContiguous(RowRange range, DeltaTarget target) {
        return range.filters().isEmpty() && hasBounds(range, target);
    }

    private boolean hasBounds(RowRange range, DeltaTarget target) {
        return target instanceof SecondaryIndex index
                ? range.hasBoundsIn(index.listKeyColumns(definition))
                : target.getId() == getId() && range.hasBoundsIn(definition.primaryKey());
    }

    /** Returns the rows and the derived keyspaces. */
    public List<DeltaTarget> getDeltaTargets() {
        return deltaTargets;
    }

    /** Returns the rows and those derived keyspaces that reads may use. */
    public List<DeltaTarget> getReadSources() {
        return readSources;
    }

    public boolean isAdditive() {
        return definition.kind() == TableKind.ACCUMULATION;
    }

    /** Returns false if changes go only to the history. */
    public boolean storesRows() {
        return definition.kind() != TableKind.HISTORY_ONLY;
    }

    /** Returns whether every change must retract the stored row with its key. Other tables are also overwritten. */
    public boolean hasExactChanges() {
        return definition.kind() == TableKind.BASE || definition.kind() == TableKind.UNIQUE_KEYS;
    }

    /** Returns the stored row {@code encoded} with the columns that were added after it was written. */
    public Row decodeRow(byte[] encoded) {
        return resizeRow(Row.wrapEncoded(encoded), definition.columns().size());
    }

    /** Pads or cuts {@code row} to the first {@code columnCount} columns. A row of that width is not decoded. */
    public Row resizeRow(Row row, int columnCount) {
        int width = row.getWidth();
        if (width == columnCount) {
            return row;
        }
        @Nullable Object[] values = Arrays.copyOf(row.getValues(), columnCount);
        for (int column = width; column < columnCount; column++) {
            values[column] = definition.columns().get(column).missingValue();
        }
        return Row.of(values);
    }

    /**
     * Applies the transaction at {@code timestamp} to the rows and the history. Apply thread only.
     *
     * @return false if it has noticed an invalid change. That is applied like any other, because not every replica notices it.
     */
    public boolean applyChanges(List<RowChange> changes, long timestamp) {
        boolean isValid = true;
        ByteWriter diffList = new ByteWriter(128);
        ByteWriter position = new ByteWriter(32);
        rows.prefetchKeys(Lists.transform(changes, change -> change.key().getArray()));
        for (RowChange change : isAdditive() ? sumByKey(changes) : changes) {
            byte[] key = change.key().getArray();
            byte[] newValue = change.newRow() == null ? null : change.newRow().getEncoded();
            diffList.reset();
            if (isAdditive()) {
                rows.add(key, timestamp, Objects.requireNonNull(newValue));
            } else if (!storesRows()) {
                DiffList.write(diffList, Objects.requireNonNull(newValue), 1);
            } else {
                // This detects a stale commit where that needs no file access, on the rows that change most often.
                Cursor previous = rows.replace(key, timestamp, newValue);
                if (change.oldRow() != null) {
                    isValid &= previous == null
                            || isSameRow(previous.copyValue(), change.oldRow().getEncoded());
                    DiffList.write(diffList, change.oldRow().getEncoded(), -1);
                } else if (hasExactChanges()) {
                    isValid &= previous == null || previous.isTombstone();
                }
                if (newValue != null) {
                    DiffList.write(diffList, newValue, 1);
                }
            }
            history.appendChange(key, timestamp, diffList, position);
        }
        return isValid;
    }

    /** Returns a view of {@code changes} whose rows have all columns. */
    public List<RowChange> padChanges(List<RowChange> changes) {
        return Lists.transform(changes, this::padChange);
    }

    /**
     * Returns the sum of the staged updates in {@code chunks} as the changes of one transaction. If it is invalid, this calls
     * {@code invalidSumListener}, and the changes leave the same rows as the sorted chunks would.
     */
    public List<RowChange> sumChunks(List<Bytes> chunks, Runnable invalidSumListener) {
        List<RowChange> changes = new ArrayList<>();
        forEachKeySum(chunks, (key, sums) -> addKeyChanges(key, sums, changes, invalidSumListener));
        return changes;
    }

    /** Adds the sum of the staged updates in {@code chunks} to the history of a table without rows, in which a key may have any number of them. */
    public void appendChunksToHistory(List<Bytes> chunks, long timestamp) {
        ByteWriter diffList = new ByteWriter(128);
        ByteWriter position = new ByteWriter(32);
        forEachKeySum(chunks, (key, sums) -> {
            diffList.reset();
            for (Update sum : sums) {
                if (sum.diff() != 0) {
                    DiffList.write(diffList, sum.row().getEncoded(), sum.diff());
                }
            }
            if (diffList.getLength() > 0) {
                history.appendChange(key.getArray(), timestamp, diffList, position);
            }
        });
    }

    /** Passes {@code consumer} each key in ascending order, with the sum of its updates for each distinct row. */
    private void forEachKeySum(List<Bytes> chunks, BiConsumer<Bytes, List<Update>> consumer) {
        List<KeyedUpdate> updates = new ArrayList<>();
        ByteWriter writer = new ByteWriter(24);
        for (ChunkCursor cursor = new ChunkCursor(this, chunks); cursor.next(); writer.reset()) {
            cursor.writePrimaryKey(writer);
            updates.add(new KeyedUpdate(
                    Bytes.wrap(writer.toByteArray()), new Update(cursor.copyEncodedRow(), cursor.getDiff())));
        }
        updates.sort(Comparator.comparing(KeyedUpdate::key));
        for (int startIndex = 0, endIndex = 0; startIndex < updates.size(); startIndex = endIndex) {
            Bytes key = updates.get(startIndex).key();
            while (endIndex < updates.size() && updates.get(endIndex).key().equals(key)) {
                endIndex++;
            }
            consumer.accept(
                    key, sumUpdates(Lists.transform(updates.subList(startIndex, endIndex), KeyedUpdate::update)));
        }
    }

    private record KeyedUpdate(Bytes key, Update update) {}

    /** Most keys have one update, or a retraction and an insertion, which need no hash table. */
    private static List<Update> sumUpdates(List<Update> updates) {
        return updates.size() == 1
                        || (updates.size() == 2
                                && !updates.getFirst()
                                        .row()
                                        .equals(updates.getLast().row()))
                ? updates
                : Cursors.consolidate(updates);
    }

    /** Adds what {@code sums}, which have distinct rows, do to {@code key}. */
    private void addKeyChanges(Bytes key, List<Update> sums, List<RowChange> changes, Runnable invalidSumListener) {
        RowChange paired = null;
        for (Update sum : sums) {
            if (sum.diff() == 0) {
                continue;
            }
            if (isAdditive()) {
                changes.add(new RowChange(
                        key,
                        null,
                        AdditiveRows.multiply(
                                sum.row(), sum.diff(), definition.primaryKey().size())));
                continue;
            }
            if (Math.abs(sum.diff()) != 1) {
                invalidSumListener.run();
            }
            RowChange change =
                    sum.diff() < 0 ? new RowChange(key, sum.row(), null) : new RowChange(key, null, sum.row());
            paired = paired == null ? change : pairChanges(paired, change, invalidSumListener);
        }
        if (paired != null) {
            changes.add(paired);
        }
    }

    /** The history has one position per key and timestamp, so repeated additions to a key must become one. */
    private Collection<RowChange> sumByKey(List<RowChange> additions) {
        Map<Bytes, RowChange> sums = new TreeMap<>();
        for (RowChange addition : additions) {
            sums.merge(addition.key(), addition, (left, right) -> {
                Row sum = AdditiveRows.add(
                        Objects.requireNonNull(left.newRow()),
                        Objects.requireNonNull(right.newRow()),
                        definition.primaryKey().size());
                return sum == null ? null : new RowChange(left.key(), null, sum);
            });
        }
        return sums.values();
    }

    private static RowChange pairChanges(RowChange first, RowChange second, Runnable invalidSumListener) {
        if ((first.oldRow() != null && second.oldRow() != null)
                || (first.newRow() != null && second.newRow() != null)) {
            invalidSumListener.run();
        }
        return new RowChange(
                first.key(),
                selectGreaterRow(first.oldRow(), second.oldRow()),
                selectGreaterRow(first.newRow(), second.newRow()));
    }

    private static @Nullable Row selectGreaterRow(@Nullable Row left, @Nullable Row right) {
        return left == null || (right != null && Arrays.compareUnsigned(right.getEncoded(), left.getEncoded()) > 0)
                ? right
                : left;
    }

    @Override
    public boolean tryWriteDeltas(ChunkCursor updates, DeltaSorter deltas, DerivationBudget budget) {
        int keyWidth = definition.primaryKey().size();
        while (updates.next()) {
            DeltaBuffer buffer = deltas.reserveEntry();
            updates.writePrimaryKey(buffer.startKey());
            if (isAdditive()) {
                byte[] addition = AdditiveRows.multiply(updates.copyFullRow(), updates.getDiff(), keyWidth)
                        .getEncoded();
                buffer.startValue().writeRaw(addition, 0, addition.length);
            } else {
                updates.writeDiffList(buffer.startValue());
            }
        }
        return true;
    }

    /** Returns whether {@code diffList} turns {@code storedRow}, the current row with its key, into at most one row. */
    public boolean isValidChange(ByteReader diffList, byte @Nullable [] storedRow) {
        List<byte[]> retractions = new ArrayList<>(1);
        List<byte[]> insertions = new ArrayList<>(1);
        // Two copies of a row are as invalid as any greater number.
        DiffList.forEach(
                diffList,
                (row, diff) -> (diff < 0 ? retractions : insertions)
                        .addAll(Collections.nCopies(Math.abs(diff) == 1 ? 1 : 2, row)));
        return insertions.size() <= 1
                && (retractions.isEmpty()
                        ? storedRow == null
                        : retractions.size() == 1 && isSameRow(storedRow, retractions.getFirst()));
    }

    private boolean isSameRow(byte @Nullable [] storedRow, byte[] row) {
        return Arrays.equals(storedRow, row)
                || (storedRow != null && decodeRow(storedRow).equals(decodeRow(row)));
    }

    private RowChange padChange(RowChange change) {
        int columnCount = definition.columns().size();
        if ((change.oldRow() == null || change.oldRow().getWidth() == columnCount)
                && (change.newRow() == null || change.newRow().getWidth() == columnCount)) {
            return change;
        }
        return new RowChange(
                change.key(),
                change.oldRow() == null ? null : resizeRow(change.oldRow(), columnCount),
                change.newRow() == null ? null : resizeRow(change.newRow(), columnCount));
    }

    private void createDerivedKeyspaces(KeyspaceProvider provider) {
        for (TableDefinition.Index index : definition.indexes()) {
            Keyspace entries = provider.getKeyspace(index.id(), SecondaryIndex.OPTIONS, true);
            entries.setIndexedRows(rows);
            derivedKeyspaces.add(new SecondaryIndex(index, entries));
        }
        for (TableDefinition.LocalAccumulation local : definition.accumulations()) {
            KeyspaceOptions options =
                    LocalAggregate.createOptions(local.accumulation().keys().size());
            derivedKeyspaces.add(new LocalAggregate(local, provider.getKeyspace(local.id(), options, true)));
        }
    }

    private static KeyspaceOptions createRowOptions(TableDefinition definition) {
        return switch (definition.kind()) {
            case ACCUMULATION ->
                LocalAggregate.createOptions(definition.primaryKey().size());
            case OUTCOMES ->
                new KeyspaceOptions(
                        ValueKind.REPLACING,
                        true,
                        definition.id() == SystemTables.PERMANENT_OUTCOMES.id()
                                ? KeyspaceOptions.Retention.UNTIL_PURGE
                                : KeyspaceOptions.Retention.UNTIL_EXPIRY);
            case VIEW_FRAGMENT ->
                throw new IllegalArgumentException("view fragment " + definition.name() + " is not stored");
            case BASE, RESTORING, UNIQUE_KEYS, SYSTEM, HISTORY_ONLY ->
                new KeyspaceOptions(ValueKind.REPLACING, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
        };
    }
}
