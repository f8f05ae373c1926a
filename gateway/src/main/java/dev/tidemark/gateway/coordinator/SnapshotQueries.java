package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.core.Cancellation;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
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
        LiveTransaction live = snapshot.openAnsweredWorkspace().getLive();
        List<DataSource> sources = new ArrayList<>(1);
        UpdateCursor registration =
                live.streamQuery(live.getSucceededCount(), null, StatementContext.EMPTY, (source, _) -> {
                    sources.add(source);
                    return state.registerCursor(Cursors.EMPTY);
                });
        return new ReadPosition.RetainedSource(sources.getFirst(), live.getCatalog(), registration);
    }

    private UpdateCursor openQuery(Statement statement) {
        // A transaction that has retained a source lacks a workspace only after its commit.
        if (snapshot.findWorkspace() == null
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
        Workspace workspace = snapshot.openWorkspace();
        ExecutablePlan plan = statement.planner().apply(workspace.getLive().getCatalog());
        state.checkNames(statement, workspace.getLive().getCatalog());
        if (plan.readsTables()) {
            snapshot.getSteps().recordQuery();
        }
        if (!plan.readsTables() || plan.readsFewRows()) {
            return openValidatedQuery(workspace, statement, plan, plan.readsTables());
        }
        CheapPlans cheapPlans = state.getServices().cheapPlans();
        long startRowCount = state.getSource().getScannedRowCount();
        return Cursors.withCloseAction(
                openValidatedQuery(workspace, statement, plan, cheapPlans.contains(plan)),
                () -> cheapPlans.recordRun(plan, state.getSource().getScannedRowCount() - startRowCount));
    }

    /** A cheap query becomes a step, so that the sequencer can validate it. Any other streams its rows. */
    private UpdateCursor openValidatedQuery(
            Workspace workspace, Statement statement, ExecutablePlan plan, boolean isCheap) {
        LiveTransaction live = workspace.getLive();
        int index = snapshot.getSteps().getAnsweredCount();
        int readIndex = snapshot.findReadIndex(statement);
        if (isCheap && readIndex == index && live.mayCarryQuery() && retained.tryRetainQuery(statement, plan, true)) {
            StatementOutput output = snapshot.evaluateNext(statement, live::tryEvaluateQuery);
            if (output != null) {
                snapshot.getSteps().answerStep(Step.Query::new);
                return Results.create(live.getStatements().get(index), output).rows();
            }
        }
        snapshot.evaluateAnswered(workspace);
        return live.streamQuery(readIndex, plan, statement.context(), (source, query) -> {
            if (query.hasPlan() && retained.tryRetainQuery(statement, plan, false)) {
                workspace.getDependencies().addPlan(plan, statement.planner());
            } else {
                workspace.getDependencies().addUnretainedPlan(plan);
            }
            return state.registerCursor(state.openCursor(plan, statement, source, query));
        });
    }
}
