package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.physical.PhysicalPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an aggregate or a top-k advance without its state. After {@link Operator#resume}, it finds the groups that the
 * input's changes touch, and looks their output up at both timestamps.
 *
 * @param stateful the operator for every other use
 */
record ResumableGroupsNode(Node stateful, Supplier<Lookup> lookup) implements Node {
    /** A left error row of a join has no known right columns, so no look-up finds it. {@link FragmentChanges#requiresRecomputation} holds for this. */
    private static final SqlError UNKNOWN_GROUP =
            SqlError.of(SqlState.SNAPSHOT_TOO_OLD, "a row that fails the view has changed, and its group is unknown");

    /**
     * A {@link PhysicalPlan.GroupLookup}, compiled on first use.
     */
    record Lookup(Node input, @Nullable Node keyedInput, Node groups, List<Integer> keyColumns) {}

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        stateful.collectInitialReads(context, reads);
    }

    @Override
    public Operator start(Execution execution) {
        Operator operator = stateful.start(execution);
        return new Operator() {
            private @Nullable Operator resumedInput;

            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                return operator.loadRows(keys, timestamp);
            }

            @Override
            public void resume() {
                resumedInput = lookup.get().input().start(execution);
                resumedInput.resume();
            }

            @Override
            public KeyTracker resumeByKeys(LookupTrackers joins) {
                if (!(lookup.get().keyedInput() instanceof Node keyedInput)) {
                    return Operator.super.resumeByKeys(joins);
                }
                resumedInput = keyedInput.start(execution);
                return resumedInput.resumeByKeys(joins);
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                if (resumedInput == null) {
                    return operator.advance(afterTimestamp, timestamp);
                }
                UpdateCursor changes = resumedInput.advance(afterTimestamp, timestamp);
                return Cursors.defer(
                        changes, () -> compareChangedGroups(changes, afterTimestamp, timestamp, execution));
            }
        };
    }

    private UpdateCursor compareChangedGroups(
            UpdateCursor changes, long afterTimestamp, long timestamp, Execution execution) {
        List<Integer> keyColumns = lookup.get().keyColumns();
        Execution memory = execution.createChild(false);
        Map<Bytes, Row> keys = new HashMap<>();
        changes.drain(update -> {
            Row key = Row.of(keyColumns.stream().map(update.row()::get).toArray());
            if (Arrays.asList(key.getValues()).contains(ErrorRows.UNKNOWN)) {
                memory.close();
                throw SqlException.createAbort(UNKNOWN_GROUP);
            }
            if (keys.putIfAbsent(KeyCodec.encodeRow(key), key) == null) {
                memory.reserveBytes(Execution.estimateBytes(key));
            }
        });
        Iterator<List<Row>> slices =
                Lists.partition(List.copyOf(keys.values()), Cursors.BATCH_SIZE).iterator();
        return Cursors.flatten(
                () -> {
                    if (!slices.hasNext()) {
                        return null;
                    }
                    List<Row> slice = slices.next();
                    return compareGroups(keyColumns.isEmpty() ? null : slice, afterTimestamp, timestamp, execution);
                },
                memory::close);
    }

    private UpdateCursor compareGroups(
            @Nullable List<Row> keys, long afterTimestamp, long timestamp, Execution execution) {
        Node groups = lookup.get().groups();
        try (UpdateCursor before = execution.evaluateOnce(groups, keys, afterTimestamp);
                UpdateCursor after = execution.evaluateOnce(groups, keys, timestamp)) {
            return UpdateCursor.of(execution.consolidateUpdates(Cursors.concatenate(List.of(
                    execution.mapUpdates(
                            before, (update, output) -> output.add(new Update(update.row(), -update.diff()))),
                    after))));
        }
    }
}
