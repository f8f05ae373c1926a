package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.read.ReplanningCursor;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.ReadPosition;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ObjectIdentifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the queries of a {@link ClusterTransaction} on its snapshot and its writes, so that the commit can validate them. */
final class SnapshotQueries {
    private final TransactionState state;
    private final TransactionSnapshot snapshot;
    private final RetainedQueries retained;
    private @Nullable Statement claim;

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

    /** Makes the commit validate only the plan of {@code query}, which runs next, because {@link Claims} validates its rows. */
    void markClaim(Statement query) {
        claim = query;
    }

    /** Returns whether there is memory to keep {@code query} and its {@code lock} until the commit. */
    boolean tryRetainClaim(Statement query, LockingClauses.Plan lock) {
        return retained.tryRetainQuery(query, lock.candidates(), true);
    }

    /** Runs {@code query} on what the step at {@code readIndex} sees, only so that the commit validates its rows. */
    void validateQuery(Statement query, int readIndex) {
        StepEvaluator evaluator = snapshot.openEvaluator();
        Catalog catalog = evaluator.getLiveTransaction().getCatalog();
        try {
            streamQuery(evaluator, query, readIndex, query.planner().apply(catalog), () -> catalog)
                    .drain(_ -> {});
        } catch (SqlException e) {
            throw PlanChangedException.convertReadFailure(e);
        }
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
            state.checkPlan(statement, plan, source.catalog());
            return state.openCursor(plan, statement, source.source(), null);
        }
        ExecutablePlan plan =
                statement.planner().apply(state.getLatestSnapshot().catalog());
        // A view may read no table, and still be replaced.
        return plan.readsTables()
                        || statement.looksUpRelations()
                        || state.readsCatalogTables(plan)
                        || !statement.namedColumns().get().isEmpty()
                ? openValidatedQuery(statement)
                : state.openCursor(plan, statement, state.getSource(), null);
    }

    private UpdateCursor openValidatedQuery(Statement statement) {
        StepEvaluator evaluator = snapshot.openEvaluator();
        ExecutablePlan plan =
                statement.planner().apply(evaluator.getLiveTransaction().getCatalog());
        state.checkPlan(statement, plan, evaluator.getLiveTransaction().getCatalog());
        if (plan.readsTables()) {
            snapshot.getSteps()
                    .recordQuery(statement.context().seed(), statement.digest().hashSubmitter());
        }
        if (tryOpenLookUp(evaluator, statement, plan) instanceof UpdateCursor rows) {
            return rows;
        }
        if (state.readsCatalogTables(plan)) {
            return openCatalogQuery(evaluator, statement, plan);
        }
        if (statement.equals(claim)) {
            return openClaim(evaluator, statement, plan);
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

    /**
     * A plan holds the results of {@code to_regclass}. If the snapshot's catalog gives {@code statement} another plan than {@code latestPlan},
     * this runs that one, so that it agrees with the catalog tables. Otherwise it returns null.
     */
    private @Nullable UpdateCursor tryOpenLookUp(
            StepEvaluator evaluator, Statement statement, ExecutablePlan latestPlan) {
        Catalog latest = evaluator.getLiveTransaction().getCatalog();
        boolean looksUpNames = statement.digest().looksUpNames()
                && (latestPlan.readsTables() || !state.readsCatalogTables(latestPlan));
        if (!(statement.looksUpRelations() || looksUpNames)
                || !(findVisibleChanges(latest) instanceof DefinitionChanges changes)) {
            return null;
        }
        ExecutablePlan plan = tryPlan(statement, changes.snapshot());
        boolean isUnchanged = plan != null
                && ObjectIdentifiers.resolveLookUps(plan.getPlan().source(), statement.context())
                        .equals(ObjectIdentifiers.resolveLookUps(
                                latestPlan.getPlan().source(), statement.context()));
        // A sequence function must use the current counter.
        if (!isUnchanged
                && !statement.digest().callsSystemFunction()
                && plan != null
                && changes.keepsScannedRelations(plan)) {
            snapshot.recordOutdatedResult();
            return openUnvalidatedQuery(evaluator, statement, plan, changes::snapshot);
        }
        // The result is described with the last plan.
        var _ = planAgain(statement, latest);
        if (!isUnchanged) {
            if (looksUpNames && latestPlan.readsTables()) {
                changes.checkRelationNames();
            }
            // It sees the latest names, which an earlier result may contradict.
            snapshot.checkMayCommit();
        }
        return null;
    }

    /** Returns the changes since the snapshot, or null if there are none or the transaction has run DDL, which applies only to {@code latest}. */
    private @Nullable DefinitionChanges findVisibleChanges(Catalog latest) {
        return state.applyEdits(latest).isPrivate() ? null : state.findDefinitionChanges(latest);
    }

    private UpdateCursor openUnvalidatedQuery(
            StepEvaluator evaluator, Statement statement, ExecutablePlan plan, Supplier<Catalog> readCatalog) {
        LiveTransaction liveTransaction = snapshot.evaluateAnswered(evaluator).getLiveTransaction();
        return liveTransaction.openCursor(
                snapshot.findReadIndex(statement),
                evaluator.getSource(liveTransaction.getCatalog()),
                source -> state.registerCursor(state.openCursor(plan, statement, source, null, readCatalog)));
    }

    private UpdateCursor openClaim(StepEvaluator evaluator, Statement statement, ExecutablePlan plan) {
        retainPlan(snapshot.evaluateAnswered(evaluator), statement, plan, true);
        return openUnvalidatedQuery(evaluator, statement, plan, evaluator.getLiveTransaction()::getCatalog);
    }

    private void retainPlan(StepEvaluator evaluator, Statement statement, ExecutablePlan plan, boolean mayRetain) {
        if (mayRetain && retained.tryRetainQuery(statement, plan, false)) {
            evaluator.getDependencies().addPlan(plan, statement);
        } else {
            evaluator.getDependencies().addUnretainedPlan(plan, statement);
        }
    }

    /** The catalog tables are those of the snapshot, unless the transaction has run DDL, which applies only to the latest catalog. */
    private UpdateCursor openCatalogQuery(StepEvaluator evaluator, Statement statement, ExecutablePlan latestPlan) {
        Catalog latest = evaluator.getLiveTransaction().getCatalog();
        Catalog edited = state.applyEdits(latest);
        Catalog earlier = findVisibleChanges(latest) instanceof DefinitionChanges changes ? changes.snapshot() : null;
        Catalog readCatalog = Objects.requireNonNullElse(earlier, edited);
        // A plan holds the results of to_regclass and of casts to regclass.
        Catalog planCatalog = earlier == null || latestPlan.readsTables() ? latest : earlier;
        CatalogReads reads = evaluator.getCatalogReads();
        CatalogReads.Read read = reads.createRead(statement, planAgain(statement, planCatalog), readCatalog);
        if (earlier != null && !reads.isValid(read, latest)) {
            snapshot.recordOutdatedResult();
        }
        // The result is described with the last plan.
        ExecutablePlan plan = planAgain(statement, planCatalog);
        reads.addRead(read, retained.tryRetainQuery(statement, plan, true));
        return plan.readsTables()
                ? streamQuery(evaluator, statement, snapshot.findReadIndex(statement), plan, () -> readCatalog)
                : state.openCursor(plan, statement, state.getSource(), null, () -> readCatalog);
    }

    /** Throws 40001 instead of a planning error, because the latest catalog has given {@code statement} a plan. */
    private static ExecutablePlan planAgain(Statement statement, Catalog catalog) {
        if (tryPlan(statement, catalog) instanceof ExecutablePlan plan) {
            return plan;
        }
        throw new PlanChangedException().toError().toException();
    }

    static @Nullable ExecutablePlan tryPlan(Statement statement, Catalog catalog) {
        try {
            return statement.planner().apply(catalog);
        } catch (SqlException e) {
            e.throwIfAbort();
            return null;
        }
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
        return streamQuery(evaluator, statement, readIndex, plan, liveTransaction::getCatalog);
    }

    private UpdateCursor streamQuery(
            StepEvaluator evaluator,
            Statement statement,
            int readIndex,
            ExecutablePlan plan,
            Supplier<Catalog> readCatalog) {
        snapshot.evaluateAnswered(evaluator);
        return evaluator.getLiveTransaction().streamQuery(readIndex, plan, statement.context(), (source, query) -> {
            retainPlan(evaluator, statement, plan, query.hasPlan());
            return state.registerCursor(state.openCursor(plan, statement, source, query, readCatalog));
        });
    }
}
