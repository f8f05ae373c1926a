package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.ChunkBuffers;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.EffectBuilder;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.ResultDigest;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.commit.protocol.QueueHead;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.Dataflow;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a commit request from its read timestamp to the end of the tail, with the evaluator that gateways use. */
final class FoldEvaluator {
    private static final Logger LOGGER = LoggerFactory.getLogger(FoldEvaluator.class);

    /** The cost of a fold besides what its budgets count, and the further cost of starting dataflows. */
    private static final int FOLD_STEPS = 128;

    private static final int DATAFLOW_STEPS = 2_048;

    private final Tail tail;
    private final ContentionTracker contention;
    private final PlanRegistry plans;
    private final QueueHeadCache heads;
    private final ReducedReadCache reducedReads = new ReducedReadCache();
    private long stepCount;

    /**
     * The statements of a request at the end of the tail.
     *
     * @param effects those of the statements before the first that fails
     * @param corrections further updates for the request's stage
     * @param foldedUpdateCount 0 if the request was valid as it was
     */
    record Result(
            List<EncodedEffect> effects,
            @Nullable SqlError error,
            List<ChunkData> corrections,
            long foldedUpdateCount) {
        static Result ofUnchanged(CommitRequest request) {
            int succeededCount = request.statements().size() - (request.error() == null ? 0 : 1);
            List<EncodedEffect> effects = new ArrayList<>(succeededCount);
            request.statements()
                    .subList(0, succeededCount)
                    .forEach(statement -> effects.add(Objects.requireNonNull(statement.effect())));
            return new Result(effects, request.error(), List.of(), 0);
        }

        boolean hasChanges() {
            return effects.stream().anyMatch(effect -> effect.changes().getLength() > 0);
        }

        /** Returns the effects in a range of the statements of {@code request}, without those of discarded statements. */
        List<EncodedEffect> listCommittedEffects(CommitRequest request, int startIndex, int endIndex) {
            List<EncodedEffect> committed = new ArrayList<>(endIndex - startIndex);
            for (int index = startIndex; index < endIndex; index++) {
                if (!request.statements().get(index).isDiscarded()) {
                    committed.add(effects.get(index));
                }
            }
            return committed;
        }
    }

    FoldEvaluator(Tail tail, PlanRegistry plans, ContentionTracker contention) {
        this.tail = tail;
        this.plans = plans;
        heads = new QueueHeadCache(tail);
        this.contention = contention;
    }

    /** Returns the work of all folds so far. */
    long getStepCount() {
        return stepCount;
    }

    /** Keeps the refill of a queue head that {@code request} may carry. */
    void addRefill(CommitRequest request, Catalog catalog) {
        try {
            heads.addRefill(request, catalog);
        } catch (RuntimeException | StackOverflowError e) {
            LOGGER.warn("cannot keep the queue head of a commit request", e);
        }
    }

    /** Returns whether {@code request}, which could not be folded, reads a queue head of which too few rows are known. */
    boolean needsRefill(CommitRequest request) {
        return request.reads().head() instanceof QueueHead head && !heads.hasRows(head.hint());
    }

    /** Returns whether the hashes of the reads of {@code request} alone show that it is valid at the end of the tail. */
    boolean isValidByHashes(CommitRequest request) {
        CommitRequest.Reads reads = request.reads();
        try {
            return reads.live().isEmpty()
                    && reads.validated().isEmpty()
                    && !mayHaveChanged(request, FoldBudgets.createScanBudget(request));
        } catch (RuntimeException | StackOverflowError _) {
            // The request is then folded, which reports an unexpected failure.
            return false;
        }
    }

    /** Returns the result at {@code timestamp}, which is past the end of the tail, or null for a mismatch. */
    @Nullable
    Result foldRequest(CommitRequest request, ClusterState state, long timestamp) {
        Catalog catalog = state.catalog();
        return runFold(request, budgets -> {
            if (hasConflict(request.reads().validated(), request, catalog, budgets)) {
                return null;
            }
            if (!mayHaveConflict(request, catalog, budgets)) {
                return Result.ofUnchanged(request);
            }
            return budgets.evaluation().<@Nullable Result>run(() -> {
                Result result = switch (request.reads().folding()) {
                    case BY_ROW -> foldByRow(request, catalog, timestamp, budgets);
                    case REEVALUATE -> reevaluateRequest(request, catalog, timestamp, budgets);
                    case LINEAR -> foldLinear(request, state, timestamp, budgets);
                    case NONE -> null;
                };
                return result == null || changesValidatedRead(request, result, budgets) ? null : result;
            });
        });
    }

    /** Folds the stale rows of {@code request}, which is {@code BY_ROW}. Returns null if that is not enough. */
    @Nullable
    PartialFold foldRows(CommitRequest request, Catalog catalog) {
        return runFold(
                request,
                budgets -> budgets.evaluation()
                        .<@Nullable PartialFold>run(
                                new RowFoldEvaluator(tail, plans, contention, request, catalog, budgets)::foldRows));
    }

    /** Returns null if {@code fold} fails or exceeds its budgets. */
    private <T> @Nullable T runFold(CommitRequest request, Function<FoldBudgets, @Nullable T> fold) {
        FoldBudgets budgets = FoldBudgets.create(request);
        try {
            return fold.apply(budgets);
        } catch (TooLargeException | WorkBudget.ExhaustedException | SqlException e) {
            return null;
        } catch (RuntimeException | StackOverflowError e) {
            // Folding has changed no state, and the gateway will meet and report the same defect when it catches up.
            LOGGER.warn("cannot fold a commit request", e);
            return null;
        } finally {
            stepCount += FOLD_STEPS + budgets.getChargedSteps();
        }
    }

    private boolean hasConflict(List<ReadSpec> specs, CommitRequest request, Catalog catalog, FoldBudgets budgets) {
        for (ReadSpec spec : specs) {
            TableDefinition table = catalog.getTable(spec.tableId());
            List<Update> updates = tail.selectUpdates(spec, table, request.readTimestamp(), budgets.scan());
            if (changesResult(spec, updates)) {
                recordConflict(table, updates);
                return true;
            }
        }
        return false;
    }

    /** An update of a parent's other columns is no conflict for the check of a foreign key. */
    private static boolean changesResult(ReadSpec spec, List<Update> updates) {
        return !(spec.countsKeys() ? Updates.accumulate(spec, updates) : updates).isEmpty();
    }

    /** The answer is exact for live reads, and for carried reads may be a false positive. */
    private boolean mayHaveConflict(CommitRequest request, Catalog catalog, FoldBudgets budgets) {
        return hasConflict(request.reads().live(), request, catalog, budgets)
                || mayHaveChanged(request, budgets.scan());
    }

    private boolean mayHaveChanged(CommitRequest request, WorkBudget scanBudget) {
        return request.reads()
                .carried()
                .mayHaveChanged(new TailFilter(tail, request.readTimestamp(), scanBudget, _ -> true));
    }

    private void recordConflict(TableDefinition table, List<Update> updates) {
        Row row = updates.getFirst().row();
        contention.recordConflict(table, table.encodePrimaryKey(row), row);
    }

    /** A query sees the changes of its own transaction, so a fold that alters those can alter its result. */
    private static boolean changesValidatedRead(CommitRequest request, Result result, FoldBudgets budgets) {
        List<ReadSpec> specs = request.reads().validated();
        if (specs.isEmpty()) {
            return false;
        }
        if (result.corrections().stream()
                .anyMatch(chunk -> specs.stream().anyMatch(spec -> spec.tableId() == chunk.tableId()))) {
            return true;
        }
        for (int index = 0; index < result.effects().size(); index++) {
            EncodedEffect previous = request.statements().get(index).effect();
            EncodedEffect current = result.effects().get(index);
            if (previous == null) {
                return true;
            }
            if (!previous.changes().equals(current.changes())
                    && Stream.of(previous, current)
                            .flatMap(effect -> effect.decode().changes().stream())
                            .anyMatch(changes -> isSelected(changes, specs, budgets))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSelected(TableChanges changes, List<ReadSpec> specs, FoldBudgets budgets) {
        List<Update> matches = new ArrayList<>();
        for (ReadSpec spec : specs) {
            if (spec.tableId() == changes.tableId()) {
                budgets.chargeRows(changes.changes().size());
                Predicate<Row> selector = RowSelector.compile(spec)::matches;
                changes.changes().forEach(change -> Updates.addMatches(change, selector, matches));
            }
        }
        return !matches.isEmpty();
    }

    private @Nullable Result foldByRow(CommitRequest request, Catalog catalog, long timestamp, FoldBudgets budgets) {
        PartialFold fold = new RowFoldEvaluator(tail, plans, contention, request, catalog, budgets).foldRows();
        Result result = fold == null ? null : fold.createResult(request);
        return result != null ? result : reevaluateRequest(request, catalog, timestamp, budgets);
    }

    private @Nullable Result reevaluateRequest(
            CommitRequest request, Catalog catalog, long timestamp, FoldBudgets budgets) {
        stepCount += DATAFLOW_STEPS;
        List<CarriedRead> reads = request.decodeCarriedReads();
        List<CarriedRead> currentReads = new ArrayList<>(replaceQueueHead(request, reads, catalog, timestamp, budgets));
        // A cached result must reflect the changes of all shards.
        Map<ReadSpec, ReadSpec> cacheKeys =
                tail.isView() ? Map.of() : ReducedReadCache.findKeys(reads, catalog, budgets.scan());
        Map<ReadSpec, List<Update>> changesByRead = new IdentityHashMap<>(reads.size());
        Set<ReadSpec> replacedSpecs = new HashSet<>();
        long updateCount = 0;
        for (CarriedRead read : reads) {
            ReadSpec spec = read.spec();
            if (WorkingSet.isHint(spec)) {
                continue;
            }
            TableDefinition table = catalog.getTable(spec.tableId());
            ReadSpec key = cacheKeys.isEmpty() ? null : cacheKeys.get(spec);
            boolean hasConflict = updateCount > 0 || !currentReads.isEmpty();
            List<CarriedRead> current = key == null || !hasConflict
                    ? null
                    : heads.findRecentReads(key, request.readTimestamp(), catalog, timestamp - 1, budgets.scan());
            if (key != null && current == null) {
                current = advanceCachedRead(key, request, catalog, timestamp, budgets);
            }
            if (current == null) {
                List<Update> updates = tail.selectUpdates(
                        spec, (key == null ? spec : key).condition(), table, request.readTimestamp(), budgets.scan());
                updates = changesResult(spec, updates) ? updates : List.of();
                if (updateCount == 0 && !updates.isEmpty()) {
                    recordConflict(table, updates);
                }
                updateCount += updates.size();
                if (key != null && !updates.isEmpty()) {
                    current =
                            heads.findRecentReads(key, request.readTimestamp(), catalog, timestamp - 1, budgets.scan());
                }
                if (key != null && current == null && updates.size() >= ReducedReadCache.MIN_UPDATE_COUNT) {
                    current = reducedReads.advanceRead(
                            key, read, request.readTimestamp(), updates, timestamp - 1, catalog, budgets.scan());
                }
                if (current == null) {
                    budgets.chargeRows(updates.size());
                    changesByRead.put(spec, updates);
                }
            }
            if (key != null && current != null) {
                currentReads.addAll(current);
                replacedSpecs.add(key);
                replacedSpecs.add(spec);
            }
        }
        if (!currentReads.isEmpty()) {
            // The changes of the replaced reads were not all counted, and 0 would mean an unchanged request.
            updateCount = Math.max(updateCount, 1);
            reads.removeIf(read -> replacedSpecs.contains(read.spec()));
        }
        if (updateCount == 0) {
            return Result.ofUnchanged(request);
        }
        reads.forEach(read -> budgets.chargeRows(read.rows().size()));
        WorkingSet workingSet = WorkingSet.of(reads);
        changesByRead.forEach((spec, updates) -> workingSet.applyChanges(spec, Updates.accumulate(spec, updates)));
        for (CarriedRead read : currentReads) {
            budgets.chargeRows(read.rows().size());
            workingSet.add(read.spec(), read.rows());
        }
        TailHost host = new TailHost(tail, catalog, budgets);
        try (LiveTransaction transaction = new LiveTransaction(host, catalog, timestamp, workingSet, true)) {
            for (CommitRequest.StatementRequest statement : request.statements()) {
                LiveStatement live = createStatement(statement, request, catalog);
                live.setReceived(statement.received());
                transaction.add(live);
            }
            transaction.markTransactionEnds(() -> request.transactions().stream()
                    .map(CommitRequest.TransactionEnd::endIndex)
                    .toList());
            transaction.evaluateStatements();
            List<EncodedEffect> effects = new ArrayList<>(transaction.getSucceededCount());
            transaction
                    .getStatements()
                    .subList(0, transaction.getSucceededCount())
                    .forEach(statement -> effects.add(EncodedEffect.encode(statement.getEffect())));
            // A request ends with its failing statement. If that succeeds now, the rest of its transaction is missing.
            boolean isIncomplete = transaction.getError() == null
                    && request.transactions().stream()
                            .noneMatch(end -> end.commitPoint() && end.endIndex() == effects.size());
            return isIncomplete ? null : new Result(effects, transaction.getError(), List.of(), updateCount);
        }
    }

    /** Returns the current reads of {@code key}, or null unless the cache has a result that changed after the read of {@code request}. */
    private @Nullable List<CarriedRead> advanceCachedRead(
            ReadSpec key, CommitRequest request, Catalog catalog, long timestamp, FoldBudgets budgets) {
        ReducedReadCache.Entry entry = reducedReads.findChangedEntry(key, request.readTimestamp(), catalog);
        if (entry == null) {
            return null;
        }
        List<Update> updates = tail.selectUpdates(
                entry.result().spec(),
                key.condition(),
                catalog.getTable(key.tableId()),
                entry.timestamp(),
                budgets.scan());
        return reducedReads.advanceRead(
                key, entry.result(), entry.timestamp(), updates, timestamp - 1, catalog, budgets.scan());
    }

    /** Removes those of {@code reads} that the cache of queue heads replaces, and returns their current counterparts. */
    private List<CarriedRead> replaceQueueHead(
            CommitRequest request, List<CarriedRead> reads, Catalog catalog, long timestamp, FoldBudgets budgets) {
        QueueHead head = request.reads().head();
        // A request without a conflict must commit even if it is too costly to evaluate, and a holder has none.
        List<CarriedRead> current = head == null || head.isReserved()
                ? null
                : heads.findReads(head.hint(), catalog, timestamp - 1, budgets.scan());
        if (head == null || current == null) {
            return List.of();
        }
        reads.removeIf(read -> read.spec().equals(head.hint()) || read.spec().equals(head.prefix()));
        return current;
    }

    private LiveStatement createStatement(
            CommitRequest.StatementRequest statement, CommitRequest request, Catalog catalog) {
        if (statement.program() != null) {
            Program program = Program.decode(statement.program());
            return LiveStatement.createRepeated(
                    plans.getPlan(program.plan(), request, catalog), program.context(), program.sequenceValues());
        }
        EncodedEffect effect = statement.effect();
        return effect != null
                ? LiveStatement.createFixed(effect.decode(), catalog)
                : LiveStatement.createFailed(Objects.requireNonNull(request.error()));
    }

    private @Nullable Result foldLinear(
            CommitRequest request, ClusterState state, long timestamp, FoldBudgets budgets) {
        stepCount += DATAFLOW_STEPS;
        CommitRequest.StatementRequest statement = request.statements().getFirst();
        Program program = Program.decode(Objects.requireNonNull(statement.program()));
        ExecutablePlan plan = plans.getPlan(program.plan(), request, state.catalog());
        TailHost host = new TailHost(tail, state.catalog(), budgets);
        List<Update> outputs = new ArrayList<>();
        try (Dataflow dataflow =
                plan.getDataflow().resume(host.createEnvironment(program.context()), request.readTimestamp())) {
            dataflow.advance(timestamp).drain(outputs::add);
            if (!dataflow.getErrors().isEmpty()) {
                return null;
            }
        }
        StatementOutput previous =
                Objects.requireNonNull(statement.effect()).decode().output();
        List<Update> rows = new ArrayList<>();
        List<TableUpdate> updates = new ArrayList<>();
        EffectBuilder correction =
                new EffectBuilder(plan.getTargetTable(), (row, diff) -> rows.add(new Update(row, diff)), updates::add);
        outputs.forEach(output -> correction.addOutput(output.row(), output.diff()));
        long rowCount = previous.rowCount() + correction.getRowCount();
        ReceivedResult received = statement.received();
        boolean changesReceivedResult = received != null
                && received.digest() != null
                && (rowCount != received.digest().rowCount()
                        || !ResultDigest.compute(0, rows).equals(ResultDigest.EMPTY));
        if (changesReceivedResult || correction.insertsKeys()) {
            return null;
        }
        ChunkBuffers corrections = new ChunkBuffers(state.topology().getPartitionCount(), Integer.MAX_VALUE);
        updates.forEach(corrections::add);
        rows.addAll(0, previous.rows());
        Effect effect = new Effect(
                List.of(), new StatementOutput(rowCount, Cursors.consolidate(rows), false, plan.getResultTypeHash()));
        return new Result(List.of(EncodedEffect.encode(effect)), null, corrections.copyChunks(), host.getUpdateCount());
    }
}
