package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot and buffered writes, for statements whose results the client receives before the commit. Queries see those writes. The commit
 * fails with 40001 unless each statement gives the same result or data-dependent error at its timestamp, even one that is rolled back by then.
 * Nothing is visible to others before the commit; closing without it rolls back. A cursor may outlive the commit.
 */
public interface Transaction extends ClusterExecution {
    /** Returns the current state for a query that may start after the commit, or null if the transaction cannot keep it. */
    default ReadPosition.@Nullable RetainedSource retainSource(Cancellation cancellation) {
        return null;
    }

    /** Reads in one round what {@code statements} will certainly read, before the caller runs each of them in order. */
    default void prefetchKeys(List<Statement> statements, WriteOptions options, Cancellation cancellation) {}

    /** Evaluates and buffers a write, and throws its error, if any. */
    StatementResult bufferWrite(Statement statement, WriteOptions options, Cancellation cancellation);

    /**
     * Evaluates {@code statements} at the snapshot without answering them. After true, the next call must be the {@link #commit} with
     * these statements, which gives 40001 if one of them fails at its timestamp.
     *
     * @return false, with the transaction as before, if the caller must answer them before the commit, as when one fails
     */
    default boolean tryEvaluateLastStatements(
            List<Statement> statements, WriteOptions options, Cancellation cancellation) {
        return false;
    }

    /**
     * Locks the rows of the {@linkplain Statement#locking locking clauses} of {@code statement}, which is answered next. It may wait, and
     * may move the snapshot forward. The commit fails with 40001 if one of the rows has changed.
     *
     * @param options present for a write
     * @return the statement to run, which omits the rows that were skipped
     */
    Statement lockRows(Statement statement, @Nullable WriteOptions options, Cancellation cancellation);

    /**
     * Moves the snapshot, if there is one, to the latest timestamp.
     *
     * @throws SqlException 40001 if a cursor is open, or an earlier result does not hold there. No savepoint undoes the latter.
     */
    default void advanceSnapshot(Cancellation cancellation) {}

    /** Releases the row locks of a transaction that has ended, before its cursors are closed. */
    void releaseLocks();

    /**
     * Makes the commit fail with 40001 unless {@code planner} still fails with {@code error}, which the client has received.
     *
     * @param mayRetain whether there is memory to keep {@code planner}. Otherwise any later DDL fails the commit.
     */
    void recordPlanningError(
            SqlError error, Function<Catalog, ?> planner, boolean mayRetain, Cancellation cancellation);

    /** Returns whether the statement of {@code planner}, which has just run or failed, is kept so that the commit can validate it. */
    default boolean retainsStatement(Function<Catalog, ?> planner) {
        return false;
    }

    /** Returns the timestamp at which the error of the last buffered write holds, or 0 if it may follow from DDL after the snapshot. */
    default long getErrorTimestamp() {
        return getReadTimestamp();
    }

    /**
     * Returns null unless the request id of {@code options} has committed. It throws the error of a write under that id, if there is one.
     *
     * @param needsSnapshot whether the next statement reads tables or writes, so that the answer must hold at the snapshot
     */
    default @Nullable Resubmission lookUpResubmission(
            WriteOptions options, boolean needsSnapshot, Cancellation cancellation) {
        return null;
    }

    /** Returns the resubmission that a look-up or a write has found, or null. */
    default @Nullable Resubmission findKnownResubmission() {
        return null;
    }

    /**
     * Notes that the client receives a new result, after {@link #lookUpResubmission} has returned null.
     *
     * @param isFromSnapshot false if no commit validates the result, as for a sequence value
     */
    default void recordLiveResult(long seed, int submitterHash, boolean isFromSnapshot) {}

    /**
     * Makes the commit replace the catalog by what {@code builder} makes of the latest one. The sequencer folds no such commit, because
     * it lacks the {@linkplain Catalog#isPrivate private} catalogs of the plans.
     */
    void setCatalogBuilder(UnaryOperator<Catalog> builder);

    /** Returns the catalog at the snapshot, or null if there is no snapshot yet. */
    @Nullable
    Catalog findSnapshotCatalog();

    /** Throws 40001 unless the planner of each statement still gives its plan or error, although the catalog may be the same. */
    void validatePlans();

    /** As {@link #validatePlans}, but under the latest known catalog, and also for a transaction that only reads. */
    default void validateLatestPlans(Cancellation cancellation) {}

    /** Undoes all but the first {@code writeCount} buffered writes. */
    void rollBackTo(int writeCount);

    /** Returns every write that {@link #bufferWrite} or a failed {@link #commit} has evaluated, as undone. The transaction must not commit afterwards. */
    default List<UndoneWrite> undoAllWrites() {
        return List.of();
    }

    /** Returns what commits the buffered writes together with DDL, or null if they can only commit by themselves, as when they are a resubmission. */
    default @Nullable DdlCommit findDdlCommit() {
        return null;
    }

    /** The commit of buffered blind writes and of the DDL statement after them. */
    interface DdlCommit {
        /**
         * Commits the writes under {@code id} and, at the next timestamp, {@code change}; or neither. It throws as {@link ClusterExecution#commit} does.
         *
         * @return null if {@code change} must be repeated on a later catalog. The writes can then still commit, with DDL or without.
         */
        @Nullable
        CommitReport commitWithDdl(
                TransactionId id, List<UndoneWrite> unorderedWrites, CatalogChange change, Cancellation cancellation);
    }
}
