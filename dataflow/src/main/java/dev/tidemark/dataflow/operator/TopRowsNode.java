package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a superset of the first rows of a scan in some order, for a {@link TopKNode} to choose from.
 *
 * <p>A dataflow that will not advance simply asks the replicas for the first rows. A live one uses their answer only to
 * choose a <em>cutoff</em> row somewhat past the limit. It then tracks the ordinary selection up to the cutoff, which is a
 * small read set, and moves the cutoff when deletions leave too few rows before it.
 *
 * @param order a total order of the table's rows
 */
record TopRowsNode(TableAccess access, List<SortKey> order, RowWindow window) implements Node {
    /** With a larger limit, replicas would hold too many rows, and the whole selection is read instead. */
    static final long MAX_LIMIT = 100_000;

    @Override
    public Operator start(Execution execution) {
        long limit = window.evaluate(execution.getContext()).end();
        return limit > MAX_LIMIT
                ? ScanNode.createForRows(access).start(execution)
                : start(execution, access.evaluateAccessPath(execution.getContext()), limit);
    }

    /** Starts an operator for the first {@code limit} of the rows that satisfy {@code condition}. */
    Operator start(Execution execution, KeyCondition condition, long limit) {
        return new TopRowsOperator(execution, condition, limit);
    }

    private final class TopRowsOperator implements Operator {
        private final Execution execution;
        private final DataSource source;
        private final ReadSpec selection;
        private final long limit;
        private boolean complete;
        private @Nullable Row cutoff;
        private long trackedRowCount;

        TopRowsOperator(Execution execution, KeyCondition condition, long limit) {
            this.execution = execution;
            this.source = execution.getSource();
            this.selection = access.createSpec(condition, execution.getContext());
            this.limit = limit;
        }

        @Override
        public UpdateCursor load(@Nullable List<Row> keys, long timestamp) {
            if (isEmpty()) {
                return Cursors.EMPTY;
            }
            return execution.isLive() ? extendCutoff(timestamp) : readTopRows(selection, limit, timestamp);
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            if (isEmpty()) {
                return Cursors.EMPTY;
            }
            ReadSpec tracked = createInterval(null, complete ? null : cutoff);
            return Cursors.concatenate(List.of(
                    countRows(source.readChanges(tracked, afterTimestamp, timestamp)), extendCutoff(timestamp)));
        }

        private boolean isEmpty() {
            return limit == 0 || AccessPathEvaluator.isEmpty(selection.condition());
        }

        /** Loads further intervals until enough rows are tracked. The result is exact whatever the hints were. */
        private UpdateCursor extendCutoff(long timestamp) {
            return Cursors.flatten(
                    () -> complete || trackedRowCount >= limit ? null : loadNextInterval(timestamp), () -> {});
        }

        private UpdateCursor loadNextInterval(long timestamp) {
            Row previous = cutoff;
            RowOrder comparator = new RowOrder(order);
            int hintCount = Math.toIntExact(
                    limit - trackedRowCount + execution.getLimits().topRowsSlack());
            List<Row> hints = new ArrayList<>();
            readTopRows(createInterval(previous, null), hintCount, timestamp).drain(update -> {
                if (previous == null || comparator.compare(update.row(), previous) > 0) {
                    hints.add(update.row());
                }
            });
            hints.sort(comparator);
            complete = hints.size() < hintCount;
            cutoff = complete ? null : hints.get(hintCount - 1);
            return countRows(source.read(createInterval(previous, cutoff), timestamp));
        }

        private UpdateCursor readTopRows(ReadSpec spec, long rowCount, long timestamp) {
            return source.read(
                    new ReadSpec(
                            spec.tableId(), spec.condition(), spec.filter(), new ReadSpec.TopRows(order, rowCount)),
                    timestamp);
        }

        private ReadSpec createInterval(@Nullable Row after, @Nullable Row last) {
            return new OrderInterval(access.getTable(), order, after, last).restrict(selection);
        }

        private UpdateCursor countRows(UpdateCursor updates) {
            return execution.mapUpdates(updates, (update, output) -> {
                trackedRowCount += update.diff();
                output.add(update);
            });
        }
    }
}
