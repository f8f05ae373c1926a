package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.change.EffectBuilder;
import dev.tidemark.commit.change.InPlacePlan;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.change.ResultDigest;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.TooLargeException;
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
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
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
    private static final int MAX_EVALUATED_BYTES = Math.min(2 * RequestLimits.DEFAULT.maxBytes(), Limits.MAX_ROW_BYTES);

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

    /** Returns null if the statements must be evaluated as a whole: one fails, changes a key, may insert a stale one, is discarded and has a stale row, or gives another result than its client received. */
    FoldEvaluator.@Nullable Result foldRows() {
        List<EncodedEffect> effects = new ArrayList<>(request.statements().size());
        for (StatementRequest statement : request.statements()) {
            EncodedEffect effect = foldStatement(
                    statement, effects.size() + 1 < request.statements().size());
            if (effect == null) {
                return null;
            }
            effects.add(effect);
        }
        return new FoldEvaluator.Result(effects, null, List.of(), updateCount);
    }

    private @Nullable EncodedEffect foldStatement(StatementRequest statement, boolean hasSuccessor) {
        EncodedEffect effect = Objects.requireNonNull(statement.effect());
        Selection selection = statement.selection();
        if (selection == null) {
            return mayInsertStaleKey(effect) ? null : effect;
        }
        if (tail.lacksAnyChange(selection.tableId(), request.readTimestamp())) {
            return null;
        }
        List<StaleRow> staleRows = findStaleRows(selection);
        if (staleRows.isEmpty()) {
            return effect;
        }
        if (statement.isDiscarded()) {
            return null;
        }
        budgets.chargeRows(staleRows.size());
        Program program = Program.decode(Objects.requireNonNull(statement.program()));
        InPlacePlan plan = plans.getInPlacePlan(program.plan(), request, catalog);
        StatementFold fold = new StatementFold(plan, program.context());
        if (selection instanceof Selection.ByCondition) {
            fold.retainCurrentRows(effect);
        }
        try {
            for (StaleRow stale : staleRows) {
                if (!fold.evaluateRow(stale, hasSuccessor)) {
                    return null;
                }
            }
            return fold.createEffect(statement.received());
        } catch (SqlException e) {
            return null;
        }
    }

    private boolean mayInsertStaleKey(EncodedEffect effect) {
        for (ChangeCursor changes = new ChangeCursor(effect.changes()); changes.advance(); ) {
            if (tail.mayHaveChangedKey(changes.getTableId(), changes.getKeyHash(), request.readTimestamp())) {
                return true;
            }
        }
        return false;
    }

    /** Returns at least the stale rows that the statement selected on the gateway or selects now. */
    private List<StaleRow> findStaleRows(Selection selection) {
        int tableId = selection.tableId();
        return switch (selection) {
            case Selection.ByKey(int _, Bytes key) -> {
                StaleRow stale = findStaleRow(tableId, key, KeyCondition.ALL);
                yield stale == null ? List.of() : List.of(stale);
            }
            case Selection.ByCondition(int _, KeyCondition condition) -> findStaleRows(tableId, condition);
        };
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

    /** Computes the new effect of one statement. */
    private final class StatementFold {
        private final InPlacePlan plan;
        private final StatementContext context;
        private final EffectBuilder builder;
        private final ByteWriter changes = new ByteWriter(256);
        private final List<Update> resultRows = new ArrayList<>(1);

        /** Those of the row that is being evaluated. */
        private final List<TableUpdate> updates = new ArrayList<>(2);

        private long retainedRowCount;

        StatementFold(InPlacePlan plan, StatementContext context) {
            this.plan = plan;
            this.context = context;
            builder = new EffectBuilder(plan.getTable(), this::addResultRow, updates::add);
        }

        /** Copies the changes and the result rows that {@code effect} has for rows that are not stale. */
        void retainCurrentRows(EncodedEffect effect) {
            List<Update> previousRows = StatementOutput.decode(effect.output()).rows();
            int index = 0;
            for (ChangeCursor cursor = new ChangeCursor(effect.changes()); cursor.advance(); index++) {
                if (tail.findNewestChange(
                                cursor.getTableId(), cursor.getChange().readKey(), request.readTimestamp())
                        == null) {
                    cursor.copyWithHeader(changes);
                    retainedRowCount++;
                    if (!previousRows.isEmpty()) {
                        resultRows.add(previousRows.get(index));
                    }
                }
            }
        }

        /** Returns false if the statement changes another key than that of {@code stale}, such as one of a unique constraint. */
        boolean evaluateRow(StaleRow stale, boolean hasSuccessor) {
            int tableId = plan.getTable().id();
            Row row = stale.row();
            Row output = row != null && stale.satisfiesCondition() ? plan.evaluateRow(row, context) : null;
            if (output != null) {
                updates.clear();
                builder.addOutput(output, 1);
                for (TableUpdate update : updates) {
                    if (update.tableId() != tableId || !update.key().equals(stale.key())) {
                        return false;
                    }
                    row = update.diff() > 0 ? update.row() : null;
                }
                if (!Objects.equals(stale.row(), row)) {
                    int startLength = changes.getLength();
                    ChangeCursor.write(changes, tableId, new RowChange(stale.key(), stale.row(), row));
                    countBytes(changes.getLength() - startLength);
                }
            }
            if (hasSuccessor) {
                ownVersions.put(new TableKey(tableId, stale.key()), Optional.ofNullable(row));
            }
            return true;
        }

        /** Returns null if the result is not the {@code received} one. */
        @Nullable
        EncodedEffect createEffect(@Nullable ReceivedResult received) {
            long rowCount = retainedRowCount + builder.getRowCount();
            if (received != null
                    && received.digest() != null
                    && !received.digest().equals(ResultDigest.compute(rowCount, resultRows))) {
                return null;
            }
            return new EncodedEffect(
                    Bytes.wrap(changes.toByteArray()),
                    plan.createOutput(rowCount, resultRows).encode());
        }

        private void addResultRow(Row row, long diff) {
            resultRows.add(new Update(row, diff));
            countBytes(row.getEncoded().length);
        }

        private void countBytes(int byteCount) {
            evaluatedBytes += byteCount;
            if (evaluatedBytes > MAX_EVALUATED_BYTES) {
                throw new TooLargeException();
            }
        }
    }
}
