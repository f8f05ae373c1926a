package dev.tidemark.dataflow.operator;

import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.physical.PhysicalPlanner;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled plan. It is immutable, so any thread may start dataflows from it. */
public final class DataflowPlan {
    /** Whether a dataflow will advance. */
    public enum Mode {
        /** The dataflow is only hydrated, and keeps no state for later timestamps. */
        ONE_SHOT,
        LIVE
    }

    private final Node root;
    private final int width;
    private final boolean linear;
    private final boolean stateless;
    private final boolean indexed;

    private DataflowPlan(Plan plan, Catalog catalog, boolean isWrite, @Nullable PlanProfile profile) {
        PhysicalPlanner.Result physical = new PhysicalPlanner(catalog).planStatement(plan);
        if (profile != null) {
            profile.addPlan(plan, physical);
        }
        Node node = new NodeCompiler(catalog, isWrite, profile).compile(physical.root());
        this.root = isWrite && physical.parallelWrite() ? new ParallelJoinNode(node, null, true) : node;
        this.width = plan.types().size();
        this.linear = physical.linear();
        this.stateless = physical.stateless();
        this.indexed = physical.indexed();
    }

    private DataflowPlan(List<DataflowPlan> inputs, List<StatementPlan.Part> parts) {
        root = new WriteSequenceNode(inputs.stream().map(input -> input.root).toList(), parts);
        width = inputs.getFirst().width;
        linear = false;
        stateless = false;
        indexed = inputs.stream().allMatch(DataflowPlan::isIndexed);
    }

    /** Compiles the source of {@code statement}. Its operators count their work in {@code profile} if that is present. */
    public static DataflowPlan compileStatement(
            StatementPlan statement, Catalog catalog, @Nullable PlanProfile profile) {
        if (statement instanceof StatementPlan.Write write && !write.parts().isEmpty()) {
            return new DataflowPlan(
                    Plans.getInputs(write.source()).stream()
                            .map(input -> new DataflowPlan(input, catalog, true, profile))
                            .toList(),
                    write.parts());
        }
        return new DataflowPlan(statement.source(), catalog, statement instanceof StatementPlan.Write, profile);
    }

    public static DataflowPlan compile(Plan plan, Catalog catalog) {
        return new DataflowPlan(plan, catalog, false, null);
    }

    /** As {@link #compile}, for the source of a write, whose rows may arrive in any order and are consumed without delay. */
    public static DataflowPlan compileWrite(Plan plan, Catalog catalog) {
        return new DataflowPlan(plan, catalog, true, null);
    }

    public Dataflow start(Environment environment, Mode mode) {
        return new RunningDataflow(root, width, new Execution(environment, mode == Mode.LIVE));
    }

    /** Returns whether each output row is a function of at most one stored row, so that advancing needs no other read. */
    public boolean isLinear() {
        return linear;
    }

    /** Returns whether hydration reads only by equality on keys and indexes, and scans no range. */
    public boolean isIndexed() {
        return indexed;
    }

    /** Returns whether the plan has only linear operators and indexed joins, so that hydration gains it no needed state. */
    public boolean isStateless() {
        return stateless;
    }

    /**
     * Returns a dataflow that advances from {@code timestamp} without hydration. Its errors are the signed change since
     * then. The plan must have no {@link Plan.Ordinal} over a table.
     */
    public Dataflow resume(Environment environment, long timestamp) {
        RunningDataflow dataflow = new RunningDataflow(root, width, new Execution(environment, true));
        dataflow.resume(timestamp);
        return dataflow;
    }

    /** Returns the primary-key and index reads that hydration will certainly make, for prefetching. */
    public List<ReadSpec> getInitialReads(StatementContext context) {
        List<ReadSpec> reads = new ArrayList<>(2);
        root.collectInitialReads(context, reads);
        return reads;
    }
}
