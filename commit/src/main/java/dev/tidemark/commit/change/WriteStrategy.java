package dev.tidemark.commit.change;

import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;

/**
 * How the changes of a statement can be computed, which follows from its plan alone. A dataflow can evaluate every statement, and each
 * subtype permits the methods of its supertypes too.
 *
 * <ul>
 *   <li>{@link Linear}: the sequencer corrects a staged change set from the new updates alone.
 *   <li>{@link RowLocal}: workers evaluate the scan, with a {@link ChunkEncoder}.
 *   <li>{@link InPlace}: single rows are evaluated without a dataflow, with a {@link RowPlan}.
 * </ul>
 */
public sealed interface WriteStrategy {
    /** A query, a blind write, or a write with joins, aggregates or ordered rows. */
    record General() implements WriteStrategy {}

    /** A write in which each change is a function of at most one stored row. */
    sealed interface Linear extends WriteStrategy {}

    /** A linear write with several scans or with set-returning functions. */
    record Expanding() implements Linear {}

    /** A write that only filters and projects one scan. */
    sealed interface RowLocal extends Linear {
        List<RowLocalWrite.Step> steps();
    }

    /** A row-local INSERT ... SELECT. */
    record Inserting(List<RowLocalWrite.Step> steps) implements RowLocal {}

    /** A row-local UPDATE or DELETE, which replaces the rows that it scans. */
    record InPlace(List<RowLocalWrite.Step> steps) implements RowLocal {}

    /** Returns the most specific strategy for {@code plan}, whose source was compiled to {@code dataflow}. */
    static WriteStrategy choose(StatementPlan plan, DataflowPlan dataflow) {
        if (!(plan instanceof StatementPlan.Write write)
                || !Plans.readsTables(write.source())
                || !dataflow.isLinear()
                || !write.order().isEmpty()) {
            return new General();
        }
        List<RowLocalWrite.Step> steps = new ArrayList<>();
        Plan.Scan scan = RowLocalWrite.collectSteps(write.source(), steps);
        if (scan == null) {
            return new Expanding();
        }
        boolean replacesScannedRows = scan.tableId() == write.tableId()
                && write.source() instanceof Plan.Project outputs
                && outputs.expressions().get(StatementPlan.Write.OLD_ROW) instanceof Expression.Tuple;
        return replacesScannedRows ? new InPlace(List.copyOf(steps)) : new Inserting(List.copyOf(steps));
    }
}
