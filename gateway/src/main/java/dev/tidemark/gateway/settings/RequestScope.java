package dev.tidemark.gateway.settings;

import dev.tidemark.commit.outcome.OutcomeSignature.AnsweredQuery;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which writes of a session its request id names, and which writes may run without one. For the session's thread only.
 *
 * <p>Only BEGIN and COMMIT delimit a request reliably, because drivers send Sync where they choose. So an id that applies
 * outside a block <em>opens a request</em>, which only the client can end. Until it does, a write without an id may be the rest
 * of that request, and is refused. Behind a pooler the rest may reach another session, so opening a request ends a session that is not declared direct.
 * Likewise, a block that has lost its id, or whose assignment did not run, refuses writes without one until the client ends the block.
 */
public final class RequestScope {
    private static final SqlError WRITE_WITHOUT_ID = SqlError.of(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "this write has not run, because it has no request id and may belong to the last request that set"
                            + " tidemark.request_id outside BEGIN; what that request has committed stays committed under its id")
            .withHint("If the driver has split the request, send it between BEGIN and COMMIT. If this write is"
                    + " unrelated, give it an id, or first send RESET tidemark.request_id.");
    private static final SqlError WRITE_AFTER_LOST_ID = SqlError.of(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "this write has not run, because the assignment of tidemark.request_id in its transaction block"
                            + " has failed or was rolled back")
            .withHint("Set the id directly after BEGIN, before any savepoint. To write without an id, first send"
                    + " RESET tidemark.request_id.");
    private static final SqlError REQUEST_BEHIND_POOLER = SqlError.of(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "tidemark.request_id cannot apply outside a transaction block, because this connection appears to"
                            + " be shared by a pooler")
            .withHint("Send BEGIN, SET LOCAL tidemark.request_id, the writes and COMMIT. For UPDATE and DELETE, add"
                    + " SET LOCAL tidemark.pipeline_mode = 'atomic'.");
    private static final SqlError REQUEST_WITHOUT_DECLARATION = SqlError.of(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "tidemark.request_id cannot apply outside a transaction block, because this connection is not"
                            + " declared direct with tidemark.pooled = off")
            .withHint(
                    REQUEST_BEHIND_POOLER.hint()
                            + " If no pooler shares the connection, you can instead run ALTER SYSTEM"
                            + " or ALTER USER ... SET tidemark.pooled = off, or connect with options='-c tidemark.pooled=off'.");
    private static final SqlError UNUSED_LOCAL_ID = SqlError.of(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "a local tidemark.request_id ends with its pipeline, and no statement follows it there")
            .withHint("Set it after BEGIN, or send it in the same pipeline as the writes.");

    private final boolean isPooled;
    private final BooleanSupplier lacksDeclaration;
    private @Nullable RequestId id;
    private long assignmentNumber;
    private TransactionId.@Nullable Request ownOutcomeId;

    /** No rollback clears it. */
    private boolean isRequestOpen;

    /** Whether the client meant to name the block that it believes to be in, although {@link #id} may be null. */
    private boolean isBlockIdLost;

    /** Whether the last assignment of the open block has not run, and had session scope. */
    private boolean isSessionIdLost;

    /** The text of the first statement that the current pipeline has bound under {@link #id}. */
    private @Nullable String firstText;

    /** Present while {@link #id} is valid only for a driver's repetition of the pipeline that started with this text. */
    private @Nullable String repeatedText;

    /** What a statement means to the request id. */
    public enum StatementRole {
        /** A change of settings, or COMMIT. */
        ASSIGNMENT,
        /** Any other statement that reads no table. */
        COMMAND,
        QUERY,
        /** A write or DDL. */
        WRITE
    }

    /** The scope at a savepoint. */
    record Snapshot(@Nullable RequestId id, boolean isRequestOpen) {}

    RequestScope(boolean isPooled, BooleanSupplier lacksDeclaration) {
        this.lacksDeclaration = lacksDeclaration;
        this.isPooled = isPooled;
    }

    /** Returns the current id, or an empty string. */
    String getText() {
        return id == null ? "" : id.getText();
    }

    /** Returns the client's name for the transaction that commits after {@code index} others have, or null if it gave none. */
    TransactionId.@Nullable Request peekId(int index) {
        return id == null ? null : id.getId(index);
    }

    long getAssignmentNumber() {
        return assignmentNumber;
    }

    /** Returns whether the id waits for a write outside a block, which may follow in a later pipeline. */
    public boolean isIdPending() {
        return id != null && id.isPending();
    }

    /** Returns whether an unchained COMMIT would end the id. */
    public boolean isIdOfOpenBlock() {
        return id != null && id.endsWithBlock();
    }

    /** Notes that the outcome of the current id lists a statement of this session's login. */
    public void markOwnOutcome() {
        ownOutcomeId = peekId(0);
    }

    /** Returns whether {@link #markOwnOutcome} was called for the current id. */
    public boolean hasOwnOutcome() {
        return ownOutcomeId != null && ownOutcomeId.equals(peekId(0));
    }

    public void addQuerySubmitterHash(int hash) {
        if (id != null) {
            id.getQuerySubmitterHashes().add(hash);
        }
    }

    /** Returns the hashes of the users of the queries under the id, as a view that includes later ones. */
    public Set<Integer> getQuerySubmitterHashes() {
        return id == null ? Set.of() : id.getQuerySubmitterHashes();
    }

    /** Returns null if there is no id. */
    public @Nullable RequestQueries findQueries() {
        return id == null ? null : id.getQueries();
    }

    /** Returns what the outcome of {@code transactionId} lists, which is nothing unless that is the next to commit. */
    public List<AnsweredQuery> listAnsweredQueries(TransactionId transactionId) {
        return id != null && transactionId.equals(id.getId(0)) ? id.getQueries().listQueries() : List.of();
    }

    boolean hasCommitted() {
        return id != null && id.hasCommitted();
    }

    /** An empty {@code text} ends the open request. */
    void assignId(String text, boolean local, TransactionPosition position) {
        if (!text.isEmpty() && !position.isInBlock()) {
            openRequest();
        }
        if (!position.hasUncommittedWrite()) {
            id = text.isEmpty() ? null : new RequestId(text, local, position.isInBlock());
            assignmentNumber++;
            firstText = null;
            repeatedText = null;
        } else if (!text.equals(getText())) {
            throw SqlError.of(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "tidemark.request_id cannot change between the first write of a transaction and its end")
                    .withHint("Set it before the first write, and end one request with COMMIT or Sync before the next.")
                    .toException();
        }
        isRequestOpen &= !text.isEmpty();
        isBlockIdLost &= !text.isEmpty();
        isSessionIdLost = false;
    }

    /** Makes every write need an id until the client ends the request. Call it also for an assignment that failed outside a block. */
    public void openRequest() {
        checkDirect();
        isRequestOpen = true;
    }

    /**
     * Makes every write need an id until {@link #endBlock}, because an assignment inside a block has not run.
     *
     * @param isInBlock false if its BEGIN has not run either, so that the rest of the block would commit by itself
     */
    public void loseBlockId(boolean isInBlock) {
        if (!isInBlock) {
            checkDirect();
        }
        isBlockIdLost = true;
    }

    /** As {@link #loseBlockId} inside a block, for an assignment with session scope. */
    public void loseSessionIdInBlock() {
        isBlockIdLost = true;
        isSessionIdLost = true;
    }

    /**
     * Call it before an unchained COMMIT. If the block has failed, the client may not know yet, and send the write that a session's id
     * was meant to outlive the block for. Behind a pooler no id may do that.
     */
    public void beginCommit() {
        isRequestOpen |= !isPooled && (isSessionIdLost || (id != null && id.isPendingInOwnBlock()));
    }

    /** Call it when the client shows that its last block has ended: by an unchained COMMIT or ROLLBACK, or by the next BEGIN. */
    public void endBlock() {
        isBlockIdLost = false;
        isSessionIdLost = false;
    }

    private void checkDirect() {
        if (isPooled) {
            throw new ConnectionClosedException(REQUEST_BEHIND_POOLER);
        }
        if (lacksDeclaration.getAsBoolean()) {
            throw new ConnectionClosedException(REQUEST_WITHOUT_DECLARATION);
        }
    }

    /** Records that the client is about to run the statement with {@code text}. */
    public void bindStatement(String text) {
        if (id != null && firstText == null) {
            firstText = text;
        }
        if (text.equals(repeatedText)) {
            repeatedText = null;
        }
    }

    /** Throws 25P01 for a write that would run without an id although the client has meant to give it one. */
    public void beginStatement(StatementRole role) {
        if (role == StatementRole.WRITE && repeatedText != null) {
            id = null;
        }
        if (id != null) {
            id.beginStatement(role);
        } else if (role == StatementRole.WRITE && isRequestOpen) {
            throw WRITE_WITHOUT_ID.toException();
        } else if (role == StatementRole.WRITE && isBlockIdLost) {
            throw WRITE_AFTER_LOST_ID.toException();
        }
    }

    void countCommit() {
        if (id != null) {
            id.countCommit();
        }
    }

    /** Ends the id as an unchained COMMIT of a block, or an unchained ROLLBACK, requires. */
    public void endChain(boolean isCommitted) {
        if (id == null || !id.endChain(isCommitted)) {
            id = null;
        } else {
            openRequest();
        }
    }

    /**
     * Ends the id of a pipeline that has failed outside a block. That can happen before any of its writes is even parsed, and
     * the id must not name the next, unrelated write.
     *
     * @param mayBeRepeated whether drivers answer the error by sending the pipeline again without telling their caller
     */
    public void failPipeline(boolean mayBeRepeated) {
        if (mayBeRepeated && id != null && firstText != null && id.restartPipeline()) {
            repeatedText = firstText;
        } else {
            id = null;
        }
    }

    /** Fails a pipeline outside a block that ends by setting a local id, which can name nothing. */
    public void checkLocalIdUsed() {
        if (id != null && id.isUnused()) {
            throw UNUSED_LOCAL_ID.toException();
        }
    }

    void endPipeline(boolean isInBlock) {
        if (id != null && !id.endPipeline(isInBlock)) {
            id = null;
        }
        firstText = null;
    }

    Snapshot takeSnapshot() {
        return new Snapshot(id, isRequestOpen);
    }

    /** An id that returns although RESET had ended it reopens its request. */
    void restoreSnapshot(Snapshot snapshot) {
        isBlockIdLost |= id != null && snapshot.id() == null;
        id = snapshot.id();
        isRequestOpen |= id != null && snapshot.isRequestOpen();
    }
}
