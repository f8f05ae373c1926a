package dev.tidemark.gateway.statement;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;

/** Ends an evaluation whose plans a catalog change has invalidated. */
public final class PlanChangedException extends RuntimeException {
    public PlanChangedException() {
        super(null, null, false, false);
    }

    /** Planning errors are results, so a {@code failure} with 42P01 is from a worker that has already dropped a table of a plan. */
    public static SqlException convertReadFailure(SqlException failure) {
        return failure.getState() == SqlState.UNDEFINED_TABLE
                ? new PlanChangedException().toError().toException()
                : failure;
    }

    /** Returns the error for a transaction that cannot be planned again. */
    public SqlError toError() {
        return SqlError.of(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access: a concurrent statement changed the definition of a table");
    }
}
