package dev.tidemark.gateway.settings;

import com.google.common.base.Utf8;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * One assignment of {@code tidemark.request_id}. One that is made inside a transaction block names that block and those that
 * are chained to it. Any other names the write transactions of one pipeline, and the block that the pipeline leaves open. For
 * the session's thread only.
 */
final class RequestId {
    private final String text;
    private final boolean local;
    private int committedCount;
    private boolean coversPipeline;
    private boolean precedesWrite;

    /** Whether a statement other than an assignment or a COMMIT has followed the id. */
    private boolean hasRequestStatement;

    private boolean precedesQuery;

    /** Whether the id was assigned inside a block whose chain has not ended. */
    private boolean isAssignedInBlock;

    /** Whether the current pipeline has assigned this id outside a block. */
    private boolean isAssignedInPipeline;

    /** Whether the current pipeline has ended a block, and no write has followed. */
    private boolean hasEndedBlock;

    /** The text of the first statement that the current pipeline has bound under this id. */
    private @Nullable String firstText;

    /** Present while the id is valid only for a driver's repetition of the pipeline that started with this text. */
    private @Nullable String repeatedText;

    /** A {@code local} id ends with its pipeline or block even if that writes nothing, so no pool can pass it on. */
    RequestId(String text, boolean local, boolean isInBlock) {
        if (Utf8.encodedLength(text) > Limits.MAX_REQUEST_ID_BYTES) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "tidemark.request_id exceeds " + Limits.MAX_REQUEST_ID_BYTES + " bytes");
        }
        this.text = TransactionId.Request.parse(text).text();
        this.local = local;
        this.isAssignedInBlock = isInBlock;
        this.coversPipeline = !isAssignedInBlock;
        this.isAssignedInPipeline = !isAssignedInBlock;
    }

    String getText() {
        return text;
    }

    void bindStatement(String statementText) {
        firstText = firstText == null ? statementText : firstText;
        if (statementText.equals(repeatedText)) {
            repeatedText = null;
        }
    }

    void markRequestStatement(boolean isQuery) {
        precedesQuery |= isQuery;
        hasRequestStatement = true;
    }

    /** Returns whether the id still applies. */
    boolean beginStatement(boolean isWrite) {
        precedesWrite |= isWrite;
        hasEndedBlock &= !isWrite;
        return !isWrite || repeatedText == null;
    }

    boolean hasCommitted() {
        return committedCount > 0;
    }

    void countCommit() {
        committedCount++;
    }

    /** Returns whether the id is local and the pipeline has had nothing for it to name. */
    boolean isLocalAndUnused() {
        return local && !hasRequestStatement;
    }

    /** Returns whether the id outlasts the COMMIT of a block that no other is chained to. */
    boolean commitBlock() {
        // A block without a query after the assignment is how a driver without autocommit sends SET.
        boolean endsRequest = isAssignedInBlock && precedesQuery;
        isAssignedInBlock = false;
        hasEndedBlock = true;
        return coversPipeline || (isPending() && !endsRequest);
    }

    /**
     * Returns whether the id outlasts an unchained ROLLBACK. The next write must not pass for a request that has not committed.
     * Once one has, the id keeps a resubmission from repeating the rest of its pipeline.
     */
    boolean rollBack() {
        hasEndedBlock = true;
        return coversPipeline && committedCount > 0;
    }

    /** Returns whether the id outlasts an error after which a driver may send the pipeline again without telling its caller. */
    boolean awaitRepetition() {
        repeatedText = firstText;
        precedesWrite = false;
        return repeatedText != null && !local && committedCount == 0;
    }

    /** Returns whether the id outlasts the pipeline that is ending. */
    boolean endPipeline(TransactionPosition position) {
        boolean namesOpenBlock = position.isInBlock() && (isAssignedInPipeline || !hasEndedBlock);
        isAssignedInPipeline = false;
        coversPipeline = !position.isInBlock();
        hasEndedBlock = false;
        firstText = null;
        return namesOpenBlock || isPending();
    }

    /** Returns whether this is a session's id that waits for its first write. */
    private boolean isPending() {
        return !local && !precedesWrite && committedCount == 0;
    }

    /** Returns the id of the transaction at {@code index} among those that have not committed: {@code text}, {@code text/2} and so on. */
    TransactionId.Request getId(int index) {
        return TransactionId.Request.createNumbered(text, committedCount + index + 1);
    }
}
