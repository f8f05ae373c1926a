package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.statement.CatalogChange;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Progress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits a {@link CatalogChange}. Each method returns null, with nothing written, if the change must be repeated on a later catalog. */
public final class CatalogCommit {
    private CatalogCommit() {}

    public static @Nullable CommitReport commitChange(TransactionState state, CatalogChange planned) {
        ClusterSnapshot latest = state.refreshSnapshot();
        CatalogChange change = planned.rebaseOnto(latest.catalog()).orElse(null);
        if (change == null) {
            return null;
        }
        try (StepEvaluator evaluator = new StepEvaluator(state, new StepList(), latest, false)) {
            return runRound(
                    state, evaluator, List.of(new Boundary(change.writes().size(), change.id(), true)), change);
        } catch (PlanChangedException _) {
            return null;
        }
    }

    /** Commits the steps of {@code evaluator} as the transaction {@code id}, and {@code planned} at the next timestamp; or neither. */
    static @Nullable CommitReport commitAfterWrites(
            TransactionState state, StepEvaluator evaluator, TransactionId id, CatalogChange planned) {
        ClusterSnapshot latest = state.refreshSnapshot();
        CatalogChange change = planned.rebaseOnto(latest.catalog()).orElse(null);
        if (change == null) {
            return null;
        }
        try {
            evaluator.moveTo(latest);
        } catch (PlanChangedException e) {
            if (!planned.followsCatalog(latest.catalog())) {
                // The repeated change checks whether another submission of this request has made that catalog.
                return null;
            }
            throw e.toError().toException();
        }
        evaluator.getLiveTransaction().exposeSpilledWrites();
        StepList steps = evaluator.getSteps();
        List<Boundary> boundaries = List.of(
                new Boundary(steps.getSize(), id, false),
                new Boundary(steps.getSize() + change.writes().size(), change.id(), true));
        try {
            return runRound(state, evaluator, boundaries, change);
        } catch (PlanChangedException e) {
            // The conflicting DDL may be that of another submission of this request.
            CommitReport recorded =
                    new RecordedOutcomes(state, evaluator, boundaries, change.signature()).replayAfterFailure();
            if (recorded == null && steps.getStep(steps.getSize() - 1) instanceof Step.Ddl) {
                // The second part of a stage cannot be emptied again.
                if (evaluator.getLiveTransaction().isStaged()) {
                    throw e.toError().toException();
                }
                evaluator.removePendingSteps();
            }
            return recorded;
        } finally {
            state.setPhase(Progress.Phase.IDLE);
        }
    }

    private static CommitReport runRound(
            TransactionState state, StepEvaluator evaluator, List<Boundary> boundaries, CatalogChange change) {
        change.writes().forEach(write -> evaluator.addStep(new Step.Ddl(write)));
        CommitReport report = new CommitRound(state, evaluator, boundaries, change).run();
        if (report.error() == null) {
            state.getCluster().snapshots().tryRefresh();
        }
        return report;
    }
}
