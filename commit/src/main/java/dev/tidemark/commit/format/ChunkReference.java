package dev.tidemark.commit.format;

/** Staged retractions of one table in one partition, which its replicas derive. */
public record ChunkReference(int partition, int tableId, RowReference rows) {}
