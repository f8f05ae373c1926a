package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a query of a resubmitted transaction, whose outcome lacks its rows, on the committed state. It starts at the first read. */
final class RepeatedQuery implements UpdateCursor {
    private final Transaction transaction;
    private final Statement query;
    private final Cancellation cancellation;
    private @Nullable UpdateCursor rows;

    private RepeatedQuery(Transaction transaction, Statement query, Cancellation cancellation) {
        this.transaction = transaction;
        this.query = query;
        this.cancellation = cancellation;
    }

    static StatementResult createResult(
            Services services, TransactionOptions options, Statement query, Cancellation cancellation) {
        return new StatementResult(
                0, new RepeatedQuery(new ClusterTransaction(services, options), query, cancellation));
    }

    @Override
    public @Nullable List<Update> next() {
        if (rows == null) {
            rows = transaction.executeQuery(query, cancellation);
        }
        return rows.next();
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
        }
        transaction.close();
    }
}
