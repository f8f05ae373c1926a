package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ImmediateCopy;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the stored rows of an immediate fragment, or its definition while they are not built or lack the transaction's own writes. */
record ImmediateFragmentNode(Node definition, Node stored, ImmediateCopy copy) implements Node {
    @Override
    public Operator start(Execution execution) {
        return new Operator() {
            private @Nullable Operator chosen;

            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                if (chosen == null) {
                    chosen = (execution.getSource().isExact(copy, timestamp) ? stored : definition).start(execution);
                }
                return chosen.loadRows(keys, timestamp);
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return chosen == null ? Cursors.EMPTY : chosen.advance(afterTimestamp, timestamp);
            }

            @Override
            public void resume() {
                chosen = definition.start(execution);
                chosen.resume();
            }
        };
    }
}
