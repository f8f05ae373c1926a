package dev.tidemark.worker.store;

/** The arithmetic of a Bloom filter that sets all bits of a key in one 64-bit word, so a probe is one memory access. */
final class BloomFilter {
    /** With 5 probes this gives about 1% false positives. */
    private static final int BITS_PER_KEY = 12;

    private static final int PROBE_COUNT = 5;
    private static final int HASH_BITS_PER_PROBE = 6;

    private BloomFilter() {}

    static int getWordCount(long keyCount) {
        return Math.toIntExact(Math.ceilDiv(keyCount * BITS_PER_KEY, Long.SIZE));
    }

    static int getWordIndex(long keyHash, int wordCount) {
        return (int) (((keyHash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    static long getMask(long keyHash) {
        long mask = 0;
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            mask |= 1L << (keyHash >>> (probe * HASH_BITS_PER_PROBE));
        }
        return mask;
    }
}
