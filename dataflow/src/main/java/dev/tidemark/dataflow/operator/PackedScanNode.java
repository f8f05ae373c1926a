package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads {@code columns} of a table as {@link PackedRows}. The scan's filter must not be able to fail. An operator loads once. */
record PackedScanNode(TableAccess access, ReadSpec.Columns columns) implements Node {
    @Override
    public PackedScan start(Execution execution) {
        return new PackedScan(execution);
    }

    final class PackedScan implements Operator {
        private final Execution execution;
        private @Nullable ReadSpec trackedSpec;

        private PackedScan(Execution execution) {
            this.execution = execution;
        }

        /** Like {@link #loadRows}, but returns the rows packed, or null if they are too many or too large for that. */
        @Nullable
        Bytes tryLoadPacked(@Nullable List<Row> keys, long timestamp) {
            ReadSpec spec = createSpec(keys, execution.getContext());
            if (AccessPathEvaluator.isEmpty(spec.condition())) {
                return PackedRows.NO_ROWS;
            }
            trackedSpec = spec;
            return PackedRows.findValue(execution.getSource().readPacked(spec, columns, timestamp));
        }

        @Override
        public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
            throw new IllegalStateException("a packed scan is loaded by tryLoadPacked");
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            return trackedSpec == null
                    ? Cursors.EMPTY
                    : projectRows(execution.getSource().readChanges(trackedSpec, afterTimestamp, timestamp), execution);
        }
    }

    /** Returns the selection of the rows with {@code keys}, or of all rows of the scan. */
    ReadSpec createSpec(@Nullable List<Row> keys, StatementContext context) {
        return access.createFilteredSpec(
                keys == null ? access.evaluateAccessPath(context) : access.createLookup(keys, context), context);
    }

    private UpdateCursor projectRows(UpdateCursor rows, Execution execution) {
        return execution.mapUpdates(
                rows, (update, output) -> output.add(new Update(columns.projectRow(update.row()), update.diff())));
    }
}
