package dev.tidemark.worker.store;

import dev.tidemark.core.Bytes;

/** States that no key from {@code lowerKey}, inclusive, to {@code upperKey}, exclusive, had a value at {@code timestamp}. */
record DeletedRange(Bytes lowerKey, Bytes upperKey, long timestamp) {
    /** Returns whether this helps a scan that starts at {@code key} and reads at {@code readTimestamp}. */
    boolean appliesTo(Bytes key, long readTimestamp) {
        return timestamp <= readTimestamp && key.compareTo(lowerKey) >= 0 && key.compareTo(upperKey) < 0;
    }
}
