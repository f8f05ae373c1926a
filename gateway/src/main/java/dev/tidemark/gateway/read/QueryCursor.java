package dev.tidemark.gateway.read;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.StreamedQuery;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.operator.DataflowPlan;
import dev.tidemark.dataflow.sort.ResultOrdering;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of a dataflow that runs once. An evaluation error ends it. */
public final class QueryCursor implements UpdateCursor {
    /** An error within this prefix of a validated result replaces all of it, so the commit need not validate those rows. */
    private static final int WITHHELD_BYTES = 64 << 10;

    private final Dataflow dataflow;
    private final UpdateCursor rows;
    private final @Nullable StreamedQuery query;
    private boolean hasReturnedRows;

    private QueryCursor(Dataflow dataflow, UpdateCursor rows, @Nullable StreamedQuery query) {
        this.query = query;
        this.dataflow = dataflow;
        this.rows = rows;
    }

    /** Returns the ordered rows of the query {@code plan} at {@code timestamp}, and records its result in {@code query}. */
    public static UpdateCursor open(
            ExecutablePlan plan, Environment environment, long timestamp, @Nullable StreamedQuery query) {
        Dataflow dataflow = plan.getDataflow().start(environment, DataflowPlan.Mode.ONE_SHOT);
        try {
            UpdateCursor ordered = ResultOrdering.sortAndProject(
                    new QueryCursor(dataflow, dataflow.hydrate(timestamp), query),
                    (StatementPlan.Query) plan.getPlan(),
                    environment.getLimits());
            return query == null
                    ? ordered
                    : Cursors.defer(ordered, () -> {
                        UpdateCursor rows = Cursors.retainIfSmall(
                                Cursors.create(ordered::next, () -> {}), WITHHELD_BYTES, UnaryOperator.identity());
                        query.markRowsReturned();
                        return rows;
                    });
        } catch (RuntimeException | StackOverflowError e) {
            dataflow.close();
            throw e;
        }
    }

    @Override
    public @Nullable List<Update> next() {
        List<Update> batch;
        try {
            batch = rows.next();
        } catch (SqlException e) {
            if (query != null && !hasReturnedRows) {
                query.abandon();
            }
            throw e;
        }
        SqlError error = dataflow.getErrors().findFirst();
        if (error != null) {
            if (query != null) {
                query.recordError(error);
            }
            throw error.toException();
        }
        if (query != null) {
            query.recordBatch(batch);
        }
        hasReturnedRows |= batch != null && !batch.isEmpty();
        return batch;
    }

    @Override
    public void close() {
        rows.close();
        dataflow.close();
    }
}
