package dev.tidemark.commit.control;

/**
 * The first commit in which a replica found a change of a table that does not match the stored row. Checkpoints store it.
 *
 * @param tableName at that time; the owner's name for the key table of a UNIQUE constraint
 * @param isTableDropped whether the table has been dropped since, and its damaged rows with it
 */
public record StaleCommit(int tableId, String tableName, long timestamp, boolean isTableDropped) {}
