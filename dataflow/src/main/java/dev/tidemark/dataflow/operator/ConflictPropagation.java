package dev.tidemark.dataflow.operator;

import com.google.common.collect.AbstractIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to {@link ProposedRows}, and yields the changes of the accepted rows. A row affects only later ones, so it checks
 * the changed rows in order, together with the rows that lose a unique key and those that may take a released one.
 */
final class ConflictPropagation extends AbstractIterator<Update> {
    private final SkipConflictsNode node;
    private final ProposedRows rows;
    private final UpdateCursor changes;
    private final Execution memory;
    private final NavigableMap<Bytes, PendingRow> pendingBySortKey = new TreeMap<>();
    private final Queue<Update> output = new ArrayDeque<>();

    /** {@code mayHaveReleasedKey} is whether later rows may be entitled to one of its unique keys, if the row is skipped. */
    private record PendingRow(Row row, boolean mayHaveReleasedKey) {}

    /** {@code changes} must be consolidated. */
    ConflictPropagation(SkipConflictsNode node, ProposedRows rows, UpdateCursor changes, Execution memory) {
        this.node = node;
        this.rows = rows;
        this.changes = changes;
        this.memory = memory;
    }

    @Override
    protected @Nullable Update computeNext() {
        while (output.isEmpty()) {
            memory.getEnvironment().getCancellation().throwIfCancelled();
            if (!pendingBySortKey.isEmpty()) {
                checkRow(pendingBySortKey.firstKey());
            } else if (changes.next() instanceof List<Update> batch) {
                batch.forEach(this::applyChange);
            } else {
                return endOfData();
            }
        }
        return output.remove();
    }

    private void applyChange(Update change) {
        rows.applyUpdate(change);
        if (node.encodeUniqueKeys(change.row()).isEmpty()) {
            output.add(change);
        } else {
            addPendingRow(node.encodeSortKey(change.row()), new PendingRow(change.row(), change.diff() < 0));
        }
    }

    private void checkRow(Bytes sortKey) {
        PendingRow pending = Objects.requireNonNull(pendingBySortKey.remove(sortKey));
        memory.reserveBytes(-Execution.estimateBytes(pending.row()));
        List<Bytes> keys = node.encodeUniqueKeys(pending.row());
        List<Bytes> owners = keys.stream()
                .map(rows::findOwner)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        boolean wasAccepted = owners.contains(sortKey);
        if (owners.stream().allMatch(owner -> owner.compareTo(sortKey) >= 0) && rows.findRow(sortKey) != null) {
            if (!wasAccepted) {
                owners.forEach(owner -> changeAcceptance(owner, scheduleCheck(owner), -1));
                changeAcceptance(sortKey, pending.row(), 1);
            }
            return;
        }
        if (wasAccepted) {
            changeAcceptance(sortKey, pending.row(), -1);
        }
        for (Bytes key : keys) {
            if (pending.mayHaveReleasedKey()
                    && (wasAccepted || rows.findOwner(key) == null)
                    && rows.findSuccessor(key, sortKey) instanceof Bytes successor) {
                scheduleCheck(successor);
            }
        }
    }

    /** Returns the row of {@code sortKey}, which is only pending if it was removed. */
    private Row scheduleCheck(Bytes sortKey) {
        Row row = pendingBySortKey.get(sortKey) instanceof PendingRow pending
                ? pending.row()
                : Objects.requireNonNull(rows.findRow(sortKey));
        addPendingRow(sortKey, new PendingRow(row, true));
        return row;
    }

    private void addPendingRow(Bytes sortKey, PendingRow pending) {
        if (pendingBySortKey.put(sortKey, pending) == null) {
            memory.reserveBytes(Execution.estimateBytes(pending.row()));
        }
    }

    private void changeAcceptance(Bytes sortKey, Row row, int diff) {
        rows.changeOwner(node.encodeUniqueKeys(row), sortKey, diff);
        output.add(new Update(row, diff));
    }
}
