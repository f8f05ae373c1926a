package dev.tidemark.worker.table;

import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.Keyspace;

/** A keyspace whose changes can be computed from unordered updates of its table, ahead of their commit. */
public interface DeltaTarget {
    /** Returns the catalog id of the table, index or accumulation. */
    int getId();

    Keyspace getKeyspace();

    /**
     * Puts the deltas that {@code updates} cause into {@code deltas}, and returns false if it stopped because they exceed
     * {@code budget}. Another call then continues with the next update. The rows of a table are no larger than its updates,
     * and never stop. Any thread may call it.
     */
    boolean tryWriteDeltas(ChunkCursor updates, DeltaSorter deltas, DerivationBudget budget);
}
