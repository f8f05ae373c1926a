package dev.tidemark.dataflow.operator;

import com.google.common.base.Verify;
import com.google.common.math.IntMath;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.sort.MergeReader;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.RowSizeLimit;
import dev.tidemark.dataflow.source.RowSorter;
import dev.tidemark.sql.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that {@code array_agg} and {@code string_agg} combine. A result needs all of them, in its own order, so they are hashed, and sorted
 * when it is computed. Each is kept as its encoding alone, because the garbage collector pays for every object. The result is as large as they are, so they spill only
 * to make room for other groups, and {@link #restoreRecords} reads them back for each result.
 */
final class CollectedValues implements ValueMultiset {
    private static final int INITIAL_CAPACITY = 4;

    private final ValueUsage usage;

    /** Null if the records never spill. */
    private final SpilledValues.@Nullable SharedStore store;

    private final long id;
    private boolean isSpilled;
    private long reservedBytes;

    /** The entries, in the order of their insertion. One whose count is 0 has no record, and stays until the arrays are full. */
    private byte[] @Nullable [] records = new byte[INITIAL_CAPACITY][];

    private long[] counts = new long[INITIAL_CAPACITY];
    private int entryCount;
    private int recordCount;

    /** An open-addressing table with twice the capacity. A slot has the hash of a record, and then the index of its entry plus 1. */
    private long[] slots = new long[2 * INITIAL_CAPACITY];

    CollectedValues(ValueUsage usage, SpilledValues.@Nullable SharedStore store) {
        this.usage = usage;
        this.store = store;
        id = store == null ? 0 : store.allocateId();
    }

    @Override
    public ValueMultiset add(Object value, long diff, Execution memory) {
        if (isSpilled) {
            spillRecord((Row) value, diff);
            return this;
        }
        addRecord((Row) value, diff, memory);
        if (store != null && recordCount > 1 && memory.shouldSpill()) {
            spillRecords(memory);
        }
        return this;
    }

    boolean isSpilled() {
        return isSpilled;
    }

    /** Returns a copy of the spilled records that counts in {@code memory}. */
    CollectedValues restoreRecords(Execution memory) {
        SpilledValues.SharedStore shared = Objects.requireNonNull(store);
        CollectedValues copy = new CollectedValues(usage, null);
        for (MergeReader rows = shared.openStore().findRows(shared.encodeUnorderedKey(id)); rows.moveToNext(); ) {
            copy.addRecord(rows.getRow(), rows.getDiff(), memory);
        }
        return copy;
    }

    private void spillRecords(Execution memory) {
        memory.reserveBytes(-reservedBytes);
        for (int index = 0; index < entryCount; index++) {
            if (records[index] instanceof byte[] record) {
                spillRecord(Row.wrapEncoded(record), counts[index]);
            }
        }
        isSpilled = true;
        records = new byte[0][];
        counts = new long[0];
        slots = new long[0];
    }

    private void spillRecord(Row record, long diff) {
        SpilledValues.SharedStore shared = Objects.requireNonNull(store);
        shared.openStore().add(shared.encodeUnorderedKey(id), record, diff);
    }

    private void addRecord(Row record, long diff, Execution memory) {
        int previousRecordCount = recordCount;
        int index = findOrAddEntry(record.getEncoded(), record.hashCode());
        counts[index] += diff;
        if (counts[index] == 0) {
            records[index] = null;
            recordCount--;
        }
        int sizeChange = recordCount - previousRecordCount;
        long changeBytes = sizeChange * Execution.estimateBytes(record);
        if (usage.needsCopies() && diff != sizeChange) {
            // Copies share their value here, but not once the result is encoded.
            changeBytes += (diff - sizeChange) * RowSizeLimit.measureValue(record.get(0));
        }
        reservedBytes += changeBytes;
        memory.reserveBytes(changeBytes);
    }

    private int findOrAddEntry(byte[] record, int hash) {
        if (entryCount == records.length) {
            rebuildTable();
        }
        int slot = hash & (slots.length - 1);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int index = (int) slots[slot] - 1;
            if (getHash(slots[slot]) == hash && Arrays.equals(records[index], record)) {
                return index;
            }
        }
        records[entryCount] = record;
        slots[slot] = createSlot(hash, entryCount);
        recordCount++;
        return entryCount++;
    }

    /** Drops the entries without a record, and leaves room for at least as many records again. */
    private void rebuildTable() {
        int capacity = IntMath.ceilingPowerOfTwo(Math.max(INITIAL_CAPACITY, 2 * recordCount));
        byte[] @Nullable [] newRecords = new byte[capacity][];
        long[] newCounts = new long[capacity];
        int[] newIndexes = new int[entryCount];
        entryCount = 0;
        for (int index = 0; index < newIndexes.length; index++) {
            newIndexes[index] = counts[index] == 0 ? -1 : entryCount++;
            if (counts[index] != 0) {
                newRecords[newIndexes[index]] = records[index];
                newCounts[newIndexes[index]] = counts[index];
            }
        }
        long[] newSlots = new long[2 * capacity];
        for (long old : slots) {
            if (old != 0 && newIndexes[(int) old - 1] >= 0) {
                int slot = getHash(old) & (newSlots.length - 1);
                while (newSlots[slot] != 0) {
                    slot = (slot + 1) & (newSlots.length - 1);
                }
                newSlots[slot] = createSlot(getHash(old), newIndexes[(int) old - 1]);
            }
        }
        records = newRecords;
        counts = newCounts;
        slots = newSlots;
    }

    private static long createSlot(int hash, int index) {
        return (long) hash << Integer.SIZE | (index + 1);
    }

    private static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    /** Returns the encoded input rows of {@code call}, in no particular order. Copies of a row are the same array. */
    byte[][] listInputs(AggregateCall call) {
        List<byte[]> inputs = new ArrayList<>(recordCount);
        if (call.distinct()) {
            forEachDistinct((record, _) -> inputs.add(((Row) record).getEncoded()));
            checkInputCount(call, inputs.size());
        } else {
            for (int index = 0; index < entryCount; index++) {
                Verify.verify(counts[index] >= 0, "a record has the count %s", counts[index]);
                checkInputCount(call, counts[index] + inputs.size());
                for (long copy = 0; copy < counts[index]; copy++) {
                    inputs.add(Objects.requireNonNull(records[index]));
                }
            }
        }
        return inputs.toArray(byte[][]::new);
    }

    private static void checkInputCount(AggregateCall call, long count) {
        if (count > Limits.MAX_ROW_BYTES) {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, call.function() + " has too many input rows");
        }
    }

    @Override
    public @Nullable Object findExtreme(boolean greatest) {
        Comparator<Row> order = RowOrder::compareRepresentations;
        return listRecords()
                .map(Row::wrapEncoded)
                .min(greatest ? order.reversed() : order)
                .orElse(null);
    }

    @Override
    public long getDistinctCount() {
        long[] count = {0};
        forEachDistinct((_, _) -> count[0]++);
        return count[0];
    }

    @Override
    public void forEach(ObjLongConsumer<Object> consumer) {
        byte[][] sorted = listRecords().toArray(byte[][]::new);
        RowSorter.sortRows(sorted, List.of());
        for (byte[] encoded : sorted) {
            Row record = Row.wrapEncoded(encoded);
            int index = findOrAddEntry(encoded, record.hashCode());
            consumer.accept(record, counts[index]);
        }
    }

    private Stream<byte[]> listRecords() {
        return Arrays.stream(records, 0, entryCount).filter(Objects::nonNull);
    }
}
