package dev.tidemark.worker.table;

import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;

/** Returns the existing keyspace with an id, or creates it. */
@FunctionalInterface
public interface KeyspaceProvider {
    /** A keyspace that this creates is marked as building if {@code needsBuild} is true. */
    Keyspace getKeyspace(int id, KeyspaceOptions options, boolean needsBuild);
}
