package dev.tidemark.commit.sequencer;

import com.google.common.base.Verify;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.ResultDigest;
import dev.tidemark.commit.change.RowPlan;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.CommitRequest.Selection;
import dev.tidemark.commit.protocol.CommitRequest.StatementRequest;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What some stale rows alter in the effect of one statement. Patches for different rows add up. Not thread-safe. */
final class StatementPatch {
    private final StatementRequest statement;
    private final RowPlan plan;

    /** The positions in the statement's change list of the changes that no longer apply. */
    private final BitSet removedChanges = new BitSet(0);

    /** Further such changes: inserted rows, without their row ids. */
    private final List<Row> removedCopies = new ArrayList<>(0);

    private final ByteWriter addedChanges = new ByteWriter(256);
    private final List<Update> addedResultRows = new ArrayList<>(1);
    private long addedRowCount;
    private @Nullable EncodedEffect patchedEffect;

    StatementPatch(StatementRequest statement, RowPlan plan) {
        this.statement = statement;
        this.plan = plan;
    }

    void removeChange(int position) {
        removedChanges.set(position);
    }

    void removeCopy(Row row) {
        removedCopies.add(plan.removeRowId(row));
    }

    /** Returns the change list to which the new changes are appended. */
    ByteWriter getAddedChanges() {
        return addedChanges;
    }

    /** Counts a row that the statement now selects. {@code resultRow} is null without RETURNING. */
    void addRow(@Nullable Row resultRow) {
        addedRowCount++;
        if (resultRow != null) {
            addedResultRows.add(new Update(resultRow, 1));
        }
    }

    void addPatch(StatementPatch other) {
        removedChanges.or(other.removedChanges);
        removedCopies.addAll(other.removedCopies);
        addedChanges.writeRaw(other.addedChanges.getArray(), 0, other.addedChanges.getLength());
        addedResultRows.addAll(other.addedResultRows);
        addedRowCount += other.addedRowCount;
        patchedEffect = null;
    }

    /** Returns the patched effect. Only {@link #addPatch} may alter the patch afterwards, and not one that has removed copies. */
    EncodedEffect getEffect() {
        if (patchedEffect == null) {
            patchedEffect = createEffect();
        }
        return patchedEffect;
    }

    /** Returns false if the client has received another result than that of the patched effect. */
    boolean givesReceivedResult() {
        if (!(statement.received() instanceof ReceivedResult received) || received.digest() == null) {
            return true;
        }
        StatementOutput output = StatementOutput.decode(getEffect().output());
        return received.digest().equals(ResultDigest.compute(output.rowCount(), output.rows()));
    }

    private EncodedEffect createEffect() {
        EncodedEffect effect = Objects.requireNonNull(statement.effect());
        if (statement.selection() instanceof Selection.ByKey || statement.selection() instanceof Selection.Guarded) {
            return createEffect(addedChanges, addedRowCount, addedResultRows);
        }
        removeCopies(effect);
        StatementOutput previous = StatementOutput.decode(effect.output());
        List<Update> resultRows = new ArrayList<>(previous.rows().size() + addedResultRows.size());
        for (int position = 0; position < previous.rows().size(); position++) {
            if (!removedChanges.get(position)) {
                resultRows.add(previous.rows().get(position));
            }
        }
        resultRows.addAll(addedResultRows);
        return createEffect(
                patchChanges(effect), previous.rowCount() - removedChanges.cardinality() + addedRowCount, resultRows);
    }

    private ByteWriter patchChanges(EncodedEffect effect) {
        ByteWriter changes = new ByteWriter(effect.changes().getLength() + addedChanges.getLength());
        int position = 0;
        for (ChangeCursor cursor = new ChangeCursor(effect.changes()); cursor.advance(); position++) {
            if (!removedChanges.get(position)) {
                cursor.copyWithHeader(changes);
            }
        }
        changes.writeRaw(addedChanges.getArray(), 0, addedChanges.getLength());
        return changes;
    }

    /** Rows that differ only in their row id are interchangeable. */
    private void removeCopies(EncodedEffect effect) {
        if (removedCopies.isEmpty()) {
            return;
        }
        Multiset<Row> remaining = HashMultiset.create(removedCopies);
        removedCopies.clear();
        ChangeCursor cursor = new ChangeCursor(effect.changes());
        for (int position = 0; !remaining.isEmpty(); position++) {
            Verify.verify(cursor.advance(), "the statement has not inserted the copy of a row that it read");
            if (remaining.remove(
                    plan.removeRowId(Objects.requireNonNull(cursor.getChange().readNewRow())))) {
                removedChanges.set(position);
            }
        }
    }

    private EncodedEffect createEffect(ByteWriter changes, long rowCount, List<Update> resultRows) {
        return new EncodedEffect(
                Bytes.wrap(changes.toByteArray()),
                plan.createOutput(rowCount, resultRows).encode());
    }
}
