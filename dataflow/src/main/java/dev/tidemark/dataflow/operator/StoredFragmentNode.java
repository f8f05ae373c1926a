package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a view fragment from its stored copy where that is possible, and otherwise computes it from its definition.
 * Stored copies hold only committed data, and a dataflow that advances needs read sets on base tables.
 *
 * @param stored opens the rows at a timestamp, or returns null if the definition is cheaper or the copy is unusable
 */
record StoredFragmentNode(Node definition, StoredRows stored) implements Node {
    /** A way to read all selected rows of a fragment. */
    @FunctionalInterface
    interface StoredRows {
        @Nullable
        UpdateCursor open(Execution execution, long timestamp);
    }

    @Override
    public Operator start(Execution execution) {
        Operator computed = definition.start(execution);
        if (!execution.readsCommittedSnapshot()) {
            return computed;
        }
        return new Operator() {
            @Override
            public UpdateCursor load(@Nullable List<Row> keys, long timestamp) {
                if (keys != null) {
                    return computed.load(keys, timestamp);
                }
                return Cursors.defer(Cursors.EMPTY, () -> {
                    UpdateCursor rows = stored.open(execution, timestamp);
                    return rows != null ? rows : computed.load(null, timestamp);
                });
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                throw new IllegalStateException("dataflow is not live");
            }
        };
    }
}
