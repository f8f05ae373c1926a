package dev.tidemark.commit.sequencer;

/**
 * The hashes of the transaction ids that most recently got an outcome or a barrier. They have a ring of their own, because a timed id is
 * checked over up to 250 ms, and heavy ingest shortens the span of the row changes below that. Not thread-safe.
 */
final class IdMarkers {
    /** The markers take an eighth as much memory as the row changes. */
    private static final int TAIL_BYTES_PER_MARKER = 512;

    private static final int MIN_COUNT = 16;

    /** Over 1 s of the transactions that one leader can commit. */
    private static final int MAX_COUNT = 1 << 19;

    private static final int TABLE_ID = 0;

    private final ChangeRing ring;

    /** The ring holds every marker after this timestamp. */
    private long horizon;

    IdMarkers(long maxTailBytes) {
        ring = new ChangeRing(
                Math.clamp(maxTailBytes / TAIL_BYTES_PER_MARKER, MIN_COUNT, MAX_COUNT),
                0,
                (_, timestamp) -> horizon = timestamp);
    }

    void start(long timestamp) {
        horizon = timestamp;
    }

    int prefetchBucket(int idHash) {
        return ring.prefetchBucket(TABLE_ID, idHash);
    }

    void markId(int idHash, long timestamp) {
        ring.appendMarker(TABLE_ID, idHash, timestamp);
    }

    boolean mayHaveMarkedId(int idHash, long afterTimestamp) {
        return afterTimestamp < horizon
                || ring.containsHash(TABLE_ID, idHash, ring.findFirstSequenceAfter(afterTimestamp));
    }
}
