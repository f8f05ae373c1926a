package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Buffered writes and a snapshot, used by one thread at a time. Nothing is visible to others before {@link #commit};
 * closing without it rolls back.
 */
public interface Transaction extends AutoCloseable {
    /**
     * Runs a query at the transaction's snapshot, which the first call takes, and sees the buffered writes. If the
     * transaction also writes, the commit fails with 40001 unless the query gives the same result at the commit timestamp.
     *
     * @return the rows in order; a diff above 1 repeats its row. The cursor may outlive a commit, until {@link #close}.
     */
    UpdateCursor executeQuery(Statement statement, Cancellation cancellation);

    /** Returns the current state for a query that may start after the commit, or null if the transaction cannot keep it. */
    default ReadPosition.@Nullable RetainedSource retainSource(Cancellation cancellation) {
        return null;
    }

    /**
     * Evaluates and buffers a write whose result is needed before the commit. Throws its error, if any. The commit fails with
     * 40001 unless the write gives the same result or data-dependent error there, even if it is rolled back by then.
     *
     * @param requestId the id that the transaction is expected to commit under. If that has committed, the writes return
     *     their recorded results, and the commit writes nothing.
     */
    StatementResult bufferWrite(
            Statement statement, TransactionId.@Nullable Request requestId, Cancellation cancellation);

    /**
     * Commits the buffered writes followed by {@code steps}, in one replication round. Each statement sees the earlier
     * ones, and evaluation stops at the first that fails. A query among the steps is evaluated at the commit timestamp.
     *
     * @param lastId names the transaction that ends with the last statement, which is always a commit point
     * @return the report, whose statement indexes start at the first buffered write
     * @throws SqlException 40003 if the outcome is unknown; any other state means that nothing was written
     */
    CommitReport commit(List<Step> steps, TransactionId lastId, Cancellation cancellation);

    /**
     * Ends the buffered blind writes as the transaction {@code id}, whose commit the caller completes with the result. The only
     * further call on this object is {@link #close}.
     *
     * @return null, with nothing changed, if the writes can only commit by themselves, as when they are a resubmission
     */
    default @Nullable WritesBeforeDdl prepareCommitBeforeDdl(TransactionId id, Cancellation cancellation) {
        return null;
    }

    /**
     * Evaluates {@code statements} at the snapshot without answering them. After true, the next call must be the {@link #commit} with
     * these statements, which gives 40001 if one of them fails at its timestamp.
     *
     * @return false, with the transaction as before, if the caller must answer them before the commit, as when one fails
     */
    default boolean tryEvaluateLastStatements(
            List<Statement> statements, TransactionId.@Nullable Request requestId, Cancellation cancellation) {
        return false;
    }

    /** Reads in one round what {@code statements} will certainly read, before the caller runs each of them in order. */
    void prefetchKeys(List<Statement> statements, Cancellation cancellation);

    /**
     * Locks the rows of the {@linkplain Statement#locking locking clauses} of {@code statement}, which is answered next. It may wait, and
     * may move the snapshot forward. The commit fails with 40001 if one of the rows has changed.
     *
     * @return the statement to run, which omits the rows that were skipped
     */
    Statement lockRows(Statement statement, Cancellation cancellation);

    /** Releases the row locks of a transaction that has ended, before its cursors are closed. */
    void releaseLocks();

    /**
     * Makes the commit fail with 40001 unless {@code planner} still fails with {@code error}, which the client has received.
     *
     * @param mayRetain whether there is memory to keep {@code planner}. Otherwise any later DDL fails the commit.
     */
    void recordPlanningError(
            SqlError error, Function<Catalog, ?> planner, boolean mayRetain, Cancellation cancellation);

    /** Makes the commit report a key that another transaction took from a buffered blind write as 40001, instead of 23505. */
    void enableAtomicMode();

    /**
     * Sets whether a statement of the same pipeline waits behind the next buffered writes. If so, a resubmitted write that was undone
     * and lacks its rows returns {@link StatementResult#unavailableError} instead of throwing it, which would skip that statement.
     */
    default void setHasLaterStatement(boolean value) {}

    /** Declares that DDL may follow the next buffered writes, and must then read their rows however many they are. */
    default void expectDdl() {}

    /** Returns whether the statement of {@code planner}, which has just run or failed, is kept so that the commit can validate it. */
    default boolean retainsStatement(Function<Catalog, ?> planner) {
        return false;
    }

    /** Ends a transaction, but not a unit of commit, with the last buffered write. */
    void endBufferedTransaction(TransactionId id);

    /** Discards all but the first {@code bufferedStatementCount} buffered writes. */
    void rollBackTo(int bufferedStatementCount);

    /** Returns every write that {@link #bufferWrite} or a failed {@link #commit} has evaluated, as undone. The transaction must not commit afterwards. */
    default List<OutcomeSignature.UndoneWrite> undoAllWrites() {
        return List.of();
    }

    /**
     * Makes the outcome of the first transaction that commits list {@code writes}, which have a negative index. A resubmission
     * continues after those of earlier blocks.
     */
    default void setUnorderedWrites(List<OutcomeSignature.UndoneWrite> writes) {}

    /** Returns what the transaction is doing. Any thread may call this method. */
    Progress getProgress();

    /** Returns the timestamp of the snapshot, or 0 before it is taken. */
    long getReadTimestamp();

    @Override
    void close();
}
