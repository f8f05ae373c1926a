package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.commit.protocol.CommitRequest.Folding;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes the current state of a {@link Workspace} as a commit request. */
final class RequestBuilder {
    private RequestBuilder() {}

    static CommitRequest build(
            Workspace workspace,
            long arrivalTimestamp,
            List<Boundary> boundaries,
            @Nullable Catalog newCatalog,
            CommitRequest.@Nullable ReservationRequest reservation) {
        LiveTransaction live = workspace.getLive();
        Folding folding = chooseFolding(live);
        int statementCount = live.getSucceededCount() + (live.getError() == null ? 0 : 1);
        List<StatementRequest> statements = new ArrayList<>(statementCount);
        for (LiveStatement statement : live.getStatements().subList(0, statementCount)) {
            boolean hasSucceeded = statements.size() < live.getSucceededCount();
            statements.add(new StatementRequest(
                    folding == Folding.NONE ? null : findProgram(statement),
                    findEffect(statement, hasSucceeded, live.isStaged())));
        }
        return new CommitRequest(
                live.getTimestamp(),
                live.getCatalog().version(),
                arrivalTimestamp,
                describeReads(workspace, folding),
                statements,
                live.getError(),
                boundaries,
                live.isStaged() ? workspace.openStage().createCommit() : null,
                newCatalog,
                reservation);
    }

    /** Returns whether the sequencer can correct the change set from the new updates alone, once it is staged. */
    static boolean isLinear(LiveTransaction live) {
        if (live.getStatements().size() != 1) {
            return false;
        }
        LiveStatement statement = live.getStatements().getFirst();
        ExecutablePlan plan = statement.getPlan();
        return plan != null
                && plan.readsTables()
                && plan.getTargetTable() != null
                && plan.getDataflow().isLinear()
                && !statement.insertsKeys();
    }

    private static Folding chooseFolding(LiveTransaction live) {
        if (live.isSmall()) {
            return Folding.REEVALUATE;
        }
        return live.isStaged() && isLinear(live) ? Folding.LINEAR : Folding.NONE;
    }

    private static CommitRequest.Reads describeReads(Workspace workspace, Folding folding) {
        LiveTransaction live = workspace.getLive();
        if (folding == Folding.REEVALUATE) {
            return new CommitRequest.Reads(folding, live.getCarriedReads(), List.of(), workspace.getValidatedReads());
        }
        ReadSet reads = new ReadSet();
        reads.addAll(live.getUncarriedReads());
        if (live.isStaged()) {
            reads.addAll(workspace.openStage().getNewKeyReads());
        }
        live.getCarriedReads().stream()
                .map(CarriedRead::spec)
                .filter(spec -> !WorkingSet.isHint(spec))
                .forEach(reads::add);
        return new CommitRequest.Reads(folding, List.of(), reads.toSpecs(), workspace.getValidatedReads());
    }

    private static CommitRequest.@Nullable Program findProgram(LiveStatement statement) {
        return statement.readsTables()
                ? new CommitRequest.Program(
                        Objects.requireNonNull(statement.getPlan()).getEncoded(),
                        statement.getContext(),
                        statement.copySequenceValues())
                : null;
    }

    private static @Nullable Effect findEffect(LiveStatement statement, boolean hasSucceeded, boolean isStaged) {
        if (isStaged) {
            return new Effect(List.of(), statement.createOutput(List.of()));
        }
        // A blind statement whose key is taken keeps its effect, because the key may be free by the time of the commit.
        return hasSucceeded || (!statement.readsTables() && statement.getFixedError() == null)
                ? statement.getEffect()
                : null;
    }
}
