package dev.tidemark.gateway.view;

import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.expression.StatementContext;

/** Creates the environment of a dataflow that reads only stored tables. */
final class QueryEnvironments {
    private QueryEnvironments() {}

    static Environment create(
            DataSource source, StatementContext context, Cancellation cancellation, DataflowLimits limits) {
        return new QueryEnvironment(
                source,
                context,
                cancellation,
                (name, _) -> {
                    throw SqlException.createUnsupported("following the changes of " + name);
                },
                _ -> {
                    throw SqlException.createUnsupported("a sequence in a continuous query");
                },
                limits);
    }
}
