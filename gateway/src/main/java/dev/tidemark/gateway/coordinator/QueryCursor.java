package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.DataflowPlan;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.ResultOrdering;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a dataflow that runs once. An evaluation error ends it. */
final class QueryCursor implements UpdateCursor {
    private final Dataflow dataflow;
    private final UpdateCursor rows;

    private QueryCursor(Dataflow dataflow, UpdateCursor rows) {
        this.dataflow = dataflow;
        this.rows = rows;
    }

    /** Returns the ordered rows of the query {@code plan} at {@code timestamp}. */
    static UpdateCursor open(ExecutablePlan plan, Environment environment, long timestamp) {
        Dataflow dataflow = plan.getDataflow().start(environment, DataflowPlan.Mode.ONE_SHOT);
        try {
            return ResultOrdering.sortAndProject(
                    new QueryCursor(dataflow, dataflow.hydrate(timestamp)),
                    (StatementPlan.Query) plan.getPlan(),
                    environment.getLimits());
        } catch (RuntimeException e) {
            dataflow.close();
            throw e;
        }
    }

    @Override
    public @Nullable List<Update> next() {
        List<Update> batch = rows.next();
        SqlError error = dataflow.getErrors().findFirst();
        if (error != null) {
            throw error.toException();
        }
        return batch;
    }

    @Override
    public void close() {
        rows.close();
        dataflow.close();
    }
}
