package dev.tidemark.workload.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RequestIds;
import dev.tidemark.workload.client.RetryingClient.IdempotentCall;
import dev.tidemark.workload.client.Session;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.StatementResult;
import dev.tidemark.workload.history.Operation.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends operations and outcome look-ups, on one gateway at a time. Confined to one thread at a time. */
final class HistoryConnection implements AutoCloseable {
    static final String ATOMIC_MODE_STATEMENT = "SET tidemark.pipeline_mode = 'atomic'";
    private static final String COMMIT_NOTICE_PREFIX = "committed at timestamp ";
    private static final String COMMIT_TIMESTAMP = "tidemark.commit_timestamp";
    private static final String READ_TIMESTAMP = "tidemark.read_timestamp";

    private final HistoryOptions options;
    private final List<String> setupStatements;
    private final Session session;

    /** The results and notices that the current submission has received. */
    private final List<StatementResult> results = new ArrayList<>();

    private final List<String> notices = new ArrayList<>();

    /** Connects on first use. */
    HistoryConnection(Database database, HistoryOptions options, List<String> setupStatements) {
        this.options = options;
        this.setupStatements = Stream.concat(Stream.of("SET tidemark.report_commits = on"), setupStatements.stream())
                .toList();
        session = database.openSession(options.getSocketTimeout(), this.setupStatements);
    }

    /** Connects, with retries, to the initial host if {@code rebalance} is set and else to the current one. */
    void connectToGateway(boolean rebalance) throws SQLException {
        if (rebalance) {
            session.returnToInitialHost();
        }
        callWithRetries(Session::connectToAnyHost);
    }

    /** Makes the next statement start a new session on the next gateway. */
    void moveToNextGateway() {
        session.failOver();
    }

    /** Sends {@code submission} once. Afterward the session is outside a transaction, or closed. */
    Reply sendSubmission(Submission submission) {
        results.clear();
        notices.clear();
        Kind kind = submission.operation().kind();
        if (kind == Kind.FLUSHED_PIPELINE) {
            return sendFlushedPipeline(submission);
        }
        SQLException error = null;
        try {
            if (kind.isExplicit()) {
                sendExplicitTransaction(submission);
            } else {
                sendPipeline(submission);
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
                System.nanoTime());
    }

    private void sendPipeline(Submission submission) throws SQLException {
        Operation operation = submission.operation();
        Sql pipeline = Sql.joinStatements(operation.getStatements());
        if (operation.kind() == Kind.READ_AS_OF) {
            pipeline = new Sql(pipeline.text() + " AS OF " + submission.asOfTimestamp(), pipeline.parameters());
        }
        if (submission.requestId() == null || operation.getWriteCount() == 0) {
            results.addAll(executeStatement(pipeline, submission));
        } else if (CopyStatements.isCopy(pipeline)) {
            // The driver cannot send COPY in a pipeline, so its id needs session scope.
            executePipeline(createIdStatement(submission, false));
            results.addAll(executeStatement(pipeline, submission));
        } else {
            List<StatementResult> all = executePipeline(Sql.joinStatements(
                    List.of(createIdStatement(submission, submission.isLocalId()), prepareText(pipeline, submission))));
            results.addAll(all.subList(1, all.size()));
        }
    }

    private void sendExplicitTransaction(Submission submission) throws SQLException {
        List<Sql> opening = new ArrayList<>(List.of(Sql.of("BEGIN")));
        if (submission.requestId() != null) {
            opening.add(submission.isLocalId() ? 1 : 0, createIdStatement(submission, submission.isLocalId()));
        }
        for (Sql statement : opening) {
            executePipeline(statement);
        }
        List<Sql> statements = submission.operation().getStatements();
        Sql last = statements.getLast();
        boolean commits = submission.operation().kind().commitsOnSuccess();
        boolean joinsCommit = commits
                && submission.commitDelay().isZero()
                && !CopyStatements.isCopy(last)
                && !Statements.isRecoverable(last);
        for (Sql statement : statements.subList(0, statements.size() - (joinsCommit ? 1 : 0))) {
            results.addAll(executeStatement(statement, submission));
        }
        if (joinsCommit) {
            results.add(executeStatement(Sql.joinStatements(List.of(last, Sql.of("COMMIT"))), submission)
                    .getFirst());
        } else {
            Uninterruptibles.sleepUninterruptibly(submission.commitDelay());
            executePipeline(Sql.of(commits ? "COMMIT" : "ROLLBACK"));
        }
    }

    /** Uses a connection of its own, to the gateway of the session. */
    private Reply sendFlushedPipeline(Submission submission) {
        FlushClient client = new FlushClient();
        SQLException error = null;
        try (client) {
            DatabaseMetaData metadata = session.connectToAnyHost().getMetaData();
            URI url = URI.create(metadata.getURL().substring("jdbc:".length()));
            client.connectToGateway(
                    new InetSocketAddress(url.getHost(), url.getPort()),
                    metadata.getUserName(),
                    options.getSocketTimeout());
            for (String statement : setupStatements) {
                client.executeWithFlush(Sql.of(statement));
            }
            client.sendSync();
            client.executeWithFlush(createIdStatement(submission, submission.isLocalId()));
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

    private static Sql createIdStatement(Submission submission, boolean isLocal) {
        return Sql.of("SELECT set_config('tidemark.request_id', ?, " + isLocal + ")", submission.requestId());
    }

    private static Sql prepareText(Sql sql, Submission submission) {
        return submission.usesLiterals() ? sql.inlineParameters() : sql;
    }

    private List<StatementResult> executeStatement(Sql statement, Submission submission) throws SQLException {
        if (CopyStatements.isCopy(statement)) {
            return List.of(executeCopy(statement));
        }
        if (!Statements.isRecoverable(statement)) {
            return executePipeline(prepareText(statement, submission));
        }
        executePipeline(Sql.of("SAVEPOINT recovery"));
        try {
            return executePipeline(prepareText(statement, submission));
        } catch (SQLException e) {
            if (!String.valueOf(e.getSQLState()).startsWith("23")) {
                throw e;
            }
            executePipeline(Sql.of("ROLLBACK TO SAVEPOINT recovery"));
            return List.of(Statements.createErrorResult(e.getSQLState()));
        }
    }

    private StatementResult executeCopy(Sql copy) throws SQLException {
        Connection connection = session.connectToAnyHost();
        connection.clearWarnings();
        long rowCount = session.copyIn(CopyStatements.TABLE_NAME, CopyStatements.formatRows(copy));
        for (SQLWarning notice = connection.getWarnings(); notice != null; notice = notice.getNextWarning()) {
            notices.add(String.valueOf(notice.getMessage()));
        }
        return StatementResult.ofRowCount(rowCount);
    }

    private List<StatementResult> executePipeline(Sql pipeline) throws SQLException {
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

    /** Returns the outcomes of the first {@code transactionCount} transactions of a request, and fences each. */
    List<Outcome> lookUpTransactions(String requestId, int transactionCount) throws SQLException {
        List<Outcome> outcomes = new ArrayList<>();
        for (int index = 0; index < transactionCount; index++) {
            StatementResult result = readWithRetries(Sql.of(
                    "SELECT status, commit_timestamp, row_count FROM tidemark.outcome(?)",
                    RequestIds.getTransactionId(requestId, index)));
            outcomes.add(new Outcome(getText(result, 0), result.getLong(1), result.getLong(2)));
        }
        return outcomes;
    }

    /** Returns what {@link #lookUpTransactions} would, from one look-up, and any further commits that it reports. */
    List<Outcome> lookUpPipeline(String requestId, int transactionCount) throws SQLException {
        StatementResult result = readWithRetries(Sql.of(
                "SELECT status, transaction_count, array_to_string(commit_timestamps, ','), array_to_string(row_counts, ',') FROM tidemark.outcome(?)",
                requestId));
        List<Outcome> outcomes = new ArrayList<>();
        for (int index = 0; index < Math.max(transactionCount, result.getLong(1)); index++) {
            if (index < result.getLong(1)) {
                outcomes.add(
                        new Outcome(getText(result, 0), getElement(result, 2, index), getElement(result, 3, index)));
            } else {
                outcomes.add(new Outcome(index == 0 ? getText(result, 0) : Outcome.NOT_COMMITTED, 0, 0));
            }
        }
        return outcomes;
    }

    /** Returns the commits of the session {@code sessionId} after {@code timestamp}, in the order of their sequence. */
    List<Outcome> lookUpSession(String sessionId, long timestamp) throws SQLException {
        StatementResult result = readWithRetries(Sql.of(
                "SELECT commit_timestamp, row_count FROM tidemark.session_outcomes(?) WHERE commit_timestamp > ? ORDER BY sequence",
                sessionId,
                timestamp));
        return result.rows().stream()
                .map(row -> new Outcome(
                        Outcome.COMMITTED, (Long) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1))))
                .toList();
    }

    private static String getText(StatementResult result, int columnIndex) {
        return String.valueOf(result.rows().getFirst().get(columnIndex));
    }

    private static long getElement(StatementResult result, int columnIndex, int elementIndex) {
        return Long.parseLong(
                Splitter.on(',').splitToList(getText(result, columnIndex)).get(elementIndex));
    }

    private StatementResult readWithRetries(Sql query) throws SQLException {
        return callWithRetries(current -> current.execute(query).getLast());
    }

    /** Unlike a {@link dev.tidemark.workload.client.RetryingClient}, this outlasts the long faults. */
    private <T> T callWithRetries(IdempotentCall<T> call) throws SQLException {
        Backoff backoff = new Backoff(options.getRetryTimeout());
        while (true) {
            try {
                return call.call(session);
            } catch (SQLException e) {
                if (ErrorClass.classifyError(e) == ErrorClass.PERMANENT || !backoff.awaitNextAttempt()) {
                    throw e;
                }
                session.failOver();
            }
        }
    }

    /** Returns the id of the current session, which must be connected. */
    String getSessionId() {
        return requireNonNull(session.getParameterStatus("tidemark.session_id"));
    }

    long getCommitTimestamp() {
        return parseTimestamp(session.getParameterStatus(COMMIT_TIMESTAMP));
    }

    private static long parseTimestamp(@Nullable String value) {
        return value == null || value.isEmpty() ? 0 : Long.parseLong(value);
    }

    @Override
    public void close() {
        session.close();
    }
}
