package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers a round from the outcomes that its transaction ids already have, instead of running it again. */
final class RecordedOutcomes {
    private static final String OTHER_STATEMENTS = "was committed by a transaction with other statements";

    private RecordedOutcomes() {}

    /** Returns the result of the leading transactions that are committed. {@code outcomes} must not be empty. */
    static RoundResult replayOutcomes(
            Workspace workspace, List<Boundary> boundaries, Map<TransactionId, Outcome> outcomes) {
        List<LiveStatement> statements = workspace.getLive().getStatements();
        List<StatementResult> results = new ArrayList<>();
        List<Long> timestamps = new ArrayList<>();
        for (Boundary boundary : boundaries) {
            Outcome outcome = outcomes.get(boundary.id());
            if (outcome == null || !outcome.committed()) {
                break;
            }
            List<LiveStatement> transaction = statements.subList(results.size(), boundary.endIndex());
            if (outcome.outputs().size()
                    != transaction.stream()
                            .filter(statement -> !statement.isDiscarded())
                            .count()) {
                throw createRefusal(outcome, OTHER_STATEMENTS);
            }
            Iterator<StatementOutput> outputs = outcome.outputs().iterator();
            transaction.forEach(statement -> results.add(
                    statement.isDiscarded()
                            ? Results.takeResult(statement, null)
                            : createResult(workspace, statement, outcome, outputs.next())));
            timestamps.add(outcome.timestamp());
        }
        if (timestamps.isEmpty()) {
            Outcome outcome = boundaries.stream()
                    .map(boundary -> outcomes.get(boundary.id()))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseThrow();
            throw createRefusal(
                    outcome,
                    outcome.committed() ? OTHER_STATEMENTS : "was reported as not_committed and can never commit");
        }
        return new RoundResult(results, results.size(), timestamps, null, 0);
    }

    /** Returns the recorded result of the statement at {@code index} in the committed transaction of {@code outcome}. */
    static StatementResult replayStatement(LiveStatement statement, Outcome outcome, int index) {
        if (index >= outcome.outputs().size()) {
            throw createRefusal(outcome, OTHER_STATEMENTS);
        }
        return createResult(null, statement, outcome, outcome.outputs().get(index));
    }

    private static StatementResult createResult(
            @Nullable Workspace workspace, LiveStatement statement, Outcome outcome, StatementOutput output) {
        ExecutablePlan plan = statement.getPlan();
        if (plan == null
                || plan.getResultTypeHash() != output.resultTypeHash()
                || statement.isQuery() != output.isQuery()) {
            throw createRefusal(
                    outcome,
                    "is already committed at timestamp " + outcome.timestamp()
                            + " by a statement with other result columns");
        }
        if (outcome.stageId() == 0) {
            return Results.create(statement, output);
        }
        Stage stage = workspace == null ? null : workspace.getStage();
        if (workspace != null && stage != null && stage.getId() == outcome.stageId()) {
            workspace.markStageCommitted();
            return Results.takeResult(statement, output);
        }
        if (output.rowCount() > 0 && statement.returnsRows()) {
            throw createRefusal(
                    outcome,
                    "is already committed at timestamp " + outcome.timestamp() + " with " + outcome.getRowCount()
                            + " rows, but its result rows were too many to retain");
        }
        return Results.create(
                statement,
                new StatementOutput(output.rowCount(), List.of(), output.isQuery(), output.resultTypeHash()));
    }

    private static SqlException createRefusal(Outcome outcome, String reason) {
        return SqlError.of(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "request id \"" + outcome.id().getKeyColumns().get(0) + "\" " + reason)
                .withHint("Use a new request id for a new transaction.")
                .toException();
    }
}
