package dev.tidemark.core;

/** The limits that users can reach. A request past one of them is refused before it writes anything. */
public final class Limits {
    /** Largest protocol message, and therefore the longest statement text. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** Largest encoded row. */
    public static final int MAX_ROW_BYTES = 4 << 20;

    /** Most columns in one table or result. */
    public static final int MAX_COLUMN_COUNT = 1600;

    /** Deepest nesting of expressions, subqueries and JSON values. */
    public static final int MAX_NESTING_DEPTH = 200;

    /** Most statements in one transaction or atomic batch. */
    public static final int MAX_TRANSACTION_STATEMENTS = 1_000_000;

    /** Longest request id, in UTF-8 bytes. */
    public static final int MAX_REQUEST_ID_BYTES = 256;

    private Limits() {}
}
