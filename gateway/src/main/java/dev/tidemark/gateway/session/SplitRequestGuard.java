package dev.tidemark.gateway.session;

import com.google.common.hash.HashCode;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.sql.syntax.DataStatement;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write that a driver has separated from its request id. The id is not resumed, because behind a pooler the write
 * may be another client's. For the session's thread only.
 *
 * <p>pgJDBC prepares the statements of a string in one pipeline, uses them for no other string, and may send Sync between
 * them from then on. In simple mode it sends each statement as a Query, without waiting for the responses.
 */
final class SplitRequestGuard {
    /** PgBouncer and other drivers use other names, and may share one statement among unrelated requests. */
    private static final Pattern PGJDBC_STATEMENT_NAME = Pattern.compile("S_[0-9]+");

    private final SessionSettings settings;
    private final MessageReader reader;

    private @Nullable PreparedStatement previousStatement;

    /** The text hash of the last statement, if a request id ended with its pipeline. */
    private @Nullable HashCode lastHashUnderId;

    private boolean hasLinkedStatement;
    private boolean continuesRequest;

    SplitRequestGuard(SessionSettings settings, MessageReader reader) {
        this.settings = settings;
        this.reader = reader;
    }

    /** Links {@code statement} to its predecessor in a string of pgJDBC. The driver itself adds BEGIN and SAVEPOINT. */
    void recordParse(String name, PreparedStatement statement) {
        if (previousStatement != null
                && !name.isEmpty()
                && PGJDBC_STATEMENT_NAME.matcher(name).matches()
                && !(previousStatement.getLastPlan().parsed().node() instanceof SessionCommand.Begin)
                && !(previousStatement.getLastPlan().parsed().node() instanceof SessionCommand.Savepoint)
                && !isBatchVariant(previousStatement, statement)) {
            hasLinkedStatement = true;
            statement.setPredecessorHash(previousStatement.getTextHash());
        }
    }

    /** Within a batch, the driver prepares its statement again for other parameter types, and a rewritten INSERT for fewer rows. */
    private static boolean isBatchVariant(PreparedStatement previous, PreparedStatement statement) {
        if (previous.getTextHash().equals(statement.getTextHash())) {
            return !previous.hasSameDeclaredTypes(statement);
        }
        int parameterCount = statement.getParameterTypes().size();
        int previousCount = previous.getParameterTypes().size();
        return isPlainInsert(previous)
                && isPlainInsert(statement)
                && parameterCount > 0
                && previousCount > parameterCount
                && previousCount % parameterCount == 0;
    }

    private static boolean isPlainInsert(PreparedStatement statement) {
        CompiledStatement plan = statement.getLastPlan();
        return plan.parsed().node() instanceof DataStatement.Insert
                && plan.planned().columns() == null;
    }

    /** Throws 25P01 if {@code portal}, which is about to run, is a write of a request whose id has ended. */
    void checkExecution(Portal portal) {
        previousStatement = portal.getStatement();
        continuesRequest |= lastHashUnderId != null && lastHashUnderId.equals(previousStatement.getPredecessorHash());
        lastHashUnderId = null;
        if (continuesRequest && AccessControl.isWrite(portal.getPlan()) && settings.peekRequestId() == null) {
            throw SqlError.of(
                            SqlState.NO_ACTIVE_SQL_TRANSACTION,
                            "the driver ended the pipeline of tidemark.request_id before this write, which has not run")
                    .withHint(
                            "Earlier writes of the request stay committed. Send the request between BEGIN and COMMIT.")
                    .toException();
        }
        if (isRequestStatement(portal.getPlan())) {
            settings.markRequestStatement(portal.getPlan().getKind() == StatementKind.QUERY
                    && portal.getPlan().localQuery() == null);
        }
    }

    /** Call it before ReadyForQuery is sent, so that pending input proves that the client has not waited for it. */
    void endPipeline() {
        SessionSettings.RequestIdEnd end = settings.takeRequestIdEnd();
        if (previousStatement != null
                && hasLinkedStatement
                && (continuesRequest || end == SessionSettings.RequestIdEnd.EXPIRED)) {
            lastHashUnderId = previousStatement.getTextHash();
        }
        continuesRequest = (continuesRequest || end == SessionSettings.RequestIdEnd.REFUSED) && reader.hasInput();
        previousStatement = null;
    }

    private static boolean isRequestStatement(CompiledStatement statement) {
        return switch (statement.parsed().node()) {
            case SessionCommand.SetSetting _, SessionCommand.SetTransaction _, SessionCommand.Commit _ -> false;
            default ->
                statement.localQuery() == null || statement.settingChanges().isEmpty();
        };
    }
}
