package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Yields loaded rows in {@code order}, spilling if they are many. Later changes follow them unsorted. */
record SortNode(Node input, List<SortKey> order) implements Node {
    @Override
    public Operator start(Execution execution) {
        Operator source = input.start(execution);
        return new Operator() {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                Execution sort = execution.createChild(false);
                return Cursors.withCloseAction(
                        new ExternalSort(order, sort.createStore()).sort(source.loadRows(keys, timestamp)),
                        sort::close);
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return source.advance(afterTimestamp, timestamp);
            }

            @Override
            public void resume() {
                source.resume();
            }
        };
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        input.collectInitialReads(context, reads);
    }
}
