package dev.tidemark.dataflow.source;

import dev.tidemark.core.PaddedText;
import dev.tidemark.core.Row;
import dev.tidemark.core.ValueCodec;
import dev.tidemark.core.Values;
import dev.tidemark.sql.plan.SortKey;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Sorts encoded rows in memory. Comparing two rows decodes them and follows several references, so it sorts an array of 64-bit prefixes of
 * one key instead, and then each run of equal prefixes. Only the rows of one run are decoded at a time.
 */
public final class RowSorter {
    private static final int MIN_PREFIXED_ROW_COUNT = 16;
    private static final int MAX_PREFIXED_KEY_COUNT = 4;
    private static final int MAX_PREFIX_CHARACTER = 0xFF;

    private final byte[][] rows;
    private final List<SortKey> order;
    private final Comparator<Row> comparator;

    private RowSorter(byte[][] rows, List<SortKey> order) {
        this.rows = rows;
        this.order = order;
        comparator = new RowOrder(order).thenComparing(RowOrder::compareRepresentations);
    }

    /** Sorts {@code rows} of one width by {@code order}, and then by {@link RowOrder#compareRepresentations}. */
    public static void sortRows(byte[][] rows, List<SortKey> order) {
        if (rows.length > 1) {
            new RowSorter(rows, order).sortRange(0, rows.length, 0);
        }
    }

    /** The rows of the range are equal in the keys before {@code keyIndex}. The columns follow the keys of the order. */
    private void sortRange(int fromIndex, int toIndex, int keyIndex) {
        int rowCount = toIndex - fromIndex;
        if (rowCount < MIN_PREFIXED_ROW_COUNT
                || keyIndex >= Math.min(MAX_PREFIXED_KEY_COUNT, order.size() + ValueCodec.decodeWidth(rows[0]))) {
            sortDecoded(fromIndex, toIndex);
            return;
        }
        SortKey key =
                keyIndex < order.size() ? order.get(keyIndex) : new SortKey(keyIndex - order.size(), false, false);
        byte[][] unsorted = Arrays.copyOfRange(rows, fromIndex, toIndex);
        long[] prefixes = new long[rowCount];
        long[] indexes = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            prefixes[index] = computePrefix(ValueCodec.decodeColumn(unsorted[index], key.column()), key);
            indexes[index] = index;
        }
        LongArrays.radixSort(prefixes, indexes);
        for (int index = 0; index < rowCount; index++) {
            rows[fromIndex + index] = unsorted[(int) indexes[index]];
        }
        for (int start = 0, end = 1; start < rowCount; start = end++) {
            while (end < rowCount && prefixes[end] == prefixes[start]) {
                end++;
            }
            if (end - start >= MIN_PREFIXED_ROW_COUNT && areEqual(fromIndex + start, fromIndex + end, key.column())) {
                sortRange(fromIndex + start, fromIndex + end, keyIndex + 1);
            } else {
                sortDecoded(fromIndex + start, fromIndex + end);
            }
        }
    }

    private void sortDecoded(int fromIndex, int toIndex) {
        // Copies of one row, such as equal values of a percentile, are in order.
        int index = fromIndex + 1;
        while (index < toIndex && Arrays.equals(rows[index], rows[fromIndex])) {
            index++;
        }
        if (index < toIndex) {
            Row[] decoded = new Row[toIndex - fromIndex];
            Arrays.setAll(decoded, offset -> Row.wrapEncoded(rows[fromIndex + offset]));
            Arrays.sort(decoded, comparator);
            for (int offset = 0; offset < decoded.length; offset++) {
                rows[fromIndex + offset] = decoded[offset].getEncoded();
            }
        }
    }

    private boolean areEqual(int fromIndex, int toIndex, int column) {
        Object first = ValueCodec.decodeColumn(rows[fromIndex], column);
        for (int index = fromIndex + 1; index < toIndex; index++) {
            if (Values.compare(first, ValueCodec.decodeColumn(rows[index], column)) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns a number that does not decrease along the order of {@code key}. */
    private static long computePrefix(@Nullable Object value, SortKey key) {
        if (value == null) {
            return key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        long prefix = value instanceof Long number
                ? number
                : switch (value) {
                    case Number number -> {
                        long bits = Double.doubleToLongBits(number.doubleValue() + 0.0);
                        yield bits < 0 ? bits ^ Long.MAX_VALUE : bits;
                    }
                    case String text -> computeTextPrefix(text);
                    case PaddedText padded -> computeTextPrefix(padded.text());
                    case UUID uuid -> uuid.getMostSignificantBits() ^ Long.MIN_VALUE;
                    default -> 0;
                };
        return key.descending() ? ~prefix : prefix;
    }

    /** Takes a byte of each character, up to one that does not fit. */
    private static long computeTextPrefix(String text) {
        long prefix = 0;
        for (int index = 0, character = 0;
                index < Math.min(text.length(), Long.BYTES) && character < MAX_PREFIX_CHARACTER;
                index++) {
            character = Math.min(text.charAt(index), MAX_PREFIX_CHARACTER);
            prefix |= (long) character << (Long.SIZE - Byte.SIZE * (index + 1));
        }
        return prefix ^ Long.MIN_VALUE;
    }
}
