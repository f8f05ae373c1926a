package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits a {@link CatalogChange}. Each method returns null, with nothing written, if the change must be repeated on a later catalog. */
final class CatalogCommit {
    private CatalogCommit() {}

    static @Nullable CommitReport commitChange(TransactionState state, CatalogChange planned) {
        ClusterSnapshot latest = state.refreshSnapshot();
        CatalogChange change = planned.rebaseOnto(latest.catalog()).orElse(null);
        if (change == null) {
            return null;
        }
        try (Workspace workspace = new Workspace(state, new StepList(), latest, false)) {
            return runRound(
                    state, workspace, List.of(new Boundary(change.writes().size(), change.id(), true)), change);
        } catch (PlanChangedException _) {
            return null;
        }
    }

    /** Commits the steps of {@code workspace} as the transaction {@code id}, and {@code planned} at the next timestamp; or neither. */
    static @Nullable CommitReport commitAfterWrites(
            TransactionState state, Workspace workspace, TransactionId id, CatalogChange planned) {
        ClusterSnapshot latest = state.refreshSnapshot();
        CatalogChange change = planned.rebaseOnto(latest.catalog()).orElse(null);
        if (change == null) {
            return null;
        }
        try {
            workspace.moveTo(latest);
        } catch (PlanChangedException e) {
            if (!planned.followsCatalog(latest.catalog())) {
                // The repeated change checks whether another submission of this request has made that catalog.
                return null;
            }
            throw e.toError().toException();
        }
        workspace.getLive().exposeSpilledWrites();
        StepList steps = workspace.getSteps();
        List<Boundary> boundaries = List.of(
                new Boundary(steps.getSize(), id, false),
                new Boundary(steps.getSize() + change.writes().size(), change.id(), true));
        try {
            return runRound(state, workspace, boundaries, change);
        } catch (PlanChangedException e) {
            // The conflicting DDL may be that of another submission of this request.
            CommitReport recorded =
                    new RecordedOutcomes(state, workspace, boundaries, change.signature()).replayAfterFailure();
            if (recorded == null && steps.getStep(steps.getSize() - 1) instanceof Step.Ddl) {
                // The second part of a stage cannot be emptied again.
                if (workspace.getLive().isStaged()) {
                    throw e.toError().toException();
                }
                workspace.removePendingSteps();
            }
            return recorded;
        } finally {
            state.setPhase(Progress.Phase.IDLE);
        }
    }

    private static CommitReport runRound(
            TransactionState state, Workspace workspace, List<Boundary> boundaries, CatalogChange change) {
        change.writes().forEach(write -> workspace.addStep(new Step.Ddl(write)));
        CommitReport report = new CommitRound(state, workspace, boundaries, change).run();
        if (report.error() == null) {
            state.getCluster().snapshots().tryRefresh();
        }
        return report;
    }
}
