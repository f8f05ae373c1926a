package dev.tidemark.worker.table;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the same groups as an {@link Accumulator} from the encodings of rows, for the usual accumulation: counts and integer sums of
 * columns, grouped by columns of integers or short texts. Not thread-safe.
 */
final class PlainAccumulator {
    /** Escaping at most doubles a text, so the keys of values up to this size are not truncated. */
    private static final int MAX_KEY_VALUE_BYTES = DerivedKeys.MAX_COLUMN_BYTES / 4;

    /** The time is checked once for this many changes. */
    static final int CHANGES_PER_CHECK = 64;

    private static final int GROUP_OVERHEAD_BYTES = 160;

    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    private final int[] keyColumns;
    private final int[] sumColumns;

    /** For each sum, whether it counts the values of its column that are not NULL. */
    private final boolean[] isCount;

    /** The offset of each value of the current row up to the last one that is read, and of the end of that. */
    private final int[] oldOffsets;

    private final int[] newOffsets;
    private final ByteWriter scratch = new ByteWriter(32);

    /** The totals of the current row's group with that row. They are stored only if none overflows. */
    private final long[] newTotals;

    /** The row count and then the sums, by the encoded values of the key columns. */
    private Map<byte[], long[]> groups = createGroups();

    private long byteCount;

    private PlainAccumulator(int[] keyColumns, int[] sumColumns, boolean[] isCount) {
        this.keyColumns = keyColumns;
        this.sumColumns = sumColumns;
        this.isCount = isCount;
        int columnCount = 1
                + IntStream.concat(Arrays.stream(keyColumns), Arrays.stream(sumColumns))
                        .max()
                        .orElse(-1);
        oldOffsets = new int[columnCount + 1];
        newOffsets = new int[columnCount + 1];
        newTotals = new long[1 + sumColumns.length];
    }

    /** Returns null if {@code accumulation} has a filter, or computes anything but counts and sums of columns. */
    static @Nullable PlainAccumulator tryCreate(Accumulation accumulation) {
        int[] keyColumns = accumulation.keys().stream()
                .mapToInt(PlainAccumulator::findColumn)
                .toArray();
        int[] sumColumns = new int[accumulation.sums().size()];
        boolean[] isCount = new boolean[sumColumns.length];
        for (int index = 0; index < sumColumns.length; index++) {
            Expression sum = accumulation.sums().get(index);
            int countedColumn = findCountedColumn(sum);
            isCount[index] = countedColumn >= 0;
            sumColumns[index] = isCount[index] ? countedColumn : findColumn(sum);
        }
        return accumulation.filter() == null
                        && accumulation.extremeKeyCount() == 0
                        && IntStream.concat(Arrays.stream(keyColumns), Arrays.stream(sumColumns))
                                .allMatch(column -> column >= 0)
                ? new PlainAccumulator(keyColumns, sumColumns, isCount)
                : null;
    }

    /**
     * Passes the stored key and the additive row of each group that {@code changes} alter to {@code output}, and returns their heap size.
     * It returns -1 without any output if a value has another type, a sum overflows, or {@code budget} does not suffice.
     */
    long tryAccumulate(List<RowChange> changes, DerivationBudget budget, BiConsumer<byte[], byte[]> output) {
        try {
            for (int index = 0; index < changes.size(); index++) {
                if (!tryAddChange(changes.get(index))
                        || !budget.allowsBytes(byteCount)
                        || (index % CHANGES_PER_CHECK == CHANGES_PER_CHECK - 1 && !budget.allowsRow())) {
                    return -1;
                }
            }
            groups.forEach((values, totals) -> writeGroup(values, totals, output));
            return byteCount;
        } finally {
            clearGroups();
        }
    }

    /** Adds the current update of {@code updates}. It returns false, and adds nothing, if the row lacks a column, a value has another type, or a sum overflows. */
    boolean tryAddUpdate(ChunkCursor updates) {
        return updates.tryLocateColumns(newOffsets) && tryAddRow(updates.getChunk(), newOffsets, updates.getDiff());
    }

    /** Returns whether the groups are so many that the caller should drain them. */
    boolean isFull() {
        return byteCount >= MAX_BUFFERED_BYTES;
    }

    /** Passes the stored key and the additive row of each group that {@link #tryAddUpdate} has altered to {@code output}, and forgets them. */
    void drainGroups(BiConsumer<byte[], byte[]> output) {
        groups.forEach((values, totals) -> writeGroup(values, totals, output));
        clearGroups();
    }

    private void clearGroups() {
        groups = groups.isEmpty() ? groups : createGroups();
        byteCount = 0;
    }

    private static Map<byte[], long[]> createGroups() {
        return new Object2ObjectLinkedOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);
    }

    private boolean tryAddChange(RowChange change) {
        byte[] oldRow = locateValues(change.oldRow(), oldOffsets);
        byte[] newRow = locateValues(change.newRow(), newOffsets);
        if (oldRow != null
                && newRow != null
                && haveEqualValues(oldRow, newRow, keyColumns)
                && haveEqualValues(oldRow, newRow, sumColumns)) {
            return true;
        }
        return (oldRow == null || tryAddRow(oldRow, oldOffsets, -1))
                && (newRow == null || tryAddRow(newRow, newOffsets, 1));
    }

    private static byte @Nullable [] locateValues(@Nullable Row row, int[] offsets) {
        if (row == null) {
            return null;
        }
        ByteReader reader = new ByteReader(row.getEncoded());
        reader.readUnsigned();
        offsets[0] = reader.getPosition();
        for (int index = 1; index < offsets.length; index++) {
            ValueCodec.skipValue(reader);
            offsets[index] = reader.getPosition();
        }
        return row.getEncoded();
    }

    private boolean haveEqualValues(byte[] oldRow, byte[] newRow, int[] columns) {
        for (int column : columns) {
            if (!Arrays.equals(
                    oldRow,
                    oldOffsets[column],
                    oldOffsets[column + 1],
                    newRow,
                    newOffsets[column],
                    newOffsets[column + 1])) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAddRow(byte[] row, int[] offsets, long diff) {
        scratch.reset();
        for (int column : keyColumns) {
            int tag = row[offsets[column]];
            int length = offsets[column + 1] - offsets[column];
            if ((tag != ValueCodec.LONG && tag != ValueCodec.STRING && tag != ValueCodec.NULL)
                    || scratch.getLength() + length > MAX_KEY_VALUE_BYTES) {
                return false;
            }
            scratch.writeRaw(row, offsets[column], length);
        }
        byte[] keyValues = scratch.toByteArray();
        long[] totals = groups.get(keyValues);
        if (!tryComputeTotals(row, offsets, diff, totals)) {
            return false;
        }
        if (totals == null) {
            groups.put(keyValues, newTotals.clone());
            byteCount += GROUP_OVERHEAD_BYTES + keyValues.length + (long) Long.BYTES * sumColumns.length;
        } else {
            System.arraycopy(newTotals, 0, totals, 0, totals.length);
        }
        return true;
    }

    /** Sets {@link #newTotals}. {@code totals} is null for a new group. */
    private boolean tryComputeTotals(byte[] row, int[] offsets, long diff, long @Nullable [] totals) {
        try {
            newTotals[0] = Math.addExact(totals == null ? 0 : totals[0], diff);
            for (int index = 0; index < sumColumns.length; index++) {
                int offset = offsets[sumColumns[index]];
                long value = row[offset] == ValueCodec.NULL ? 0 : 1;
                if (value != 0 && !isCount[index]) {
                    if (row[offset] != ValueCodec.LONG) {
                        return false;
                    }
                    value = new ByteReader(row, offset + 1, row.length - offset - 1).readSigned();
                }
                newTotals[1 + index] =
                        Math.addExact(totals == null ? 0 : totals[1 + index], Math.multiplyExact(value, diff));
            }
            return true;
        } catch (ArithmeticException _) {
            return false;
        }
    }

    private void writeGroup(byte[] keyValues, long[] totals, BiConsumer<byte[], byte[]> output) {
        scratch.reset();
        scratch.writeUnsigned(keyColumns.length + totals.length);
        scratch.writeRaw(keyValues, 0, keyValues.length);
        boolean isZero = true;
        for (long total : totals) {
            scratch.writeByte(ValueCodec.LONG);
            scratch.writeSigned(total);
            isZero &= total == 0;
        }
        if (isZero) {
            return;
        }
        byte[] additiveRow = scratch.toByteArray();
        scratch.reset();
        for (ByteReader values = new ByteReader(keyValues); values.hasRemaining(); ) {
            KeyCodec.writeEncodedValue(scratch, values);
        }
        output.accept(scratch.toByteArray(), additiveRow);
    }

    private static int findColumn(Expression expression) {
        return expression instanceof Expression.Column column ? column.index() : -1;
    }

    /** Returns the column {@code c} of {@code CASE WHEN c IS NULL THEN 0 ELSE 1 END}, or -1. */
    private static int findCountedColumn(Expression sum) {
        return sum instanceof Expression.Case choice
                        && choice.conditions().size() == 1
                        && choice.conditions().getFirst() instanceof Expression.IsNull(Expression operand)
                        && isConstant(choice.results().getFirst(), 0)
                        && isConstant(choice.otherwise(), 1)
                ? findColumn(operand)
                : -1;
    }

    private static boolean isConstant(Expression expression, long value) {
        return expression instanceof Expression.Constant constant
                && constant.value() instanceof Long number
                && number == value;
    }
}
