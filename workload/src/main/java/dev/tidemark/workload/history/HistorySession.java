package dev.tidemark.workload.history;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RequestIds;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.history.Operation.Kind;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends operations, resolves their outcomes, and records them as events. Confined to one thread. */
final class HistorySession implements AutoCloseable {
    static final String TIMED_ID_PREFIX = "timed:";
    private static final Duration SLOW_OPERATION_THRESHOLD = Duration.ofSeconds(10);
    private static final Duration MAX_REUSED_ID_AGE = Duration.ofSeconds(1);
    private static final int OPERATIONS_PER_REBALANCE = 20;
    private static final int OPERATIONS_PER_AUDIT = 15;
    private static final int MAX_LOGGED_LENGTH = 500;
    private static final Duration REPETITION_DELAY = Duration.ofMillis(50);

    /** One fault can delay an attempt and its look-up for as long as it lasts. */
    private static final int MIN_STARVED_ATTEMPT_COUNT = 3;

    private final HistoryRun run;
    private final HistoryOptions options;
    private final Violations violations;
    private final Recovery recovery;
    private final boolean atomicMode;
    private final RandomGenerator random;
    private final HistoryConnection connection;
    private final HistoryConnection duplicateConnection;
    private SessionCommits sessionCommits;

    /** The id of the previous request, if that failed or rolled back and so did not consume it. */
    private @Nullable String unconsumedId;

    /** How the first submission of the last request ended, and whether that was a result or a permanent error. */
    private String lastEnding = "";

    private boolean isAnswered;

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
        final RequestSubmission submission;
        final LockAttempts.@Nullable Attempt lockAttempt;
        final String id = takeId();
        final long sendNanos = System.nanoTime();
        final Duration servingTime = run.stalls().getServingTime();
        final long previousCommitTimestamp = connection.getCommitTimestamp();
        final List<Long> commitTimestamps = new ArrayList<>();
        final Collection<CompletableFuture<Reply>> lateReplies = new ConcurrentLinkedQueue<>();
        final boolean outlivesTimeout = options.hasLongFaults() && random.nextInt(4) > 0;
        long lowerBound = run.recorder().beginRequest(HistorySession.this);

        Request(Operation operation) {
            this.operation = operation;
            lockAttempt = run.lockAttempts().beginAttempt(operation.getStatements(), sendNanos);
            if (operation.kind() == Kind.READ_AS_OF) {
                lowerBound = run.recorder().drawRecentTimestamp(lowerBound, random);
            }
            // A flushed pipeline has a session of its own.
            boolean hasId = recovery != Recovery.SESSION_LOOK_UP || operation.kind() == Kind.FLUSHED_PIPELINE;
            submission = new RequestSubmission(
                    operation,
                    hasId ? id : null,
                    options.hasFeature(Feature.TIMED_ID) && random.nextInt(4) > 0,
                    lowerBound,
                    random.nextInt(4) == 0,
                    drawCommitDelay());
        }

        boolean hasId() {
            return submission.requestId() != null;
        }

        boolean isComplete() {
            return commitTimestamps.size() == operation.getWriteCount();
        }

        /** Which submission evaluated the queries of a transaction is unknown, so those with queries are sent once. */
        boolean isResubmittable() {
            return hasId()
                    && options.mayResubmit(operation)
                    && !(operation.kind().isStepwise()
                            && operation.getStatements().stream().anyMatch(Statements::isQuery));
        }

        Reply send() {
            Reply reply = sendOn(connection);
            if (lockAttempt != null) {
                lockAttempt.recordReply(reply);
                lockAttempt
                        .countUnavailableRows()
                        .ifPresent(count -> run.countEnding("excused_locked_rows", String.valueOf(count)));
            }
            lastEnding = reply.getEnding();
            isAnswered = reply.error() == null || reply.hasErrorClass(ErrorClass.PERMANENT);
            if (operation.kind() == Kind.INTERRUPTED_COMMIT && reply.error() == null) {
                reply.results().forEach(result -> run.countEnding("batch_statement", Statements.getEnding(result)));
            }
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
            Reply reply = sendOn(target);
            run.countEnding("resubmission", reply.getEnding());
            return reply;
        }

        private Reply sendOn(HistoryConnection target) {
            // The commit of an interrupted transaction cannot be replayed without its results.
            Reply reply = outlivesTimeout && operation.kind() != Kind.INTERRUPTED_COMMIT
                    ? target.sendWithoutClosing(submission, lateReplies)
                    : target.sendSubmission(submission);
            run.checkTransientErrors(operation, reply, sendNanos, this);
            return reply;
        }

        /** A submission that is still running when its request is resolved must commit nothing more. */
        void checkLateReplies() {
            lateReplies.forEach(future -> future.thenAccept(reply -> {
                run.countEnding("late_reply", reply.getEnding());
                if (!commitTimestamps.containsAll(reply.noticeTimestamps())) {
                    violations.report(
                            "late_commit",
                            "returned %s, but the commits were at %s: %s",
                            reply.describeReply(),
                            commitTimestamps,
                            submission);
                }
            }));
        }

        void recordEvent(int index, long timestamp, List<Sql> statements, Response response) {
            HistoryEvent event = new HistoryEvent(
                    RequestIds.getTransactionId(id, index),
                    sendNanos,
                    lowerBound,
                    timestamp,
                    lockAttempt == null ? statements : lockAttempt.excludeSkippedRows(statements),
                    response);
            run.recorder().recordEvent(event);
            lowerBound = Math.max(lowerBound, timestamp);
            if (event.hasCommitted()) {
                commitTimestamps.add(timestamp);
            }
        }

        /** Passes the request to the auditors. Each of its transactions must have committed or been fenced. */
        void scheduleAudit(@Nullable Reply reply) {
            if (hasId()
                    && options.hasAudits()
                    && operation.kind().commitsOnSuccess()
                    && operation.kind() != Kind.INTERRUPTED_COMMIT) {
                run.resolvedRequests()
                        .add(new ResolvedRequest(submission, atomicMode, commitTimestamps, reply, servingTime, 0)
                                .postponeCheck(Duration.ofMillis(random.nextInt(2000))));
            }
        }

        @Override
        public String toString() {
            return "%s %s of session %s %s"
                    .formatted(operation.kind(), id, sessionCommits.getSessionId(), operation.getStatements());
        }
    }

    HistorySession(HistoryRun run, Recovery recovery, List<String> setupStatements, RandomGenerator random) {
        this.run = run;
        this.options = run.options();
        this.violations = run.violations();
        this.recovery = recovery;
        this.atomicMode = setupStatements.contains(HistoryConnection.ATOMIC_MODE_STATEMENT);
        this.random = random;
        sessionCommits = new SessionCommits(run, "");
        connection = new HistoryConnection(run.database(), options, setupStatements);
        duplicateConnection = recovery == Recovery.RESUBMISSION
                ? new HistoryConnection(run.database(), options, setupStatements)
                : connection;
    }

    private String takeId() {
        String id = unconsumedId;
        unconsumedId = null;
        if (id != null) {
            return id;
        }
        boolean isTimed = options.hasFeature(Feature.TIMED_ID) && random.nextInt(3) > 0;
        return (isTimed ? TIMED_ID_PREFIX + System.currentTimeMillis() + ":" : "") + UUID.randomUUID();
    }

    /** A few transactions stay open for seconds, so that their commit has much to catch up on. */
    private Duration drawCommitDelay() {
        return Duration.ofMillis(random.nextInt(4) == 0 ? 0 : random.nextInt(1, random.nextInt(50) == 0 ? 3000 : 20));
    }

    /**
     * Sends an operation and records what happened to it.
     *
     * @return whether it was acknowledged, or all of its writes were found to have committed
     * @throws SQLException if no host accepts a connection, or an outcome cannot be looked up, within the retry timeout
     */
    boolean sendOperation(Operation operation) throws SQLException {
        connection.connectToGateway(random.nextInt(OPERATIONS_PER_REBALANCE) == 0);
        if (!sessionCommits.getSessionId().equals(connection.getSessionId())) {
            sessionCommits = new SessionCommits(run, connection.getSessionId());
        }
        Request request = new Request(operation);
        boolean hasSucceeded = resolveRequest(request);
        request.checkLateReplies();
        return hasSucceeded;
    }

    /**
     * Like {@link #sendOperation}, but repeats an operation whose conflicts the server must resolve, as a new request, until it
     * is answered, it starves, or {@code running} is false.
     */
    boolean sendUntilAnswered(Operation operation, BooleanSupplier running) throws SQLException {
        Duration startServingTime = run.stalls().getServingTime();
        Multiset<String> endings = TreeMultiset.create();
        while (!sendOperation(operation)) {
            // Full disks are no conflict. The recovery from that fault checks that the refusals end.
            if (isAnswered || operation.kind().isStepwise() || lastEnding.equals(HistoryRun.DISK_FULL)) {
                return false;
            }
            endings.add(lastEnding);
            Duration waitTime = run.stalls().getServingTime().minus(startServingTime);
            if (waitTime.compareTo(run.starvationTimeout()) > 0 && endings.size() >= MIN_STARVED_ATTEMPT_COUNT) {
                violations.report(
                        "starvation",
                        "only %s during %d s in which other sessions committed: %s",
                        endings,
                        waitTime.toSeconds(),
                        operation);
                return false;
            }
            if (!running.getAsBoolean()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(REPETITION_DELAY);
        }
        return true;
    }

    private boolean resolveRequest(Request request) throws SQLException {
        Operation operation = request.operation;
        boolean mayResubmit = recovery == Recovery.RESUBMISSION && request.isResubmittable();
        if (mayResubmit && random.nextInt(5) == 0) {
            CompletableFuture<Reply> duplicate = CompletableFuture.supplyAsync(
                    () -> request.sendAgain(duplicateConnection), Thread::startVirtualThread);
            recordReplies(request, request.send(), duplicate.join(), false);
            return request.isComplete();
        }
        Reply reply = request.send();
        if (mayResubmit && (reply.hasErrorClass(ErrorClass.UNKNOWN_OUTCOME) || random.nextInt(5) == 0)) {
            recordReplies(request, reply, request.sendAgain(duplicateConnection), true);
        } else if (reply.error() != null) {
            recordError(request, reply);
        } else if (operation.kind() == Kind.EXPLICIT_REFUSED) {
            violations.report("missing_refusal", "expected SQLSTATE 25001: %s", request);
        } else if (operation.kind().commitsOnSuccess()) {
            recordResults(request, reply);
        } else {
            recordAbort(request, reply);
            releaseId(request);
        }
        return reply.error() == null || (operation.getWriteCount() > 0 && request.isComplete());
    }

    /** Records a request that was submitted twice. */
    private void recordReplies(Request request, Reply first, Reply second, boolean isSequential) throws SQLException {
        if (random.nextInt(10) == 0) {
            duplicateConnection.moveToNextGateway();
        }
        Operation operation = request.operation;
        boolean isValid;
        if (first.error() == null) {
            recordResults(request, first);
            isValid = Resubmissions.isValidDuplicate(options, operation, first, second, isSequential);
        } else if (second.error() == null) {
            recordResults(request, second);
            isValid = Resubmissions.isValidDuplicate(options, operation, second, first, false);
        } else {
            recordCommittedPrefix(request, true, null);
            long lastCommitTimestamp = request.isComplete() ? request.lowerBound : Long.MAX_VALUE;
            isValid = Resubmissions.isValidError(operation, first, lastCommitTimestamp)
                    && Resubmissions.isValidError(operation, second, lastCommitTimestamp);
        }
        if (!isValid) {
            reportReplies(request, first, second);
        }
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
            recordCommittedPrefix(request, true, null);
            return;
        }
        int start = 0;
        for (int index = 0; index < operation.transactions().size(); index++) {
            List<Sql> statements = operation.transactions().get(index).statements();
            List<ClientResult> ownResults = reply.results().subList(start, start + statements.size());
            start += statements.size();
            if (index < timestamps.size()) {
                request.recordEvent(
                        index,
                        timestamps.get(index),
                        statements,
                        new Response.Commit(ownResults, reply.holdInterval()));
                run.stalls().recordCommit();
            } else {
                long timestamp = operation.kind() == Kind.READ_AS_OF ? request.lowerBound : reply.readTimestamp();
                request.recordEvent(index, timestamp, statements, new Response.Read(ownResults));
            }
        }
        if (timestamps.isEmpty()) {
            return;
        }
        if (random.nextInt(operation.kind().isRare() ? 3 : 50) == 0) {
            checkAcknowledgedOutcomes(request, reply);
        } else if (!request.hasId()) {
            sessionCommits.addCommits(timestamps, request.servingTime);
        }
        if (operation.kind().isRare() || random.nextInt(OPERATIONS_PER_AUDIT) == 0) {
            request.scheduleAudit(reply);
        }
    }

    /** A look-up and a resubmission must both repeat {@code reply}. */
    private void checkAcknowledgedOutcomes(Request request, Reply reply) throws SQLException {
        List<OutcomeLookup> outcomes = lookUpOutcomes(request, false);
        if (!outcomes.stream().map(OutcomeLookup::commitTimestamp).toList().equals(reply.noticeTimestamps())
                || (reply.results().size() == 1
                        && Statements.isCountedWrite(
                                request.operation.getStatements().getFirst())
                        && outcomes.getFirst().rowCount()
                                != reply.results().getFirst().rowCount())) {
            violations.report(
                    "outcome", "look-up returned %s, expected %s: %s", outcomes, reply.describeReply(), request);
        }
        if (request.isResubmittable()) {
            Reply repeated = request.sendAgain(connection);
            if (!Resubmissions.isValidDuplicate(options, request.operation, reply, repeated, true)) {
                reportReplies(request, reply, repeated);
            }
        }
    }

    private void recordError(Request request, Reply reply) throws SQLException {
        Operation operation = request.operation;
        String sqlState = reply.getEnding();
        boolean unknown = reply.hasErrorClass(ErrorClass.UNKNOWN_OUTCOME);
        int writeCount = operation.getWriteCount();
        // A look-up also fences the id, which would hide a late commit, so most definite errors get none.
        boolean lookUp =
                unknown || sqlState.startsWith("XX") || operation.transactions().size() > 1 || random.nextInt(10) == 0;
        if (lookUp && writeCount > 0) {
            recordCommittedPrefix(request, unknown, reply);
        } else {
            releaseId(request);
        }
        int committedCount = request.commitTimestamps.size();
        if (committedCount == 0) {
            recordAbort(request, reply);
            recordConflict(request, reply);
        }
        boolean hasCommitWithoutId = !request.hasId() && committedCount > 0;
        if (!unknown && committedCount == operation.transactions().size()) {
            violations.report("outcome", "committed despite %s: %s", reply.describeReply(), request);
        } else if (reply.hasDataError()) {
            boolean timed = reply.commitTimestamp() > Math.max(request.lowerBound, request.previousCommitTimestamp);
            request.recordEvent(
                    committedCount,
                    timed ? reply.commitTimestamp() : request.lowerBound,
                    operation.getRolledBackStatements(committedCount),
                    timed ? new Response.Failure(sqlState) : new Response.UntimedFailure(sqlState, reply.endNanos()));
        } else if (hasCommitWithoutId
                && reply.hasErrorClass(ErrorClass.RETRYABLE)
                && options.hasFeature(Feature.ERROR_CAUSE)) {
            violations.report("partial_pipeline", "%s asks to repeat a commit: %s", reply.describeReply(), request);
        } else if (reply.hasErrorClass(ErrorClass.PERMANENT)
                && !(hasCommitWithoutId && Resubmissions.isValidPartialCommit(operation, reply, committedCount))
                && !(operation.kind() == Kind.EXPLICIT_REFUSED && sqlState.equals("25001"))
                && !(sqlState.equals("55P03")
                        && request.lockAttempt != null
                        && request.lockAttempt.explainsNowaitError())) {
            violations.report("unexpected_error", "%s: %s", reply.describeReply(), request);
        } else if (writeCount == 0
                && sqlState.equals("40001")
                && reply.results().size() == operation.getStatements().size()) {
            violations.report("read_only_abort", "%s: %s", reply.describeReply(), request);
        }
        if (lookUp && !request.isComplete() && request.isResubmittable()) {
            Reply fenced = request.sendAgain(connection);
            if (fenced.error() == null) {
                violations.report("resubmission", "returned %s after a fence: %s", fenced.describeReply(), request);
            }
        }
    }

    /** Records the results that an interactive transaction received before it rolled back. */
    private void recordAbort(Request request, Reply reply) {
        if (request.operation.kind().isInteractive() && !reply.results().isEmpty()) {
            request.recordEvent(
                    0,
                    request.lowerBound,
                    request.operation.getStatements().subList(0, reply.results().size()),
                    new Response.UntimedRead(reply.results(), reply.endNanos()));
        }
    }

    /** Records a 40001 that blames a result of a stepwise transaction, which the replay must explain. */
    private void recordConflict(Request request, Reply reply) {
        if (options.hasFeature(Feature.ERROR_CAUSE)
                && request.operation.kind().isStepwise()
                && Conflicts.blamesResult(reply)) {
            List<Sql> statements = request.operation.getStatements();
            request.recordEvent(
                    0,
                    request.lowerBound,
                    statements.subList(
                            0, Math.min(statements.size(), reply.results().size() + 1)),
                    new Response.Conflict(reply.results(), reply.endNanos()));
        }
    }

    /** Lets the next request use the id of one that wrote nothing and was not fenced. */
    private void releaseId(Request request) {
        if (options.hasFeature(Feature.REUSED_ID)
                && System.nanoTime() - request.sendNanos < MAX_REUSED_ID_AGE.toNanos()
                && random.nextBoolean()) {
            unconsumedId = request.id;
        }
    }

    /**
     * Looks up every write transaction, and records those that committed.
     *
     * @param onlyReply the reply, if there was only one submission
     */
    private void recordCommittedPrefix(Request request, boolean isUnknown, @Nullable Reply onlyReply)
            throws SQLException {
        Operation operation = request.operation;
        List<OutcomeLookup> outcomes = lookUpOutcomes(request, isUnknown);
        int writeCount = operation.getWriteCount();
        if (outcomes.size() > writeCount) {
            violations.report("outcome", "expected at most %d outcomes, but got %s: %s", writeCount, outcomes, request);
        }
        for (int index = 0; index < Math.min(outcomes.size(), writeCount); index++) {
            OutcomeLookup outcome = outcomes.get(index);
            List<Sql> statements = operation.transactions().get(index).statements();
            if (outcome.isUnknown()) {
                violations.report(
                        "outcome_expired",
                        "the look-up returned unknown after %d s of serving time, so the history is incomplete: %s",
                        run.stalls().getServingTime().minus(request.servingTime).toSeconds(),
                        request);
            } else if (outcome.isCommitted()) {
                if (request.commitTimestamps.size() != index) {
                    violations.report(
                            "partial_pipeline",
                            "transaction %d committed but an earlier one did not: %s",
                            index + 1,
                            request);
                }
                request.recordEvent(
                        index,
                        outcome.commitTimestamp(),
                        statements,
                        onlyReply != null && onlyReply.results().size() == statements.size()
                                ? new Response.Commit(onlyReply.results(), onlyReply.holdInterval())
                                : new Response.RecoveredCommit(outcome.rowCount()));
            }
        }
        int committedCount = request.commitTimestamps.size();
        if (committedCount > 0 && operation.commitsWithNext(committedCount - 1)) {
            violations.report(
                    "partial_pipeline",
                    "blind transaction %d committed without the write that ends it: %s",
                    committedCount,
                    request);
        }
        if (isUnknown || random.nextInt(OPERATIONS_PER_AUDIT) == 0) {
            request.scheduleAudit(null);
        }
    }

    /** Returns the outcomes of the write transactions in order. A session's list omits those that did not commit. */
    private List<OutcomeLookup> lookUpOutcomes(Request request, boolean isUnknown) throws SQLException {
        int writeCount = request.operation.getWriteCount();
        if (request.hasId()) {
            return options.hasFeature(Feature.PIPELINE_LOOK_UP) && random.nextInt(4) > 0
                    ? connection.lookUpPipeline(request.id, writeCount)
                    : connection.lookUpTransactions(request.id, writeCount);
        }
        // Only a look-up from another session is final.
        if (isUnknown || random.nextInt(5) == 0) {
            connection.moveToNextGateway();
        }
        run.countEnding("session_look_up", isUnknown ? "unknown" : "known");
        return sessionCommits.lookUpLaterCommits(connection);
    }

    @Override
    public void close() {
        run.recorder().endSession(this);
        connection.close();
        duplicateConnection.close();
    }
}
