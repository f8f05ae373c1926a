package dev.tidemark.dataflow.operator;

import com.google.common.collect.AbstractIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input rows of a {@link SkipConflictsNode}, in stores that spill. A row is <em>accepted</em> if it has no unique key in common
 * with an earlier accepted row, and is then the <em>owner</em> of its unique keys. Its sort key identifies it.
 */
final class ProposedRows {
    /** The bits of this many repeated keys are counted at once. */
    private static final int KEYS_PER_RESERVATION = 1 << 12;

    private final SkipConflictsNode node;
    private final Execution execution;
    private final Cancellation cancellation;
    private final SpillStore rowsBySortKey;

    /** Pairs of a unique key and the sort key of a row that has it, in that order. */
    private final SpillStore keyUsages;

    /** Closing it discards {@link #ownersByKey}. */
    private final Execution ownerResources;

    private SpillStore ownersByKey;
    private long rowCount;

    ProposedRows(SkipConflictsNode node, Execution execution) {
        this.node = node;
        this.execution = execution;
        cancellation = execution.getEnvironment().getCancellation();
        rowsBySortKey = execution.createStore();
        keyUsages = execution.createStore();
        ownerResources = execution.createChild(false);
        ownersByKey = ownerResources.createStore();
    }

    long getRowCount() {
        return rowCount;
    }

    /** Leaves the owners as they are. */
    void applyUpdate(Update update) {
        cancellation.throwIfCancelled();
        Bytes sortKey = node.encodeSortKey(update.row());
        rowCount += update.diff();
        rowsBySortKey.add(sortKey, update.row(), update.diff());
        for (Bytes key : node.encodeUniqueKeys(update.row())) {
            keyUsages.add(encodeUsageKey(key, sortKey), Row.of(key, sortKey), update.diff());
        }
    }

    /** Returns the accepted rows in order, and replaces all owners. It reads each store once, sequentially. */
    UpdateCursor selectAcceptedRows() {
        ownerResources.close();
        ownersByKey = ownerResources.createStore();
        Execution scratch = execution.createChild(false);
        SpillStore keyNumbers = numberRepeatedKeys(scratch);
        BitSet ownedNumbers = new BitSet();
        MergeReader rows = rowsBySortKey.findRows(Bytes.EMPTY);
        UpdateCursor accepted = Cursors.fromIterator(new AbstractIterator<>() {
            @Override
            protected @Nullable Update computeNext() {
                while (rows.moveToNext()) {
                    cancellation.throwIfCancelled();
                    Row row = rows.getRow();
                    Bytes sortKey = node.encodeSortKey(row);
                    if (tryClaimNumbers(keyNumbers.findRows(sortKey), ownedNumbers)) {
                        List<Bytes> keys = node.encodeUniqueKeys(row);
                        changeOwner(keys, sortKey, 1);
                        return new Update(row, keys.isEmpty() ? rows.getDiff() : 1);
                    }
                }
                return endOfData();
            }
        });
        return Cursors.withCloseAction(accepted, scratch::close);
    }

    /** Numbers the unique keys that several rows have, so that each needs one bit of memory. Returns the numbers by the sort keys of those rows. */
    private SpillStore numberRepeatedKeys(Execution scratch) {
        SpillStore keyNumbers = scratch.createStore();
        long keyNumber = 0;
        Bytes previousKey = null;
        Bytes firstSortKey = null;
        for (MergeReader usages = keyUsages.findRows(Bytes.EMPTY); usages.moveToNext(); ) {
            cancellation.throwIfCancelled();
            Row usage = usages.getRow();
            if (!getBytes(usage, 0).equals(previousKey)) {
                previousKey = getBytes(usage, 0);
                firstSortKey = getBytes(usage, 1);
                continue;
            }
            if (firstSortKey != null) {
                keyNumbers.add(firstSortKey, Row.of(++keyNumber), 1);
                firstSortKey = null;
                if (keyNumber % KEYS_PER_RESERVATION == 0) {
                    // A BitSet grows by doubling.
                    scratch.reserveBytes(2 * KEYS_PER_RESERVATION / Byte.SIZE);
                }
            }
            keyNumbers.add(getBytes(usage, 1), Row.of(keyNumber), 1);
        }
        return keyNumbers;
    }

    /** Adds all of {@code keyNumbers} to {@code ownedNumbers}, unless it has one of them. */
    private static boolean tryClaimNumbers(MergeReader keyNumbers, BitSet ownedNumbers) {
        IntList claimed = new IntArrayList();
        while (keyNumbers.moveToNext()) {
            int keyNumber = Math.toIntExact(keyNumbers.getRow().getLong(0));
            if (ownedNumbers.get(keyNumber)) {
                return false;
            }
            claimed.add(keyNumber);
        }
        claimed.forEach(ownedNumbers::set);
        return true;
    }

    @Nullable
    Row findRow(Bytes sortKey) {
        MergeReader rows = rowsBySortKey.findRows(sortKey);
        return rows.moveToNext() ? rows.getRow() : null;
    }

    /** Returns the sort key of the first row after {@code sortKey} that has the unique key {@code key}. */
    @Nullable
    Bytes findSuccessor(Bytes key, Bytes sortKey) {
        MergeReader usages = keyUsages.findRows(KeyCodec.getPrefixEnd(encodeUsageKey(key, sortKey)), key);
        return usages.moveToNext() ? getBytes(usages.getRow(), 1) : null;
    }

    /** Returns the sort key of the owner of the unique key {@code key}. */
    @Nullable
    Bytes findOwner(Bytes key) {
        MergeReader owners = ownersByKey.findRows(key);
        return owners.moveToNext() ? getBytes(owners.getRow(), 0) : null;
    }

    /** Makes the row of {@code sortKey} the owner of {@code keys} if {@code diff} is 1, and releases them if it is -1. */
    void changeOwner(List<Bytes> keys, Bytes sortKey, int diff) {
        Row owner = Row.of(sortKey);
        keys.forEach(key -> ownersByKey.add(key, owner, diff));
    }

    private static Bytes encodeUsageKey(Bytes key, Bytes sortKey) {
        return Bytes.wrap(com.google.common.primitives.Bytes.concat(key.getArray(), sortKey.getArray()));
    }

    private static Bytes getBytes(Row row, int column) {
        return (Bytes) Objects.requireNonNull(row.get(column));
    }
}
