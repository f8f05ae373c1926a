package dev.tidemark.workload.history;

import com.google.common.base.Ascii;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Outcome;
import dev.tidemark.workload.client.RequestIds;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.StatementResult;
import dev.tidemark.workload.history.HistoryConnection.Submission;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.history.Operation.Kind;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sends operations, resolves their outcomes, and records them as events. Confined to one thread. */
final class HistorySession implements AutoCloseable {
    private static final Duration SLOW_OPERATION_THRESHOLD = Duration.ofSeconds(10);
    private static final int OPERATIONS_PER_REBALANCE = 20;
    private static final int MAX_LOGGED_LENGTH = 500;

    private final HistoryRun run;
    private final Violations violations;
    private final Recovery recovery;
    private final RandomGenerator random;
    private final HistoryConnection connection;
    private final HistoryConnection duplicateConnection;
    private final RequestIds requestIds = new RequestIds();

    /** With {@link Recovery#SESSION_LOOK_UP}, the current session's acknowledged commits after {@link #listedTimestamp}. */
    private final List<Long> unlistedTimestamps = new ArrayList<>();

    private long listedTimestamp;
    private String sessionId = "";

    /** How a session finds out what happened to a write. */
    enum Recovery {
        /** Sets request ids, and looks them up. */
        REQUEST_LOOK_UP,
        /** Also sends requests a second time on another gateway, both concurrently and after any kind of reply. */
        RESUBMISSION,
        /** Sets no request ids, and lists the outcomes of its session. */
        SESSION_LOOK_UP
    }

    /** One operation in flight. {@code lowerBound} advances as its transactions are recorded. */
    private final class Request {
        final Operation operation;
        final Submission submission;
        final String id = requestIds.createId();
        final long sendNanos = System.nanoTime();
        final long previousCommitTimestamp = connection.getCommitTimestamp();
        long lowerBound = run.recorder().beginRequest(HistorySession.this);

        Request(Operation operation) {
            this.operation = operation;
            if (operation.kind() == Kind.READ_AS_OF) {
                lowerBound = run.recorder().drawRecentTimestamp(lowerBound, random);
            }
            submission = new Submission(
                    operation, recovery == Recovery.SESSION_LOOK_UP ? null : id, lowerBound, random.nextInt(4) == 0);
        }

        Reply send() {
            Reply reply = connection.sendSubmission(submission);
            Duration latency = Duration.ofNanos(reply.endNanos() - sendNanos);
            run.recordOperation(operation.kind(), reply.getEnding(), latency);
            if (latency.compareTo(SLOW_OPERATION_THRESHOLD) > 0) {
                System.err.printf(
                        "%s slow operation, %s after %d ms: %s%n",
                        Instant.now(),
                        reply.getEnding(),
                        latency.toMillis(),
                        Ascii.truncate(toString(), MAX_LOGGED_LENGTH, "..."));
            }
            return reply;
        }

        Reply sendAgain(HistoryConnection target) {
            Reply reply = target.sendSubmission(submission);
            run.countEnding("resubmission", reply.getEnding());
            if (reply.error() != null && (operation.kind().isExplicit() || reply.hasErrorClass(ErrorClass.RETRYABLE))) {
                target.moveToNextGateway();
            }
            return reply;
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
            return operation.kind() + " " + id + " of session " + sessionId + " " + operation.getStatements();
        }
    }

    HistorySession(HistoryRun run, Recovery recovery, List<String> setupStatements, RandomGenerator random) {
        this.run = run;
        this.violations = run.violations();
        this.recovery = recovery;
        this.random = random;
        connection = new HistoryConnection(run.database(), setupStatements);
        duplicateConnection =
                recovery == Recovery.RESUBMISSION ? new HistoryConnection(run.database(), setupStatements) : connection;
    }

    /**
     * Sends an operation and records what happened to it.
     *
     * @return whether it succeeded
     * @throws SQLException if no host accepts a connection, or an outcome cannot be looked up, within the retry timeout
     */
    boolean sendOperation(Operation operation) throws SQLException {
        connection.connectToGateway(random.nextInt(OPERATIONS_PER_REBALANCE) == 0);
        if (!sessionId.equals(connection.getSessionId())) {
            sessionId = connection.getSessionId();
            unlistedTimestamps.clear();
        }
        Request request = new Request(operation);
        boolean mayResubmit = recovery == Recovery.RESUBMISSION && operation.isResubmittable();
        if (mayResubmit && random.nextInt(5) == 0) {
            CompletableFuture<Reply> duplicate = CompletableFuture.supplyAsync(
                    () -> request.sendAgain(duplicateConnection), Thread::startVirtualThread);
            return recordReplies(request, request.send(), duplicate.join(), false);
        }
        Reply reply = request.send();
        if (mayResubmit && (reply.hasErrorClass(ErrorClass.UNKNOWN_OUTCOME) || random.nextInt(5) == 0)) {
            return recordReplies(request, reply, request.sendAgain(duplicateConnection), true);
        }
        if (reply.error() != null) {
            recordError(request, reply);
        } else if (operation.kind() == Kind.EXPLICIT_REFUSED) {
            violations.report("missing_refusal", "expected SQLSTATE 25001: %s", request);
        } else if (operation.kind() != Kind.EXPLICIT_ROLLBACK) {
            recordResults(request, reply);
        }
        return reply.error() == null;
    }

    /** Records a request that was submitted twice, and returns whether one submission succeeded. */
    private boolean recordReplies(Request request, Reply first, Reply second, boolean isSequential)
            throws SQLException {
        if (random.nextInt(10) == 0) {
            duplicateConnection.moveToNextGateway();
        }
        if (first.error() != null) {
            connection.recoverFromError(request.operation, first);
        }
        boolean isValid;
        if (first.error() == null) {
            recordResults(request, first);
            isValid = Resubmissions.isValidDuplicate(request.operation, first, second, isSequential);
        } else if (second.error() == null) {
            recordResults(request, second);
            isValid = Resubmissions.isValidDuplicate(request.operation, second, first, false);
        } else {
            long lastCommitTimestamp = recordCommittedPrefix(request, true) == request.operation.getWriteCount()
                    ? request.lowerBound
                    : Long.MAX_VALUE;
            isValid = Resubmissions.isValidError(first, lastCommitTimestamp)
                    && Resubmissions.isValidError(second, lastCommitTimestamp);
        }
        if (!isValid) {
            reportReplies(request, first, second);
        }
        return first.error() == null || second.error() == null;
    }

    private void reportReplies(Request request, Reply first, Reply second) {
        violations.report(
                "resubmission", "returned %s, and %s: %s", first.describeReply(), second.describeReply(), request);
    }

    private void recordResults(Request request, Reply reply) throws SQLException {
        Operation operation = request.operation;
        List<Long> timestamps = reply.noticeTimestamps();
        if (timestamps.size() != operation.getWriteCount()
                || reply.results().size() != operation.getStatements().size()
                || (!timestamps.isEmpty() && timestamps.getLast() != reply.commitTimestamp())) {
            violations.report(
                    "commit_report",
                    "expected %d transactions, but got notices %s, tidemark.commit_timestamp %d and %d results: %s",
                    operation.getWriteCount(),
                    timestamps,
                    reply.commitTimestamp(),
                    reply.results().size(),
                    request);
            recordCommittedPrefix(request, true);
            return;
        }
        int start = 0;
        for (int index = 0; index < operation.transactions().size(); index++) {
            List<Sql> statements = operation.transactions().get(index).statements();
            List<StatementResult> ownResults = reply.results().subList(start, start + statements.size());
            start += statements.size();
            if (index < timestamps.size()) {
                request.recordEvent(index, timestamps.get(index), statements, new Response.Commit(ownResults));
                run.stalls().recordCommit();
            } else {
                long timestamp = operation.kind() == Kind.READ_AS_OF ? request.lowerBound : reply.readTimestamp();
                request.recordEvent(index, timestamp, statements, new Response.Read(ownResults));
            }
        }
        if (!timestamps.isEmpty() && random.nextInt(operation.kind() == Kind.SWEEP ? 3 : 50) == 0) {
            checkAcknowledgedOutcomes(request, reply);
        } else if (recovery == Recovery.SESSION_LOOK_UP) {
            unlistedTimestamps.addAll(timestamps);
        }
    }

    /** A look-up and a resubmission must both repeat {@code reply}. */
    private void checkAcknowledgedOutcomes(Request request, Reply reply) throws SQLException {
        List<Outcome> outcomes = lookUpOutcomes(request, false);
        if (!outcomes.stream().map(Outcome::commitTimestamp).toList().equals(reply.noticeTimestamps())
                || (reply.results().size() == 1
                        && outcomes.getFirst().rowCount()
                                != reply.results().getFirst().rowCount())) {
            violations.report(
                    "outcome", "look-up returned %s, expected %s: %s", outcomes, reply.describeReply(), request);
        }
        if (recovery != Recovery.SESSION_LOOK_UP && request.operation.isResubmittable()) {
            Reply repeated = request.sendAgain(connection);
            if (!Resubmissions.isValidDuplicate(request.operation, reply, repeated, true)) {
                reportReplies(request, reply, repeated);
            }
        }
    }

    private void recordError(Request request, Reply reply) throws SQLException {
        Operation operation = request.operation;
        String sqlState = reply.getEnding();
        boolean unknown = reply.hasErrorClass(ErrorClass.UNKNOWN_OUTCOME);
        connection.recoverFromError(operation, reply);
        int writeCount = operation.getWriteCount();
        // A look-up also fences the id, which would hide a late commit, so most definite errors get none.
        boolean lookUp =
                unknown || sqlState.startsWith("XX") || operation.transactions().size() > 1 || random.nextInt(10) == 0;
        int committedCount = lookUp ? recordCommittedPrefix(request, unknown) : 0;
        if (!unknown && committedCount == operation.transactions().size()) {
            violations.report("outcome", "committed despite %s: %s", reply.describeReply(), request);
        } else if (reply.isConstraintViolation() && committedCount < writeCount) {
            boolean timed = reply.commitTimestamp() > Math.max(request.lowerBound, request.previousCommitTimestamp);
            request.recordEvent(
                    committedCount,
                    timed ? reply.commitTimestamp() : request.lowerBound,
                    operation.getRolledBackStatements(committedCount),
                    timed ? new Response.Failure(sqlState) : new Response.UntimedFailure(sqlState, reply.endNanos()));
        } else if (reply.hasErrorClass(ErrorClass.PERMANENT) && !isExpectedError(operation.kind(), sqlState)) {
            violations.report("unexpected_error", "%s: %s", reply.describeReply(), request);
        }
        if (lookUp
                && committedCount < writeCount
                && recovery != Recovery.SESSION_LOOK_UP
                && operation.isResubmittable()) {
            Reply fenced = request.sendAgain(connection);
            if (fenced.error() == null) {
                violations.report("resubmission", "returned %s after a fence: %s", fenced.describeReply(), request);
            }
        }
    }

    private static boolean isExpectedError(Kind kind, String sqlState) {
        return (kind == Kind.EXPLICIT_REFUSED && sqlState.equals("25001"))
                || (kind == Kind.READ_NEW_VIEW && sqlState.equals("42P01"));
    }

    /** Looks up every write transaction, records those that committed, and returns their number. */
    private int recordCommittedPrefix(Request request, boolean isUnknown) throws SQLException {
        List<Outcome> outcomes = lookUpOutcomes(request, isUnknown);
        int writeCount = request.operation.getWriteCount();
        if (outcomes.size() > writeCount) {
            violations.report("outcome", "expected at most %d outcomes, but got %s: %s", writeCount, outcomes, request);
        }
        int committedCount = 0;
        for (int index = 0; index < Math.min(outcomes.size(), writeCount); index++) {
            Outcome outcome = outcomes.get(index);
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

    /** Returns the outcomes of the write transactions in order. A session's list omits those that did not commit. */
    private List<Outcome> lookUpOutcomes(Request request, boolean isUnknown) throws SQLException {
        if (recovery != Recovery.SESSION_LOOK_UP) {
            return connection.lookUpRequest(request.id, request.operation.getWriteCount());
        }
        // Only a look-up from another session is final.
        if (isUnknown || random.nextInt(5) == 0) {
            connection.moveToNextGateway();
        }
        List<Outcome> outcomes = connection.lookUpSession(sessionId, listedTimestamp);
        run.countEnding("session_look_up", isUnknown ? "unknown" : "known");
        List<Long> timestamps = outcomes.stream().map(Outcome::commitTimestamp).toList();
        int earlierCount = Math.min(unlistedTimestamps.size(), outcomes.size());
        if (!timestamps.subList(0, earlierCount).equals(unlistedTimestamps)) {
            violations.report(
                    "outcome", "listed %s, expected %s and then those of %s", timestamps, unlistedTimestamps, request);
        }
        unlistedTimestamps.clear();
        listedTimestamp = timestamps.isEmpty() ? listedTimestamp : timestamps.getLast();
        return outcomes.subList(earlierCount, outcomes.size());
    }

    @Override
    public void close() {
        run.recorder().endSession(this);
        connection.close();
        duplicateConnection.close();
    }
}
