package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.function.Supplier;

/**
 * An inner, left, semi or anti join.
 *
 * @param leftLookup compiles the left input for look-ups by join key, when a join first needs that
 * @param opensRightEarly whether the right input is small and independent of the left, so both reads start together
 * @param rightConstant whether the right input never changes, so that left rows need not be kept
 */
record JoinNode(
        JoinMatcher matcher,
        Node left,
        Supplier<JoinInput> leftLookup,
        JoinInput right,
        boolean opensRightEarly,
        boolean rightConstant)
        implements Node {
    @Override
    public Operator start(Execution execution) {
        return new JoinOperator(this, execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        left.collectInitialReads(context, reads);
        if (opensRightEarly) {
            right.node().collectInitialReads(context, reads);
        }
    }
}
