package dev.tidemark.gateway.pipeline;

import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.transaction.Resubmission;
import org.jspecify.annotations.Nullable;

/** What a query that is bound, and has not started, will read. It keeps its transaction open until it is closed. */
public final class BoundSnapshot implements AutoCloseable {
    private final OpenTransaction transaction;
    private final ReadPosition position;

    BoundSnapshot(OpenTransaction transaction, ReadPosition position) {
        this.transaction = transaction;
        this.position = position;
    }

    /** Runs {@code query}. It can lock rows only if its transaction is still {@code currentTransaction}. */
    StatementResult runQuery(Statement query, @Nullable OpenTransaction currentTransaction) {
        if (query.locking() != null && transaction != currentTransaction) {
            throw SqlException.createUnsupported(
                    "a locking clause in a portal that was bound before a commit of its pipeline");
        }
        Statement positioned = query.withReadPosition(position.withCommit(transaction.getCommitTimestamp()));
        return transaction.findKnownResubmission() instanceof Resubmission resubmission
                        && !query.digest().callsSystemFunction()
                ? transaction.replayQuery(resubmission, positioned)
                : transaction.runQuery(positioned);
    }

    @Override
    public void close() {
        if (position.retainedSource() instanceof ReadPosition.RetainedSource retained) {
            retained.registration().close();
        }
        transaction.release();
    }
}
