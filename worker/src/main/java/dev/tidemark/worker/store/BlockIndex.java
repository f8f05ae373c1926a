package dev.tidemark.worker.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the blocks of a {@link Run} by the prefixes of their first keys. A binary search of the stored index would miss the
 * processor's caches and its TLB at nearly every step. The heap therefore holds a tree above it, of half a byte per block,
 * and a search reads a few adjacent cache lines per level.
 */
final class BlockIndex {
    static final int ENTRY_WORD_COUNT = 2;

    private static final int FAN_OUT = 16;

    private final VerifiedWords words;
    private final long offset;
    private final int blockCount;
    /** Root first. Each level holds the first of every {@link #FAN_OUT} prefixes of the next; the stored index is the last. */
    private final long[][] levels;

    /** The entries are the first of {@code words}. They start at {@code offset}, which is also the end of the last block. */
    BlockIndex(VerifiedWords words, long offset, int blockCount) {
        this.words = words;
        this.offset = offset;
        this.blockCount = blockCount;
        List<long[]> samples = new ArrayList<>();
        for (long stride = FAN_OUT; stride < blockCount; stride *= FAN_OUT) {
            int step = (int) stride;
            long[] level = new long[Math.ceilDiv(blockCount, step)];
            Arrays.setAll(level, index -> getPrefix(index * step));
            samples.addFirst(level);
        }
        levels = samples.toArray(long[][]::new);
    }

    /** Returns {@link Keys#getPrefix} of the first key of {@code block}. */
    long getPrefix(int block) {
        return words.getWord(block * ENTRY_WORD_COUNT);
    }

    /** Returns the offset of {@code block}, which may be the number of blocks. */
    long getOffset(int block) {
        return block == blockCount ? offset : words.getWord(block * ENTRY_WORD_COUNT + 1);
    }

    /** Returns the last block whose prefix is below {@code prefix}, or 0. */
    int findBlockBefore(long prefix) {
        int position = 0;
        for (long[] level : levels) {
            int end = Math.min(level.length, position + FAN_OUT);
            for (int index = position + 1; index < end; index++) {
                position += Long.compareUnsigned(level[index], prefix) >>> (Integer.SIZE - 1);
            }
            position *= FAN_OUT;
        }
        int end = Math.min(blockCount, position + FAN_OUT);
        return position
                + words.countWordsBelow(
                        prefix, (position + 1) * ENTRY_WORD_COUNT, end * ENTRY_WORD_COUNT, ENTRY_WORD_COUNT);
    }
}
