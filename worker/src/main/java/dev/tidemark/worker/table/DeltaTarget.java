package dev.tidemark.worker.table;

import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.Keyspace;

/** A keyspace whose changes can be computed from unordered updates of its table, ahead of their commit. */
public interface DeltaTarget {
    /** Returns the catalog id of the table, index or accumulation. */
    int getId();

    Keyspace getKeyspace();

    /** Puts the deltas that {@code updates} cause into {@code deltas}. Any thread may call it. */
    void writeDeltas(ChunkCursor updates, DeltaBuffer deltas);
}
