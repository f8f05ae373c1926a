package dev.tidemark.gateway.settings;

/**
 * How far the open transaction is, which decides what an assignment may still change about it.
 *
 * @param isAccessModeFixed whether the open transaction block has a savepoint, or has run a query or a write
 * @param hasUncommittedWrite whether a write is queued or buffered
 */
public record TransactionPosition(boolean isInBlock, boolean isAccessModeFixed, boolean hasUncommittedWrite) {}
