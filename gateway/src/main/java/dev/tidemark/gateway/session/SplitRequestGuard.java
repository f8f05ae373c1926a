package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.plan.CompiledStatement;
import dev.tidemark.gateway.settings.SessionSettings;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.sql.syntax.SessionCommand;
import dev.tidemark.sql.syntax.StatementKind;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write that a driver has separated from its request id. The id is not resumed, because behind a pooler the write
 * may be another client's. For the session's thread only.
 *
 * <p>pgJDBC describes a statement of a string in the pipeline that runs the whole string, and may send Sync on both sides of
 * it from then on. In simple mode it sends each statement as a Query, without waiting for the responses.
 */
final class SplitRequestGuard {
    /** Two for each entry of pgJDBC's default statement cache. */
    private static final int MAX_SPLIT_POINT_COUNT = 512;

    private final SessionSettings settings;
    private final MessageReader reader;

    /** The hashes of the pairs of consecutive statements that the driver may separate, least recently used first. */
    private final LongLinkedOpenHashSet splitPoints = new LongLinkedOpenHashSet(0);

    private @Nullable PreparedStatement describedStatement;
    private @Nullable PreparedStatement previousStatement;
    private boolean isPreviousDescribed;

    /** The text hash of the last statement, if a request id ended with its pipeline. */
    private @Nullable Long lastHashUnderId;

    private boolean continuesRequest;

    SplitRequestGuard(SessionSettings settings, MessageReader reader) {
        this.settings = settings;
        this.reader = reader;
    }

    /** Records that the client has learned the result columns of {@code statement}. */
    void recordDescription(PreparedStatement statement) {
        describedStatement = statement;
    }

    /** Throws 25P01 if {@code portal}, which is about to run, is a write of a request whose id has ended. */
    void checkExecution(Portal portal) {
        PreparedStatement statement = portal.getStatement();
        recordSplitPoint(statement);
        if (lastHashUnderId != null && splitPoints.contains(hashPair(lastHashUnderId, statement))) {
            splitPoints.addAndMoveToLast(hashPair(lastHashUnderId, statement));
            continuesRequest = true;
        }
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

    private void recordSplitPoint(PreparedStatement statement) {
        boolean isDescribed = statement == describedStatement;
        // asyncpg's executemany describes one statement and repeats it, and its next call is another request.
        if (previousStatement != null && previousStatement != statement && (isDescribed || isPreviousDescribed)) {
            splitPoints.addAndMoveToLast(
                    hashPair(previousStatement.getTextHash().asLong(), statement));
            if (splitPoints.size() > MAX_SPLIT_POINT_COUNT) {
                splitPoints.removeFirstLong();
            }
        }
        previousStatement = statement;
        isPreviousDescribed = isDescribed;
    }

    /** Call it before ReadyForQuery is sent, so that pending input proves that the client has not waited for it. */
    void endPipeline() {
        SessionSettings.RequestIdEnd end = settings.takeRequestIdEnd();
        if (previousStatement != null
                && !splitPoints.isEmpty()
                && (continuesRequest || end == SessionSettings.RequestIdEnd.EXPIRED)) {
            lastHashUnderId = previousStatement.getTextHash().asLong();
        }
        continuesRequest = (continuesRequest || end == SessionSettings.RequestIdEnd.REFUSED) && reader.hasInput();
        describedStatement = null;
        previousStatement = null;
    }

    private static long hashPair(long previousHash, PreparedStatement statement) {
        return 31 * previousHash + statement.getTextHash().asLong();
    }

    private static boolean isRequestStatement(CompiledStatement statement) {
        return switch (statement.parsed().node()) {
            case SessionCommand.SetSetting _, SessionCommand.SetTransaction _, SessionCommand.Commit _ -> false;
            default ->
                statement.localQuery() == null || statement.settingChanges().isEmpty();
        };
    }
}
