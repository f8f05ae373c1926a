package dev.tidemark.commit.sequencer;

import com.google.common.hash.Hashing;
import dev.tidemark.commit.change.EffectBuilder;
import dev.tidemark.commit.change.RowPlan;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.change.WriteExpansion;
import dev.tidemark.commit.format.EncodedChange;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.commit.protocol.Program;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Folds one request of {@link CommitRequest.Folding#BY_ROW}. A row is <em>stale</em> if the tail holds a change of it after the
 * read timestamp. Each statement discards what it computed from stale rows and evaluates their current versions instead. The
 * other changes, and the statements without a stale row, are not decoded.
 *
 * <p>A statement changes no row but those that it evaluates, so a row that is not stale looks the same to every statement as it
 * did on the gateway.
 */
final class RowFoldEvaluator {
    private final Tail tail;
    private final PlanRegistry plans;
    private final ContentionTracker contention;
    private final CommitRequest request;
    private final Catalog catalog;
    private final FoldBudgets budgets;
    /** The version that the statements so far have left of each stale row that one of them has examined. */
    private final Map<TableKey, Optional<Row>> ownVersions = new LinkedHashMap<>();

    private long updateCount;
    private long evaluatedBytes;

    private record TableKey(int tableId, Bytes key) {}

    /** The current version of a stale row, or null if that is absent. */
    private record StaleRow(Bytes key, @Nullable Row row, boolean satisfiesCondition) {}

    RowFoldEvaluator(
            Tail tail,
            PlanRegistry plans,
            ContentionTracker contention,
            CommitRequest request,
            Catalog catalog,
            FoldBudgets budgets) {
        this.tail = tail;
        this.plans = plans;
        this.contention = contention;
        this.request = request;
        this.catalog = catalog;
        this.budgets = budgets;
    }

    /** Returns null if the statements must be evaluated as a whole: one fails, changes a key, may insert a stale one, has a guard that may have changed, or is discarded and has a stale row. */
    PartialFold.@Nullable ByRow foldRows() {
        @Nullable
        StatementPatch[] patches = new StatementPatch[request.statements().size()];
        try {
            for (int index = 0; index < patches.length; index++) {
                StatementRequest statement = request.statements().get(index);
                Selection selection = statement.selection();
                if (selection == null ? mayInsertStaleKey(getEffect(statement)) : !isAnswerable(selection)) {
                    return null;
                }
                List<StaleRow> staleRows = selection == null ? List.of() : findStaleRows(selection);
                if (!staleRows.isEmpty()) {
                    patches[index] = foldStatement(statement, staleRows, index + 1 < patches.length);
                    if (patches[index] == null) {
                        return null;
                    }
                }
            }
        } catch (SqlException e) {
            return null;
        }
        return new PartialFold.ByRow(patches, updateCount, evaluatedBytes);
    }

    /** Returns whether the tail holds all changes of the scanned table, and none that a guard has read. */
    private boolean isAnswerable(Selection selection) {
        if (tail.lacksAnyChange(selection.tableId(), request.readTimestamp())) {
            return false;
        }
        return !(selection instanceof Selection.Guarded guarded)
                || !request.reads()
                        .carried()
                        .mayHaveChanged(new TailFilter(
                                tail, request.readTimestamp(), budgets.scan(), guarded.guardTableIds()::contains));
    }

    private @Nullable StatementPatch foldStatement(
            StatementRequest statement, List<StaleRow> staleRows, boolean hasSuccessor) {
        if (statement.isDiscarded()) {
            return null;
        }
        budgets.chargeRows(staleRows.size());
        Program program = Program.decode(Objects.requireNonNull(statement.program()));
        RowPlan plan = plans.getRowPlan(program.plan(), request, catalog);
        StatementFold fold = new StatementFold(statement, plan, program.context());
        if (statement.selection() instanceof Selection.Copied copied) {
            staleRows.forEach(stale -> fold.replaceCopy(stale, copied));
            return fold.patch;
        }
        if (statement.selection() instanceof Selection.ByCondition) {
            fold.removeStaleChanges();
        }
        for (StaleRow stale : staleRows) {
            if (!fold.passesGuards(stale) || !fold.evaluateRow(stale, hasSuccessor)) {
                return null;
            }
        }
        return fold.patch;
    }

    private static EncodedEffect getEffect(StatementRequest statement) {
        return Objects.requireNonNull(statement.effect());
    }

    private boolean mayInsertStaleKey(EncodedEffect effect) {
        for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
            if (!tail.isUnsharded(changes.getTableId())
                    && tail.mayHaveChangedKey(changes.getTableId(), changes.getKeyHash(), request.readTimestamp())) {
                return true;
            }
        }
        return false;
    }

    /** Returns at least the stale rows that the statement selected on the gateway or selects now. */
    private List<StaleRow> findStaleRows(Selection selection) {
        int tableId = selection.tableId();
        return switch (selection) {
            case Selection.ByKey(int _, Bytes key) -> findStaleRows(tableId, key);
            case Selection.Guarded(int _, Bytes key, Set<Integer> _) -> findStaleRows(tableId, key);
            case Selection.ByCondition(int _, KeyCondition condition) -> findStaleRows(tableId, condition);
            case Selection.Copied(int _, KeyCondition condition) -> findStaleRows(tableId, condition);
        };
    }

    private List<StaleRow> findStaleRows(int tableId, Bytes key) {
        StaleRow stale = findStaleRow(tableId, key, KeyCondition.ALL);
        return stale == null ? List.of() : List.of(stale);
    }

    private List<StaleRow> findStaleRows(int tableId, KeyCondition condition) {
        Set<Bytes> keys =
                tail.findCandidateKeys(condition, catalog.getTable(tableId), request.readTimestamp(), budgets.scan());
        if (!ownVersions.isEmpty()) {
            // An earlier statement can have moved a stale row into the condition, on the gateway or here.
            keys = new LinkedHashSet<>(keys);
            for (TableKey own : ownVersions.keySet()) {
                if (own.tableId() == tableId) {
                    keys.add(own.key());
                }
            }
        }
        List<StaleRow> staleRows = new ArrayList<>(keys.size());
        for (Bytes key : keys) {
            StaleRow stale = findStaleRow(tableId, key, condition);
            if (stale != null) {
                staleRows.add(stale);
            }
        }
        return staleRows;
    }

    private @Nullable StaleRow findStaleRow(int tableId, Bytes key, KeyCondition condition) {
        EncodedChange change = tail.findNewestChange(tableId, key, request.readTimestamp());
        if (change == null) {
            return null;
        }
        Optional<Row> ownVersion = ownVersions.isEmpty() ? null : ownVersions.get(new TableKey(tableId, key));
        Row row = ownVersion == null ? change.readNewRow() : ownVersion.orElse(null);
        if (updateCount == 0) {
            contention.recordConflict(
                    catalog.getTable(tableId), key, Objects.requireNonNullElseGet(row, () -> getAnyRow(change)));
        }
        updateCount += row == null ? 1 : 2;
        return new StaleRow(key, row, row != null && condition.matches(row));
    }

    private static Row getAnyRow(EncodedChange change) {
        return Objects.requireNonNullElseGet(change.readOldRow(), () -> Objects.requireNonNull(change.readNewRow()));
    }

    /** Computes the patch of one statement. */
    private final class StatementFold {
        private final StatementRequest statement;
        private final RowPlan plan;
        private final StatementContext context;
        private final StatementPatch patch;
        private final EffectBuilder builder;

        /** Those of the row that is being evaluated. */
        private final List<TableUpdate> updates = new ArrayList<>(2);

        StatementFold(StatementRequest statement, RowPlan plan, StatementContext context) {
            this.statement = statement;
            this.plan = plan;
            this.context = context;
            patch = new StatementPatch(statement, plan);
            builder = new EffectBuilder(plan.getTable(), (row, _) -> countBytes(row.getEncoded().length), updates::add);
        }

        void removeStaleChanges() {
            int position = 0;
            for (ChangeCursor cursor = new ChangeCursor(getEffect(statement).changes()); cursor.advance(); position++) {
                if (tail.hasChange(cursor, request.readTimestamp())) {
                    patch.removeChange(position);
                }
            }
        }

        /** Returns false if the guards, which accepted the row that the gateway saw, must be evaluated again for {@code stale}. */
        boolean passesGuards(StaleRow stale) {
            if (!(statement.selection() instanceof Selection.Guarded) || stale.row() == null) {
                return true;
            }
            ChangeCursor changes = new ChangeCursor(getEffect(statement).changes());
            return changes.advance()
                    && plan.hasEqualGuardInputs(
                            Objects.requireNonNull(changes.getChange().readOldRow()), stale.row());
        }

        /** Returns false if the statement changes another key than that of {@code stale}, such as one of a unique constraint. */
        boolean evaluateRow(StaleRow stale, boolean hasSuccessor) {
            int tableId = plan.getTable().id();
            Row row = stale.row();
            Row output = row != null && stale.satisfiesCondition() ? plan.evaluateRow(row, context) : null;
            if (output != null) {
                addOutput(output);
                for (TableUpdate update : updates) {
                    if (update.tableId() != tableId || !update.key().equals(stale.key())) {
                        return false;
                    }
                    row = update.diff() > 0 ? update.row() : null;
                }
                if (!Objects.equals(stale.row(), row)) {
                    addChange(new RowChange(stale.key(), stale.row(), row));
                }
            }
            if (hasSuccessor) {
                ownVersions.put(new TableKey(tableId, stale.key()), Optional.ofNullable(row));
            }
            return true;
        }

        /** Replaces the copy of the version of {@code stale} at the read timestamp, if it has one, by that of its current version. */
        void replaceCopy(StaleRow stale, Selection.Copied selection) {
            Row previous = tail.findRowAt(selection.tableId(), stale.key(), request.readTimestamp());
            // The gateway's ordinals are positive, and this one is as unlikely to repeat as the seed in the same row
            // id.
            long ordinal = Long.MIN_VALUE
                    | Hashing.sipHash24(context.seed(), 0)
                            .hashBytes(stale.key().getArray())
                            .asLong();
            Row previousCopy = previous != null && selection.condition().matches(previous)
                    ? plan.evaluateCopy(previous, ordinal, context)
                    : null;
            Row currentCopy = stale.row() != null && stale.satisfiesCondition()
                    ? plan.evaluateCopy(stale.row(), ordinal, context)
                    : null;
            if (previousCopy != null
                    && currentCopy != null
                    && getNewRow(previousCopy).equals(getNewRow(currentCopy))) {
                return;
            }
            if (previousCopy != null) {
                patch.removeCopy(getNewRow(previousCopy));
            }
            if (currentCopy != null) {
                addOutput(currentCopy);
                addChange(new RowChange(updates.getFirst().key(), null, getNewRow(currentCopy)));
            }
        }

        private static Row getNewRow(Row output) {
            return (Row) Objects.requireNonNull(output.get(StatementPlan.Write.NEW_ROW));
        }

        private void addOutput(Row output) {
            updates.clear();
            builder.addOutput(output, 1);
            patch.addRow(WriteExpansion.findReturningRow(output));
        }

        private void addChange(RowChange change) {
            ByteWriter changes = patch.getAddedChanges();
            int startLength = changes.getLength();
            ChangeCursor.write(changes, plan.getTable().id(), change);
            countBytes(changes.getLength() - startLength);
        }

        private void countBytes(int byteCount) {
            evaluatedBytes += byteCount;
            if (evaluatedBytes > PartialFold.ByRow.MAX_EVALUATED_BYTES) {
                throw new TooLargeException();
            }
        }
    }
}
