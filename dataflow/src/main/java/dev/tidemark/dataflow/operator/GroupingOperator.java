package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An operator whose output is a function of each group of input rows. It consumes its whole input, and then emits the
 * difference between the new and the old output of the groups that the input touched.
 *
 * @param <G> the state of a group
 */
abstract class GroupingOperator<G> implements Operator {
    private static final int GROUP_BYTES = 200;

    /** The groups of a query may fill the memory of this many sort runs before further groups spill. */
    private static final int SORT_RUNS_IN_MEMORY = 4;

    final Execution execution;
    final Operator source;
    private final List<Integer> groupColumns;
    private final Map<Bytes, G> groups = new HashMap<>();

    GroupingOperator(Execution execution, Node input, List<Integer> groupColumns) {
        this.execution = execution;
        this.source = input.start(execution);
        this.groupColumns = groupColumns;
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

    @Override
    public UpdateCursor load(@Nullable List<Row> keys, long timestamp) {
        return new Load().open(source.load(keys, timestamp));
    }

    @Override
    public UpdateCursor advance(long afterTimestamp, long timestamp) {
        Map<Bytes, List<Update>> oldOutputs = new LinkedHashMap<>();
        UpdateCursor errors = consumeInput(source.advance(afterTimestamp, timestamp), (key, update) -> {
            oldOutputs.computeIfAbsent(key, this::computeOldOutput);
            addUpdate(groups, key, update, execution);
        });
        return Cursors.concatenate(List.of(
                errors, emitLazily(oldOutputs.entrySet(), entry -> computeChange(entry.getKey(), entry.getValue()))));
    }

    /** Passes the rows of {@code input} with their group keys to {@code consumer}, and yields the errors of no group. */
    private UpdateCursor consumeInput(UpdateCursor input, BiConsumer<Bytes, Update> consumer) {
        return execution.mapUpdates(input, (update, output) -> {
            Row error = findUngroupedError(update.row());
            if (error != null) {
                output.add(new Update(error, update.diff()));
            } else {
                consumer.accept(encodeKey(update.row()), update);
            }
        });
    }

    private Bytes encodeKey(Row row) {
        return groupColumns.isEmpty() ? Bytes.EMPTY : KeyCodec.encodeColumns(row, groupColumns);
    }

    private void addUpdate(Map<Bytes, G> target, Bytes key, Update update, Execution memory) {
        G group = target.get(key);
        if (group == null) {
            memory.reserve(estimateGroupBytes(key));
            group = createGroup(update.row());
            target.put(key, group);
        }
        addRow(group, update.row(), update.diff(), memory);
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

    private List<Update> computeOldOutput(Bytes key) {
        G group = groups.get(key);
        return group == null ? List.of() : computeOutput(group);
    }

    private List<Update> computeChange(Bytes key, List<Update> oldOutput) {
        G group = Objects.requireNonNull(groups.get(key));
        List<Update> change = new ArrayList<>(computeOutput(group));
        oldOutput.forEach(update -> change.add(new Update(update.row(), -update.diff())));
        if (isEmpty(group) && !hasImplicitGroup()) {
            groups.remove(key);
            execution.reserve(-estimateGroupBytes(key));
        }
        return Cursors.consolidate(change);
    }

    /**
     * One load. Its groups are disjoint from those of other loads, so a dataflow that does not advance forgets them after
     * their output. Once they fill their memory, it sorts the rows of further groups on disk, and computes one at a time.
     */
    private final class Load {
        private final Map<Bytes, G> loaded = new LinkedHashMap<>();
        private final Execution memory = execution.isLive() ? execution : execution.createChild(false);
        private @Nullable ExternalSort overflow;

        UpdateCursor open(UpdateCursor input) {
            if (hasImplicitGroup()) {
                loaded.put(Bytes.EMPTY, createGroup(Row.EMPTY));
            }
            UpdateCursor output = Cursors.concatenate(List.of(
                    consumeInput(input, this::addOrSpill),
                    emitLazily(loaded.values(), GroupingOperator.this::computeOutput),
                    Cursors.defer(Cursors.EMPTY, this::finishLoad)));
            return execution.isLive() ? output : Cursors.withCloseAction(output, this::releaseResources);
        }

        private void addOrSpill(Bytes key, Update update) {
            DataflowLimits limits = execution.getLimits();
            if (overflow == null
                    && !execution.isLive()
                    && memory.getReservedBytes() > SORT_RUNS_IN_MEMORY * limits.sortRunBytes()) {
                overflow = new ExternalSort(RowOrder.appendColumns(List.of(), groupColumns), limits);
            }
            if (overflow == null || loaded.containsKey(key)) {
                addUpdate(loaded, key, update, memory);
            } else {
                overflow.add(update);
            }
        }

        private UpdateCursor finishLoad() {
            if (execution.isLive()) {
                groups.putAll(loaded);
            }
            if (overflow == null) {
                return Cursors.EMPTY;
            }
            forgetGroups();
            UpdateCursor completedGroups = execution.mapUpdates(overflow.sort(Cursors.EMPTY), (update, output) -> {
                Bytes key = encodeKey(update.row());
                if (!loaded.containsKey(key)) {
                    loaded.values().forEach(group -> output.addAll(computeOutput(group)));
                    forgetGroups();
                }
                addUpdate(loaded, key, update, memory);
            });
            return Cursors.concatenate(
                    List.of(completedGroups, emitLazily(loaded.values(), GroupingOperator.this::computeOutput)));
        }

        private void forgetGroups() {
            // Clearing a hash map costs its capacity, which stays large.
            loaded.values().removeIf(_ -> true);
            memory.close();
        }

        private void releaseResources() {
            memory.close();
            if (overflow != null) {
                overflow.close();
            }
        }
    }
}
