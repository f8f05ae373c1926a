package dev.tidemark.workload.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the outcome of a request never changes, before and after the outcome retention: it looks the id up, sends
 * the request again, and sends other requests under the id. None of these may write, so they are not recorded, and the
 * replay detects any effect that an error hides. Confined to one thread.
 */
final class RequestAuditor implements AutoCloseable {
    private static final int MAX_POSTPONED_COUNT = 400;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Sql OTHER_BLIND_WRITE = Sql.of("INSERT INTO history_audit VALUES (?, ?)", 1L, 1000L);
    private static final Sql OTHER_DEPENDENT_WRITE = Sql.of("DELETE FROM history_audit WHERE account_id = ?", 0L);

    private final HistoryRun run;
    private final RandomGenerator random;
    private final Map<ConnectionKey, HistoryConnection> connections = new HashMap<>();

    /** Present if the last operation started with a locking query, which runs again and takes its locks in any submission. */
    private LockAttempts.@Nullable Attempt lockAttempt;

    private record ConnectionKey(Database database, boolean atomicMode) {}

    RequestAuditor(HistoryRun run, RandomGenerator random) {
        this.run = run;
        this.random = random;
    }

    /** Checks the requests that are due while {@code running} holds, and then the remaining ones. */
    void auditRequests(BooleanSupplier running) throws SQLException, InterruptedException {
        DelayQueue<ResolvedRequest> queue = run.resolvedRequests();
        while (running.getAsBoolean()) {
            ResolvedRequest request = queue.poll(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            if (request != null) {
                auditRequest(request);
                if (request.reply() == null ? random.nextInt(4) > 0 : queue.size() < MAX_POSTPONED_COUNT) {
                    long retentionMillis = run.options().outcomeRetention().toMillis();
                    queue.add(request.postponeCheck(Duration.ofMillis(random.nextLong(2 * retentionMillis))));
                }
            }
        }
        for (ResolvedRequest request : queue) {
            if (run.violations().getTotalCount() == 0 && queue.remove(request)) {
                auditRequest(request);
            }
        }
    }

    private void auditRequest(ResolvedRequest request) throws SQLException {
        HistoryOptions options = run.options();
        boolean mayResubmit = options.mayResubmit(request.submission().operation());
        boolean hasCommitted = !request.commitTimestamps().isEmpty();
        int choice = random.nextInt(6);
        if (choice < 2 && options.hasFeature(Feature.LATE_RESUBMISSION) && mayResubmit) {
            resubmitRequest(request);
        } else if (choice == 2 && options.hasFeature(Feature.REUSED_ID) && hasCommitted) {
            reuseId("other_statement", run.database(), request, replaceStatement(request));
        } else if (choice == 3 && options.hasFeature(Feature.REUSED_ID) && hasCommitted) {
            reuseId("other_parameter", run.database(), request, replaceParameter(request));
        } else if (choice == 4 && options.hasFeature(Feature.OTHER_USER) && hasCommitted) {
            reuseId(
                    "other_user",
                    run.otherUserDatabase(),
                    request,
                    request.submission().operation());
        } else if (options.hasFeature(Feature.LATE_RESUBMISSION)) {
            lookUpRequest(request);
        }
    }

    /** O1, O2 and O5: a look-up repeats the first answer, or says {@code unknown} of a timed id that has expired. */
    private void lookUpRequest(ResolvedRequest request) throws SQLException {
        RequestSubmission submission = request.submission();
        HistoryConnection connection = connectToGateway(run.database(), request);
        String id = requireNonNull(submission.requestId());
        int writeCount = submission.operation().getWriteCount();
        List<OutcomeLookup> outcomes = run.options().hasFeature(Feature.PIPELINE_LOOK_UP) && random.nextBoolean()
                ? connection.lookUpPipeline(id, writeCount)
                : connection.lookUpTransactions(id, writeCount);
        int knownCount = (int)
                outcomes.stream().takeWhile(outcome -> !outcome.isUnknown()).count();
        run.countEnding(getLabel("look_up", request), outcomes.getFirst().status());
        List<Long> expected = request.commitTimestamps();
        if (!OutcomeLookup.getCommitTimestamps(outcomes.subList(0, knownCount))
                        .equals(expected.subList(0, Math.min(knownCount, expected.size())))
                || (knownCount < outcomes.size() && !isExpiredId(request))) {
            reportViolation("outcome_changed", request, "a look-up returned " + outcomes);
        }
    }

    /** O1, O3 and O4: a resubmission returns the first results, or the error that describes the outcome. */
    private void resubmitRequest(ResolvedRequest request) throws SQLException {
        Operation operation = request.submission().operation();
        Reply reply = sendOperation("resubmission", run.database(), request, operation);
        String ending = reply.getEnding();
        boolean isValid;
        if (reply.error() == null) {
            isValid = request.isComplete()
                    && reply.noticeTimestamps().equals(request.commitTimestamps())
                    && (request.reply() == null
                            || Resubmissions.hasSameResults(
                                    run.options(), operation, request.reply().results(), reply.results()));
        } else if (request.isComplete()) {
            isValid = isInconclusive(request, reply) || Resubmissions.isValidError(operation, reply, Long.MIN_VALUE);
        } else {
            // A fenced transaction can fail by itself before it reaches its fence.
            isValid = isInconclusive(request, reply)
                    || ending.equals(
                            request.commitTimestamps().isEmpty() ? Resubmissions.FENCED : Resubmissions.PIPELINE_FENCED)
                    || reply.hasDataError()
                    || (operation.kind() == Operation.Kind.DDL && ending.startsWith("42"));
        }
        if (!isValid) {
            reportViolation("late_resubmission", request, "a resubmission returned " + reply.describeReply());
        }
    }

    /** O3 and O4: a request that differs from the committed one is refused. */
    private void reuseId(String label, Database database, ResolvedRequest request, Operation other)
            throws SQLException {
        Reply reply = sendOperation(label, database, request, other);
        // TM001 says that the statements are the same, so only a write that is answered before the changed one may get
        // it.
        // An outcome of release 0.5.0 cannot tell that a query is that of another user.
        boolean mayPassForOwner = other.kind().isStepwise()
                && Statements.isQuery(other.getStatements().getFirst())
                && !run.options().hasFeature(Feature.REPEATED_QUERY);
        boolean mayAnswerPrefix = (database.equals(run.database()) || mayPassForOwner)
                && (other.transactions().size() > 1 || other.kind().isStepwise());
        boolean isMisleading = reply.getEnding().equals(Resubmissions.RESULTS_NOT_RETAINED) && !mayAnswerPrefix;
        // Outside a block, a further write may be the rest of a request that a driver has split.
        boolean hasFurtherWrite = !other.kind().isExplicit()
                && other.getStatements().size()
                        > request.submission().operation().getStatements().size();
        boolean isRefused = reply.getEnding().equals(Resubmissions.OTHER_STATEMENTS)
                ? !hasFurtherWrite || !run.options().hasFeature(Feature.ERROR_CAUSE)
                : hasFurtherWrite && reply.getEnding().equals(Resubmissions.PIPELINE_FENCED);
        if (isMisleading || !(isRefused || isInconclusive(request, reply))) {
            reportViolation(
                    "reused_id",
                    request,
                    "%s returned %s for %s".formatted(label, reply.describeReply(), other.getStatements()));
        }
    }

    /** Replaces or adds one write, and keeps the boundaries of the transactions. */
    private Operation replaceStatement(ResolvedRequest request) {
        Operation operation = request.submission().operation();
        int transactionIndex = random.nextInt(request.commitTimestamps().size());
        PlannedTransaction transaction = operation.transactions().get(transactionIndex);
        boolean isBlind = transaction.type() == PlannedTransaction.Type.BLIND;
        Sql other = isBlind ? OTHER_BLIND_WRITE : OTHER_DEPENDENT_WRITE;
        List<Sql> statements = new ArrayList<>(transaction.statements());
        int index = random.nextInt(statements.size());
        if (Statements.isCountedWrite(statements.get(index)) && random.nextBoolean()) {
            statements.set(index, other);
        } else if ((isBlind || request.atomicMode()) && operation.kind() != Operation.Kind.COPY) {
            statements.add(other);
        } else {
            return Operation.of(Operation.Kind.SINGLE_WRITE, transaction.type(), List.of(other));
        }
        return operation.replaceStatements(transactionIndex, statements);
    }

    /** Increments one numeric parameter of a write, or else replaces a statement. */
    private Operation replaceParameter(ResolvedRequest request) {
        Operation operation = request.submission().operation();
        int transactionIndex = random.nextInt(request.commitTimestamps().size());
        List<Sql> statements =
                new ArrayList<>(operation.transactions().get(transactionIndex).statements());
        int index = random.nextInt(statements.size());
        Sql statement = statements.get(index);
        if (Statements.isCountedWrite(statement) && !statement.parameters().isEmpty()) {
            int parameterIndex = random.nextInt(statement.parameters().size());
            if (statement.parameters().get(parameterIndex) instanceof Long value) {
                Sql changed = new Sql(statement.text(), Lists.newArrayList(statement.parameters()));
                changed.parameters().set(parameterIndex, value + 1);
                statements.set(index, changed);
                return operation.replaceStatements(transactionIndex, statements);
            }
        }
        return replaceStatement(request);
    }

    private Reply sendOperation(String label, Database database, ResolvedRequest request, Operation operation)
            throws SQLException {
        HistoryConnection connection = connectToGateway(database, request);
        long sendNanos = System.nanoTime();
        lockAttempt = run.lockAttempts().beginAttempt(operation.getStatements(), sendNanos);
        Reply reply = connection.sendSubmission(request.submission().replaceOperation(operation));
        if (lockAttempt != null) {
            lockAttempt.recordReply(reply);
        }
        run.checkTransientErrors(operation, reply, sendNanos, operation);
        run.countEnding(getLabel(label, request), reply.getEnding());
        return reply;
    }

    private HistoryConnection connectToGateway(Database database, ResolvedRequest request) throws SQLException {
        HistoryConnection connection = connections.computeIfAbsent(
                new ConnectionKey(database, request.atomicMode()),
                key -> new HistoryConnection(
                        database,
                        run.options(),
                        key.atomicMode ? List.of(HistoryConnection.ATOMIC_MODE_STATEMENT) : List.of()));
        if (random.nextInt(20) == 0) {
            connection.moveToNextGateway();
        }
        connection.connectToGateway(false);
        return connection;
    }

    /** Returns whether {@code reply} is a transient error, or one that the age of the request or another's row lock explains. */
    private boolean isInconclusive(ResolvedRequest request, Reply reply) {
        return switch (reply.getEnding()) {
            case "55P03" -> lockAttempt != null && lockAttempt.explainsNowaitError();
            case Resubmissions.ID_TOO_OLD -> isExpiredId(request);
            case Resubmissions.RESULTS_NOT_RETAINED ->
                !request.commitTimestamps().isEmpty()
                        && (run.mayHaveExpired(request.servingTime())
                                || Resubmissions.mayLackResults(
                                        request.submission().operation(), reply)
                                || Resubmissions.mayLackHistory(
                                        request.submission().operation(),
                                        reply,
                                        run.mayHaveElapsed(run.options().historyRetention(), request.servingTime())));
            default -> reply.error() != null && !reply.hasErrorClass(ErrorClass.PERMANENT);
        };
    }

    private boolean isExpiredId(ResolvedRequest request) {
        return requireNonNull(request.submission().requestId()).startsWith(HistorySession.TIMED_ID_PREFIX)
                && run.mayHaveExpired(request.servingTime());
    }

    private String getLabel(String action, ResolvedRequest request) {
        return (getAge(request).compareTo(run.options().outcomeRetention()) > 0 ? "expired_" : "late_") + action;
    }

    private Duration getAge(ResolvedRequest request) {
        return run.stalls().getServingTime().minus(request.servingTime());
    }

    private void reportViolation(String check, ResolvedRequest request, String observation) {
        run.violations()
                .report(
                        check,
                        "%s after %d s of serving time, but the commits were at %s, with the results %s: %s",
                        observation,
                        getAge(request).toSeconds(),
                        request.commitTimestamps(),
                        request.reply() == null ? "unknown" : request.reply().results(),
                        request.submission());
    }

    @Override
    public void close() {
        connections.values().forEach(HistoryConnection::close);
    }
}
