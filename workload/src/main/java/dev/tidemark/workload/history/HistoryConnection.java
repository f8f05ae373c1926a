package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.Outcome;
import dev.tidemark.workload.client.RequestIds;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Session;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.StatementResult;
import dev.tidemark.workload.history.Operation.Kind;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends operations and outcome look-ups, on one gateway at a time. Confined to one thread at a time. */
final class HistoryConnection implements AutoCloseable {
    static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final String COMMIT_NOTICE_PREFIX = "committed at timestamp ";

    private final Session session;
    private final RetryingClient client;

    /**
     * An operation as it is sent.
     *
     * @param asOfTimestamp the timestamp of a {@link Kind#READ_AS_OF}
     * @param usesLiterals whether a pipeline has literals in place of its parameters
     */
    record Submission(Operation operation, @Nullable String requestId, long asOfTimestamp, boolean usesLiterals) {}

    /** Connects on first use. */
    HistoryConnection(Database database, List<String> setupStatements) {
        session = database.openSession(
                SOCKET_TIMEOUT,
                Stream.concat(Stream.of("SET tidemark.report_commits = on"), setupStatements.stream())
                        .toList());
        client = new RetryingClient(session, Dialect.TIDEMARK, database.getCounters());
    }

    /** Connects, with retries, to the initial host if {@code rebalance} is set and else to the current one. */
    void connectToGateway(boolean rebalance) throws SQLException {
        if (rebalance) {
            session.returnToInitialHost();
        }
        client.callWithRetries(Session::connectToAnyHost);
    }

    /** Makes the next statement start a new session on the next gateway. */
    void moveToNextGateway() {
        session.failOver();
    }

    /** Sends {@code submission} once. An explicit transaction that fails stays open until {@link #recoverFromError}. */
    Reply sendSubmission(Submission submission) {
        List<StatementResult> results = List.of();
        SQLException error = null;
        try {
            results = submission.operation.kind().isExplicit()
                    ? sendExplicitTransaction(submission)
                    : sendPipeline(submission);
        } catch (SQLException e) {
            error = e;
        }
        List<Long> noticeTimestamps = session.getNotices().stream()
                .filter(notice -> notice.startsWith(COMMIT_NOTICE_PREFIX))
                .map(notice -> Long.valueOf(notice.substring(COMMIT_NOTICE_PREFIX.length())))
                .toList();
        return new Reply(
                results,
                error,
                noticeTimestamps,
                getCommitTimestamp(),
                getTimestamp("tidemark.read_timestamp"),
                System.nanoTime());
    }

    private List<StatementResult> sendPipeline(Submission submission) throws SQLException {
        Sql pipeline = Sql.joinStatements(submission.operation.getStatements());
        if (submission.operation.kind() == Kind.READ_AS_OF) {
            pipeline = new Sql(pipeline.text() + " AS OF " + submission.asOfTimestamp, pipeline.parameters());
        }
        if (submission.usesLiterals) {
            pipeline = pipeline.inlineParameters();
        }
        if (submission.requestId == null || submission.operation.getWriteCount() == 0) {
            return session.execute(pipeline);
        }
        List<StatementResult> results = session.execute(
                Sql.joinStatements(List.of(RequestIds.createSetStatement(submission.requestId), pipeline)));
        return results.subList(1, results.size());
    }

    private List<StatementResult> sendExplicitTransaction(Submission submission) throws SQLException {
        if (submission.requestId != null) {
            session.execute(RequestIds.createSetStatement(submission.requestId));
        }
        session.execute(Sql.of("BEGIN"));
        List<StatementResult> results = new ArrayList<>();
        for (Sql statement : submission.operation.getStatements()) {
            results.addAll(session.execute(statement));
        }
        session.execute(Sql.of(submission.operation.kind() == Kind.EXPLICIT_COMMIT ? "COMMIT" : "ROLLBACK"));
        return results;
    }

    /** Leaves a gateway that is unavailable, and ends a failed explicit transaction. */
    void recoverFromError(Operation operation, Reply reply) throws SQLException {
        if (reply.getEnding().equals("57P03")) {
            session.failOver();
        } else if (operation.kind().isExplicit()) {
            client.read(Sql.of("ROLLBACK"));
        }
    }

    /** Returns the outcomes of the first {@code transactionCount} transactions of a request, which fences them. */
    List<Outcome> lookUpRequest(String requestId, int transactionCount) throws SQLException {
        List<Outcome> outcomes = new ArrayList<>();
        for (int index = 0; index < transactionCount; index++) {
            outcomes.add(client.lookUpOutcome(RequestIds.getTransactionId(requestId, index)));
        }
        return outcomes;
    }

    /** Returns the commits of the session {@code sessionId} after {@code timestamp}, in the order of their sequence. */
    List<Outcome> lookUpSession(String sessionId, long timestamp) throws SQLException {
        StatementResult result = client.read(Sql.of(
                "SELECT commit_timestamp, row_count FROM tidemark.session_outcomes(?) WHERE commit_timestamp > ? ORDER BY sequence",
                sessionId,
                timestamp));
        return result.rows().stream()
                .map(row -> new Outcome(
                        true, (Long) Objects.requireNonNull(row.get(0)), (Long) Objects.requireNonNull(row.get(1))))
                .toList();
    }

    /** Returns the id of the current session, which must be connected. */
    String getSessionId() {
        return Objects.requireNonNull(session.getParameterStatus("tidemark.session_id"));
    }

    long getCommitTimestamp() {
        return getTimestamp("tidemark.commit_timestamp");
    }

    private long getTimestamp(String parameterName) {
        String value = session.getParameterStatus(parameterName);
        return value == null || value.isEmpty() ? 0 : Long.parseLong(value);
    }

    @Override
    public void close() {
        session.close();
    }
}
