package dev.tidemark.dataflow.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An operator whose output is a function of each group of input rows. It consumes its whole input, and then emits the
 * difference between the new and the old output of the groups that the input touched.
 *
 * <p>Once the groups fill their memory, the rows of all further groups are sorted on disk, and those groups are computed one
 * at a time. A live dataflow also keeps these rows in a store, from which it restores a group that changes.
 *
 * @param <G> the state of a group
 */
abstract class GroupingOperator<G> implements Operator {
    private static final int GROUP_BYTES = 200;
    private static final int MAX_UNCOUNTED_OUTPUT_BYTES = 1024;

    /** A spilled group with more bytes of rows than this returns to memory when it changes, so that later changes are cheap. */
    private static final int MAX_SPILLED_GROUP_BYTES = 1 << 18;

    final Execution execution;
    final Operator source;
    private final List<Integer> groupColumns;

    /** The resident groups of a live dataflow, and their memory account. */
    private Map<Bytes, G> groups = new HashMap<>();

    private final Execution groupMemory;

    /** The input rows of the other groups of a live dataflow, by group key. */
    private @Nullable SpillStore spilledRows;

    GroupingOperator(Execution execution, Node input, List<Integer> groupColumns) {
        this.execution = execution;
        this.source = input.start(execution);
        this.groupColumns = groupColumns;
        this.groupMemory = execution.createChild(false);
    }

    /** Returns the output for an error row that belongs to no group, or null if {@code row} belongs to one. */
    abstract @Nullable Row findUngroupedError(Row row);

    abstract G createGroup(Row firstRow);

    abstract void addRow(G group, Row row, long diff, Execution memory);

    /** Returns whether the group can be forgotten. */
    abstract boolean isEmpty(G group);

    abstract List<Update> computeOutput(G group);

    /** Returns whether there is one group even without input rows. */
    boolean hasImplicitGroup() {
        return false;
    }

    /** Returns whether {@link #addRow} uses no memory account, so that any thread may call it under the monitor of the group. */
    boolean hasFixedSizeGroups() {
        return false;
    }

    @Override
    public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
        Load load = new Load();
        return load.open(source.loadRows(keys, timestamp, load::shareGroups));
    }

    @Override
    public UpdateCursor advance(long afterTimestamp, long timestamp) {
        Map<Bytes, List<Update>> oldOutputs = new LinkedHashMap<>();
        Overflow overflow = new Overflow(groupMemory);
        long[] remainingBytes = {execution.getLimits().sortRunBytes()};
        UpdateCursor errors = consumeInput(source.advance(afterTimestamp, timestamp), (key, update, output) -> {
            G group = groups.get(key);
            if (group == null && overflow.tryAdd(key, update)) {
                return;
            }
            oldOutputs.computeIfAbsent(
                    key,
                    _ -> group == null ? List.of() : retainOrRetract(computeOutput(group), remainingBytes, output));
            addRow(
                    group == null ? addGroup(groups, key, update.row(), groupMemory) : group,
                    update.row(),
                    update.diff(),
                    groupMemory);
        });
        return Cursors.concatenate(List.of(
                errors,
                emitLazily(oldOutputs.entrySet(), entry -> computeChange(entry.getKey(), entry.getValue())),
                overflow.openOutput(this::computeSpilledChange)));
    }

    /** Returns {@code oldOutput} if it is small or fits {@code remainingBytes}. Otherwise it adds its retraction to {@code output}. */
    private List<Update> retainOrRetract(List<Update> oldOutput, long[] remainingBytes, List<Update> output) {
        long byteCount = UpdateBatch.estimateHeapBytes(oldOutput);
        if (byteCount
                > Math.min(MAX_UNCOUNTED_OUTPUT_BYTES, execution.getLimits().sortRunBytes())) {
            remainingBytes[0] -= byteCount;
            if (remainingBytes[0] < 0) {
                oldOutput.forEach(update -> output.add(new Update(update.row(), -update.diff())));
                return List.of();
            }
        }
        return oldOutput;
    }

    /** Receives an input row with its group key, and may add to {@code output}. */
    private interface InputConsumer {
        void acceptUpdate(Bytes key, Update update, List<Update> output);
    }

    /** Passes the rows of {@code input} with their group keys to {@code consumer}, and yields the errors of no group. */
    private UpdateCursor consumeInput(UpdateCursor input, InputConsumer consumer) {
        return execution.mapUpdates(execution.admitLargeRows(input), (update, output) -> {
            Row error = findUngroupedError(update.row());
            if (error != null) {
                output.add(new Update(error, update.diff()));
            } else {
                consumer.acceptUpdate(encodeKey(update.row()), update, output);
            }
        });
    }

    Bytes encodeKey(Row row) {
        return groupColumns.isEmpty() ? Bytes.EMPTY : KeyCodec.encodeColumns(row, groupColumns);
    }

    private G addGroup(Map<Bytes, G> target, Bytes key, Row firstRow, Execution memory) {
        memory.reserveBytes(estimateGroupBytes(key));
        G group = createGroup(firstRow);
        target.put(key, group);
        return group;
    }

    long estimateGroupBytes(Bytes key) {
        return GROUP_BYTES + 3L * key.getLength();
    }

    /** Returns the output of each element that {@code elements} has when the first batch is requested. */
    private static <T> UpdateCursor emitLazily(Iterable<T> elements, Function<T, List<Update>> outputs) {
        return Cursors.defer(
                Cursors.EMPTY,
                () -> Cursors.fromIterator(Iterators.concat(Iterators.transform(
                        elements.iterator(), element -> outputs.apply(element).iterator()))));
    }

    private List<Update> computeChange(Bytes key, List<Update> oldOutput) {
        G group = Objects.requireNonNull(groups.get(key));
        List<Update> change = subtractOutputs(computeOutput(group), oldOutput);
        // After a spill, a group that is not resident would be restored from the rows that the store still has.
        if (isEmpty(group) && !hasImplicitGroup() && spilledRows == null) {
            groups.remove(key);
            groupMemory.reserveBytes(-estimateGroupBytes(key));
        }
        return change;
    }

    private static List<Update> subtractOutputs(List<Update> newOutput, List<Update> oldOutput) {
        List<Update> change = new ArrayList<>(newOutput);
        oldOutput.forEach(update -> change.add(new Update(update.row(), -update.diff())));
        return Cursors.consolidate(change);
    }

    /** The store already has {@code changes}, so the old output is that of the restored group without them. */
    private List<Update> computeSpilledChange(SpilledGroup changes, Execution memory) {
        G group = createGroup(changes.firstRow());
        long rowBytes = restoreRows(group, changes.key(), memory);
        List<Update> newOutput = computeOutput(group);
        changes.updates().forEachRemaining(update -> addRow(group, update.row(), -update.diff(), memory));
        if (rowBytes > Math.min(MAX_SPILLED_GROUP_BYTES, execution.getLimits().sortRunBytes())) {
            restoreRows(addGroup(groups, changes.key(), changes.firstRow(), groupMemory), changes.key(), groupMemory);
        }
        return subtractOutputs(newOutput, computeOutput(group));
    }

    /** Adds the spilled rows with {@code key} to {@code group}, and returns their estimated size. */
    private long restoreRows(G group, Bytes key, Execution memory) {
        long rowBytes = 0;
        for (MergeReader rows = Objects.requireNonNull(spilledRows).findRows(key); rows.moveToNext(); ) {
            Row row = rows.getRow();
            addRow(group, row, rows.getDiff(), memory);
            rowBytes += Execution.estimateBytes(row);
        }
        return rowBytes;
    }

    private List<Update> computeSpilledOutput(SpilledGroup rows, Execution memory) {
        G group = createGroup(rows.firstRow());
        rows.updates().forEachRemaining(update -> addRow(group, update.row(), update.diff(), memory));
        return computeOutput(group);
    }

    /** The updates that one load or advance has for a group that is not resident. They must be drained. */
    private record SpilledGroup(Bytes key, Row firstRow, Iterator<Update> updates) {}

    /** The updates of one load or advance whose groups are not resident. */
    private final class Overflow {
        private final Execution residentMemory;
        private final Execution resources = execution.createChild(false);
        private @Nullable ExternalSort sort;

        Overflow(Execution residentMemory) {
            this.residentMemory = residentMemory;
        }

        /** Takes an update whose group is not resident, or returns false if the group may become resident. */
        boolean tryAdd(Bytes key, Update update) {
            if (!hasStarted() && !residentMemory.shouldSpill()) {
                return false;
            }
            add(key, update);
            return true;
        }

        boolean hasStarted() {
            return sort != null || spilledRows != null;
        }

        void add(Bytes key, Update update) {
            sort = sort == null ? resources.createSort(groupColumns) : sort;
            sort.add(update);
            if (execution.isLive()) {
                spilledRows = spilledRows == null ? execution.createStore() : spilledRows;
                spilledRows.add(key, update.row(), update.diff());
            }
        }

        /** Returns the results of {@code function}, which gets a memory account that lasts for one group. */
        UpdateCursor openOutput(BiFunction<SpilledGroup, Execution, List<Update>> function) {
            UpdateCursor output = Cursors.defer(Cursors.EMPTY, () -> {
                if (sort == null) {
                    return Cursors.EMPTY;
                }
                PeekingIterator<Update> updates = Cursors.iterateUpdates(sort.sort(Cursors.EMPTY));
                return Cursors.fromIterator(Iterators.concat(new AbstractIterator<Iterator<Update>>() {
                    @Override
                    protected @Nullable Iterator<Update> computeNext() {
                        if (!updates.hasNext()) {
                            return endOfData();
                        }
                        try (Execution memory = resources.createChild(false)) {
                            return function.apply(readGroup(updates), memory).iterator();
                        }
                    }
                }));
            });
            return Cursors.withCloseAction(output, resources::close);
        }

        private SpilledGroup readGroup(PeekingIterator<Update> updates) {
            Row firstRow = updates.peek().row();
            Bytes key = encodeKey(firstRow);
            return new SpilledGroup(key, firstRow, new AbstractIterator<>() {
                @Override
                protected @Nullable Update computeNext() {
                    execution.getEnvironment().getCancellation().throwIfCancelled();
                    return updates.hasNext() && encodeKey(updates.peek().row()).equals(key)
                            ? updates.next()
                            : endOfData();
                }
            });
        }
    }

    /** One load. Its groups are disjoint from those of other loads, so a dataflow that does not advance forgets them. */
    private final class Load {
        private Map<Bytes, G> loaded = new LinkedHashMap<>();
        private @Nullable SharedGroups<G> shared;
        private final Execution memory = execution.isLive() ? groupMemory : execution.createChild(false);
        private final Overflow overflow = new Overflow(memory);

        UpdateCursor open(UpdateCursor input) {
            if (hasImplicitGroup()) {
                loaded.put(Bytes.EMPTY, createGroup(Row.EMPTY));
            }
            return Cursors.concatenate(List.of(
                    consumeInput(input, (key, update, _) -> addOrSpill(key, update)),
                    Cursors.withCloseAction(
                            emitLazily(this::iterateGroups, GroupingOperator.this::computeOutput), this::releaseGroups),
                    overflow.openOutput(GroupingOperator.this::computeSpilledOutput)));
        }

        @Nullable
        SharedGroups<G> shareGroups() {
            if (hasFixedSizeGroups() && !overflow.hasStarted()) {
                shared = new SharedGroups<>(GroupingOperator.this, loaded, memory);
                loaded = shared.getGroups();
            }
            return shared;
        }

        private Iterator<G> iterateGroups() {
            if (shared != null) {
                shared.finishLoad();
            }
            return loaded.values().iterator();
        }

        private void addOrSpill(Bytes key, Update update) {
            if (shared != null) {
                shared.addAll(List.of(update)).forEach(rejected -> overflow.add(key, rejected));
                return;
            }
            G group = loaded.get(key);
            if (group != null || !overflow.tryAdd(key, update)) {
                addRow(
                        group == null ? addGroup(loaded, key, update.row(), memory) : group,
                        update.row(),
                        update.diff(),
                        memory);
            }
        }

        private void releaseGroups() {
            if (shared != null) {
                shared.close();
            }
            if (!execution.isLive()) {
                memory.close();
            } else if (groups.isEmpty()) {
                groups = loaded;
            } else {
                groups.putAll(loaded);
            }
            loaded = Map.of();
        }
    }
}
