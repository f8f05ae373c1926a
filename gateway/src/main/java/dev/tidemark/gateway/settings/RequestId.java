package dev.tidemark.gateway.settings;

import com.google.common.base.Utf8;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;

/**
 * One assignment of {@code tidemark.request_id}. It names the write transactions of one pipeline, and the transaction block
 * that the pipeline leaves open. For the session's thread only.
 */
final class RequestId {
    private final String text;
    private final boolean local;
    private int transactionCount;
    private boolean precedesStatement;
    private boolean precedesWrite;
    private boolean rolledBack;

    /** A {@code local} id ends with its pipeline or block even if that writes nothing, so no pool can pass it on. */
    RequestId(String text, boolean local) {
        if (Utf8.encodedLength(text) > Limits.MAX_REQUEST_ID_BYTES) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "tidemark.request_id exceeds " + Limits.MAX_REQUEST_ID_BYTES + " bytes");
        }
        this.text = TransactionId.Request.parse(text).text();
        this.local = local;
    }

    String getText() {
        return text;
    }

    void beginStatement(boolean isWrite) {
        precedesStatement = true;
        precedesWrite |= isWrite;
    }

    /** A batch can fail before any of its writes is even parsed, and its id must not name the next, unrelated write. */
    void markRolledBack() {
        rolledBack = true;
    }

    /** Returns whether the id is local and the pipeline has had nothing for it to name. */
    boolean isLocalAndUnused() {
        return local && !precedesStatement && transactionCount == 0;
    }

    /** Returns whether the id outlasts the pipeline that is ending. */
    boolean outlastsPipeline(boolean inTransactionBlock) {
        return !rolledBack && (inTransactionBlock || (!local && !precedesWrite && transactionCount == 0));
    }

    /** Returns what {@link #allocateId} will return next. */
    TransactionId.Request peekId() {
        return TransactionId.Request.createNumbered(text, transactionCount + 1);
    }

    /** Returns {@code text}, then {@code text/2}, {@code text/3} and so on. */
    TransactionId.Request allocateId() {
        return TransactionId.Request.createNumbered(text, ++transactionCount);
    }
}
