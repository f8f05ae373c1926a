package dev.tidemark.worker.store;

import java.nio.file.Path;

/**
 * The block index and the Bloom filter of a {@link Run}, as 64-bit words. The file has one checksum for all of them, which is too
 * costly to verify at each look-up, and a mapping shows any later damage of the file. The heap therefore holds a checksum of every
 * {@link #GROUP_WORD_COUNT} words.
 */
final class VerifiedWords {
    private static final int GROUP_WORD_COUNT = 16;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Path file;
    private final RunContents contents;
    private final long offset;
    private final int wordCount;
    /** Empty for contents on the heap, which no disk fault reaches. */
    private final int[] checksums;

    /** The caller must verify the file's checksum afterwards, so that no damage precedes these checksums unnoticed. */
    VerifiedWords(Path file, RunContents contents, long offset, int wordCount) {
        this.file = file;
        this.contents = contents;
        this.offset = offset;
        this.wordCount = wordCount;
        checksums = new int[contents instanceof RunContents.Heap ? 0 : Math.ceilDiv(wordCount, GROUP_WORD_COUNT)];
        for (int group = 0; group < checksums.length; group++) {
            // Without read-ahead, a start after a reboot would wait for the disk once for each page.
            checksums[group] = computeChecksum(group, true);
        }
    }

    /** Throws {@link CorruptDataException} if the word has changed. */
    long getWord(int index) {
        try {
            long word = getUnverifiedWord(index, false);
            verifyRange(index, index + 1);
            return word;
        } catch (InternalError fault) {
            throw MappingFaults.createException(file, fault);
        }
    }

    /** Counts the words that are below the unsigned {@code bound}, among every {@code stride}-th from {@code startIndex} to before {@code endIndex}. */
    int countWordsBelow(long bound, int startIndex, int endIndex, int stride) {
        try {
            int count = 0;
            for (int index = startIndex; index < endIndex; index += stride) {
                count += Long.compareUnsigned(getUnverifiedWord(index, false), bound) >>> (Integer.SIZE - 1);
            }
            verifyRange(startIndex, endIndex);
            return count;
        } catch (InternalError fault) {
            throw MappingFaults.createException(file, fault);
        }
    }

    /** The caller must call {@link #verifyRange} before it relies on the word. */
    private long getUnverifiedWord(int index, boolean isScan) {
        return contents.getLong(offset + (long) index * Long.BYTES, isScan);
    }

    private void verifyRange(int startIndex, int endIndex) {
        int endGroup = Math.min(checksums.length, Math.ceilDiv(endIndex, GROUP_WORD_COUNT));
        for (int group = startIndex / GROUP_WORD_COUNT; group < endGroup; group++) {
            if (computeChecksum(group, false) != checksums[group]) {
                MappingFaults.throwPendingError();
                throw new CorruptDataException(file, "its metadata has changed since it was opened");
            }
        }
    }

    private int computeChecksum(int group, boolean isScan) {
        long hash = MULTIPLIER;
        int endIndex = Math.min(wordCount, (group + 1) * GROUP_WORD_COUNT);
        for (int index = group * GROUP_WORD_COUNT; index < endIndex; index++) {
            hash = (Long.rotateLeft(hash, Integer.SIZE) ^ getUnverifiedWord(index, isScan)) * MULTIPLIER;
        }
        return Long.hashCode(hash);
    }
}
