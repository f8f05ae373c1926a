package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.change.ResultBudget;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.WriteStrategy;
import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Boundary;
import dev.tidemark.commit.protocol.CommitRequest.Folding;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeySummary;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Describes the current state of a {@link StepEvaluator} as a commit request. */
final class RequestBuilder {
    private RequestBuilder() {}

    /** {@code needsUpload} tells whether to send a plan itself, and not only its digest. */
    static CommitRequest build(
            StepEvaluator evaluator,
            long arrivalTimestamp,
            List<Boundary> boundaries,
            @Nullable Catalog newCatalog,
            List<PublishedTable> writtenTables,
            boolean mayFold,
            CommitRequest.@Nullable ReservationRequest reservation,
            @Nullable QueueHead head,
            Map<ReadSpec, QueueHead.Refill> refills,
            @Nullable RowLocks locks,
            Predicate<PlanDigest> needsUpload) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        List<@Nullable Selection> selections = mayFold ? SelectionFinder.findSelections(liveTransaction) : null;
        Folding folding = selections != null ? Folding.BY_ROW : mayFold ? chooseFolding(liveTransaction) : Folding.NONE;
        int statementCount = liveTransaction.getSucceededCount() + (liveTransaction.getError() == null ? 0 : 1);
        List<StatementRequest> statements = new ArrayList<>(statementCount);
        Map<PlanDigest, Bytes> plans = new HashMap<>();
        List<TableChanges> changes = new ArrayList<>();
        ResultBudget resultBudget = new ResultBudget();
        for (LiveStatement statement : liveTransaction.getStatements().subList(0, statementCount)) {
            ExecutablePlan plan = folding != Folding.NONE && statement.readsTables() ? statement.getPlan() : null;
            if (plan != null && needsUpload.test(plan.getDigest())) {
                plans.put(plan.getDigest(), plan.getEncoded());
            }
            Effect effect = liveTransaction.isStaged()
                    ? new Effect(List.of(), statement.createStagedOutput(resultBudget))
                    : findEffect(statement, statements.size() < liveTransaction.getSucceededCount());
            if (effect != null) {
                changes.addAll(effect.changes());
            }
            statements.add(new StatementRequest(
                    plan == null
                            ? null
                            : new Program(
                                            plan.getDigest(),
                                            statement.getContext().retainSettings(plan.getSettingNames()),
                                            statement.copySequenceValues())
                                    .encode(),
                    effect == null ? null : EncodedEffect.encodeWithBounds(effect, liveTransaction.getCatalog()),
                    selections == null ? null : selections.get(statements.size()),
                    statement.getReceived()));
        }
        return new CommitRequest(
                liveTransaction.getTimestamp(),
                liveTransaction.getCatalog().version(),
                arrivalTimestamp,
                describeReads(evaluator, changes, folding, head, refills),
                statements,
                plans.isEmpty() ? Map.of() : plans,
                liveTransaction.getError(),
                CommitRequest.TransactionEnd.encode(boundaries, liveTransaction.isStaged()),
                liveTransaction.isStaged() ? evaluator.openStage().createCommit(boundaries.size() > 1) : null,
                newCatalog,
                reservation,
                locks,
                writtenTables);
    }

    /** Returns whether the sequencer can correct the change set from the new updates alone, once it is staged. */
    static boolean isLinear(LiveTransaction liveTransaction) {
        if (liveTransaction.getStatements().size() != 1) {
            return false;
        }
        LiveStatement statement = liveTransaction.getStatements().getFirst();
        ExecutablePlan plan = statement.getPlan();
        return plan != null
                && plan.getWriteStrategy() instanceof WriteStrategy.Linear
                && !statement.insertsKeys()
                && !statement.isDiscarded();
    }

    private static Folding chooseFolding(LiveTransaction liveTransaction) {
        if (liveTransaction.isSmall()) {
            return Folding.REEVALUATE;
        }
        return liveTransaction.isStaged() && isLinear(liveTransaction) ? Folding.LINEAR : Folding.NONE;
    }

    private static CommitRequest.Reads describeReads(
            StepEvaluator evaluator,
            List<TableChanges> changes,
            Folding folding,
            @Nullable QueueHead head,
            Map<ReadSpec, QueueHead.Refill> refills) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        List<ReadSpec> validated = summarizeReads(liveTransaction.listStreamedReads(), evaluator);
        if (liveTransaction.isSmall() && folding != Folding.NONE) {
            return new CommitRequest.Reads(
                    folding,
                    CarriedReads.encode(liveTransaction.getCarriedReads(), changes, liveTransaction.getCatalog()),
                    List.of(),
                    validated,
                    head,
                    refills);
        }

        ReadSet reads = liveTransaction.getCatalog().hasReached(ClusterVersion.V0_6)
                ? ReadSet.createCopyTarget(evaluator.getLimits().getMaxListedKeyCount())
                : ReadSet.createCopyTarget();
        return new CommitRequest.Reads(
                folding,
                CarriedReads.EMPTY,
                summarizeReads(evaluator.collectStatementReads(reads).toSpecs(), evaluator),
                validated);
    }

    /** Replaces long lists of keys by their hashes. A sequencer below {@link ClusterVersion#V0_6} gets ranges in place of any hashes. */
    private static List<ReadSpec> summarizeReads(List<ReadSpec> specs, StepEvaluator evaluator) {
        if (specs.isEmpty()) {
            return specs;
        }
        boolean allowsHashes = evaluator.getLiveTransaction().getCatalog().hasReached(ClusterVersion.V0_6);
        int maxKeyCount = evaluator.getLimits().getMaxListedKeyCount();
        return specs.stream()
                .map(spec -> spec.withCondition(
                        allowsHashes
                                ? hashKeys(spec.condition(), maxKeyCount)
                                : KeyCondition.removeHashes(spec.condition())))
                .toList();
    }

    private static KeyCondition hashKeys(KeyCondition condition, int maxKeyCount) {
        if (!(condition instanceof KeyCondition.Equal equal) || equal.keys().size() <= maxKeyCount) {
            return condition;
        }
        KeySummary summary = new KeySummary(equal.columns(), 0, 0);
        summary.addKeys(equal);
        return summary.toCondition();
    }

    private static @Nullable Effect findEffect(LiveStatement statement, boolean hasSucceeded) {
        // A blind statement whose key is taken keeps its effect, because the key may be free by the time of the commit.
        return hasSucceeded || (!statement.readsTables() && statement.getFixedError() == null)
                ? statement.getEffect()
                : null;
    }
}
