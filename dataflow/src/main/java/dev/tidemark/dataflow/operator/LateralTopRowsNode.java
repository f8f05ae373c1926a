package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.optimizer.LateralAccess;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each left row with a superset of its first matches, which a {@link TopRowsNode} reads for that row alone. The caller
 * evaluates the conditions again, as for a {@link ScanNode}.
 */
final class LateralTopRowsNode implements Node {
    /** The rows past the limit that a write carries for one left row. */
    private static final int SLACK_ROW_COUNT = 2;

    private static final int READER_BYTES = 2048;

    private final Node left;
    private final LateralAccess access;
    private final List<SortKey> order;
    private final RowWindow window;

    LateralTopRowsNode(Node left, PhysicalPlan.LateralTopRows plan) {
        this.left = left;
        this.access = plan.access();
        this.order = plan.order();
        this.window = RowWindow.compile(plan.topK());
    }

    @Override
    public Operator start(Execution execution) {
        return new LateralOperator(execution);
    }

    /** The tracked matches of one left row, which occurs {@code leftCount} times. */
    private static final class Matches {
        final Operator reader;
        final Multiset<Row> rows = new Multiset<>();
        long leftCount;

        Matches(Operator reader) {
            this.reader = reader;
        }
    }

    private final class LateralOperator implements Operator {
        private final Execution execution;
        private final Operator source;
        private final long limit;

        /** Only a live dataflow keeps them. */
        private final Map<Row, Matches> matchesByLeftRow = new LinkedHashMap<>();

        LateralOperator(Execution execution) {
            this.execution = execution;
            this.source = left.start(execution);
            this.limit = window.evaluateBounds(execution.getContext()).end();
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            return joinLeftUpdates(source.loadRows(keys, timestamp), timestamp);
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            UpdateCursor rightChanges = Cursors.openAll(
                    List.copyOf(matchesByLeftRow.entrySet()),
                    entry -> trackMatches(
                            entry.getKey(),
                            entry.getValue(),
                            entry.getValue().reader.advance(afterTimestamp, timestamp)));
            UpdateCursor leftChanges = source.advance(afterTimestamp, timestamp);
            return Cursors.concatenate(
                    List.of(rightChanges, Cursors.defer(leftChanges, () -> joinLeftUpdates(leftChanges, timestamp))));
        }

        private UpdateCursor joinLeftUpdates(UpdateCursor updates, long timestamp) {
            return Cursors.flatten(
                    () -> updates.next() instanceof List<Update> batch
                            ? Cursors.openAll(
                                    Cursors.consolidate(new ArrayList<>(batch)),
                                    update -> joinLeftUpdate(update, timestamp))
                            : null,
                    updates::close);
        }

        private UpdateCursor joinLeftUpdate(Update update, long timestamp) {
            Row leftRow = update.row();
            if (ErrorRows.isError(leftRow, access.leftWidth())) {
                return UpdateCursor.of(List.of(
                        new Update(ErrorRows.widen(leftRow, access.leftWidth() + access.tableWidth()), update.diff())));
            }
            if (matchesByLeftRow.get(leftRow) instanceof Matches known) {
                List<Update> pairs = new ArrayList<>();
                known.rows.forEach((row, count) -> pairs.add(new Update(leftRow.concat(row), count * update.diff())));
                known.leftCount += update.diff();
                return UpdateCursor.of(pairs);
            }
            Matches matches = new Matches(startReader(leftRow));
            matches.leftCount = update.diff();
            if (execution.isLive()) {
                execution.reserveBytes(READER_BYTES + Execution.estimateBytes(leftRow));
                matchesByLeftRow.put(leftRow, matches);
            }
            return trackMatches(leftRow, matches, matches.reader.loadRows(null, timestamp));
        }

        private UpdateCursor trackMatches(Row leftRow, Matches matches, UpdateCursor updates) {
            return execution.mapUpdates(updates, (update, output) -> {
                Row row = update.row().getWidth() == access.tableWidth()
                        ? update.row()
                        : update.row().slice(0, access.tableWidth());
                if (execution.isLive()) {
                    matches.rows.add(row, update.diff());
                    execution.reserveBytes(update.diff() * Execution.estimateBytes(row));
                }
                if (matches.leftCount != 0) {
                    output.add(new Update(leftRow.concat(row), update.diff() * matches.leftCount));
                }
            });
        }

        private Operator startReader(Row leftRow) {
            Expression filter = ConstantFolder.bindContext(access.createFilter(leftRow), execution.getContext());
            AccessPath index = new AccessPath.Range(access.keyColumns(), List.of(), null, null);
            TableAccess rows = new TableAccess(access.table(), index, filter, List.of());

            return limit > TopRowsNode.MAX_LIMIT
                    ? ScanNode.createForRows(rows).start(execution)
                    : new TopRowsNode(rows, order, window)
                            .start(execution, rows.evaluateAccessPath(execution.getContext()), limit, SLACK_ROW_COUNT);
        }
    }
}
