package dev.tidemark.gateway.coordinator;

import dev.tidemark.dataflow.source.UpdateCursor;

/**
 * The result of one statement.
 *
 * @param rows the RETURNING rows or the rows of a query, in order; a diff above 1 repeats its row. The receiver closes it.
 */
public record StatementResult(long rowCount, UpdateCursor rows) {}
