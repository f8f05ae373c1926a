package dev.tidemark.dataflow;

import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import java.util.List;

/** A compiled plan. It is immutable, so any thread may start dataflows from it. */
public final class DataflowPlan {
    /** Whether a dataflow will advance. */
    public enum Mode {
        /** The dataflow is only hydrated, and keeps no state for later timestamps. */
        ONE_SHOT,
        LIVE
    }

    private DataflowPlan() {}

    public static DataflowPlan compile(Plan plan, Catalog catalog) {
        return new DataflowPlan();
    }

    public Dataflow start(Environment environment, Mode mode) {
        throw SqlException.createUnsupported("plan execution");
    }

    /** Returns whether each output row is a function of one stored row. */
    public boolean isLinear() {
        return false;
    }

    /** Returns a dataflow that can advance from {@code timestamp} without hydration. */
    public Dataflow resume(Environment environment, long timestamp) {
        throw SqlException.createUnsupported("plan execution");
    }

    /** Returns the primary-key and index reads that hydration will certainly make. */
    public List<ReadSpec> getInitialReads(StatementContext context) {
        return List.of();
    }
}
