package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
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
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a window of the sorted rows of each group. A change costs the size of the window, whatever the size of the group.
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
    @Override
    public Operator start(Execution execution) {
        RowWindow.Bounds bounds = window.evaluateBounds(execution.getContext());
        return bounds.start() == bounds.end()
                ? new ConstantNode(_ -> Cursors.EMPTY).start(execution)
                : new TopKOperator(execution, bounds);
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
        final NavigableMap<Row, Long> rows;
        long rowCount;

        Group(Comparator<Row> comparator) {
            rows = new TreeMap<>(comparator);
        }
    }

    private final class TopKOperator extends GroupingOperator<Group> {
        private final Comparator<Row> comparator = createComparator();
        private final RowWindow.Bounds bounds;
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
            return new Group(comparator);
        }

        @Override
        void addRow(Group group, Row row, long diff, Execution memory) {
            boolean prunes = !execution.isLive() && bounds.end() > 0;
            if (prunes && group.rowCount >= bounds.end() && comparator.compare(row, group.rows.lastKey()) > 0) {
                return;
            }
            changeCount(group, row, diff, memory);
            while (prunes && group.rowCount - group.rows.lastEntry().getValue() >= bounds.end()) {
                changeCount(group, group.rows.lastKey(), -group.rows.lastEntry().getValue(), memory);
            }
        }

        private void changeCount(Group group, Row row, long diff, Execution memory) {
            int previousSize = group.rows.size();
            group.rows.merge(row, diff, (left, right) -> left + right == 0 ? null : left + right);
            group.rowCount += diff;
            memory.reserveBytes((group.rows.size() - previousSize) * Execution.estimateBytes(row));
        }

        @Override
        boolean isEmpty(Group group) {
            return group.rows.isEmpty();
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
            return output;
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
