package dev.tidemark.dataflow;

import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;

/** Turns the rows of a query's source into its result. */
public final class ResultOrdering {
    private ResultOrdering() {}

    /** Sorts {@code rows} and cuts them to the output width. */
    public static UpdateCursor finish(UpdateCursor rows, StatementPlan.Query query) {
        throw SqlException.createUnsupported("plan execution");
    }
}
