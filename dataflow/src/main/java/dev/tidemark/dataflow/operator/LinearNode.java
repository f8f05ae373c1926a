package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stateless operator: it transforms loaded rows and changes alike, one row at a time. */
abstract class LinearNode implements Node {
    private final Node input;

    LinearNode(Node input) {
        this.input = input;
    }

    abstract UpdateCursor transformUpdates(UpdateCursor updates, Execution execution);

    @Override
    public final Operator start(Execution execution) {
        Operator source = input.start(execution);
        return new Operator() {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                return transformUpdates(source.loadRows(keys, timestamp), execution);
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return transformUpdates(source.advance(afterTimestamp, timestamp), execution);
            }

            @Override
            public KeyTracker resumeByKeys(LookupTrackers joins) {
                return source.resumeByKeys(joins);
            }

            @Override
            public void resume() {
                source.resume();
            }
        };
    }

    @Override
    public final void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }
}
