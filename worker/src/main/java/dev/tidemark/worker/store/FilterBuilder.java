package dev.tidemark.worker.store;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.KeyCodec;

/** Builds the {@link BloomFilter} of a run from its keys in ascending order. Not thread-safe. */
final class FilterBuilder {
    private static final int HASH_BATCH_SIZE = 256;

    /** A filter of prefixes is allocated for one per key, and can then be halved this many times. */
    private static final int MAX_HALVING_COUNT = 10;

    /** What a filter holds. */
    enum Kind {
        NONE,
        KEYS,
        PREFIXES
    }

    private final Kind kind;
    private final long[] words;
    private final long[] pendingHashes;
    private int wordCount;
    private int pendingHashCount;
    private long hashCount;
    private int previousPrefixLength;

    FilterBuilder(Kind kind, long maxKeyCount) {
        this.kind = kind;
        int requiredWordCount = kind == Kind.NONE ? 0 : BloomFilter.getWordCount(maxKeyCount);
        int multiple = kind == Kind.PREFIXES
                ? Math.clamp(Integer.highestOneBit(requiredWordCount), 1, 1 << MAX_HALVING_COUNT)
                : 1;
        wordCount = Math.ceilDiv(requiredWordCount, multiple) * multiple;
        words = new long[wordCount];
        pendingHashes = new long[wordCount == 0 ? 0 : HASH_BATCH_SIZE];
    }

    /** Adds the key of {@code entry}, which shares its first {@code sharedLength} bytes with the previous, smaller key. */
    void addKey(Cursor entry, int sharedLength) {
        if (wordCount == 0) {
            return;
        }
        if (kind == Kind.KEYS) {
            addHash(Keys.getHash(entry.key, entry.keyLength));
        } else if (previousPrefixLength == 0 || sharedLength < previousPrefixLength) {
            previousPrefixLength = KeyCodec.measurePrefix(entry.key, entry.keyLength);
            if (previousPrefixLength > 0) {
                addHash(Keys.getHash(entry.key, previousPrefixLength));
            }
        }
    }

    /** Writes the filter. No key may follow. */
    void writeWords(ByteWriter output) {
        addPendingHashes();
        // A word's index is proportional to its hashes, so halving the filter combines adjacent words.
        while (kind == Kind.PREFIXES
                && wordCount % 2 == 0
                && wordCount > 0
                && wordCount / 2 >= BloomFilter.getWordCount(hashCount)) {
            wordCount /= 2;
            for (int index = 0; index < wordCount; index++) {
                words[index] = words[2 * index] | words[2 * index + 1];
            }
        }
        for (int index = 0; index < wordCount; index++) {
            output.writeFixedLong(words[index]);
        }
    }

    /** Returns the number of words that were written if they hold {@code requiredKind}, and otherwise 0. */
    int getWordCount(Kind requiredKind) {
        return kind == requiredKind ? wordCount : 0;
    }

    private void addHash(long hash) {
        hashCount++;
        pendingHashes[pendingHashCount++] = hash;
        if (pendingHashCount == pendingHashes.length) {
            addPendingHashes();
        }
    }

    /** Each key misses the processor's caches in a large filter. In a loop of their own those misses overlap. */
    private void addPendingHashes() {
        for (int index = 0; index < pendingHashCount; index++) {
            long hash = pendingHashes[index];
            words[BloomFilter.getWordIndex(hash, wordCount)] |= BloomFilter.getMask(hash);
        }
        pendingHashCount = 0;
    }
}
