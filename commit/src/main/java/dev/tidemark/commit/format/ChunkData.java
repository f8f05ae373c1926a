package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;

/** The staged updates of one table in one partition, as {@link LogFormat#writeUpdate} wrote them. */
public record ChunkData(int partition, int tableId, Bytes updates) {}
