package dev.tidemark.dataflow.sort;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of sorted entries, in blocks that are all in memory or all in a file.
 *
 * @param heapBytes the size of the index of the blocks, and of the blocks themselves if they are in memory
 * @param maxBlockBytes the size of the largest block that a reader must load from the file
 */
record SortedRun(List<Block> blocks, long sizeBytes, long heapBytes, int maxBlockBytes) {
    private static final int BLOCK_OBJECT_BYTES = 112;
    private static final int BLOCK_BYTES = 1 << 14;
    private static final int MAX_INDEXED_KEY_BYTES = 256;

    /** {@code firstKey} is a prefix of the key of the block's first entry. */
    record Block(Bytes firstKey, Supplier<byte[]> loader) {}

    /** Returns the index of a block such that all entries of the earlier blocks sort before {@code prefix}. */
    int findBlock(byte[] prefix) {
        int lowIndex = 0;
        int highIndex = blocks.size() - 1;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex + 1) >>> 1;
            byte[] firstKey = blocks.get(middleIndex).firstKey().getArray();
            int length = Math.min(firstKey.length, prefix.length);
            if (Arrays.compareUnsigned(firstKey, 0, length, prefix, 0, length) < 0) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        return lowIndex;
    }

    /** Collects entries that arrive in order. */
    static final class Builder {
        private final @Nullable SpillFile file;
        private final List<Block> blocks = new ArrayList<>();
        private ByteWriter writer = new ByteWriter(64);
        private Bytes firstKey = Bytes.EMPTY;
        private long sizeBytes;
        private long heapBytes;
        private int maxBlockBytes;

        /** The run stays in memory if {@code file} is null. */
        Builder(@Nullable SpillFile file) {
            this.file = file;
        }

        void append(EncodedEntry entry) {
            if (writer.getLength() == 0) {
                firstKey = Bytes.wrap(entry.copyKey(MAX_INDEXED_KEY_BYTES));
                if (entry.getContentLength() >= BLOCK_BYTES && entry.findExclusiveArray() instanceof byte[] block) {
                    addBlock(block);
                    return;
                }
            }
            entry.writeTo(writer);
            if (writer.getLength() >= BLOCK_BYTES) {
                finishBlock();
            }
        }

        SortedRun build() {
            if (writer.getLength() > 0) {
                finishBlock();
            }
            return new SortedRun(blocks, sizeBytes, heapBytes, maxBlockBytes);
        }

        private void finishBlock() {
            // The array of one large entry has its exact size, and is not copied.
            boolean isArrayFull = writer.getLength() == writer.getArray().length;
            byte[] block = isArrayFull ? writer.getArray() : writer.toByteArray();
            if (isArrayFull) {
                writer = new ByteWriter(64);
            }
            addBlock(block);
            writer.reset();
        }

        private void addBlock(byte[] block) {
            blocks.add(new Block(firstKey, file == null ? () -> block : file.writeBlock(block)));
            sizeBytes += block.length;
            heapBytes += BLOCK_OBJECT_BYTES + firstKey.getLength() + (file == null ? block.length : 0);
            maxBlockBytes = file == null ? 0 : Math.max(maxBlockBytes, block.length);
        }
    }
}
