package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Concatenates its inputs, whose reads all start at once. */
record UnionNode(List<Node> inputs) implements Node {
    @Override
    public Operator start(Execution execution) {
        List<Operator> sources =
                inputs.stream().map(input -> input.start(execution)).toList();
        return new Operator() {
            @Override
            public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
                return openAll(source -> source.loadRows(keys, timestamp));
            }

            @Override
            public UpdateCursor advance(long afterTimestamp, long timestamp) {
                return openAll(source -> source.advance(afterTimestamp, timestamp));
            }

            @Override
            public void resume() {
                sources.forEach(Operator::resume);
            }

            @Override
            public KeyTracker resumeByKeys(LookupTrackers joins) {
                List<KeyTracker> trackers = sources.stream()
                        .map(source -> source.resumeByKeys(joins))
                        .toList();
                return keys -> trackers.forEach(tracker -> tracker.trackKeys(keys));
            }

            private UpdateCursor openAll(Function<Operator, UpdateCursor> opener) {
                return Cursors.concatenate(sources.stream().map(opener).toList());
            }
        };
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        inputs.forEach(input -> input.collectInitialReads(context, reads));
    }
}
