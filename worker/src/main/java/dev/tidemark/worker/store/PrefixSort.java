package dev.tidemark.worker.store;

import java.util.Arrays;

/** A stable radix sort of key prefixes. It skips ascending input, as from a scan, and the digits that all prefixes share. */
final class PrefixSort {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private PrefixSort() {}

    /** Sorts the first {@code count} of {@code prefixes} as unsigned numbers, and returns the former index of each. */
    static int[] sortPrefixes(long[] prefixes, int count) {
        int[] order = new int[count];
        Arrays.setAll(order, index -> index);
        long varyingBits = 0;
        boolean isAscending = true;
        for (int index = 1; index < count; index++) {
            varyingBits |= prefixes[index] ^ prefixes[0];
            isAscending &= Long.compareUnsigned(prefixes[index - 1], prefixes[index]) <= 0;
        }
        if (isAscending) {
            return order;
        }
        long[] source = prefixes;
        long[] target = new long[count];
        int[] targetOrder = new int[count];
        while (varyingBits != 0) {
            int shift = Long.numberOfTrailingZeros(varyingBits);
            varyingBits &= ~((long) DIGIT_MASK << shift);
            int[] starts = findBucketStarts(source, count, shift);
            for (int index = 0; index < count; index++) {
                int targetIndex = starts[getDigit(source[index], shift)]++;
                target[targetIndex] = source[index];
                targetOrder[targetIndex] = order[index];
            }
            long[] sorted = target;
            target = source;
            source = sorted;
            int[] sortedOrder = targetOrder;
            targetOrder = order;
            order = sortedOrder;
        }
        System.arraycopy(source, 0, prefixes, 0, count);
        return order;
    }

    private static int[] findBucketStarts(long[] prefixes, int count, int shift) {
        int[] starts = new int[DIGIT_MASK + 2];
        for (int index = 0; index < count; index++) {
            starts[getDigit(prefixes[index], shift) + 1]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        return starts;
    }

    private static int getDigit(long prefix, int shift) {
        return (int) (prefix >>> shift) & DIGIT_MASK;
    }
}
