package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks each {@link Response.Conflict}: a commit while its transaction was open must have changed a received result, a locked row, or
 * whether the last statement fails. Confined to one thread at a time.
 */
final class ConflictExplainer {
    /** A transaction with a larger result would take too long to evaluate after every commit. */
    private static final long MAX_EVALUATED_ROW_COUNT = 2_000;

    private final ReferenceEngine engine;
    private final Violations violations;
    private final List<UnexplainedConflict> conflicts = new ArrayList<>();

    /** {@code initialResults} are those at the lower bound of {@code event}, or null if any related commit explains it. */
    private record UnexplainedConflict(
            HistoryEvent event,
            Response.Conflict response,
            @Nullable List<Object> initialResults) {}

    ConflictExplainer(ReferenceEngine engine, Violations violations) {
        this.engine = engine;
        this.violations = violations;
    }

    /** The engine must have the state at the timestamp of {@code event}. */
    void addConflict(HistoryEvent event, Response.Conflict response) throws SQLException {
        // COMMIT also validates the detail of an error, which the engine does not reproduce.
        boolean isComparable = response.results().stream()
                        .allMatch(result ->
                                result.rowCount() <= MAX_EVALUATED_ROW_COUNT && !Statements.isErrorResult(result))
                && event.statements().stream().noneMatch(Statements::namesBatches);
        conflicts.add(new UnexplainedConflict(event, response, isComparable ? evaluateResults(event, response) : null));
    }

    /** The engine must have just applied {@code commit}. */
    void checkCommit(HistoryEvent commit) throws SQLException {
        for (Iterator<UnexplainedConflict> iterator = conflicts.iterator(); iterator.hasNext(); ) {
            UnexplainedConflict conflict = iterator.next();
            if (commit.sendNanos() > conflict.response().endNanos()) {
                reportConflict(conflict);
                iterator.remove();
            } else if (Statements.mayAffect(
                            commit.statements(), conflict.event().statements())
                    && !(conflict.initialResults() instanceof List<Object> results
                            && results.equals(evaluateResults(conflict.event(), conflict.response())))) {
                iterator.remove();
            }
        }
    }

    void reportRemainingConflicts() {
        conflicts.forEach(this::reportConflict);
        conflicts.clear();
    }

    /** Returns what the commit of {@code event} validates, in the current state. */
    private List<Object> evaluateResults(HistoryEvent event, Response.Conflict response) throws SQLException {
        List<Sql> statements = new ArrayList<>(event.statements());
        // A query or a locking write is answered before the COMMIT of its pipeline, although the driver discards that
        // result.
        Sql last = statements.getLast();
        int unansweredCount = Statements.isQuery(last) || Statements.hasLockingClause(last)
                ? 0
                : statements.size() - response.results().size();
        if (!response.results().isEmpty() && Statements.isLockingQuery(statements.getFirst())) {
            ClientResult lockedRows = response.results().getFirst();
            boolean isClaim = LockAttempts.skipsRows(statements.getFirst());
            String condition = isClaim && !LockAttempts.fillsLimit(lockedRows)
                    ? "id <= " + LockAttempts.MAX_QUEUE_ID
                    : lockedRows.rows().stream()
                            .map(row -> String.valueOf(row.getFirst()))
                            .collect(Collectors.joining(", ", "id IN (", ")"));
            if (isClaim) {
                statements.removeFirst();
            }
            statements.addFirst(Sql.of("SELECT * FROM history_accounts WHERE " + condition));
        }
        List<ClientResult> results =
                engine.evaluateTransaction(statements, false).results();
        List<Object> validated = new ArrayList<>(results.subList(0, results.size() - unansweredCount));
        results.subList(validated.size(), results.size())
                .forEach(result -> validated.add(Statements.getEnding(result)));
        return validated;
    }

    private void reportConflict(UnexplainedConflict conflict) {
        violations.report(
                "spurious_conflict",
                "no concurrent commit has changed the results %s: %s",
                conflict.response().results(),
                conflict.event().describeEvent());
    }
}
