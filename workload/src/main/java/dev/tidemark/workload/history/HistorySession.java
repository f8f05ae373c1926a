package dev.tidemark.workload.history;

import com.google.common.base.Ascii;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Outcome;
import dev.tidemark.workload.client.RequestIds;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Session;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.StatementResult;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.history.Operation.Kind;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sends operations once each, resolves their outcomes, and records them as events. Confined to one thread. */
final class HistorySession implements AutoCloseable {
    private static final Duration SLOW_OPERATION_THRESHOLD = Duration.ofSeconds(10);
    private static final int OPERATIONS_PER_REBALANCE = 20;
    private static final int MAX_LOGGED_LENGTH = 500;
    private static final String COMMIT_NOTICE_PREFIX = "committed at timestamp ";
    private static final String COMMIT_TIMESTAMP = "tidemark.commit_timestamp";
    private static final String READ_TIMESTAMP = "tidemark.read_timestamp";

    private final HistoryRun run;
    private final Violations violations;
    private final RandomGenerator random;
    private final Session session;
    private final RetryingClient client;
    private final RequestIds requestIds = new RequestIds();

    /** One operation in flight. {@code lowerBound} advances as its transactions are recorded. */
    private final class Request {
        final Operation operation;
        final String id = requestIds.createId();
        final long sendNanos = System.nanoTime();
        final long previousCommitTimestamp = getTimestamp(COMMIT_TIMESTAMP);
        long lowerBound = run.recorder().beginRequest(HistorySession.this);

        Request(Operation operation) {
            this.operation = operation;
        }

        void recordEnding(String ending) {
            Duration latency = Duration.ofNanos(System.nanoTime() - sendNanos);
            run.recordOperation(operation.kind(), ending, latency);
            if (latency.compareTo(SLOW_OPERATION_THRESHOLD) > 0) {
                System.err.printf(
                        "%s slow operation, %s after %d ms: %s%n",
                        Instant.now(),
                        ending,
                        latency.toMillis(),
                        Ascii.truncate(toString(), MAX_LOGGED_LENGTH, "..."));
            }
        }

        void recordEvent(int index, long timestamp, List<Sql> statements, Response response) {
            run.recorder()
                    .recordEvent(new HistoryEvent(
                            RequestIds.getTransactionId(id, index),
                            sendNanos,
                            lowerBound,
                            timestamp,
                            statements,
                            response));
            lowerBound = Math.max(lowerBound, timestamp);
        }

        @Override
        public String toString() {
            return operation.kind() + " " + id + " " + operation.getStatements();
        }
    }

    HistorySession(HistoryRun run, Duration socketTimeout, List<String> setupStatements, RandomGenerator random) {
        this.run = run;
        this.violations = run.violations();
        this.random = random;
        session = run.database()
                .openSession(
                        socketTimeout,
                        Stream.concat(Stream.of("SET tidemark.report_commits = on"), setupStatements.stream())
                                .toList());
        client = new RetryingClient(session, Dialect.TIDEMARK, run.database().getCounters());
    }

    /**
     * Sends an operation and records what happened to it.
     *
     * @return whether it succeeded
     * @throws SQLException if no host accepts a connection, or an outcome cannot be looked up, within the retry timeout
     */
    boolean sendOperation(Operation operation) throws SQLException {
        if (random.nextInt(OPERATIONS_PER_REBALANCE) == 0) {
            session.returnToInitialHost();
        }
        client.callWithRetries(Session::connectToAnyHost);
        Request request = new Request(operation);
        List<StatementResult> results;
        try {
            results = operation.kind().isExplicit() ? sendExplicitTransaction(request) : sendPipeline(request);
        } catch (SQLException e) {
            request.recordEnding(String.valueOf(e.getSQLState()));
            recordError(request, e);
            return false;
        }
        request.recordEnding("ok");
        if (operation.kind() == Kind.EXPLICIT_REFUSED) {
            violations.report("missing_refusal", "expected SQLSTATE 25001: %s", request);
        } else if (operation.kind() != Kind.EXPLICIT_ROLLBACK) {
            recordResults(request, results);
        }
        return true;
    }

    private List<StatementResult> sendPipeline(Request request) throws SQLException {
        Sql pipeline = Sql.joinStatements(request.operation.getStatements());
        if (request.operation.kind() == Kind.READ_AS_OF) {
            request.lowerBound = run.recorder().drawRecentTimestamp(request.lowerBound, random);
            pipeline = new Sql(pipeline.text() + " AS OF " + request.lowerBound, pipeline.parameters());
        }
        if (random.nextInt(4) == 0) {
            pipeline = pipeline.inlineParameters();
        }
        if (request.operation.getWriteCount() == 0) {
            return session.execute(pipeline);
        }
        List<StatementResult> results =
                session.execute(Sql.joinStatements(List.of(RequestIds.createSetStatement(request.id), pipeline)));
        return results.subList(1, results.size());
    }

    private List<StatementResult> sendExplicitTransaction(Request request) throws SQLException {
        session.execute(RequestIds.createSetStatement(request.id));
        session.execute(Sql.of("BEGIN"));
        List<StatementResult> results = new ArrayList<>();
        for (Sql statement : request.operation.getStatements()) {
            results.addAll(session.execute(statement));
        }
        session.execute(Sql.of(request.operation.kind() == Kind.EXPLICIT_COMMIT ? "COMMIT" : "ROLLBACK"));
        return results;
    }

    private void recordResults(Request request, List<StatementResult> results) throws SQLException {
        Operation operation = request.operation;
        List<Long> timestamps = session.getNotices().stream()
                .filter(notice -> notice.startsWith(COMMIT_NOTICE_PREFIX))
                .map(notice -> Long.valueOf(notice.substring(COMMIT_NOTICE_PREFIX.length())))
                .toList();
        if (timestamps.size() != operation.getWriteCount()
                || results.size() != operation.getStatements().size()
                || (!timestamps.isEmpty() && timestamps.getLast() != getTimestamp(COMMIT_TIMESTAMP))) {
            violations.report(
                    "commit_report",
                    "expected %d transactions, but got notices %s, %s %d and %d results: %s",
                    operation.getWriteCount(),
                    timestamps,
                    COMMIT_TIMESTAMP,
                    getTimestamp(COMMIT_TIMESTAMP),
                    results.size(),
                    request);
            recordCommittedPrefix(request);
            return;
        }
        int start = 0;
        for (int index = 0; index < operation.transactions().size(); index++) {
            List<Sql> statements = operation.transactions().get(index).statements();
            List<StatementResult> ownResults = results.subList(start, start + statements.size());
            start += statements.size();
            if (index < timestamps.size()) {
                request.recordEvent(index, timestamps.get(index), statements, new Response.Commit(ownResults));
                run.stalls().recordCommit();
            } else {
                long timestamp =
                        operation.kind() == Kind.READ_AS_OF ? request.lowerBound : getTimestamp(READ_TIMESTAMP);
                request.recordEvent(index, timestamp, statements, new Response.Read(ownResults));
            }
        }
        if (operation.kind() == Kind.SINGLE_WRITE && random.nextInt(50) == 0) {
            Outcome expected =
                    new Outcome(true, timestamps.getFirst(), results.getFirst().rowCount());
            Outcome actual = client.lookUpOutcome(request.id);
            if (!actual.equals(expected)) {
                violations.report("outcome", "look-up returned %s, expected %s: %s", actual, expected, request);
            }
            resubmitRequest(request, expected);
        }
    }

    private void recordError(Request request, SQLException error) throws SQLException {
        long endNanos = System.nanoTime();
        long errorTimestamp = getTimestamp(COMMIT_TIMESTAMP);
        Operation operation = request.operation;
        ErrorClass errorClass = ErrorClass.classifyError(error);
        String sqlState = String.valueOf(error.getSQLState());
        boolean unknown = errorClass == ErrorClass.UNKNOWN_OUTCOME;
        if (sqlState.equals("57P03")) {
            session.failOver();
        } else if (operation.kind().isExplicit()) {
            client.read(Sql.of("ROLLBACK"));
        }
        int writeCount = operation.getWriteCount();
        // A look-up also fences the id, which would hide a late commit, so most definite errors get none.
        boolean lookUp =
                unknown || sqlState.startsWith("XX") || operation.transactions().size() > 1 || random.nextInt(10) == 0;
        int committedCount = lookUp ? recordCommittedPrefix(request) : 0;
        if (!unknown && committedCount == operation.transactions().size()) {
            violations.report("outcome", "committed despite %s: %s", ErrorClass.describeError(error), request);
        } else if (sqlState.startsWith("23") && committedCount < writeCount) {
            boolean timed = errorTimestamp > Math.max(request.lowerBound, request.previousCommitTimestamp);
            request.recordEvent(
                    committedCount,
                    timed ? errorTimestamp : request.lowerBound,
                    operation.getRolledBackStatements(committedCount),
                    timed ? new Response.Failure(sqlState) : new Response.UntimedFailure(sqlState, endNanos));
        } else if (errorClass == ErrorClass.PERMANENT && !isExpectedError(operation.kind(), sqlState)) {
            violations.report("unexpected_error", "%s: %s", ErrorClass.describeError(error), request);
        }
        if (lookUp && committedCount == 0 && operation.kind() == Kind.SINGLE_WRITE) {
            resubmitRequest(request, new Outcome(false, 0, 0));
        }
    }

    private static boolean isExpectedError(Kind kind, String sqlState) {
        return (kind == Kind.EXPLICIT_REFUSED && sqlState.equals("25001"))
                || (kind == Kind.READ_NEW_VIEW && sqlState.equals("42P01"));
    }

    /** Looks up every write transaction, records those that committed, and returns their number. */
    private int recordCommittedPrefix(Request request) throws SQLException {
        int committedCount = 0;
        for (int index = 0; index < request.operation.getWriteCount(); index++) {
            Outcome outcome = client.lookUpOutcome(RequestIds.getTransactionId(request.id, index));
            if (outcome.committed()) {
                if (committedCount++ != index) {
                    violations.report(
                            "partial_pipeline",
                            "transaction %d committed but an earlier one did not: %s",
                            index + 1,
                            request);
                }
                request.recordEvent(
                        index,
                        outcome.commitTimestamp(),
                        request.operation.transactions().get(index).statements(),
                        new Response.RecoveredCommit(outcome.rowCount()));
            }
        }
        if (committedCount > 0 && request.operation.commitsWithNext(committedCount - 1)) {
            violations.report(
                    "partial_pipeline",
                    "blind transaction %d committed without the write that ends it: %s",
                    committedCount,
                    request);
        }
        return committedCount;
    }

    /** Sends a single write again under its id. It must repeat a committed outcome, and fail after a fence. */
    private void resubmitRequest(Request request, Outcome first) {
        try {
            long rowCount = sendPipeline(request).getFirst().rowCount();
            if (!first.committed() || rowCount != first.rowCount()) {
                violations.report("resubmission", "returned row count %d after %s: %s", rowCount, first, request);
            }
        } catch (SQLException e) {
            if (first.committed() && ErrorClass.classifyError(e) == ErrorClass.PERMANENT) {
                violations.report(
                        "resubmission", "returned %s after %s: %s", ErrorClass.describeError(e), first, request);
            }
        }
    }

    private long getTimestamp(String parameterName) {
        String value = session.getParameterStatus(parameterName);
        return value == null || value.isEmpty() ? 0 : Long.parseLong(value);
    }

    @Override
    public void close() {
        run.recorder().endSession(this);
        session.close();
    }
}
