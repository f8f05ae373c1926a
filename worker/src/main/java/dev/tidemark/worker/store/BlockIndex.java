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
    static final int ENTRY_BYTES = 2 * Long.BYTES;

    private static final int FAN_OUT = 16;

    private final RunContents contents;
    private final long offset;
    private final int blockCount;
    /** Root first. Each level holds the first of every {@link #FAN_OUT} prefixes of the next; the stored index is the last. */
    private final long[][] levels;

    /** The entries start at {@code offset}, which is also the end of the last block. */
    BlockIndex(RunContents contents, long offset, int blockCount) {
        this.contents = contents;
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
        return contents.getLong(offset + (long) block * ENTRY_BYTES);
    }

    /** Returns the offset of {@code block}, which may be the number of blocks. */
    long getOffset(int block) {
        return block == blockCount ? offset : contents.getLong(offset + (long) block * ENTRY_BYTES + Long.BYTES);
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
        for (int block = position + 1; block < end; block++) {
            position += Long.compareUnsigned(getPrefix(block), prefix) >>> (Integer.SIZE - 1);
        }
        return position;
    }
}
