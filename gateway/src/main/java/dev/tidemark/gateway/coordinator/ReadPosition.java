package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a transaction that a query reads although it starts after further writes.
 *
 * @param writeCount how many of the buffered writes the query sees
 * @param retainedSource present if the transaction may commit before the query starts
 */
public record ReadPosition(int writeCount, @Nullable RetainedSource retainedSource) {
    /** The snapshot with the writes so far, which neither later writes nor the commit change until {@code registration} closes. */
    public record RetainedSource(DataSource source, Catalog catalog, UpdateCursor registration) {
        static RetainedSource create(LiveTransaction live) {
            List<DataSource> sources = new ArrayList<>(1);
            UpdateCursor registration =
                    live.streamQuery(live.getSucceededCount(), null, StatementContext.EMPTY, (source, _) -> {
                        sources.add(source);
                        return Cursors.EMPTY;
                    });
            return new RetainedSource(sources.getFirst(), live.getCatalog(), registration);
        }
    }
}
