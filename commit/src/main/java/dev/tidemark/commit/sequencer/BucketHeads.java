package dev.tidemark.commit.sequencer;

/**
 * The newest entry of each hash bucket, where entries are numbered consecutively from 1. Every change is a random access to
 * this table, so it is small enough for the processor's cache: it has few buckets, and stores only the low half of a number.
 *
 * <p>A bucket that gets no entry for 2^32 entries therefore names a recent entry of another bucket. That is harmless, because
 * a search compares the hash of every entry that it visits.
 */
final class BucketHeads {
    /** A search visits only the entries after its timestamp, which are normally a small part of their ring. */
    private static final int MIN_SLOTS_PER_BUCKET = 4;

    private static final int MAX_SLOTS_PER_BUCKET = 16;
    private static final int MAX_CACHED_BUCKET_COUNT = 1 << 17;

    private final int[] heads;
    private final int mask;

    /** {@code bucketCount} must be a power of two. */
    BucketHeads(int bucketCount) {
        heads = new int[bucketCount];
        mask = bucketCount - 1;
    }

    /** Returns the buckets of a ring whose {@code slotCount} is a power of two. */
    static BucketHeads createForSlots(int slotCount) {
        return new BucketHeads(Math.max(
                slotCount / MAX_SLOTS_PER_BUCKET,
                Math.min(MAX_CACHED_BUCKET_COUNT, Math.ceilDiv(slotCount, MIN_SLOTS_PER_BUCKET))));
    }

    /** Returns the newest entry with {@code hash}'s bucket, which is below {@code nextEntry}, or at most 0 if there is none. */
    long getNewest(int hash, long nextEntry) {
        return nextEntry - 1 - Integer.toUnsignedLong((int) (nextEntry - 1) - heads[hash & mask]);
    }

    /** Makes {@code entry} the newest of its bucket, and returns the previous one. */
    long replaceNewest(int hash, long entry) {
        long previous = getNewest(hash, entry);
        heads[hash & mask] = (int) entry;
        return previous;
    }
}
