package dev.tidemark.core;

/** The limits that users can reach. A request past one of them is refused before it writes anything. */
public final class Limits {
    /** Largest protocol message, and therefore the longest statement text. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** Largest encoded row. */
    public static final int MAX_ROW_BYTES = 4 << 20;

    /** Largest sum of the encoded unique keys of one row, each of which is stored as a further row. */
    public static final int MAX_UNIQUE_KEY_BYTES_PER_ROW = 2 * MAX_ROW_BYTES;

    /** Most columns in one table or result. */
    public static final int MAX_COLUMN_COUNT = 1600;

    /** Deepest nesting of expressions, subqueries and JSON values. */
    public static final int MAX_NESTING_DEPTH = 200;

    /** Most statements in one transaction or atomic batch. */
    public static final int MAX_TRANSACTION_STATEMENTS = 1_000_000;

    /** Longest request id, in UTF-8 bytes. */
    public static final int MAX_REQUEST_ID_BYTES = 256;

    /** Longest name in UTF-8 bytes. Longer names are truncated, as in PostgreSQL. */
    public static final int MAX_NAME_BYTES = 63;

    /** Most indexes and check constraints of one table. */
    public static final int MAX_TABLE_CONSTRAINT_COUNT = 200;

    /** Most tables and views, including the hidden tables of unique constraints and materialized views. */
    public static final int MAX_RELATION_COUNT = 10_000;

    /** The catalog is copied to every node with each change. */
    public static final int MAX_PUBLICATION_COUNT = 256;

    /** Each change of the catalog logs the history holds of all slots. */
    public static final int MAX_SLOT_COUNT = 32;

    /** Most tokens in one statement. */
    public static final int MAX_STATEMENT_TOKENS = 1_000_000;

    /** Most tokens in a text of several statements. */
    public static final int MAX_TEXT_TOKENS = 5_000_000;

    /** Most parameters in one statement, as in the wire protocol. */
    public static final int MAX_PARAMETER_COUNT = 65_535;

    /** Most relational operators in one statement, after views and subqueries are expanded. */
    public static final int MAX_OPERATOR_COUNT = 10_000;

    /** Deepest nesting of relational operators, and of expressions after they are expanded. */
    public static final int MAX_PLAN_DEPTH = 400;

    /** Most expression nodes that the planning of one statement may create or copy. */
    public static final int MAX_PLANNING_STEPS = 4_000_000;

    /** Most rows that a transaction can write and still read, or roll back to a savepoint. An UPDATE counts twice. */
    public static final int MAX_READABLE_WRITE_ROWS = 500_000;

    /** Most bytes that a transaction can write and still read, or roll back to a savepoint. */
    public static final int MAX_READABLE_WRITE_BYTES = 64 << 20;

    /** A sort holds about seven copies of an encoding, which must fit in the heap. The longest computed value always fits. */
    private static final long MAX_ENCODING_BYTES =
            Math.max(MAX_MESSAGE_BYTES + MAX_ROW_BYTES, Runtime.getRuntime().maxMemory() / 12);

    private Limits() {}

    /** Aborts the statement with 53200 if the encoding of a computed row or key has grown to {@code byteCount} bytes, too many for this heap. */
    static void checkEncodingSize(int byteCount) {
        if (byteCount > MAX_ENCODING_BYTES) {
            throw SqlException.createAbort(SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                    .withDetail(
                            "A row that is sorted, grouped or joined exceeds " + (MAX_ENCODING_BYTES >> 20) + " MiB.")
                    .withHint("Compute smaller values."));
        }
    }

    /** Throws 54000 if {@code statementCount} exceeds {@link #MAX_TRANSACTION_STATEMENTS}. */
    public static void checkStatementCount(int statementCount) {
        if (statementCount > MAX_TRANSACTION_STATEMENTS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can have at most " + MAX_TRANSACTION_STATEMENTS + " statements");
        }
    }
}
