package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.physical.PhysicalPlan;
import dev.tidemark.sql.plan.Plan;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A compiled {@link PhysicalPlan.Join}.
 *
 * @param leftThresholds for changes of the left input. It yields null if they are always joined with all their matches.
 * @param rightThresholds the same for the right input
 */
record JoinNode(
        Plan.Join plan,
        JoinMatcher matcher,
        Node left,
        Supplier<JoinInput> leftLookup,
        JoinInput right,
        boolean opensRightEarly,
        boolean rightConstant,
        boolean isWrite,
        Supplier<@Nullable JoinThresholds> leftThresholds,
        Supplier<@Nullable JoinThresholds> rightThresholds)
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
