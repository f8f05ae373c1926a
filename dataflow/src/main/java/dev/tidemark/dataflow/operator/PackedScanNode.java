package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads {@code columns} of a table as {@link PackedRows}. The scan's filter must not be able to fail. An operator loads once. */
record PackedScanNode(TableAccess access, ReadSpec.Columns columns) implements Node {
    @Override
    public Operator start(Execution execution) {
        return new Operator() {
            private @Nullable ReadSpec trackedSpec;

            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                ReadSpec spec = createSpec(keys, execution.getContext());
                if (AccessPathEvaluator.isEmpty(spec.condition())) {
                    return Cursors.EMPTY;
                }
                trackedSpec = spec;
                List<Update> packed = execution.getSource().readPacked(spec, columns, timestamp);
                return packed.isEmpty()
                        ? projectRows(execution.getSource().read(spec, timestamp), execution)
                        : UpdateCursor.of(PackedRows.unpackRows(packed));
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return trackedSpec == null
                        ? Cursors.EMPTY
                        : projectRows(
                                execution.getSource().readChanges(trackedSpec, afterTimestamp, timestamp), execution);
            }
        };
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
