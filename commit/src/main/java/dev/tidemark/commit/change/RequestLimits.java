package dev.tidemark.commit.change;

/**
 * The sizes at which a transaction changes its way of committing.
 *
 * @param maxRowCount the most rows that a commit request carries as reads, and again as changes
 * @param maxBytes the same limit in bytes
 * @param chunkBytes the size of a staged chunk
 */
public record RequestLimits(int maxRowCount, int maxBytes, int chunkBytes) {
    /** Keeps the sequencer's time per request, and the replication time of an entry, to a few milliseconds. */
    public static final RequestLimits DEFAULT = new RequestLimits(8192, 1 << 20, 256 << 10);

    /** For a restore. The log takes a few chunks in each sync, and no small commit waits behind them. */
    public static final RequestLimits BULK_LOAD = new RequestLimits(8192, 1 << 20, 1 << 20);

    /**
     * Returns what the rows of COPY may take before they count against {@link #createBudget}. The sequencer checks their keys by
     * hash, whereas concurrent stages with interleaved keys would make each other catch up.
     */
    SizeBudget createCopyBudget() {
        return new SizeBudget(3L * maxRowCount, 3L * maxBytes);
    }

    /** Returns the size of the retractions of one page from which they are staged by reference. */
    int getMinReferencedBytes() {
        return chunkBytes / 32;
    }

    /** Returns the most keys of an aggregate that a large transaction keeps current in its working set. */
    int getMaxAggregateKeyCount() {
        return maxRowCount / 128;
    }

    /** Returns how many keys a read of changes sends to the workers without first asking how many changes there are. */
    public int getMaxSentKeyCount() {
        return 2 * maxRowCount;
    }

    /** Returns how many reads of one table a catch-up makes separately, before it replaces them by a wider one. */
    int getMaxSeparateReadCount() {
        return maxRowCount / 512;
    }

    /** Returns how many tables a catch-up reads without first asking which of them have changed. */
    public int getMaxUnfilteredTableCount() {
        return Math.max(1, maxRowCount / 1024);
    }

    /** Returns how many keys a read without rows lists in a commit request. One with more has their hashes. */
    public int getMaxListedKeyCount() {
        return maxRowCount / 8;
    }

    /** Returns how many keys one incremental validation of a stage lists. */
    public int getMaxValidatedKeyCount() {
        return 32 * maxRowCount;
    }

    SizeBudget createBudget() {
        return new SizeBudget(maxRowCount, maxBytes);
    }

    /** Returns the size from which a DELETE of a range is logged as that range. Below it, the round trips of a stage cost more than the rows. */
    SizeBudget createRangeBudget() {
        return new SizeBudget(maxRowCount / 2, maxBytes);
    }

    /** Returns the share of the carried reads that queries may take, which leaves the rest to the writes after them. */
    SizeBudget createQueryBudget() {
        return new SizeBudget(maxRowCount / 4, maxBytes / 4);
    }
}
