package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Replays events serially in timestamp order and compares each response. Confined to one thread at a time. */
final class HistoryChecker implements AutoCloseable {
    private static final Sql QUEUE_QUERY =
            Sql.of("SELECT id FROM history_accounts WHERE id <= " + LockAttempts.MAX_QUEUE_ID);

    private final ReferenceEngine engine = new ReferenceEngine();
    private final PriorityQueue<HistoryEvent> pendingEvents = new PriorityQueue<>(HistoryEvent.REPLAY_ORDER);
    private final List<HistoryEvent> unexplainedEvents = new ArrayList<>();
    private final Violations violations;
    private final ConflictExplainer conflicts;
    private final LongAdder checkedStatementCount = new LongAdder();

    /** For each account, the latest end of the {@link HoldInterval}s of the commits that locked it, and of those that did so exclusively. */
    private final Map<List<@Nullable Object>, Long> lockEndNanos = new HashMap<>();

    private final Map<List<@Nullable Object>, Long> exclusiveLockEndNanos = new HashMap<>();

    /** For each unexplained aborted transaction, the DDL that each replayed state still needs in order to be its snapshot. */
    private final IdentityHashMap<HistoryEvent, List<Set<String>>> requiredDdl = new IdentityHashMap<>();

    /** For each account that SKIP LOCKED can select, the timestamp of the commit that has added it. */
    private final Map<Long, Long> arrivalTimestamps = new TreeMap<>();

    private long lastCommitTimestamp = Long.MIN_VALUE;

    HistoryChecker(Violations violations) throws SQLException {
        this.violations = violations;
        conflicts = new ConflictExplainer(engine, violations);
    }

    /** Checks an event's real-time order and queues it for replay. Events can be added in any order. */
    void addEvent(HistoryEvent event) {
        if (event.timestamp() < event.lowerBound() + (event.hasCommitted() ? 1 : 0)) {
            violations.report(
                    "real_time_order",
                    "%s was sent after timestamp %d was received",
                    event.describeEvent(),
                    event.lowerBound());
        }
        pendingEvents.add(event.removeInterruptedStatements());
    }

    /** Replays the events below {@code frontier}. The caller guarantees that all of them have been added. */
    void replayUntil(long frontier) throws SQLException {
        while (!pendingEvents.isEmpty() && pendingEvents.element().timestamp() < frontier) {
            replayEvent(pendingEvents.remove());
        }
    }

    /** Replays all remaining events. */
    void finishReplay() throws SQLException {
        replayUntil(Long.MAX_VALUE);
        unexplainedEvents.forEach(this::reportUnexplainedEvent);
        unexplainedEvents.clear();
        conflicts.reportRemainingConflicts();
    }

    /** Any thread may call this. */
    long getCheckedStatementCount() {
        return checkedStatementCount.sum();
    }

    private void replayEvent(HistoryEvent event) throws SQLException {
        if (event.hasCommitted()) {
            if (event.timestamp() == lastCommitTimestamp) {
                violations.report(
                        "duplicate_timestamp",
                        "%s shares its timestamp with another transaction",
                        event.describeEvent());
            }
            lastCommitTimestamp = event.timestamp();
        }
        switch (event.response()) {
            case Response.Commit(List<ClientResult> results, HoldInterval holdInterval) -> {
                compareResults("write_result", event, replayCommit(event), results);
                if (Statements.isLockingQuery(event.statements().getFirst())) {
                    checkLocks(event, results.getFirst(), holdInterval);
                }
            }
            case Response.RecoveredCommit(long rowCount) -> {
                List<ClientResult> expected = replayCommit(event);
                if (event.statements().size() == 1
                        && expected.size() == 1
                        && Statements.isCountedWrite(event.statements().getFirst())
                        && expected.getFirst().rowCount() != rowCount) {
                    violations.report(
                            "write_result",
                            "row count %d, expected %d: %s",
                            rowCount,
                            expected.getFirst().rowCount(),
                            event.describeEvent());
                }
            }
            case Response.Read(List<ClientResult> results) ->
                compareResults(
                        "read_result",
                        event,
                        engine.evaluateTransaction(event.statements(), false).results(),
                        results);
            case Response.Failure _ -> {
                if (!reproducesResponse(event)) {
                    reportUnexplainedEvent(event);
                }
            }
            case Response.Conflict conflict -> conflicts.addConflict(event, conflict);
            case Response.Untimed _ -> {
                if (!reproducesResponse(event)) {
                    unexplainedEvents.add(event);
                }
            }
        }
        checkedStatementCount.add(event.statements().size());
    }

    /** Applies a committed transaction and returns its expected results, or none if it should have failed. */
    private List<ClientResult> replayCommit(HistoryEvent commit) throws SQLException {
        ReferenceEngine.Evaluation evaluation = engine.evaluateTransaction(excludeLaterArrivals(commit), true);
        recordArrivals(commit);
        conflicts.checkCommit(commit);
        for (Iterator<HistoryEvent> iterator = unexplainedEvents.iterator(); iterator.hasNext(); ) {
            HistoryEvent event = iterator.next();
            if (commit.sendNanos() > ((Response.Untimed) event.response()).endNanos()) {
                reportUnexplainedEvent(event);
                iterator.remove();
            } else if (removeRequiredDdl(event, commit)
                    || (Statements.mayAffect(commit.statements(), event.statements()) && reproducesResponse(event))) {
                iterator.remove();
            }
        }
        requiredDdl.keySet().retainAll(unexplainedEvents);
        if (!evaluation.hasFailed()) {
            return evaluation.results();
        }
        violations.report("missing_error", "expected SQLSTATE %s: %s", evaluation.sqlStates(), commit.describeEvent());
        return List.of();
    }

    /** SKIP LOCKED may omit a row whose commit no client had received when {@code commit} was sent, if it fills its LIMIT or nothing is written. */
    private List<Sql> excludeLaterArrivals(HistoryEvent commit) {
        if (!(commit.response() instanceof Response.Commit response)
                || !LockAttempts.skipsRows(commit.statements().getFirst())
                || (!LockAttempts.fillsLimit(response.results().getFirst())
                        && Statements.hasEffectiveWrite(commit.statements(), response.results()))) {
            return commit.statements();
        }
        List<List<@Nullable Object>> returnedRows =
                response.results().getFirst().rows();
        return LockAttempts.excludeRows(
                commit.statements(),
                arrivalTimestamps.entrySet().stream()
                        .filter(arrival -> arrival.getValue() > commit.lowerBound()
                                && !returnedRows.contains(List.<Object>of(arrival.getKey())))
                        .map(Map.Entry::getKey)
                        .toList());
    }

    private void recordArrivals(HistoryEvent commit) throws SQLException {
        List<Long> ids = engine.evaluateTransaction(List.of(QUEUE_QUERY), false).results().getFirst().rows().stream()
                .map(row -> (Long) Objects.requireNonNull(row.getFirst()))
                .toList();
        arrivalTimestamps.keySet().retainAll(ids);
        ids.forEach(id -> arrivalTimestamps.putIfAbsent(id, commit.timestamp()));
    }

    /** Of two transactions that held one row at the same time, at most one may commit, unless both locks were shared. */
    private void checkLocks(HistoryEvent commit, ClientResult lockedRows, HoldInterval holdInterval) {
        boolean isShared = Statements.hasSharedLock(commit.statements().getFirst());
        for (List<@Nullable Object> row : lockedRows.rows()) {
            if ((isShared ? exclusiveLockEndNanos : lockEndNanos).getOrDefault(row, Long.MIN_VALUE)
                    > holdInterval.startNanos()) {
                violations.report(
                        "lock_conflict",
                        "row %s was received before an earlier locker sent its COMMIT: %s",
                        row,
                        commit.describeEvent());
            }
            lockEndNanos.merge(row, holdInterval.endNanos(), Math::max);
            if (!isShared) {
                exclusiveLockEndNanos.merge(row, holdInterval.endNanos(), Math::max);
            }
        }
    }

    /** Returns whether the current state gives the response of a transaction that did not commit. */
    private boolean reproducesResponse(HistoryEvent event) throws SQLException {
        return switch (event.response()) {
            case Response.Failure failure -> reproducesError(event, failure.sqlState());
            case Response.UntimedFailure failure -> reproducesError(event, failure.sqlState());
            case Response.UntimedRead read -> {
                Optional<Set<String>> ddl =
                        SnapshotExplainer.findRequiredDdl(engine, event.statements(), read.results());
                if (ddl.isPresent() && !ddl.get().isEmpty()) {
                    requiredDdl.computeIfAbsent(event, _ -> new ArrayList<>()).add(ddl.get());
                    yield false;
                }
                yield ddl.isPresent();
            }
            default -> throw new IllegalArgumentException("expected no commit or read: " + event.describeEvent());
        };
    }

    private boolean reproducesError(HistoryEvent event, String sqlState) throws SQLException {
        return engine.evaluateTransaction(event.statements(), false).sqlStates().contains(sqlState);
    }

    /** Removes {@code commit} from the {@link #requiredDdl} of {@code event}, and returns whether some state needs no more. */
    private boolean removeRequiredDdl(HistoryEvent event, HistoryEvent commit) {
        List<Set<String>> candidates = requiredDdl.getOrDefault(event, List.of());
        candidates.forEach(ddl -> ddl.remove(commit.statements().getFirst().text()));
        return candidates.stream().anyMatch(Set::isEmpty);
    }

    private void reportUnexplainedEvent(HistoryEvent event) {
        violations.report(
                event.response() instanceof Response.UntimedRead ? "snapshot_result" : "spurious_error",
                "serial replay does not give %s: %s",
                event.response(),
                event.describeEvent());
    }

    private void compareResults(
            String check, HistoryEvent event, List<ClientResult> expected, List<ClientResult> actual) {
        findDifference(expected, actual)
                .ifPresent(difference -> violations.report(check, "%s: %s", difference, event.describeEvent()));
    }

    private static Optional<String> findDifference(List<ClientResult> expected, List<ClientResult> actual) {
        for (int index = 0; index < expected.size(); index++) {
            Optional<String> difference = expected.get(index).describeDifference(actual.get(index));
            if (difference.isPresent()) {
                return Optional.of("statement " + (index + 1) + ": " + difference.get());
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() throws SQLException {
        engine.close();
    }
}
