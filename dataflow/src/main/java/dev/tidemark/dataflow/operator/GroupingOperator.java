package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator whose output is a function of each group of input rows. It consumes its whole input, and then emits the
 * difference between the new and the old output of the groups that the input touched.
 *
 * @param <G> the state of a group
 */
abstract class GroupingOperator<G> implements Operator {
    private static final int GROUP_BYTES = 200;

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

    abstract G createGroup(Row firstRow, Execution memory);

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
        // The groups of different loads are disjoint, so without advancing, each load can forget its own.
        Execution memory = execution.isLive() ? execution : execution.createChild(false);
        Map<Bytes, G> loaded = new LinkedHashMap<>();
        if (hasImplicitGroup()) {
            loaded.put(Bytes.EMPTY, createGroup(Row.EMPTY, memory));
        }
        UpdateCursor errors = consumeInput(source.load(keys, timestamp), loaded, memory, _ -> {});
        UpdateCursor output = appendOutput(errors, () -> {
            if (execution.isLive()) {
                groups.putAll(loaded);
            }
            return Iterators.transform(loaded.values().iterator(), this::computeOutput);
        });
        return execution.isLive() ? output : Cursors.withCloseAction(output, memory::close);
    }

    @Override
    public UpdateCursor advance(long afterTimestamp, long timestamp) {
        Map<Bytes, List<Update>> oldOutputs = new LinkedHashMap<>();
        UpdateCursor errors = consumeInput(
                source.advance(afterTimestamp, timestamp),
                groups,
                execution,
                key -> oldOutputs.computeIfAbsent(key, this::computeOldOutput));
        return appendOutput(
                errors,
                () -> Iterators.transform(
                        oldOutputs.entrySet().iterator(), entry -> computeChange(entry.getKey(), entry.getValue())));
    }

    /** Adds the rows of {@code input} to {@code target}, and yields the errors that belong to no group. */
    private UpdateCursor consumeInput(
            UpdateCursor input, Map<Bytes, G> target, Execution memory, Consumer<Bytes> beforeChange) {
        return execution.mapUpdates(input, (update, output) -> {
            Row row = update.row();
            Row error = findUngroupedError(row);
            if (error != null) {
                output.add(new Update(error, update.diff()));
                return;
            }
            Bytes key = groupColumns.isEmpty() ? Bytes.EMPTY : KeyCodec.encodeColumns(row, groupColumns);
            beforeChange.accept(key);
            G group = target.get(key);
            if (group == null) {
                memory.reserve(estimateGroupBytes(key));
                group = createGroup(row, memory);
                target.put(key, group);
            }
            addRow(group, row, update.diff(), memory);
        });
    }

    long estimateGroupBytes(Bytes key) {
        return GROUP_BYTES + 3L * key.getLength();
    }

    private static UpdateCursor appendOutput(UpdateCursor errors, Supplier<Iterator<List<Update>>> outputs) {
        return Cursors.concatenate(List.of(
                errors,
                Cursors.defer(
                        Cursors.EMPTY,
                        () -> Cursors.fromIterator(
                                Iterators.concat(Iterators.transform(outputs.get(), List::iterator))))));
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
}
