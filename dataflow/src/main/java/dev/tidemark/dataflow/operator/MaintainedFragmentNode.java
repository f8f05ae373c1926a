package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Yields the additive rows of a view fragment that a maintainer stores, from its stored copy or from its definition.
 *
 * <p>A write that starts from the stored copy depends on every change that the definition consumes, and catches up from
 * those changes without state. The sequencer cannot fold it, so a write prefers the definition if that reads few rows.
 *
 * @param readers returns the reader of at least the rows with the given keys, or of all rows for null
 * @param isResumable whether a dataflow that advances may start from the stored copy
 * @param isProbeBounded whether the rows that the definition's reads return bound the rows that they examine
 */
record MaintainedFragmentNode(
        Node definition,
        List<Integer> keyColumns,
        Function<@Nullable List<Row>, MaintainedFragmentReader> readers,
        boolean isResumable,
        boolean isProbeBounded)
        implements Node {
    /** A write evaluates the definition if it reads at most the allowed lag in rows, divided by this. */
    private static final int PROBE_BUDGET_DIVISOR = 10;

    @Override
    public Operator start(Execution execution) {
        return execution.isLive() && !isResumable ? definition.start(execution) : new FragmentOperator(execution);
    }

    private final class FragmentOperator implements Operator {
        private final Execution execution;
        private boolean hasProbed;

        /** Tracks the rows that were loaded from the definition. Once it exists, it serves all further loads. */
        private @Nullable Operator computed;

        /** The keys that were loaded from the stored copy, or null if all rows were. */
        private @Nullable List<Row> storedKeys = new ArrayList<>();

        private @Nullable Operator storedRowChanges;

        FragmentOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return Cursors.defer(Cursors.EMPTY, () -> {
                UpdateCursor rows = computed == null ? openStoredRows(keys, timestamp) : null;
                return rows != null ? rows : getComputed().loadRows(keys, timestamp);
            });
        }

        @Override
        public void resume() {
            getComputed().resume();
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            List<UpdateCursor> changes = new ArrayList<>();
            if (computed != null) {
                changes.add(computed.advance(afterTimestamp, timestamp));
            }
            if (storedKeys == null || !storedKeys.isEmpty()) {
                if (storedRowChanges == null) {
                    storedRowChanges = readers.apply(storedKeys).resumeDefinition(execution);
                }
                changes.add(selectKeys(
                        storedRowChanges.advance(afterTimestamp, timestamp), keyColumns, storedKeys, execution));
            }
            return Cursors.concatenate(changes);
        }

        private Operator getComputed() {
            if (computed == null) {
                computed = definition.start(execution);
            }
            return computed;
        }

        /** Returns null if the definition is cheaper or the copy is unusable. */
        private @Nullable UpdateCursor openStoredRows(@Nullable List<Row> keys, long timestamp) {
            if (keys == null && execution.readsCommittedSnapshot()) {
                return readers.apply(null).openOrAwaitRows(execution, timestamp);
            }
            DataSource viewSource = execution.getSource().openViewSource(timestamp);
            if (viewSource == null) {
                return null;
            }
            Execution viewExecution = execution.createChild(false, viewSource);
            if (isDefinitionSmall(viewExecution, keys, timestamp)) {
                return null;
            }
            UpdateCursor rows = readers.apply(keys).openRows(viewExecution, keys, timestamp);
            if (rows == null) {
                return null;
            }
            if (execution.isLive()) {
                trackKeys(keys);
            }
            return selectKeys(rows, keyColumns, keys, execution);
        }

        /** Probes with the first load. A write keeps the rows that it has read, so it does not fetch them twice. */
        private boolean isDefinitionSmall(Execution viewExecution, @Nullable List<Row> keys, long timestamp) {
            if (hasProbed || !isProbeBounded || execution.readsCommittedSnapshot()) {
                return false;
            }
            hasProbed = true;
            long rowBudget = execution.getLimits().maxViewLagRowCount() / PROBE_BUDGET_DIVISOR;
            if (readers.apply(null).estimateRowCount(viewExecution, keys, timestamp) > rowBudget) {
                return false;
            }
            try (Execution probe =
                    execution.createChild(execution.isLive(), new MeteredSource(execution.getSource(), rowBudget))) {
                return execution.tryCollect(definition.start(probe).loadRows(keys, timestamp), rowBudget) != null;
            } catch (MeteredSource.BudgetExceededException _) {
                return false;
            }
        }

        private void trackKeys(@Nullable List<Row> keys) {
            storedRowChanges = null;
            if (keys == null || storedKeys == null) {
                storedKeys = null;
            } else {
                storedKeys.addAll(keys);
                keys.forEach(key -> execution.reserveBytes(Execution.estimateBytes(key)));
            }
        }
    }

    /** Returns those of {@code rows} whose {@code keyColumns} equal one of {@code keys}, or all if that is null. */
    static UpdateCursor selectKeys(
            UpdateCursor rows, List<Integer> keyColumns, @Nullable List<Row> keys, Execution execution) {
        if (keys == null) {
            return rows;
        }
        Set<Bytes> encodedKeys = new HashSet<>();
        keys.forEach(key -> encodedKeys.add(KeyCodec.encodeRow(key)));
        return execution.mapUpdates(rows, (update, output) -> {
            if (encodedKeys.contains(KeyCodec.encodeColumns(update.row(), keyColumns))) {
                output.add(update);
            }
        });
    }
}
