package dev.tidemark.workload.history;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RequestIds;
import dev.tidemark.workload.client.RetryingClient.IdempotentCall;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Sends operations and outcome look-ups, on one gateway at a time. Confined to one thread at a time. */
final class HistoryConnection implements AutoCloseable {
    static final String ATOMIC_MODE_STATEMENT = "SET tidemark.pipeline_mode = 'atomic'";

    private final Database database;
    private final HistoryOptions options;
    private final List<String> setupStatements;
    private ClientSession session;

    /** Connects on first use. */
    HistoryConnection(Database database, HistoryOptions options, List<String> setupStatements) {
        this.database = database;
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
        callWithRetries(ClientSession::connectToAnyHost);
    }

    /** Makes the next statement start a new session on the next gateway. */
    void moveToNextGateway() {
        session.failOver();
    }

    /** Sends {@code submission} once. Afterward the session is outside a transaction, or closed. */
    Reply sendSubmission(RequestSubmission submission) {
        return new SubmissionSender(session, setupStatements, submission, options.getSocketTimeout()).sendSubmission();
    }

    /**
     * Like {@link #sendSubmission}, but after the socket timeout it continues with a new session and leaves the old one
     * open, so that a gateway that resumes much later still runs the request.
     *
     * @param lateReplies receives the future reply of the old session
     */
    Reply sendWithoutClosing(RequestSubmission submission, Collection<CompletableFuture<Reply>> lateReplies) {
        ClientSession oldSession = session;
        CompletableFuture<Reply> reply = CompletableFuture.supplyAsync(
                new SubmissionSender(oldSession, setupStatements, submission, options.getRetryTimeout())
                        ::sendSubmission,
                Thread::startVirtualThread);
        try {
            return Uninterruptibles.getUninterruptibly(reply, options.getSocketTimeout());
        } catch (TimeoutException e) {
            session = database.openSession(options.getSocketTimeout(), setupStatements);
            lateReplies.add(reply.whenComplete((_, _) -> oldSession.close()));
            SQLException error = new SQLException("no reply within " + options.getSocketTimeout(), "08006", e);
            return new Reply(List.of(), error, List.of(), 0, 0, System.nanoTime(), HoldInterval.NONE);
        } catch (ExecutionException e) {
            throw new IllegalStateException("cannot send " + submission, e);
        }
    }

    /** Returns the outcomes of the first {@code transactionCount} transactions of a request, and fences each. */
    List<OutcomeLookup> lookUpTransactions(String requestId, int transactionCount) throws SQLException {
        List<OutcomeLookup> outcomes = new ArrayList<>();
        for (int index = 0; index < transactionCount; index++) {
            ClientResult result = readWithRetries(Sql.of(
                    "SELECT status, commit_timestamp, row_count FROM tidemark.outcome(?)",
                    RequestIds.getTransactionId(requestId, index)));
            outcomes.add(new OutcomeLookup(getText(result, 0), result.getLong(1), result.getLong(2)));
        }
        return outcomes;
    }

    /** Returns what {@link #lookUpTransactions} would, from one look-up, and any further commits that it reports. */
    List<OutcomeLookup> lookUpPipeline(String requestId, int transactionCount) throws SQLException {
        ClientResult result = readWithRetries(Sql.of(
                "SELECT status, transaction_count, array_to_string(commit_timestamps, ','), array_to_string(row_counts, ',') FROM tidemark.outcome(?)",
                requestId));
        List<OutcomeLookup> outcomes = new ArrayList<>();
        for (int index = 0; index < Math.max(transactionCount, result.getLong(1)); index++) {
            if (index < result.getLong(1)) {
                outcomes.add(new OutcomeLookup(
                        getText(result, 0), getElement(result, 2, index), getElement(result, 3, index)));
            } else {
                outcomes.add(new OutcomeLookup(index == 0 ? getText(result, 0) : OutcomeLookup.NOT_COMMITTED, 0, 0));
            }
        }
        return outcomes;
    }

    /** Returns the commits of the session {@code sessionId} after {@code timestamp}, in the order of their sequence. */
    List<OutcomeLookup> lookUpSession(String sessionId, long timestamp) throws SQLException {
        ClientResult result = readWithRetries(Sql.of(
                "SELECT commit_timestamp, row_count FROM tidemark.session_outcomes(?) WHERE commit_timestamp > ? ORDER BY sequence",
                sessionId,
                timestamp));
        return result.rows().stream()
                .map(row -> new OutcomeLookup(
                        OutcomeLookup.COMMITTED, (Long) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1))))
                .toList();
    }

    private static String getText(ClientResult result, int columnIndex) {
        return String.valueOf(result.rows().getFirst().get(columnIndex));
    }

    private static long getElement(ClientResult result, int columnIndex, int elementIndex) {
        return Long.parseLong(
                Splitter.on(',').splitToList(getText(result, columnIndex)).get(elementIndex));
    }

    private ClientResult readWithRetries(Sql query) throws SQLException {
        return callWithRetries(current -> current.execute(query).getLast());
    }

    /** Unlike a {@link dev.tidemark.workload.client.RetryingClient}, this outlasts the long faults. */
    private <T> T callWithRetries(IdempotentCall<T> call) throws SQLException {
        Backoff backoff = new Backoff(options.getRetryTimeout());
        while (true) {
            try {
                SubmissionSender.setSocketTimeout(session, options.getSocketTimeout());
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
        return SubmissionSender.parseTimestamp(session.getParameterStatus(SubmissionSender.COMMIT_TIMESTAMP));
    }

    @Override
    public void close() {
        session.close();
    }
}
