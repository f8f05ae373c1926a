package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;

/** States that no key from {@code lowerKey}, inclusive, to {@code upperKey}, exclusive, had a value at {@code timestamp}. */
record DeletedRange(Bytes lowerKey, Bytes upperKey, long timestamp) {
    /** A scan that passes fewer tombstones reports no new range. */
    static final int MIN_TOMBSTONE_COUNT = 256;
}
