package dev.tidemark.gateway.session;

import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.settings.Setting;
import dev.tidemark.gateway.transaction.SessionResources;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write that a driver has separated from its request id from running without it. The id is resumed only on a direct
 * connection of pgJDBC, because behind a pooler the write may be another client's. For the session's thread only.
 *
 * <p>In simple mode pgJDBC sends each statement of a call as a Query, without waiting for the responses.
 */
final class SplitRequestGuard {
    private static final String PGJDBC_APPLICATION_NAME = "PostgreSQL JDBC Driver";
    private static final String BLOCK_HINT = "Send the request between BEGIN and COMMIT.";

    private final SessionResources resources;
    private final SessionSettings settings;
    private final MessageReader reader;
    private final boolean isDirectPgJdbc;
    private final PgJdbcSyncs syncs;

    /** Whether the previous pipeline belonged to a request whose id has ended. */
    private boolean followsRequest;

    /** Whether the current pipeline belongs to such a request. */
    private boolean continuesRequest;

    /** Whether the current pipeline continues a call in simple mode. */
    private boolean continuesSimpleCall;

    private boolean hasExecution;

    /** The assignment number of an id that was resumed for a probable continuation, until the first write of that, or else 0. */
    private long probableAssignmentNumber;

    SplitRequestGuard(SessionResources resources, MessageReader reader, boolean isDirectPgJdbc) {
        this.resources = resources;
        this.settings = resources.settings();
        this.reader = reader;
        this.isDirectPgJdbc = isDirectPgJdbc;
        this.syncs = new PgJdbcSyncs(isDirectPgJdbc);
    }

    void recordMessage(FrontendMessage message, boolean isSkipped) {
        syncs.recordMessage(message);
        if (isSkipped && message instanceof FrontendMessage.Execute) {
            syncs.endExecution();
        }
    }

    void recordDescription(String statementName, @Nullable List<ResultColumn> columns) {
        syncs.recordDescription(statementName, columns);
    }

    /** Call it for an Execute message, before {@link #checkExecution}. */
    void recordExecution(Portal portal, int maxRowCount) {
        PgJdbcSyncs.Continuation continuation = syncs.recordExecution(portal.getStatement(), maxRowCount);
        continuesRequest |= followsRequest && continuation != PgJdbcSyncs.Continuation.NONE;
        if (continuation == PgJdbcSyncs.Continuation.PROBABLE && settings.resumeRequestId()) {
            continuesRequest = false;
            // A request without a write has no use for an id, so its continuation is certain enough to be replayed.
            probableAssignmentNumber = settings.hasCommittedRequest() ? settings.getRequestIdAssignmentNumber() : 0;
        }
    }

    /** Throws if {@code portal}, which is about to run, is a write that its request id cannot protect. */
    void checkExecution(Portal portal) {
        hasExecution = true;
        if (AccessControl.isWrite(portal.getPlan())) {
            checkWrite(settings.peekRequestId());
        }
        if (isRequestStatement(portal.getPlan())) {
            settings.markRequestStatement(portal.getPlan().getKind() == StatementKind.QUERY
                    && portal.getPlan().localQuery() == null);
        }
    }

    private void checkWrite(TransactionId.@Nullable Request id) {
        if (id == null && continuesRequest) {
            throw SqlError.of(
                            SqlState.NO_ACTIVE_SQL_TRANSACTION,
                            "the driver ended the pipeline of tidemark.request_id before this write, which has not run")
                    .withHint("Earlier writes of the request stay committed. " + BLOCK_HINT)
                    .toException();
        }
        if (id != null && probableAssignmentNumber == settings.getRequestIdAssignmentNumber()) {
            probableAssignmentNumber = 0;
            // If the write is unrelated after all, the stored result would acknowledge it without running it.
            if (resources
                            .coordinator()
                            .getOutcomes()
                            .findCommitted(id, resources.activity().getCancellation())
                    != null) {
                throw OutcomeErrors.createAmbiguousContinuation(id).toException();
            }
        }
    }

    /**
     * Fails a pipeline outside a block if pgJDBC may send the rest of its call to another connection of a pooler, where nothing
     * would keep a resubmission from writing again. The driver sends nothing after an error.
     *
     * @param hasReplay whether the pipeline has repeated a committed transaction
     */
    void checkPooledPipeline(boolean hasReplay) {
        if (isDirectPgJdbc
                || !syncs.isPipelineFull()
                || settings.peekRequestId() == null
                || !(syncs.hasUpdateRowLimit()
                        || settings.getValues()
                                .getValue(Setting.APPLICATION_NAME)
                                .equals(PGJDBC_APPLICATION_NAME))) {
            return;
        }
        if (hasReplay) {
            throw SqlError.of(
                            SqlState.REQUEST_TOO_OLD,
                            "the first 255 statements of this request are committed, and tidemark.request_id cannot tell whether any later ones are")
                    .withHint("Check the data. " + BLOCK_HINT)
                    .toException();
        }
        if (!settings.hasCommittedRequest()) {
            throw SqlError.of(
                            SqlState.NO_ACTIVE_SQL_TRANSACTION,
                            "the driver ended the pipeline of tidemark.request_id after 255 statements, before any write")
                    .withHint(BLOCK_HINT)
                    .toException();
        }
    }

    /** Call it before ReadyForQuery is sent, so that pending input proves that the client has not waited for it. */
    void endPipeline(boolean hasError) {
        SessionSettings.RequestIdEnd end = settings.takeRequestIdEnd();
        boolean hasExpired = end == SessionSettings.RequestIdEnd.EXPIRED;
        followsRequest = (continuesRequest || hasExpired) && !hasError;
        continuesRequest = ((continuesRequest || end == SessionSettings.RequestIdEnd.REFUSED) && reader.hasInput())
                || (isDirectPgJdbc && end == SessionSettings.RequestIdEnd.FAILED && reader.isQueryOrSyncPending());
        // In simple mode the driver sends a lone Sync only between two statements of a call.
        continuesSimpleCall = isDirectPgJdbc
                && hasExpired
                && ((continuesSimpleCall && !hasExecution) || reader.isQueryOrSyncPending())
                && settings.resumeRequestId();
        hasExecution = false;
        probableAssignmentNumber = 0;
        syncs.endPipeline(hasError);
    }

    private static boolean isRequestStatement(CompiledStatement statement) {
        return switch (statement.parsed().node()) {
            case SessionCommand.SetSetting _, SessionCommand.SetTransaction _, SessionCommand.Commit _ -> false;
            default ->
                statement.localQuery() == null || statement.settingChanges().isEmpty();
        };
    }
}
