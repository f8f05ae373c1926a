package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.core.Cancellation;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.read.ReplanningCursor;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;

/** Runs the queries of a {@link ClusterTransaction} on its snapshot and its writes, so that the commit can validate them. */
final class SnapshotQueries {
    private final TransactionState state;
    private final TransactionSnapshot snapshot;
    private final RetainedQueries retained;

    SnapshotQueries(TransactionState state, TransactionSnapshot snapshot) {
        this.state = state;
        this.snapshot = snapshot;
        retained = new RetainedQueries(state.getLimits().memory());
    }

    UpdateCursor executeQuery(Statement statement, Cancellation cancellation) {
        return ReplanningCursor.open(state.getCluster().snapshots(), statement, cancellation, _ -> {
            snapshot.throwIfFailed();
            state.setCancellation(cancellation);
            return openQuery(statement);
        });
    }

    /** See {@link Transaction#retainSource}. */
    ReadPosition.RetainedSource retainSource() {
        LiveTransaction liveTransaction = snapshot.openAnsweredEvaluator().getLiveTransaction();
        List<DataSource> sources = new ArrayList<>(1);
        UpdateCursor registration = liveTransaction.streamQuery(
                liveTransaction.getSucceededCount(), null, StatementContext.EMPTY, (source, _) -> {
                    sources.add(source);
                    return state.registerCursor(Cursors.EMPTY);
                });
        return new ReadPosition.RetainedSource(sources.getFirst(), liveTransaction.getCatalog(), registration);
    }

    private UpdateCursor openQuery(Statement statement) {
        // A transaction that has retained a source lacks an evaluator only after its commit.
        if (snapshot.findEvaluator() == null
                && statement.readPosition() instanceof ReadPosition position
                && position.retainedSource() instanceof ReadPosition.RetainedSource source) {
            ExecutablePlan plan = position.planQuery(statement, source.catalog(), state.getCatalog());
            state.checkNames(statement, source.catalog());
            return state.openCursor(plan, statement, source.source(), null);
        }
        ExecutablePlan plan =
                statement.planner().apply(state.getLatestSnapshot().catalog());
        // A view may read no table, and still be replaced.
        return plan.readsTables()
                        || statement.looksUpRelations()
                        || !statement.namedColumns().get().isEmpty()
                ? openValidatedQuery(statement)
                : state.openCursor(plan, statement, state.getSource(), null);
    }

    private UpdateCursor openValidatedQuery(Statement statement) {
        StepEvaluator evaluator = snapshot.openEvaluator();
        ExecutablePlan plan =
                statement.planner().apply(evaluator.getLiveTransaction().getCatalog());
        state.checkNames(statement, evaluator.getLiveTransaction().getCatalog());
        if (plan.readsTables()) {
            snapshot.getSteps()
                    .recordQuery(statement.context().seed(), statement.digest().hashSubmitter());
        }
        if (!plan.readsTables() || plan.readsFewRows()) {
            return openValidatedQuery(evaluator, statement, plan, plan.readsTables());
        }
        CheapPlans cheapPlans = state.getServices().cheapPlans();
        long startRowCount = state.getSource().getScannedRowCount();
        return Cursors.withCloseAction(
                openValidatedQuery(evaluator, statement, plan, cheapPlans.contains(plan)),
                () -> cheapPlans.recordRun(plan, state.getSource().getScannedRowCount() - startRowCount));
    }

    /** A cheap query becomes a step, so that the sequencer can validate it. Any other streams its rows. */
    private UpdateCursor openValidatedQuery(
            StepEvaluator evaluator, Statement statement, ExecutablePlan plan, boolean isCheap) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        int index = snapshot.getSteps().getAnsweredCount();
        int readIndex = snapshot.findReadIndex(statement);
        if (isCheap
                && readIndex == index
                && liveTransaction.mayCarryQuery()
                && retained.tryRetainQuery(statement, plan, true)) {
            StatementOutput output = snapshot.evaluateNext(statement, liveTransaction::tryEvaluateQuery);
            if (output != null) {
                snapshot.getSteps().answerStep(Step.Query::new);
                return Results.create(liveTransaction.getStatements().get(index), output)
                        .rows();
            }
        }
        snapshot.evaluateAnswered(evaluator);
        return liveTransaction.streamQuery(readIndex, plan, statement.context(), (source, query) -> {
            if (query.hasPlan() && retained.tryRetainQuery(statement, plan, false)) {
                evaluator.getDependencies().addPlan(plan, statement.planner());
            } else {
                evaluator.getDependencies().addUnretainedPlan(plan);
            }
            return state.registerCursor(state.openCursor(plan, statement, source, query));
        });
    }
}
