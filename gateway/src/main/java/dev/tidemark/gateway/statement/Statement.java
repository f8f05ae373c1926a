package dev.tidemark.gateway.statement;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query or write.
 *
 * @param planner returns the plan for a catalog, normally from the plan cache. It is called again if the catalog changes.
 *     The result is described with the last plan, so no call may fall between the start of an evaluation and its result.
 * @param namedColumns returns the positions of the columns that the text names, by relation id, under the catalog last planned with
 * @param input the rows of COPY; it may block, and throws {@link SqlException} for bad input
 * @param hidesRowCount whether the client does not learn the row count, as for TRUNCATE
 * @param looksUpRelations whether DDL can change its result even if {@code namedColumns} is empty
 * @param readPosition present for a query that must not see the last buffered writes
 * @param locking present if the statement has locking clauses whose rows are not locked yet
 * @param pastRows present for {@code INSERT ... AS OF}
 */
public record Statement(
        Function<Catalog, ExecutablePlan> planner,
        Supplier<Map<Integer, Set<Integer>>> namedColumns,
        StatementContext context,
        @Nullable UpdateCursor input,
        boolean hidesRowCount,
        Digest digest,
        boolean looksUpRelations,
        @Nullable ReadPosition readPosition,
        @Nullable LockingClauses locking,
        @Nullable PastRowSource pastRows) {
    /** The query of {@code INSERT ... AS OF}. */
    public interface PastRowSource {
        /**
         * Returns what opens the rows for the plan of {@code catalog}; unlike {@link Statement#input}, any number of times.
         *
         * @param historyHolder receives the timestamp that must stay readable, once a read at it has succeeded
         */
        Supplier<UpdateCursor> createOpener(Catalog catalog, LongConsumer historyHolder);
    }

    /** What identifies a statement in the outcome of its request id. */
    public interface Digest {
        /** Returns a hash of the user, the text and the parameter values. It skips any {@link Statement#input} that is unread. */
        long getAsLong();

        /** Returns a hash of only the user and the text. */
        default long hashText() {
            return getAsLong();
        }

        /** Returns a hash of the login and the current user, or 0 if outcomes do not record it. */
        default int hashSubmitter() {
            return 0;
        }

        /** Returns the {@link #hashSubmitter} of each query that has started under the request id so far. */
        default Set<Integer> getQuerySubmitterHashes() {
            return Set.of();
        }

        /** Returns null unless it is a query under a request id. */
        default RequestQueries.@Nullable Execution findExecution() {
            return null;
        }

        /** Returns the bits in which the current user makes the digests differ from those of the login alone. */
        default long getRoleMask() {
            return 0;
        }

        default @Nullable TransactionStart getTransactionStart() {
            return null;
        }

        default String getText() {
            return "";
        }

        /** Returns the size of the text and of what parsing and planning have derived from it. */
        default long getRetainedBytes() {
            return 0;
        }

        /** Returns the size of what holds its rows: the text, the parameters, or the COPY data that arrived before its start. */
        default long getInputBytes() {
            return 0;
        }

        default boolean isQuery() {
            return false;
        }

        /** Returns whether it calls a function such as {@code tidemark.outcome}, which runs whatever its own request id is. */
        default boolean callsSystemFunction() {
            return false;
        }

        /** Returns whether its plan holds the result of a call such as {@code to_regclass}, which any new relation can change. */
        default boolean looksUpNames() {
            return false;
        }

        /** Returns the types of all parameters if the planner inferred one other than text, and otherwise none. */
        default List<Integer> listInferredOids() {
            return List.of();
        }

        /** Returns whether the catalog, and not only the text, may decide the names of the result columns. */
        default boolean mayExpandColumns() {
            return false;
        }

        /** Returns whether the text has a select list or a RETURNING clause for its result, also if it no longer has a plan. */
        default boolean hasResultColumns() {
            return false;
        }

        /** Returns a hash of the names of the result columns in the last plan, or 0 if there are none. */
        default long hashColumnNames() {
            return 0;
        }
    }

    /** Creates a statement that sees all earlier writes. */
    public Statement(
            Function<Catalog, ExecutablePlan> planner,
            Supplier<Map<Integer, Set<Integer>>> namedColumns,
            StatementContext context,
            @Nullable UpdateCursor input,
            boolean hidesRowCount,
            Digest digest) {
        this(planner, namedColumns, context, input, hidesRowCount, digest, false, null, null, null);
    }

    /** Creates a statement of the system, which no client resubmits. */
    public Statement(
            Function<Catalog, ExecutablePlan> planner, StatementContext context, @Nullable UpdateCursor input) {
        this(planner, Map::of, context, input, false, () -> 0);
    }

    /** Returns the timestamp of the committed rows that the statement reads, in a transaction with {@code snapshotTimestamp}. */
    public long selectReadTimestamp(long snapshotTimestamp) {
        return readPosition != null && readPosition.commitTimestamp() > snapshotTimestamp
                ? readPosition.commitTimestamp() - 1
                : snapshotTimestamp;
    }

    /** Returns the statement as planned under {@code catalog}, or as one that fails with its planning error. See {@link PastRowSource} for {@code historyHolder}. */
    public LiveStatement createLive(Catalog catalog, LongConsumer historyHolder) {
        try {
            ExecutablePlan plan = planner.apply(catalog);
            StatementContext current =
                    digest.getTransactionStart() instanceof TransactionStart start ? start.applyTo(context) : context;
            return pastRows == null
                    ? LiveStatement.create(plan, current, input)
                    : LiveStatement.createWithInputOpener(plan, current, pastRows.createOpener(catalog, historyHolder));
        } catch (SqlException e) {
            return LiveStatement.createFailed(e.getError());
        }
    }

    public Statement withReadPosition(ReadPosition position) {
        return new Statement(
                planner,
                namedColumns,
                context,
                input,
                hidesRowCount,
                digest,
                looksUpRelations,
                position,
                locking,
                pastRows);
    }

    public Statement withLocking(StatementContext newContext, @Nullable LockingClauses clauses) {
        return new Statement(
                planner,
                namedColumns,
                newContext,
                input,
                hidesRowCount,
                digest,
                looksUpRelations,
                readPosition,
                clauses,
                pastRows);
    }
}
