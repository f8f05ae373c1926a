package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeSignature.AnsweredQuery;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.outcome.OutcomeReplay;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.RetiredNames;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.List;

/**
 * Answers the queries of a resubmitted transaction whose rows its outcome lacks. A read of the past computes them again, so a first
 * submission records only their hash.
 */
record ResubmittedQueries(TransactionState state, OutcomeReplay replay) {
    private static final int MAX_ROW_COUNT = 10_000;

    /**
     * Returns the first result of {@code query}, or an unavailable one. It takes no locks.
     *
     * @param readTimestamp see {@link OutcomeReplay#findQueryTimestamp}
     */
    StatementResult repeatQuery(Statement query, long readTimestamp) {
        try {
            Catalog catalog = state.getLatestSnapshot().catalog();
            ExecutablePlan plan = query.planner().apply(catalog);
            if (plan.variesBySubmission()
                    || (query.locking() instanceof LockingClauses locking && locking.skipsRows())) {
                return createUnavailable(OutcomeErrors.VALUES_NOT_RETAINED);
            }
            if (plan.readsTables() && (readTimestamp == 0 || query.readPosition() != null)) {
                return createUnavailable("it did not run this query, or the state that the query saw is not retained");
            }
            if (maySeeLaterDefinitions(query, plan, catalog)) {
                return createUnavailable("the definitions that this query saw are not retained");
            }
            if (readTimestamp == 0) {
                return readRows(query, plan, replay.getOutcome().timestamp() - 1);
            }
            RetiredNames.checkDefinedAt(catalog, query.namedColumns().get(), readTimestamp);
            return readRows(query, plan, readTimestamp);
        } catch (SqlException e) {
            if (e.getState().isRetryable()) {
                // The next resubmission may get the result.
                throw e;
            }
            return createUnavailable("this query cannot be repeated: " + e.getMessage());
        }
    }

    /** Reads all rows at once, so that no error can follow the first of them. */
    private StatementResult readRows(Statement query, ExecutablePlan plan, long readTimestamp) {
        TransactionOptions options = state.getOptions();
        try (ClusterExecution execution = new DirectExecution(new TransactionState(
                state.getServices(),
                new TransactionOptions(
                        readTimestamp,
                        options.replicaIndex(),
                        options.lastCommitTimestamp(),
                        options.systemRelations())))) {
            List<Update> rows = Cursors.tryCollect(
                    execution.executeQuery(query, state.getCancellation()),
                    MAX_ROW_COUNT,
                    state.getLimits().memory());
            if (rows == null) {
                return createUnavailable("the result of this query is too large to be repeated");
            }
            return replay.findAnsweredQuery(query) instanceof AnsweredQuery answered
                            && !RequestQueries.hasResult(
                                    answered,
                                    query.digest().hashColumnNames(),
                                    plan.getPlan().outputWidth(),
                                    rows)
                    ? createUnavailable("this query cannot be repeated: its result has changed")
                    : new StatementResult(0, UpdateCursor.of(rows));
        }
    }

    /**
     * Returns whether {@code query} could see definitions that it did not see first. No commit validates a read of system views, and drivers send
     * them on each new connection, so only the DDL of the request itself counts for those.
     */
    private boolean maySeeLaterDefinitions(Statement query, ExecutablePlan plan, Catalog catalog) {
        boolean looksUpRelations = query.looksUpRelations();
        if (!looksUpRelations && !Plans.containsNode(plan.getPlan().source(), Plan.SystemScan.class::isInstance)) {
            return false;
        }
        // DDL either retires a name, or leaves an outcome with no output or with one of no rows.
        Outcome outcome = replay.getOutcome();
        List<StatementOutput> outputs = outcome.outputs();
        return outputs.isEmpty()
                || outputs.stream().anyMatch(output -> !output.isQuery() && output.rowCount() == 0)
                || catalog.retiredNames().values().stream()
                        .anyMatch(timestamp -> timestamp == outcome.timestamp()
                                || (looksUpRelations && timestamp > outcome.timestamp()));
    }

    private StatementResult createUnavailable(String reason) {
        return StatementResult.createUnavailable(
                0, OutcomeErrors.createResultsUnavailable(replay.getOutcome(), reason));
    }
}
