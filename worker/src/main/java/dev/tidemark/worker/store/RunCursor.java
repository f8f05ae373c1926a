package dev.tidemark.worker.store;

import dev.tidemark.core.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Decodes the entries of a {@link Run} from a verified copy of one block at a time. */
final class RunCursor extends Cursor {
    private static final int EARLIER_BLOCK_DISTANCE = 2;

    private final Run run;
    private final int blockCount;
    private int block = -1;
    private int blockLength;
    private int position;
    private boolean hasEntry;

    RunCursor(Run run) {
        this.run = run;
        this.blockCount = run.getSummary().blockCount();
    }

    boolean reads(Run other) {
        return run == other;
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        if (run.isAfterLastKey(targetKey, targetLength)) {
            return false;
        }
        if (!isAheadInCurrentBlock(targetKey, targetLength, targetTimestamp)) {
            moveToBlock(findBlock(targetKey, targetLength, targetTimestamp));
        }
        while (compareEntry(targetKey, targetLength, targetTimestamp) < 0) {
            if (!next()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean next() {
        if (position < blockLength) {
            decodeEntry();
        } else if (block + 1 < blockCount) {
            moveToBlock(block + 1);
        } else {
            hasEntry = false;
        }
        return hasEntry;
    }

    /** Returns the first key of a block shortly before {@code upperKey}, or null if few entries precede that key. */
    byte @Nullable [] findEarlierKey(byte[] upperKey) {
        int earlierBlock = findBlock(upperKey, upperKey.length, Long.MAX_VALUE) - EARLIER_BLOCK_DISTANCE;
        if (earlierBlock < 0) {
            return null;
        }
        moveToBlock(earlierBlock);
        return copyKey();
    }

    long estimateKeyCount(byte[] lowerKey, byte[] upperKey) {
        Run.Summary summary = run.getSummary();
        int spannedBlocks = findBlock(upperKey, upperKey.length, Long.MAX_VALUE)
                - findBlock(lowerKey, lowerKey.length, Long.MAX_VALUE);
        return 1 + spannedBlocks * summary.entryCount() / Math.max(1, blockCount);
    }

    /** Detects ascending look-ups of nearby keys, which need no search of the block index. */
    boolean isAheadInCurrentBlock(byte[] targetKey, int targetLength, long targetTimestamp) {
        return hasEntry
                && compareEntry(targetKey, targetLength, targetTimestamp) < 0
                && (block + 1 == blockCount
                        || Long.compareUnsigned(
                                        Keys.getPrefix(targetKey, 0, targetLength), run.getBlockPrefix(block + 1))
                                < 0);
    }

    /** Returns the last block that starts before the target, or 0. */
    private int findBlock(byte[] targetKey, int targetLength, long targetTimestamp) {
        long prefix = Keys.getPrefix(targetKey, 0, targetLength);
        int low = 0;
        int high = blockCount - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            int comparison = Long.compareUnsigned(run.getBlockPrefix(middle), prefix);
            if (comparison == 0) {
                moveToBlock(middle);
                comparison = compareEntry(targetKey, targetLength, targetTimestamp);
            }
            if (comparison < 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Moves to the first entry of {@code newBlock}. */
    private void moveToBlock(int newBlock) {
        if (newBlock != block) {
            value = run.readBlock(newBlock, value);
            blockLength = run.getBlockLength(newBlock);
            block = newBlock;
        }
        position = 0;
        timestamp = 0;
        hasEntry = true;
        decodeEntry();
    }

    private void decodeEntry() {
        int sharedLength = (int) readUnsigned();
        int suffixLength = (int) readUnsigned();
        keyLength = sharedLength + suffixLength;
        if (keyLength > key.length) {
            key = Keys.ensureCapacity(key, keyLength);
        }
        System.arraycopy(value, position, key, sharedLength, suffixLength);
        position += suffixLength;
        long zigzag = readUnsigned();
        timestamp += (zigzag >>> 1) ^ -(zigzag & 1);
        valueLength = (int) readUnsigned() - 1;
        valueOffset = position;
        position += Math.max(valueLength, 0);
    }

    /** Reads a varint of {@link ByteWriter}. Nearly all are one byte long, so that case avoids creating a reader. */
    private long readUnsigned() {
        byte first = value[position];
        if (first >= 0) {
            position++;
            return first;
        }
        ByteReader reader = new ByteReader(value, position, blockLength - position);
        long result = reader.readUnsigned();
        position = reader.getPosition();
        return result;
    }
}
