package dev.tidemark.commit.change;

import dev.tidemark.core.Row;

/** Counts rows and bytes against a limit on each. Not thread-safe. */
final class SizeBudget {

    private final long maxRowCount;
    private final long maxBytes;
    private long rowCount;
    private long bytes;

    SizeBudget(long maxRowCount, long maxBytes) {
        this.maxRowCount = maxRowCount;
        this.maxBytes = maxBytes;
    }

    /** Returns an empty budget with room for replacing every row that fits this one. */
    SizeBudget createForChanges() {
        return new SizeBudget(2 * maxRowCount, 2 * maxBytes);
    }

    void add(Row row) {
        add(1, row.getEncoded().length);
    }

    /** Counts {@code row}, and throws {@link TooLargeException} if that exceeds a limit. */
    void addOrThrow(Row row) {
        add(row);
        if (isExceeded()) {
            throw new TooLargeException();
        }
    }

    void add(long addedRowCount, long addedBytes) {
        rowCount += addedRowCount;
        bytes += addedBytes;
    }

    boolean hasCapacityFor(long addedRowCount, long addedBytes) {
        return rowCount + addedRowCount <= maxRowCount && bytes + addedBytes <= maxBytes;
    }

    boolean isExceeded() {
        return !hasCapacityFor(0, 0);
    }
}
