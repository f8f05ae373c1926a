package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.CarriedViewDeltas;
import dev.tidemark.commit.change.ChunkBuffers;
import dev.tidemark.commit.change.ImmediateViews;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.commit.change.ViewDeltas;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.ViewChanges;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the deltas of the immediate views to the result of one request, and computes those again that the tail has outdated. */
final class ViewDeltaFold {
    private final Tail tail;
    private final CommitRequest request;
    private final ClusterState state;
    private final FoldBudgets budgets;
    private final ImmediateViews views;
    private boolean hasChangedRead;
    private @Nullable WorkingSet statementReads;

    ViewDeltaFold(Tail tail, CommitRequest request, ClusterState state, FoldBudgets budgets) {
        this.tail = tail;
        this.request = request;
        this.state = state;
        this.budgets = budgets;
        views = ImmediateViews.of(state.catalog());
    }

    /** Returns the updates that turn {@code rows}, of an accumulation table, into their sums with {@code additions}. */
    static List<Update> replaceSums(List<Update> rows, List<Update> additions, TableDefinition table) {
        List<Update> updates = new ArrayList<>(2 * rows.size());
        rows.forEach(update -> updates.add(new Update(update.row(), -1)));
        List<Update> terms = new ArrayList<>(rows);
        terms.addAll(additions);
        updates.addAll(Updates.sumAdditiveRows(terms, table.primaryKey().size()));
        return updates;
    }

    /** Returns the result of a request whose reads and look-ups are unchanged. */
    static FoldEvaluator.Result addSentDeltas(CommitRequest request) {
        FoldEvaluator.Result result = FoldEvaluator.Result.ofUnchanged(request);
        return request.reads().views() instanceof ViewChanges sent ? appendDeltas(result, sent.deltas()) : result;
    }

    /** Throws {@link TooLargeException} if a delta needs a look-up that the request does not carry. */
    FoldEvaluator.Result addDeltas(FoldEvaluator.Result result, CarriedReads.ChangeFilter filter) {
        if (views.isEmpty()) {
            return result;
        }
        if (request.stage() != null) {
            return result.corrections().isEmpty()
                    ? result
                    : budgets.evaluation().run(() -> addCorrectionDeltas(result));
        }
        ViewChanges sent = request.reads().views();
        boolean isFolded = result.foldedUpdateCount() > 0;
        if (sent == null) {
            return result;
        }
        if (!isFolded && !sent.lookups().mayHaveChanged(filter)) {
            return appendDeltas(result, sent.deltas());
        }
        WorkingSet lookups = catchUp(sent.lookups().decode());
        return appendDeltas(
                result,
                isFolded || hasChangedRead
                        ? budgets.evaluation().run(() -> computeDeltas(result, sent, lookups))
                        : sent.deltas());
    }

    private List<Bytes> computeDeltas(FoldEvaluator.Result result, ViewChanges sent, WorkingSet lookups) {
        CarriedViewDeltas computer =
                new CarriedViewDeltas(views, lookups, this::readFromStatements, RequestLimits.DEFAULT);
        List<Bytes> deltas = new ArrayList<>(result.effects().size());
        for (int index = 0; index < result.effects().size(); index++) {
            CommitRequest.StatementRequest statement = request.statements().get(index);
            Bytes changes = result.effects().get(index).changes();
            if (statement.isDiscarded()) {
                deltas.add(Bytes.EMPTY);
            } else if (index < sent.deltas().size()
                    && changes.equals(Objects.requireNonNull(statement.effect()).changes())
                    && !changesJoinInput(changes)) {
                deltas.add(sent.deltas().get(index));
            } else {
                List<TableChanges> tables = new ChangeCursor(changes).decodeRemaining();
                tables.forEach(table -> budgets.chargeRows(table.changes().size()));
                deltas.add(computer.computeDeltas(tables));
            }
        }
        return deltas;
    }

    private boolean changesJoinInput(Bytes changes) {
        int checkedTableId = 0;
        for (ChangeCursor cursor = new ChangeCursor(changes); cursor.advance(); checkedTableId = cursor.getTableId()) {
            if (cursor.getTableId() != checkedTableId && views.hasJoinInput(cursor.getTableId())) {
                return true;
            }
        }
        return false;
    }

    /** A statement that moves a row to another join key has often read the row with that key itself. */
    private UpdateCursor readFromStatements(ReadSpec spec) {
        if (statementReads == null) {
            statementReads = catchUp(request.reads().carried().decode().stream()
                    .filter(read -> read.spec().reduction() == null
                            && views.hasJoinInput(read.spec().tableId()))
                    .toList());
        }
        return CarriedViewDeltas.readKnownRows(statementReads, spec);
    }

    private WorkingSet catchUp(List<CarriedRead> reads) {
        WorkingSet workingSet = WorkingSet.of(reads);
        for (CarriedRead read : reads) {
            List<Update> updates = tail.selectUpdates(
                    read.spec(),
                    state.catalog().getTable(read.spec().tableId()),
                    request.readTimestamp(),
                    budgets.scan());
            hasChangedRead |= !updates.isEmpty();
            workingSet.applyChanges(read.spec(), updates);
        }
        return workingSet;
    }

    private FoldEvaluator.Result addCorrectionDeltas(FoldEvaluator.Result result) {
        ChunkBuffers additions = new ChunkBuffers(state.topology().getPartitionCount(), Integer.MAX_VALUE);
        ViewDeltas deltas = new ViewDeltas(views, null, additions::add);
        result.corrections().forEach(deltas::addChunk);
        deltas.flush(_ -> {
            throw new TooLargeException();
        });
        List<SequencerRequest.ChunkData> corrections = new ArrayList<>(result.corrections());
        corrections.addAll(additions.copyChunks());
        return new FoldEvaluator.Result(result.effects(), result.error(), corrections, result.foldedUpdateCount());
    }

    private static FoldEvaluator.Result appendDeltas(FoldEvaluator.Result result, List<Bytes> deltas) {
        List<EncodedEffect> effects = new ArrayList<>(result.effects());
        for (int index = 0; index < effects.size(); index++) {
            if (deltas.get(index).getLength() > 0) {
                EncodedEffect effect = effects.get(index);
                byte[] changes = com.google.common.primitives.Bytes.concat(
                        effect.changes().getArray(), deltas.get(index).getArray());
                effects.set(index, new EncodedEffect(Bytes.wrap(changes), effect.output()));
            }
        }
        return new FoldEvaluator.Result(effects, result.error(), result.corrections(), result.foldedUpdateCount());
    }
}
