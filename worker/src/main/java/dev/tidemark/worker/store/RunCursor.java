package dev.tidemark.worker.store;

import dev.tidemark.core.ByteReader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the entries of a {@link Run} from a verified copy of one block at a time. A large block ends with a large value,
 * which is not copied, so the memory of a merge or scan of many runs does not depend on the size of their values.
 */
final class RunCursor extends Cursor {
    private static final int EARLIER_BLOCK_DISTANCE = 2;
    private static final int VARINT_BITS = 7;
    private static final int MAX_COPIED_BLOCK_BYTES = 64 << 10;
    // A cursor counts as a scan once it has read this many blocks with gaps of at most that many.
    private static final int MIN_SCAN_BLOCK_COUNT = 32;
    private static final int MAX_SCAN_GAP_BLOCKS = 8;

    private final Run run;
    private final BlockIndex index;
    private final int blockCount;
    private int block = -1;
    private int ascendingBlockCount;
    private int loadedBlockCount;
    private int blockLength;
    private int position;
    private boolean hasEntry;

    /** The offset in the block at which the current key would start if it shared nothing with its predecessor. */
    private int keyOffset;

    RunCursor(Run run) {
        this.run = run;
        this.index = run.getBlockIndex();
        this.blockCount = run.getSummary().blockCount();
    }

    boolean isReadingRun(Run other) {
        return run == other;
    }

    @Override
    boolean seek(byte[] targetKey, int targetLength, long targetTimestamp) {
        if (isAheadInCurrentBlock(targetKey, targetLength, targetTimestamp)) {
            return advanceTo(targetKey, targetLength, targetTimestamp);
        }
        if (run.isAfterLastKey(targetKey, targetLength)) {
            return false;
        }
        moveToBlock(findBlock(targetKey, targetLength, targetTimestamp));
        return compareEntry(targetKey, targetLength, targetTimestamp) >= 0
                || advanceTo(targetKey, targetLength, targetTimestamp);
    }

    /** Like {@link #seek}, from an entry before the target, which is in the current block or starts the next. */
    boolean advanceTo(byte[] targetKey, int targetLength, long targetTimestamp) {
        // Ascending look-ups usually ask for the next entry.
        boolean found = next();
        while (found) {
            int comparison = Keys.compare(key, keyLength, targetKey, targetLength);
            if (comparison > 0 || (comparison == 0 && timestamp <= targetTimestamp)) {
                return true;
            }
            found = comparison < 0 ? skipSmallerKeys(targetKey, targetLength) : next();
        }
        return false;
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

    /** A large key ends its block, and shares less than the retained bytes with the small keys before it. */
    @Override
    void releaseKey() {
        if (keyLength > RETAINED_KEY_BYTES && mappedBlock != null && position == blockLength) {
            key = Arrays.copyOf(key, RETAINED_KEY_BYTES);
            value = NO_BYTES;
        }
    }

    @Override
    void restoreKey() {
        if (key.length < keyLength) {
            key = Arrays.copyOf(key, keyLength);
            Objects.requireNonNull(mappedBlock)
                    .copyBytes(keyOffset + RETAINED_KEY_BYTES, key, RETAINED_KEY_BYTES, keyLength - RETAINED_KEY_BYTES);
        }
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

    /** Returns whether any key of the run exceeds {@code maxLength}. It reads only the blocks that are long enough. */
    boolean findLongerKey(int maxLength) {
        for (int candidate = 0; candidate < blockCount; candidate++) {
            if (run.getBlockLength(candidate) > maxLength) {
                moveToBlock(candidate);
                while (keyLength <= maxLength && position < blockLength) {
                    decodeEntry();
                }
                if (keyLength > maxLength) {
                    return true;
                }
            }
        }
        return false;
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
                        || Long.compareUnsigned(Keys.getPrefix(targetKey, 0, targetLength), index.getPrefix(block + 1))
                                < 0);
    }

    /** Returns the last block that starts before the target, or 0. */
    private int findBlock(byte[] targetKey, int targetLength, long targetTimestamp) {
        long prefix = Keys.getPrefix(targetKey, 0, targetLength);
        int low = index.findBlockBefore(prefix);
        if (low + 1 >= blockCount || index.getPrefix(low + 1) != prefix) {
            return low;
        }
        // Only their first keys tell apart the blocks that have the target's prefix.
        int high = prefix == -1 ? blockCount - 1 : index.findBlockBefore(prefix + 1);
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            moveToBlock(middle);
            if (compareEntry(targetKey, targetLength, targetTimestamp) < 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /**
     * Moves from a key below the target to the first entry of this block whose key is not, or else to the next block. It
     * builds none of the keys in between: a key that shares more bytes with its predecessor than the target does is smaller.
     */
    private boolean skipSmallerKeys(byte[] targetKey, int targetLength) {
        int matchedLength = Keys.findMismatch(key, 0, targetKey, 0, Math.min(keyLength, targetLength));
        while (position < blockLength) {
            int entryStart = position;
            int sharedLength = (int) readUnsigned();
            int suffixLength = (int) readUnsigned();
            if (sharedLength <= matchedLength) {
                int commonLength = Math.min(suffixLength, targetLength - sharedLength);
                int equalLength = Keys.findMismatch(value, position, targetKey, sharedLength, commonLength);
                matchedLength = sharedLength + equalLength;
                boolean isSmaller = equalLength == commonLength
                        ? matchedLength < targetLength
                        : Byte.compareUnsigned(value[position + equalLength], targetKey[matchedLength]) < 0;
                if (!isSmaller) {
                    key = Keys.ensureCapacity(key, sharedLength);
                    System.arraycopy(targetKey, 0, key, 0, sharedLength);
                    position = entryStart;
                    break;
                }
            }
            position += suffixLength;
            decodeVersion();
        }
        return next();
    }

    /** Moves to the first entry of {@code newBlock}. */
    private void moveToBlock(int newBlock) {
        if (newBlock != block || value == NO_BYTES) {
            boolean isNearby = newBlock > block && newBlock - block <= MAX_SCAN_GAP_BLOCKS;
            ascendingBlockCount = isNearby ? ascendingBlockCount + 1 : 0;
            if (++loadedBlockCount % Throttle.BLOCKS_PER_CHECK == 0) {
                Throttle.pauseIfDue();
            }
            blockLength = run.getBlockLength(newBlock);
            if (blockLength <= MAX_COPIED_BLOCK_BYTES) {
                mappedBlock = null;
                value = run.readBlock(newBlock, blockLength, value, ascendingBlockCount >= MIN_SCAN_BLOCK_COUNT);
            } else {
                mapBlock(newBlock);
            }
            block = newBlock;
        }
        position = 0;
        timestamp = 0;
        hasEntry = true;
        decodeEntry();
    }

    private void mapBlock(int newBlock) {
        LargeBlock contents = run.mapBlock(newBlock);
        int copiedLength = findLastValue(contents);
        value = copiedLength <= value.length ? value : new byte[copiedLength];
        contents.copyBytes(0, value, 0, copiedLength);
        mappedBlock = contents;
    }

    /** Returns the offset of the value of the last entry in {@code contents}. It changes {@link #position}. */
    private int findLastValue(LargeBlock contents) {
        position = 0;
        while (true) {
            readVarint(contents);
            int suffixLength = (int) readVarint(contents);
            position += suffixLength;
            readVarint(contents);
            int length = Math.max(0, (int) readVarint(contents) - 1);
            if (length == contents.getLength() - position) {
                return position;
            }
            position += length;
        }
    }

    private long readVarint(LargeBlock contents) {
        byte[] window = new byte[Math.min(contents.getLength() - position, Long.SIZE / VARINT_BITS + 1)];
        contents.copyBytes(position, window, 0, window.length);
        ByteReader reader = new ByteReader(window);
        long result = reader.readUnsigned();
        position += reader.getPosition();
        return result;
    }

    private void decodeEntry() {
        int sharedLength = (int) readUnsigned();
        int suffixLength = (int) readUnsigned();
        keyLength = sharedLength + suffixLength;
        if (keyLength > key.length) {
            key = Keys.ensureCapacity(key, keyLength);
        }
        System.arraycopy(value, position, key, sharedLength, suffixLength);
        keyOffset = position - sharedLength;
        position += suffixLength;
        decodeVersion();
    }

    private void decodeVersion() {
        long zigzag = readUnsigned();
        timestamp += (zigzag >>> 1) ^ -(zigzag & 1);
        valueLength = (int) readUnsigned() - 1;
        valueOffset = position;
        position += Math.max(valueLength, 0);
    }

    /** Reads a varint of {@link ByteWriter} from the verified block, without the cost of creating a reader. */
    private long readUnsigned() {
        byte next = value[position++];
        long result = next & Byte.MAX_VALUE;
        for (int shift = VARINT_BITS; next < 0; shift += VARINT_BITS) {
            next = value[position++];
            result |= (long) (next & Byte.MAX_VALUE) << shift;
        }
        return result;
    }
}
