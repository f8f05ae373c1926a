package dev.tidemark.dataflow;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import java.util.List;

/** Everything outside the plan that one dataflow uses. */
public interface Environment {
    DataSource getSource();

    StatementContext getContext();

    Cancellation getCancellation();

    /** Returns the rows of {@link Plan.Input}. It is called at most once. */
    UpdateCursor openInput();

    /** Returns the rows of a {@link Plan.SystemScan}. */
    List<Row> readSystemRelation(String name, Row arguments);

    /** Returns a value that the sequence {@code sequenceId} has never returned before. */
    long allocateSequenceValue(int sequenceId);

    /** Returns a value for {@code row} above {@code lowerBound}, which is a value that it returned before or {@link Long#MIN_VALUE}. An
     * environment that evaluates its statement again gives a row the same value each time, if that is above the bound.
     * {@code expectedCount} is how many values the caller is about to ask for, including this one. */
    default long allocateSequenceValue(int sequenceId, Row row, long lowerBound, long expectedCount) {
        return allocateSequenceValue(sequenceId);
    }

    /** Receives the fan-out of a join input at the end of a catch-up of a write. */
    default void reportFanOut(FanOut fanOut) {}

    default DataflowLimits getLimits() {
        return DataflowLimits.DEFAULT;
    }
}
