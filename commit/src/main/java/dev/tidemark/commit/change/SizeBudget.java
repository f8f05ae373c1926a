package dev.tidemark.commit.change;

import dev.tidemark.core.Row;

/** Counts rows and bytes against a limit on each. Not thread-safe. */
final class SizeBudget {
    /** The most rows that a request carries as reads, and again as changes. It bounds the sequencer's time per request. */
    private static final int SMALL_ROW_COUNT = 8192;

    private static final int SMALL_BYTES = 1 << 20;

    private final long maxRowCount;
    private final long maxBytes;
    private long rowCount;
    private long bytes;

    SizeBudget(long maxRowCount, long maxBytes) {
        this.maxRowCount = maxRowCount;
        this.maxBytes = maxBytes;
    }

    /** Returns the budget of a transaction that travels in one commit request. */
    static SizeBudget createSmall() {
        return new SizeBudget(SMALL_ROW_COUNT, SMALL_BYTES);
    }

    void add(Row row) {
        add(1, row.getEncoded().length);
    }

    void add(long addedRowCount, long addedBytes) {
        rowCount += addedRowCount;
        bytes += addedBytes;
    }

    boolean hasRoomFor(long addedRowCount, long addedBytes) {
        return rowCount + addedRowCount <= maxRowCount && bytes + addedBytes <= maxBytes;
    }

    boolean isExceeded() {
        return !hasRoomFor(0, 0);
    }
}
