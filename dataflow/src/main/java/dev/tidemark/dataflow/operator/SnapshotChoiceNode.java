package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;

/** Runs {@code snapshotNode} if {@link Execution#readsCommittedSnapshot}, and otherwise {@code generalNode}. */
record SnapshotChoiceNode(Node generalNode, Node snapshotNode) implements Node {
    @Override
    public Operator start(Execution execution) {
        return (execution.readsCommittedSnapshot() ? snapshotNode : generalNode).start(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        generalNode.collectInitialReads(context, reads);
    }
}
