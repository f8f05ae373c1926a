package dev.tidemark.workload.history;

import dev.tidemark.workload.client.StatementResult;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.LongAdder;

/** Replays events serially in timestamp order and compares each response. Confined to one thread at a time. */
final class HistoryChecker implements AutoCloseable {
    private final ReferenceEngine engine = new ReferenceEngine();
    private final PriorityQueue<HistoryEvent> pendingEvents = new PriorityQueue<>(HistoryEvent.REPLAY_ORDER);
    private final List<HistoryEvent> unexplainedFailures = new ArrayList<>();
    private final Violations violations;
    private final LongAdder checkedStatementCount = new LongAdder();
    private long lastCommitTimestamp = Long.MIN_VALUE;

    HistoryChecker(Violations violations) throws SQLException {
        this.violations = violations;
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
        pendingEvents.add(event);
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
        unexplainedFailures.forEach(this::reportUnexplainedFailure);
        unexplainedFailures.clear();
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
            case Response.Commit(List<StatementResult> results) ->
                compareResults("write_result", event, replayCommit(event), results);
            case Response.RecoveredCommit(long rowCount) -> {
                List<StatementResult> expected = replayCommit(event);
                if (event.statements().size() == 1
                        && expected.size() == 1
                        && expected.getFirst().rowCount() != rowCount) {
                    violations.report(
                            "write_result",
                            "row count %d, expected %d: %s",
                            rowCount,
                            expected.getFirst().rowCount(),
                            event.describeEvent());
                }
            }
            case Response.Read(List<StatementResult> results) ->
                compareResults(
                        "read_result",
                        event,
                        engine.evaluateTransaction(event.statements(), false).results(),
                        results);
            case Response.Failure(String sqlState) -> {
                if (!reproducesFailure(event, sqlState)) {
                    reportUnexplainedFailure(event);
                }
            }
            case Response.UntimedFailure failure -> {
                if (!reproducesFailure(event, failure.sqlState())) {
                    unexplainedFailures.add(event);
                }
            }
        }
        checkedStatementCount.add(event.statements().size());
    }

    /** Applies a committed transaction and returns its expected results, or none if it should have failed. */
    private List<StatementResult> replayCommit(HistoryEvent commit) throws SQLException {
        ReferenceEngine.Evaluation evaluation = engine.evaluateTransaction(commit.statements(), true);
        for (Iterator<HistoryEvent> iterator = unexplainedFailures.iterator(); iterator.hasNext(); ) {
            HistoryEvent event = iterator.next();
            Response.UntimedFailure failure = (Response.UntimedFailure) event.response();
            if (commit.sendNanos() > failure.endNanos()) {
                reportUnexplainedFailure(event);
                iterator.remove();
            } else if (reproducesFailure(event, failure.sqlState())) {
                iterator.remove();
            }
        }
        if (evaluation.sqlStates().isEmpty()) {
            return evaluation.results();
        }
        violations.report("missing_error", "expected SQLSTATE %s: %s", evaluation.sqlStates(), commit.describeEvent());
        return List.of();
    }

    private boolean reproducesFailure(HistoryEvent event, String sqlState) throws SQLException {
        return engine.evaluateTransaction(event.statements(), false).sqlStates().contains(sqlState);
    }

    private void reportUnexplainedFailure(HistoryEvent event) {
        violations.report(
                "spurious_error", "serial replay does not give %s: %s", event.response(), event.describeEvent());
    }

    private void compareResults(
            String check, HistoryEvent event, List<StatementResult> expected, List<StatementResult> actual) {
        for (int index = 0; index < expected.size(); index++) {
            Optional<String> difference = expected.get(index).describeDifference(actual.get(index));
            if (difference.isPresent()) {
                violations.report(check, "statement %d: %s: %s", index + 1, difference.get(), event.describeEvent());
                return;
            }
        }
    }

    @Override
    public void close() throws SQLException {
        engine.close();
    }
}
