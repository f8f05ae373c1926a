package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction of blind writes that is ready to commit, and waits for the DDL statement after it. For one thread. */
public final class WritesBeforeDdl {
    private final Services services;
    private final TransactionState state;
    private final Workspace workspace;
    private final TransactionId id;
    private final int statementCount;
    private final Supplier<CommitReport> separateCommit;
    private boolean ownsWorkspace = true;

    /** Takes ownership of {@code workspace}, which {@code separateCommit} commits by itself. */
    WritesBeforeDdl(
            Services services,
            TransactionState state,
            Workspace workspace,
            TransactionId id,
            Supplier<CommitReport> separateCommit) {
        this.services = services;
        this.state = state;
        this.workspace = workspace;
        this.id = id;
        this.separateCommit = separateCommit;
        statementCount = workspace.getLive().getStatements().size();
    }

    /**
     * Commits the writes and, at the next timestamp, the step {@code planned}; or neither.
     *
     * @return a report whose {@code committedStatementCount} leading results are not those of the step; or null, with the
     *     writes still waiting, if the step must be repeated on a later catalog
     * @throws SqlException as {@link Transaction#commit} does
     */
    public @Nullable CommitReport commitWith(CatalogChange planned, Cancellation cancellation) {
        state.setCancellation(cancellation);
        ClusterSnapshot latest = services.snapshots().refreshSnapshot(cancellation);
        CatalogChange step = planned.rebaseOnto(latest.catalog()).orElse(null);
        if (step == null) {
            return null;
        }
        try {
            workspace.moveTo(latest);
        } catch (Workspace.PlanChangedException e) {
            if (!planned.followsCatalog(latest.catalog())) {
                // The repeated step checks whether another submission of this request has made that catalog.
                return null;
            }
            throw e.toError().toException();
        }
        workspace.getLive().exposeSpilledWrites();
        step.writes().forEach(workspace::add);
        List<Boundary> boundaries = List.of(
                new Boundary(statementCount, id, false),
                new Boundary(statementCount + step.writes().size(), step.id(), true));
        RoundResult result;
        try {
            result = new CommitRound(services, state, workspace, boundaries, step).run();
        } catch (Workspace.PlanChangedException e) {
            // The conflicting DDL may be that of another submission of this request.
            result =
                    new RecordedOutcomes(services, state, workspace, boundaries, step.signature()).replayAfterFailure();
            if (result == null) {
                removeStep(e);
                return null;
            }
        } finally {
            state.setPhase(Progress.Phase.IDLE);
        }
        if (result.error() == null) {
            services.snapshots().tryRefresh();
        }
        return new CommitReport(
                result.results(),
                statementCount,
                result.timestamps(),
                result.error(),
                result.errorTimestamp(),
                state.getProgress().statistics());
    }

    /** The second part of a stage cannot be emptied again. */
    private void removeStep(Workspace.PlanChangedException cause) {
        LiveTransaction live = workspace.getLive();
        if (live.getStatements().size() > statementCount) {
            if (live.isStaged()) {
                throw cause.toError().toException();
            }
            workspace.truncateStatements(statementCount);
        }
    }

    /** Commits the writes by themselves. */
    public CommitReport commitSeparately(Cancellation cancellation) {
        state.setCancellation(cancellation);
        // That commit closes the workspace.
        ownsWorkspace = false;
        return separateCommit.get();
    }

    void close() {
        if (ownsWorkspace) {
            workspace.close();
        }
    }
}
