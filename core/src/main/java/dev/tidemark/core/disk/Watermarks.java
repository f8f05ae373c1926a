package dev.tidemark.core.disk;

/**
 * The amounts of free space below which each kind of write stops on a volume of {@code totalBytes}, in descending order. Each is a share of a
 * small volume and a constant on a large one, whose free percentage says nothing about what fits.
 */
public record Watermarks(long totalBytes) {
    private static final long MAX_MARGIN_BYTES = 1L << 30;
    private static final long MAX_RESERVE_BYTES = 32L << 20;
    /** A staged deletion stores the rows that it retracts. Growth leaves space for that of a whole table, up to this size. */
    private static final long MAX_DELETION_SPACE_BYTES = 2L << 30;

    /**
     * Returns the watermark of the writes that add data.
     *
     * @param mergeBytes the largest merge, which reclaims the space of deleted rows
     * @param tableBytes the largest table with its indexes
     */
    public long getGrowthBytes(long mergeBytes, long tableBytes) {
        return getMarginBytes() + mergeBytes + Math.min(tableBytes, MAX_DELETION_SPACE_BYTES);
    }

    /** Returns the watermark of updates. It absorbs the writes that were admitted before their size was reported. */
    public long getMarginBytes() {
        return Math.min(totalBytes / 8, MAX_MARGIN_BYTES);
    }

    public long getStagedDeletionBytes(long mergeBytes) {
        return getMarginBytes() / 2 + mergeBytes;
    }

    /** Returns the watermark of a statement's temporary file of {@code fileBytes}. A large one stops before it makes the cluster refuse writes. */
    public long getSpillBytes(long fileBytes) {
        return getMarginBytes() / 2 + Math.min(fileBytes, getGrowthBytes(0, Long.MAX_VALUE));
    }

    /** Returns the watermark of small deletions, below which a running node releases half of its reserve file. */
    public long getDeletionBytes() {
        return getReserveBytes() / 4;
    }

    /** Returns what a worker leaves to the log and to the metadata of its node. */
    public long getFloorBytes() {
        return getReserveBytes() / 8;
    }

    /** Returns the size of the reserve file. */
    public long getReserveBytes() {
        return Math.min(totalBytes / 16, MAX_RESERVE_BYTES);
    }
}
