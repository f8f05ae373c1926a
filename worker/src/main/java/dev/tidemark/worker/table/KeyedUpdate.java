package dev.tidemark.worker.table;

import dev.tidemark.core.Row;

/** An update with the primary key of its row. */
public record KeyedUpdate(byte[] primaryKey, Row row, long diff) {}
