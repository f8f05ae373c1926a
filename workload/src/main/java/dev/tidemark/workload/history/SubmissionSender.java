package dev.tidemark.workload.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.Operation.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Sends one submission once, and collects its results and notices. */
final class SubmissionSender {
    static final String COMMIT_TIMESTAMP = "tidemark.commit_timestamp";
    private static final String READ_TIMESTAMP = "tidemark.read_timestamp";
    private static final String COMMIT_NOTICE_PREFIX = "committed at timestamp ";
    private static final Set<String> REPLAYED_REFUSALS = Set.of("25001", "42703", "54000");

    private final ClientSession session;
    private final List<String> setupStatements;
    private final RequestSubmission submission;
    private final Duration socketTimeout;
    private final List<ClientResult> results = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private long firstResultNanos = HoldInterval.NONE.startNanos();
    private long commitNanos = HoldInterval.NONE.endNanos();

    SubmissionSender(
            ClientSession session, List<String> setupStatements, RequestSubmission submission, Duration socketTimeout) {
        this.session = session;
        this.setupStatements = setupStatements;
        this.submission = submission;
        this.socketTimeout = socketTimeout;
    }

    /** Sends the submission. Afterward the session is outside a transaction, or closed. */
    Reply sendSubmission() {
        Kind kind = submission.operation().kind();
        if (kind == Kind.FLUSHED_PIPELINE) {
            return sendFlushedPipeline();
        }
        SQLException error = null;
        try {
            setSocketTimeout(session, socketTimeout);
            if (kind.isExplicit()) {
                sendExplicitTransaction();
            } else {
                sendPipeline();
            }
        } catch (SQLException e) {
            error = e;
        }
        Reply reply = createReply(
                error, session.getParameterStatus(COMMIT_TIMESTAMP), session.getParameterStatus(READ_TIMESTAMP));
        if (error != null) {
            recoverFromError(kind, reply.getEnding());
        }
        return reply;
    }

    private Reply createReply(
            @Nullable SQLException error, @Nullable String commitTimestamp, @Nullable String readTimestamp) {
        List<Long> noticeTimestamps = notices.stream()
                .filter(notice -> notice.startsWith(COMMIT_NOTICE_PREFIX))
                .map(notice -> Long.valueOf(notice.substring(COMMIT_NOTICE_PREFIX.length())))
                .toList();
        return new Reply(
                List.copyOf(results),
                error,
                noticeTimestamps,
                parseTimestamp(commitTimestamp),
                parseTimestamp(readTimestamp),
                System.nanoTime(),
                new HoldInterval(firstResultNanos, commitNanos));
    }

    private void sendPipeline() throws SQLException {
        Operation operation = submission.operation();
        Sql pipeline = Sql.joinStatements(operation.getStatements());
        if (operation.kind() == Kind.READ_AS_OF) {
            pipeline = new Sql(pipeline.text() + " AS OF " + submission.asOfTimestamp(), pipeline.parameters());
        }
        if (submission.requestId() == null || operation.getWriteCount() == 0) {
            results.addAll(executeStatement(pipeline));
        } else if (CopyStatements.isCopy(pipeline)) {
            // The driver cannot send COPY in a pipeline, so its id needs session scope.
            executePipeline(createIdStatement(false));
            results.addAll(executeStatement(pipeline));
        } else {
            List<ClientResult> all = executePipeline(
                    Sql.joinStatements(List.of(createIdStatement(submission.isLocalId()), prepareText(pipeline))));
            results.addAll(all.subList(1, all.size()));
        }
    }

    private void sendExplicitTransaction() throws SQLException {
        List<Sql> opening = new ArrayList<>(List.of(Sql.of("BEGIN")));
        if (submission.requestId() != null) {
            opening.add(submission.isLocalId() ? 1 : 0, createIdStatement(submission.isLocalId()));
        }
        for (Sql statement : opening) {
            executePipeline(statement);
        }
        List<Sql> statements = submission.operation().getStatements();
        Sql last = statements.getLast();
        boolean commits = submission.operation().kind().commitsOnSuccess();
        boolean joinsCommit = commits
                && submission.operation().kind() != Kind.INTERRUPTED_COMMIT
                && submission.commitDelay().isZero()
                && !CopyStatements.isCopy(last)
                && !Statements.isRecoverable(last);
        for (Sql statement : statements.subList(0, statements.size() - (joinsCommit ? 1 : 0))) {
            results.addAll(executeStatement(statement));
            firstResultNanos = Math.min(firstResultNanos, System.nanoTime());
        }
        if (joinsCommit) {
            commitNanos = System.nanoTime();
            results.add(executeStatement(Sql.joinStatements(List.of(last, Sql.of("COMMIT"))))
                    .getFirst());
        } else {
            Uninterruptibles.sleepUninterruptibly(submission.commitDelay());
            commitNanos = System.nanoTime();
            executePipeline(Sql.of(commits ? "COMMIT" : "ROLLBACK"));
        }
    }

    /** Uses a connection of its own, to the gateway of the session. */
    private Reply sendFlushedPipeline() {
        FlushClient client = new FlushClient();
        SQLException error = null;
        try (client) {
            DatabaseMetaData metadata = session.connectToAnyHost().getMetaData();
            URI url = URI.create(metadata.getURL().substring("jdbc:".length()));
            client.connectToGateway(
                    new InetSocketAddress(url.getHost(), url.getPort()), metadata.getUserName(), socketTimeout);
            for (String statement : setupStatements) {
                client.executeWithFlush(Sql.of(statement));
            }
            client.sendSync();
            client.executeWithFlush(createIdStatement(submission.isLocalId()));
            for (Sql statement : submission.operation().getStatements()) {
                results.add(client.executeWithFlush(statement));
            }
            Uninterruptibles.sleepUninterruptibly(submission.commitDelay());
            client.sendSync();
        } catch (SQLException e) {
            error = e;
        } catch (IOException e) {
            error = new SQLException("the connection failed: " + e, "08006", e);
        }
        notices.addAll(client.getNotices());
        Reply reply = createReply(
                error, client.getParameterStatus(COMMIT_TIMESTAMP), client.getParameterStatus(READ_TIMESTAMP));
        recoverFromError(Kind.FLUSHED_PIPELINE, reply.getEnding());
        return reply;
    }

    private Sql createIdStatement(boolean isLocal) {
        return Sql.of("SELECT set_config('tidemark.request_id', ?, " + isLocal + ")", submission.requestId());
    }

    private Sql prepareText(Sql sql) {
        return submission.usesLiterals() ? sql.inlineParameters() : sql;
    }

    private List<ClientResult> executeStatement(Sql statement) throws SQLException {
        if (CopyStatements.isCopy(statement)) {
            return List.of(executeCopy(statement));
        }
        if (!Statements.isRecoverable(statement)) {
            return executePipeline(prepareText(statement));
        }
        executePipeline(Sql.of("SAVEPOINT recovery"));
        try {
            return Interruption.parseComment(statement) instanceof Interruption interruption
                    ? executeWithInterruption(prepareText(statement), interruption)
                    : executePipeline(prepareText(statement));
        } catch (SQLException e) {
            if (!continuesAfter(statement, String.valueOf(e.getSQLState()))) {
                throw e;
            }
            rollBackStatement(statement);
            return List.of(Statements.createErrorResult(e.getSQLState()));
        }
    }

    /** The timeout of {@code statement} stays set until the rollback, which can exceed it too. */
    private void rollBackStatement(Sql statement) throws SQLException {
        Backoff backoff = new Backoff(socketTimeout);
        while (true) {
            try {
                executePipeline(Sql.of("ROLLBACK TO SAVEPOINT recovery"));
                return;
            } catch (SQLException e) {
                if (!Interruption.hasTimeout(statement)
                        || !"57014".equals(e.getSQLState())
                        || !backoff.awaitNextAttempt()) {
                    throw e;
                }
            }
        }
    }

    private boolean continuesAfter(Sql statement, String sqlState) {
        if (sqlState.equals("57014")) {
            return Interruption.parseComment(statement) != null;
        }
        return sqlState.startsWith("23")
                || (submission.operation().kind() == Kind.INTERRUPTED_COMMIT
                        && (Interruption.SQL_STATES.contains(sqlState) || REPLAYED_REFUSALS.contains(sqlState)));
    }

    private List<ClientResult> executeWithInterruption(Sql statement, Interruption interruption) throws SQLException {
        if (!interruption.isCancelRequest()) {
            executePipeline(Sql.of("SET LOCAL statement_timeout = " + interruption.delayMillis()));
            List<ClientResult> ownResults = executePipeline(statement);
            executePipeline(Sql.of("SET LOCAL statement_timeout = 0"));
            return ownResults;
        }
        PGConnection connection = session.connectToAnyHost().unwrap(PGConnection.class);
        FutureTask<?> cancelRequest = new FutureTask<>(() -> {
            Thread.sleep(interruption.delayMillis());
            connection.cancelQuery();
            return connection;
        });
        Thread thread = Thread.startVirtualThread(cancelRequest);
        try {
            return executePipeline(statement);
        } finally {
            // The request must not reach a later statement.
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }

    private ClientResult executeCopy(Sql copy) throws SQLException {
        Connection connection = session.connectToAnyHost();
        connection.clearWarnings();
        long rowCount = session.copyIn(CopyStatements.TABLE_NAME, CopyStatements.formatRows(copy));
        for (SQLWarning notice = connection.getWarnings(); notice != null; notice = notice.getNextWarning()) {
            notices.add(String.valueOf(notice.getMessage()));
        }
        return ClientResult.ofRowCount(rowCount);
    }

    private List<ClientResult> executePipeline(Sql pipeline) throws SQLException {
        try {
            return session.execute(pipeline);
        } finally {
            notices.addAll(session.getNotices());
        }
    }

    /** Leaves a gateway that is unavailable, and ends a failed explicit transaction. */
    private void recoverFromError(Kind kind, String sqlState) {
        try {
            if (sqlState.equals("57P03") || sqlState.startsWith("08")) {
                session.failOver();
            } else if (kind.isExplicit()) {
                session.execute(Sql.of("ROLLBACK"));
            }
        } catch (SQLException _) {
            // Closing the connection also ends the transaction.
            session.failOver();
        }
    }

    /** Connects {@code session} if necessary. */
    static void setSocketTimeout(ClientSession session, Duration timeout) throws SQLException {
        session.connectToAnyHost().setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
    }

    static long parseTimestamp(@Nullable String value) {
        return value == null || value.isEmpty() ? 0 : Long.parseLong(value);
    }
}
