package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a window of the sorted rows of each group. A change costs the size of the window, whatever the size of the group.
 *
 * <p>Once the groups are large, each keeps only the rows up to somewhat past its window in memory, and moves the later ones to a store. That
 * is read only for a window that reaches into it.
 *
 * @param order a total order of the input rows
 * @param unordered whether any rows will do, so that a dataflow that does not advance may take the first that arrive
 * @param errorRankWidth the number of leading sort keys that error rows certainly have. If there are any, an error is
 *     reported only if its row sorts before the window's end, because the rows after it may not have been read.
 */
record TopKNode(
        Node input,
        int width,
        List<Integer> groupColumns,
        List<SortKey> order,
        RowWindow window,
        boolean unordered,
        int errorRankWidth)
        implements Node {
    /** No row spills while all groups together hold less than the memory of a sort run divided by this. */
    private static final int RESIDENT_BYTES_DIVISOR = 4;

    /** Each resident row costs comparisons for every input row, and the store can answer for the others. */
    private static final int SLACK_DIVISOR = 8;

    @Override
    public Operator start(Execution execution) {
        RowWindow.Bounds bounds = window.evaluateBounds(execution.getContext());
        return bounds.start() == bounds.end()
                ? new ConstantNode(_ -> Cursors.EMPTY).start(execution)
                : new TopKOperator(execution, bounds);
    }

    TopKNode withInput(Node newInput) {
        return new TopKNode(newInput, width, groupColumns, order, window, unordered, errorRankWidth);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }

    private Comparator<Row> createComparator() {
        RowOrder remainingKeys = new RowOrder(order.subList(errorRankWidth, order.size()));
        return new RowOrder(order.subList(0, errorRankWidth))
                .thenComparing((left, right) -> ErrorRows.isError(left, width) || ErrorRows.isError(right, width)
                        ? Integer.compare(right.getWidth(), left.getWidth())
                        : remainingKeys.compare(left, right))
                .thenComparing(Row::getEncoded, Arrays::compareUnsigned);
    }

    private static final class Group {
        final long id;
        final NavigableMap<Row, Long> rows;
        long rowCount;

        /** This row and all that follow it are in the store. */
        @Nullable
        Row firstSpilledRow;

        long spilledRowCount;

        Group(long id, Comparator<Row> comparator) {
            this.id = id;
            rows = new TreeMap<>(comparator);
        }
    }

    private final class TopKOperator extends GroupingOperator<Group> {
        private final Comparator<Row> comparator = createComparator();
        private final RowWindow.Bounds bounds;
        private final ByteWriter key = new ByteWriter(0);
        private @Nullable SpillStore store;
        private long groupCount;
        private long position;

        TopKOperator(Execution execution, RowWindow.Bounds bounds) {
            super(execution, input, groupColumns);
            this.bounds = bounds;
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            if (execution.isLive() || !unordered) {
                return super.loadRows(keys, timestamp);
            }
            UpdateCursor rows = execution.mapUpdates(source.loadRows(keys, timestamp), (update, output) -> {
                if (position < bounds.end()) {
                    position = addIfInWindow(update.row(), update.diff(), position, output::add);
                }
            });
            return Cursors.create(() -> position < bounds.end() ? rows.next() : null, rows::close);
        }

        @Override
        @Nullable
        Row findUngroupedError(Row row) {
            return errorRankWidth == 0 && ErrorRows.isError(row, width) ? widenError(row) : null;
        }

        /** A row that failed might have displaced any row of its group, so only the group columns remain known. */
        private Row widenError(Row errorRow) {
            int[] columns = IntStream.range(0, width)
                    .map(column -> groupColumns.contains(column) ? column : -1)
                    .toArray();
            return ErrorRows.project(errorRow, columns, ErrorRows.getError(errorRow));
        }

        @Override
        Group createGroup(Row firstRow) {
            return new Group(groupCount++, comparator);
        }

        @Override
        void addRow(Group group, Row row, long diff, Execution memory) {
            boolean prunes = !execution.isLive() && bounds.end() > 0;
            if (prunes && group.rowCount >= bounds.end() && comparator.compare(row, group.rows.lastKey()) > 0) {
                return;
            }
            if (group.firstSpilledRow != null && comparator.compare(row, group.firstSpilledRow) >= 0) {
                spillRow(group, row, diff);
                return;
            }
            changeCount(group, row, diff, memory);
            while (prunes && group.rowCount - group.rows.lastEntry().getValue() >= bounds.end()) {
                removeLastRow(group, memory);
            }
            while (group.rows.size() > 1 && isOverCapacity(group, memory)) {
                spillLastRow(group, memory);
            }
        }

        /** The window of the only group must fit in memory anyway. */
        private boolean isOverCapacity(Group group, Execution memory) {
            DataflowLimits limits = execution.getLimits();
            return memory.getReservedBytes() > limits.sortRunBytes() / RESIDENT_BYTES_DIVISOR
                    && (group.rows.size() - limits.topRowsSlack() / SLACK_DIVISOR > bounds.end()
                            || (!groupColumns.isEmpty() && memory.shouldSpill()));
        }

        private Map.Entry<Row, Long> removeLastRow(Group group, Execution memory) {
            Map.Entry<Row, Long> last = group.rows.pollLastEntry();
            group.rowCount -= last.getValue();
            memory.reserveBytes(-Execution.estimateBytes(last.getKey()));
            return last;
        }

        private void spillLastRow(Group group, Execution memory) {
            Map.Entry<Row, Long> last = removeLastRow(group, memory);
            spillRow(group, last.getKey(), last.getValue());
            memory.reserveBytes(Execution.estimateBytes(last.getKey())
                    - (group.firstSpilledRow == null ? 0 : Execution.estimateBytes(group.firstSpilledRow)));
            group.firstSpilledRow = last.getKey();
        }

        /** The keys of a group, and then the encodings of its rows, have the order of {@link #comparator}. */
        private void spillRow(Group group, Row row, long diff) {
            KeyCodec.writeValue(key, group.id);
            boolean isError = ErrorRows.isError(row, width);
            for (int index = 0; index < (isError ? errorRankWidth : order.size()); index++) {
                if (index == errorRankWidth) {
                    key.writeByte(1);
                }
                ExternalSort.writeSortKey(key, row, order.get(index));
            }
            key.writeByte(isError ? 0 : 1);
            store = store == null ? execution.createStore() : store;
            store.add(key, row, diff);
            key.resetAndShrink();
            group.spilledRowCount += diff;
        }

        private void changeCount(Group group, Row row, long diff, Execution memory) {
            int previousSize = group.rows.size();
            group.rows.merge(row, diff, (left, right) -> left + right == 0 ? null : left + right);
            group.rowCount += diff;
            memory.reserveBytes((group.rows.size() - previousSize) * Execution.estimateBytes(row));
        }

        @Override
        boolean isEmpty(Group group) {
            return group.rows.isEmpty() && group.spilledRowCount == 0;
        }

        @Override
        List<Update> computeOutput(Group group) {
            List<Update> output = new ArrayList<>();
            long rank = 0;
            for (Map.Entry<Row, Long> entry : group.rows.entrySet()) {
                if (rank >= bounds.end()) {
                    break;
                }
                Verify.verify(entry.getValue() > 0, "row has the multiplicity %s", entry.getValue());
                rank = addIfInWindow(entry.getKey(), entry.getValue(), rank, output::add);
            }
            if (rank < bounds.end() && group.spilledRowCount > 0) {
                addSpilledRows(group, rank, output);
            }
            return output;
        }

        private void addSpilledRows(Group group, long firstRank, List<Update> output) {
            MergeReader rows = Objects.requireNonNull(store).findRows(KeyCodec.encode(group.id));
            try (Execution memory = execution.createChild(false)) {
                for (long rank = firstRank; rank < bounds.end() && rows.moveToNext(); ) {
                    rank = addIfInWindow(rows.getRow(), rows.getDiff(), rank, update -> {
                        memory.reserveBytes(Execution.estimateBytes(update.row()));
                        output.add(update);
                    });
                }
            }
        }

        /** Emits those of {@code count} copies of {@code row} at {@code rank} that are in the window; returns the next rank. */
        private long addIfInWindow(Row row, long count, long rank, Consumer<Update> output) {
            long kept = bounds.countOverlap(rank, count);
            if (ErrorRows.isError(row, width)) {
                output.accept(new Update(widenError(row), count));
            } else if (kept > 0) {
                output.accept(new Update(row, kept));
            }
            return rank + count;
        }
    }
}
