package dev.tidemark.dataflow.sort;

import dev.tidemark.core.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Unsorted entries in one byte array, so that they cost the garbage collector nothing. One thread at a time.
 *
 * <p>It sorts longs that hold 5 bytes of an entry's content above the entry's offset, and then sorts each range of ties by
 * the next 5 bytes.
 */
final class SortBuffer {
    private static final int OFFSET_BITS = 24;

    /** No entry may be added once {@link #getSizeBytes} has reached this. */
    static final int MAX_BYTES = 1 << OFFSET_BITS;

    private static final long OFFSET_MASK = MAX_BYTES - 1;
    private static final int DIGIT_BYTES = (Long.SIZE - OFFSET_BITS) / Byte.SIZE;

    /** Entries with a longer common prefix are compared whole, which bounds the recursion. */
    private static final int MAX_DIGIT_INDEX = 100;

    private final ByteWriter entries = new ByteWriter(64);
    private final EncodedEntry left = new EncodedEntry();
    private final EncodedEntry right = new EncodedEntry();
    private int entryCount;

    void add(byte[] key, int keyLength, byte[] row, long diff) {
        EncodedEntry.write(entries, key, keyLength, row, diff);
        entryCount++;
    }

    /** Returns the size of the entries and of the array that sorting them needs. */
    long getSizeBytes() {
        return entries.getLength() + (long) Long.BYTES * entryCount;
    }

    /** Returns the sorted and consolidated entries, in {@code file} or, if that is null, in memory. */
    SortedRun sortEntries(@Nullable SpillFile file) {
        long[] references = new long[entryCount];
        for (int index = 0, offset = 0; index < entryCount; index++) {
            references[index] = offset;
            offset = left.moveTo(entries.getArray(), offset);
        }
        sortRange(references, 0, entryCount, 0);
        SortedRun.Builder run = new SortedRun.Builder(file);
        for (int index = 0; index < entryCount; ) {
            resolveReference(references[index++], left);
            while (index < entryCount
                    && resolveReference(references[index], right).compareContent(left) == 0) {
                left.addDiff(right.getDiff());
                index++;
            }
            if (left.getDiff() != 0) {
                run.append(left);
            }
        }
        return run.build();
    }

    /** Sorts a range of {@code references} whose entries have the same content before {@code digitIndex}. */
    private void sortRange(long[] references, int fromIndex, int toIndex, int digitIndex) {
        if (isSorted(references, fromIndex, toIndex)) {
            return;
        }
        if (digitIndex > MAX_DIGIT_INDEX
                || resolveReference(references[fromIndex], left).getContentLength() <= digitIndex) {
            LongArrays.quickSort(
                    references,
                    fromIndex,
                    toIndex,
                    (first, second) -> resolveReference(first, left).compareContent(resolveReference(second, right)));
            return;
        }
        for (int index = fromIndex; index < toIndex; index++) {
            long digit = resolveReference(references[index], left).readWord(digitIndex) & ~OFFSET_MASK;
            references[index] = digit | (references[index] & OFFSET_MASK);
        }
        Arrays.sort(references, fromIndex, toIndex);
        for (int start = fromIndex, end = start; start < toIndex; start = end) {
            while (end < toIndex && (references[end] ^ references[start]) >>> OFFSET_BITS == 0) {
                end++;
            }
            if (end - start > 1) {
                sortRange(references, start, end, digitIndex + DIGIT_BYTES);
            }
        }
    }

    /** Ties keep the order of addition, so a range of equal keys is usually sorted already. */
    private boolean isSorted(long[] references, int fromIndex, int toIndex) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            if (resolveReference(references[index - 1], left).compareContent(resolveReference(references[index], right))
                    > 0) {
                return false;
            }
        }
        return true;
    }

    private EncodedEntry resolveReference(long reference, EncodedEntry view) {
        view.moveTo(entries.getArray(), (int) (reference & OFFSET_MASK));
        return view;
    }
}
