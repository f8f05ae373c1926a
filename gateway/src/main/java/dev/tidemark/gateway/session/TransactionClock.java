package dev.tidemark.gateway.session;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.gateway.statement.TransactionStart;
import dev.tidemark.sql.catalog.Catalog;
import java.util.function.Supplier;

/**
 * Fixes {@code now()} where PostgreSQL starts a transaction: at the first statement of a pipeline, and after COMMIT or ROLLBACK. The
 * commits of split mode do not advance it, because the client did not send them. For the session's thread only.
 */
final class TransactionClock {
    private final Supplier<Catalog> catalog;
    private boolean isInQuery;

    /** The start of the current Execute message, or of the first statement of the current simple Query. */
    private long messageStartMicros;

    private boolean isInTransaction;

    /** It is 0 if the transaction started below {@link ClusterVersion#V0_6}, where each statement has its own {@code now()}. */
    private TransactionStart start = new TransactionStart(0);

    /** Whether {@link #start} is from the current message. */
    private boolean hasStartedInMessage;

    TransactionClock(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    /** Call it for a simple Query. All transactions that start in it have one start time. */
    void beginQuery() {
        isInQuery = true;
        messageStartMicros = 0;
    }

    void beginStatement(long startMicros) {
        if (!isInQuery || messageStartMicros == 0) {
            messageStartMicros = startMicros;
            hasStartedInMessage = false;
        }
        if (!isInTransaction) {
            beginTransaction();
        }
    }

    /** Starts a transaction at the start of the current message. */
    void beginTransaction() {
        isInTransaction = true;
        if (!hasStartedInMessage) {
            start = new TransactionStart(catalog.get().hasReached(ClusterVersion.V0_6) ? messageStartMicros : 0);
            hasStartedInMessage = true;
        }
    }

    TransactionStart getStart() {
        return start;
    }

    void endTransaction() {
        isInTransaction = false;
    }

    void endPipeline(boolean isInBlock) {
        isInQuery = false;
        isInTransaction &= isInBlock;
    }

    /** Returns the age of the transaction for its statement that starts at {@code startMicros}. */
    long computeAgeMicros(long startMicros) {
        return start.getMicros() == 0 ? 0 : startMicros - start.getMicros();
    }
}
