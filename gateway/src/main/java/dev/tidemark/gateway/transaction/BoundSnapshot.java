package dev.tidemark.gateway.transaction;

import com.google.common.collect.Lists;
import dev.tidemark.gateway.coordinator.LockingClauses;
import dev.tidemark.gateway.coordinator.ReadPosition;
import dev.tidemark.gateway.coordinator.Statement;
import dev.tidemark.gateway.coordinator.StatementResult;
import org.jspecify.annotations.Nullable;

/** What a query that is bound, and has not started, will read. It keeps its transaction open until it is closed. */
public final class BoundSnapshot implements AutoCloseable {
    private final OpenTransaction transaction;
    private final ReadPosition position;

    BoundSnapshot(OpenTransaction transaction, ReadPosition position) {
        this.transaction = transaction;
        this.position = position;
    }

    /** Runs {@code query}. It takes the locks of {@code locking} only if its transaction is still {@code currentTransaction}. */
    StatementResult runQuery(
            Statement query, @Nullable LockingClauses locking, @Nullable OpenTransaction currentTransaction) {
        if (locking != null && transaction == currentTransaction) {
            transaction.lockRows(catalog -> Lists.transform(locking.planReads(catalog), this::addPosition));
        }
        return transaction.runQuery(query.withReadPosition(position.withCommit(transaction.getCommitTimestamp())));
    }

    private LockingClauses.Read addPosition(LockingClauses.Read read) {
        return read.rows() instanceof Statement rows
                ? new LockingClauses.Read(read.tableId(), rows.withReadPosition(position))
                : read;
    }

    @Override
    public void close() {
        if (position.retainedSource() instanceof ReadPosition.RetainedSource retained) {
            retained.registration().close();
        }
        transaction.release();
    }
}
