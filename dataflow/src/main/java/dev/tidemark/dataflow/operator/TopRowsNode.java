package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Yields a superset of the first rows of a plan, for a {@link TopKNode} to choose from. The plan's order must start with
 * columns of the scan that drives it, so that each of its rows sorts where its scanned row does.
 *
 * <p>It asks the replicas for the scan's first rows, and uses the answer only to choose a <em>cutoff</em> row somewhat past
 * the limit. It then loads the plan for the ordinary selection up to the cutoff, which is a small read set, and moves the
 * cutoff while too few rows come out. For a bare scan in a query or a look-up, which does not advance, the answer itself is enough.
 *
 * @param order columns of the scanned table; a total order if {@code pipeline} is null
 * @param pipeline builds the plan's operators over the given scan; null for a bare scan
 * @param accumulation if present, the scan yields its additive rows. The columns of {@code order} are among its keys.
 */
record TopRowsNode(
        TableAccess access,
        List<SortKey> order,
        RowWindow window,
        @Nullable UnaryOperator<Node> pipeline,
        @Nullable Accumulation accumulation)
        implements Node {
    /** With a larger limit, replicas would hold too many rows, and the whole selection is read instead. */
    static final long MAX_LIMIT = 100_000;

    /** Every row of a bare scan is output, so its slack only absorbs deletions. The sequencer absorbs those of a busy queue. */
    private static final int BARE_SCAN_SLACK_DIVISOR = 4;

    private static final int SLACK_GROWTH_FACTOR = 8;
    private static final int SELECTIVITY_MARGIN = 2;
    private static final int MAX_HINT_VALUE_BYTES = 256;
    private static final int MAX_EXACT_LIMIT = 2048;

    /** Hints are whole rows, so past this many it is cheaper to let the replicas accumulate the rest of the selection. */
    private static final int MAX_ACCUMULATED_SLACK = 50_000;

    /** Stands for the next interval in {@link Operator#loadRows}. Operators on the way to the scan treat it as new keys. */
    private static final List<Row> NEXT_INTERVAL = List.of(Row.EMPTY);

    /** Creates the node of a bare scan. */
    TopRowsNode(TableAccess access, List<SortKey> order, RowWindow window) {
        this(access, order, window, null, null);
    }

    @Override
    public Operator start(Execution execution) {
        long limit = window.evaluateBounds(execution.getContext()).end();
        return limit > MAX_LIMIT
                ? applyPipeline(
                                accumulation == null
                                        ? ScanNode.createForRows(access)
                                        : ScanNode.createForAccumulation(
                                                access,
                                                new Accumulation(
                                                        accumulation.filter(),
                                                        accumulation.keys(),
                                                        accumulation.sums()),
                                                accumulation.extremeKeyCount()))
                        .start(execution)
                : start(
                        execution,
                        access.evaluateAccessPath(execution.getContext()),
                        limit,
                        Math.ceilDiv(
                                execution.getLimits().topRowsSlack(), pipeline == null ? BARE_SCAN_SLACK_DIVISOR : 1));
    }

    /**
     * Starts an operator for the first {@code limit} rows that stem from scanned rows that satisfy {@code condition}.
     * It tracks {@code initialSlack} further rows.
     */
    Operator start(Execution execution, KeyCondition condition, long limit, int initialSlack) {
        return new TopRowsOperator(execution, condition, limit, initialSlack);
    }

    /** Returns this bare scan for an order that an index has. Its exact first rows are as many from each partition, which a large OFFSET makes dear. */
    Node useHintsForLongWindows() {
        Node hinted = new TopRowsNode(access, order, window, UnaryOperator.identity(), null);
        return execution -> (!execution.isLive()
                                && window.evaluateBounds(execution.getContext()).end() > MAX_EXACT_LIMIT
                        ? hinted
                        : this)
                .start(execution);
    }

    /** Returns the read of the first {@code rowCount} rows of {@code selection}. */
    ReadSpec createTopRowsSpec(ReadSpec selection, long rowCount, boolean isHint) {
        // A cutoff includes all its ties, so they take the direction in which one scan of an index provides them.
        List<SortKey> totalOrder = SortKey.appendColumns(
                order,
                access.getTable().primaryKey(),
                pipeline != null && !order.isEmpty() && order.getLast().descending());
        return new ReadSpec(
                selection.tableId(),
                selection.condition(),
                selection.filter(),
                new ReadSpec.TopRows(totalOrder, rowCount, isHint));
    }

    /** Returns those of {@code rows} that follow {@code after}, in order, and without their wide values. */
    List<Row> sortHints(UpdateCursor rows, @Nullable Row after, Execution execution) {
        RowOrder comparator = new RowOrder(order);
        List<Row> hints = new ArrayList<>();
        try (Execution memory = execution.createChild(false)) {
            rows.drain(update -> {
                if (after == null || comparator.compare(update.row(), after) > 0) {
                    hints.add(removeWideValues(update.row()));
                    memory.reserveBytes(hints.getLast().estimateHeapBytes());
                }
            });
        }
        hints.sort(comparator);
        return hints;
    }

    /** A cutoff needs only its sort columns. Its other columns at most narrow a read further. */
    private Row removeWideValues(Row row) {
        if (row.getEncoded().length <= MAX_HINT_VALUE_BYTES) {
            return row;
        }
        @Nullable
        Object[] values = Arrays.stream(row.getValues())
                .map(value -> Row.estimateValueBytes(value) > MAX_HINT_VALUE_BYTES ? null : value)
                .toArray();
        order.forEach(key -> values[key.column()] = row.get(key.column()));
        return Row.of(values);
    }

    private Node applyPipeline(Node scan) {
        return pipeline == null ? scan : pipeline.apply(scan);
    }

    private final class TopRowsOperator implements Operator {
        private final Execution execution;
        private final ReadSpec selection;
        private final long limit;
        private final int initialSlack;
        private final Operator output;

        /** The last row of the tracked interval, and of the one before the latest extension. Null is an open end. */
        private @Nullable Row cutoff;

        private @Nullable Row previousCutoff;
        private boolean complete;
        private long outputRowCount;
        private long slack;
        private long hintCount;
        private long totalHintCount;

        TopRowsOperator(Execution execution, KeyCondition condition, long limit, int initialSlack) {
            this.initialSlack = initialSlack;
            this.execution = execution;
            this.selection = access.createFilteredSpec(condition, execution.getContext());
            this.limit = limit;
            this.output = applyPipeline(_ -> new IntervalScan()).start(execution);
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            if (isEmpty()) {
                return Cursors.EMPTY;
            }
            return execution.isLive() || pipeline != null
                    ? extendCutoff(timestamp)
                    : readTopRows(selection, limit, false, timestamp);
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            return isEmpty()
                    ? Cursors.EMPTY
                    : Cursors.concatenate(
                            List.of(countRows(output.advance(afterTimestamp, timestamp)), extendCutoff(timestamp)));
        }

        private boolean isEmpty() {
            return limit == 0 || AccessPathEvaluator.isEmpty(selection.condition());
        }

        /** Loads further intervals until enough rows are tracked. The result is exact whatever the hints were. */
        private UpdateCursor extendCutoff(long timestamp) {
            slack = initialSlack;
            return Cursors.flatten(
                    () -> complete || outputRowCount >= limit ? null : loadNextInterval(timestamp), () -> {});
        }

        private UpdateCursor loadNextInterval(long timestamp) {
            hintCount = limit - outputRowCount + slack;
            if (!execution.isLive() && outputRowCount > 0) {
                // The share of rows that came out so far predicts the rest. Each interval still doubles the rows that
                // were read.
                long expectedCount = SELECTIVITY_MARGIN * (limit - outputRowCount) * totalHintCount / outputRowCount;
                hintCount = Math.min(hintCount, Math.max(expectedCount, totalHintCount));
            }
            totalHintCount += hintCount;
            slack = (slack + 1) * SLACK_GROWTH_FACTOR;
            previousCutoff = cutoff;
            cutoff = slack > (accumulation == null ? MAX_LIMIT * SLACK_GROWTH_FACTOR : MAX_ACCUMULATED_SLACK)
                    ? null
                    : findCutoff(cutoff, (int) hintCount, timestamp);
            complete = cutoff == null;
            return countRows(output.loadRows(NEXT_INTERVAL, timestamp));
        }

        /** Returns the row {@code rowCount} positions after {@code after}, or null if the selection ends before it. */
        private @Nullable Row findCutoff(@Nullable Row after, int rowCount, long timestamp) {
            List<Row> hints =
                    sortHints(readTopRows(createInterval(after, null), rowCount, true, timestamp), after, execution);
            return hints.size() < rowCount ? null : hints.get(rowCount - 1);
        }

        private UpdateCursor readTopRows(ReadSpec spec, long rowCount, boolean isHint, long timestamp) {
            return execution.getSource().read(createTopRowsSpec(spec, rowCount, isHint), timestamp);
        }

        private ReadSpec createInterval(@Nullable Row after, @Nullable Row last) {
            return new OrderInterval(access.getTable(), order, after, last).restrictRead(selection);
        }

        /** Returns the read that the scan makes of an interval. */
        private ReadSpec createScanSpec(@Nullable Row after, @Nullable Row last) {
            ReadSpec interval = createInterval(after, last);
            if (accumulation == null) {
                return interval;
            }
            Accumulation bound = ScanNode.bindAccumulation(accumulation, execution.getContext());
            int extremeKeyCount = execution.readsCommittedSnapshot() ? bound.extremeKeyCount() : 0;
            return interval.withReduction(new ReadSpec.Accumulate(
                    new Accumulation(interval.filter(), bound.keys(), bound.sums(), extremeKeyCount), null));
        }

        private UpdateCursor countRows(UpdateCursor updates) {
            return execution.mapUpdates(updates, (update, rows) -> {
                outputRowCount += update.diff();
                rows.add(update);
            });
        }

        /** Returns {@code interval}, which ends at {@code last}, from the exact first rows. A gateway has those of a busy group. */
        private UpdateCursor readFromFirstRows(
                DataSource committed, ReadSpec firstRows, ReadSpec interval, @Nullable Row last, long timestamp) {
            UpdateCursor cursor = committed.read(firstRows, timestamp);
            return Cursors.defer(cursor, () -> {
                OrderedPrefix prefix = OrderedPrefix.ofResult(
                        firstRows, Lists.transform(execution.consolidateUpdates(cursor), Update::row));
                RowOrder comparator = new RowOrder(order);
                if (prefix.last() != null && (last == null || comparator.compare(prefix.last(), last) < 0)) {
                    return committed.read(interval, timestamp);
                }
                return UpdateCursor.of(prefix.rows().stream()
                        .filter(row -> last == null || comparator.compare(row, last) <= 0)
                        .map(row -> new Update(row, 1))
                        .toList());
            });
        }

        /** The scan at the bottom of the pipeline. */
        private final class IntervalScan implements Operator {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                ReadSpec interval = createScanSpec(previousCutoff, cutoff);
                if (pipeline != null
                        || previousCutoff != null
                        || hintCount > ReadSpec.TopRows.MAX_EXACT_HINT_ROW_COUNT) {
                    return execution.getSource().read(interval, timestamp);
                }
                ReadSpec firstRows = createTopRowsSpec(selection, hintCount, false);
                Row last = cutoff;
                return execution
                        .getSource()
                        .read(
                                interval,
                                timestamp,
                                new ReadShortcut(
                                        List.of(),
                                        committed ->
                                                readFromFirstRows(committed, firstRows, interval, last, timestamp)));
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return execution.getSource().readChanges(createScanSpec(null, cutoff), afterTimestamp, timestamp);
            }
        }
    }
}
