package dev.tidemark.gateway.settings;

import com.google.common.base.Utf8;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.settings.RequestScope.StatementRole;
import dev.tidemark.gateway.statement.RequestQueries;
import java.util.HashSet;
import java.util.Set;

/** One assignment of {@code tidemark.request_id}, whose {@link State} says what ends it. For the session's thread only. */
final class RequestId {
    private final String text;
    private final boolean local;
    private final Set<Integer> querySubmitterHashes = new HashSet<>(0);
    private final RequestQueries queries = new RequestQueries();
    private State state;
    private int committedCount;

    private enum State {
        /** Local and assigned outside a block, with no statement after it. The end of its pipeline is an error. */
        UNUSED,
        /** It names the write transactions up to the end of the pipeline, and a block that is open then. */
        PIPELINE,
        /** As {@link #PIPELINE}, after a block has ended. A block that has no write by the end of the pipeline may be unrelated. */
        BETWEEN_BLOCKS,
        /** It names the open block and those that are chained to it. */
        BLOCK,
        /** A session's id that waits for its first write. */
        PENDING,
        /** As {@link #PENDING}, inside a block that an earlier pipeline opened. */
        PENDING_IN_OPEN_BLOCK,
        /** As {@link #PENDING}, inside the block that assigned it. Such a block without a query is how a driver without autocommit sends SET. */
        PENDING_IN_OWN_BLOCK
    }

    /** A {@code local} id ends with its pipeline or block even if that writes nothing, so no pool can pass it on. */
    RequestId(String text, boolean local, boolean isInBlock) {
        if (Utf8.encodedLength(text) > Limits.MAX_REQUEST_ID_BYTES) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "tidemark.request_id exceeds " + Limits.MAX_REQUEST_ID_BYTES + " bytes");
        }
        if (TransactionId.Request.parse(text).findPredecessor() != null) {
            throw SqlError.of(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "request id \"" + text + "\" ends with /<number>, which is reserved for the later"
                                    + " transactions of a request")
                    .withHint("Use another separator, such as a colon. Resubmit a whole request under its own id.")
                    .toException();
        }
        this.text = text;
        this.local = local;
        if (local) {
            state = isInBlock ? State.BLOCK : State.UNUSED;
        } else {
            state = isInBlock ? State.PENDING_IN_OWN_BLOCK : State.PENDING;
        }
    }

    String getText() {
        return text;
    }

    /** Returns the id of the transaction at {@code index} among those that have not committed: {@code text}, {@code text/2} and so on. */
    TransactionId.Request getId(int index) {
        return TransactionId.Request.createNumbered(text, committedCount + index + 1);
    }

    boolean hasCommitted() {
        return committedCount > 0;
    }

    Set<Integer> getQuerySubmitterHashes() {
        return querySubmitterHashes;
    }

    RequestQueries getQueries() {
        return queries;
    }

    boolean endsWithBlock() {
        return state == State.BLOCK;
    }

    boolean isPending() {
        return state == State.PENDING;
    }

    boolean isUnused() {
        return state == State.UNUSED;
    }

    /** Returns whether the open block has assigned it for a write after that block. */
    boolean isPendingInOwnBlock() {
        return state == State.PENDING_IN_OWN_BLOCK;
    }

    void beginStatement(StatementRole role) {
        boolean isWrite = role == StatementRole.WRITE;
        state = switch (state) {
            case UNUSED -> role == StatementRole.ASSIGNMENT ? state : State.PIPELINE;
            case PENDING, BETWEEN_BLOCKS -> isWrite ? State.PIPELINE : state;
            case PENDING_IN_OPEN_BLOCK -> isWrite ? State.BLOCK : state;
            case PENDING_IN_OWN_BLOCK -> isWrite || role == StatementRole.QUERY ? State.BLOCK : state;
            case PIPELINE, BLOCK -> state;
        };
    }

    /** A transaction without a write commits too if it has locked rows. */
    void countCommit() {
        beginStatement(StatementRole.WRITE);
        committedCount++;
        queries.clearQueries();
    }

    /**
     * Returns whether the id outlasts an unchained COMMIT or ROLLBACK. After a rollback, the next write must not pass for a
     * request that has not committed. Once one has, the id keeps a resubmission from repeating the rest of its pipeline.
     */
    boolean endChain(boolean isCommitted) {
        state = switch (state) {
            case UNUSED, PIPELINE, BETWEEN_BLOCKS -> State.BETWEEN_BLOCKS;
            case PENDING, PENDING_IN_OPEN_BLOCK, PENDING_IN_OWN_BLOCK -> State.PENDING;
            case BLOCK -> state;
        };
        return state != State.BLOCK && (isCommitted || hasCommitted());
    }

    /** Makes a session's id wait for its first write again, and returns whether that is possible. */
    boolean restartPipeline() {
        state = State.PENDING;
        queries.abandonQueries();
        return !local && !hasCommitted();
    }

    /** Returns whether the id outlasts the pipeline that is ending. */
    boolean endPipeline(boolean isInBlock) {
        if (!isInBlock) {
            return state == State.PENDING;
        }
        state = switch (state) {
            case UNUSED, PIPELINE -> State.BLOCK;
            case PENDING -> State.PENDING_IN_OPEN_BLOCK;
            case BETWEEN_BLOCKS, BLOCK, PENDING_IN_OPEN_BLOCK, PENDING_IN_OWN_BLOCK -> state;
        };
        return state != State.BETWEEN_BLOCKS;
    }
}
