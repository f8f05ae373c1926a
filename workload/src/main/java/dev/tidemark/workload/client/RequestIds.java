package dev.tidemark.workload.client;

import java.util.UUID;

/** Generates timed request ids, and the statements that set them. Confined to one thread. */
public final class RequestIds {
    /** With the time in milliseconds, 40 random bits tell sessions apart. A longer id would cost bytes in every outcome. */
    private final String sessionName =
            Long.toString(UUID.randomUUID().getLeastSignificantBits() & ((1L << 40) - 1), Character.MAX_RADIX);

    private long sequence;

    /** Returns an id that is unique across sessions and runs, whatever the seed. */
    public String createId() {
        return "timed:" + System.currentTimeMillis() + ":" + sessionName + "-"
                + Long.toString(++sequence, Character.MAX_RADIX);
    }

    /** Returns the statement that names the write transactions of its pipeline, and no others. */
    public static Sql createSetStatement(String requestId) {
        return Sql.of("SELECT set_config('tidemark.request_id', ?, true)", requestId);
    }

    /** Returns the statement that names the session's next write transaction. pgJDBC cannot put COPY in a pipeline. */
    static Sql createSetStatementForCopy(String requestId) {
        return Sql.of("SELECT set_config('tidemark.request_id', ?, false)", requestId);
    }

    /** Returns the id of the zero-based {@code transactionIndex} of a pipeline: {@code id}, {@code id/2}, and so on. */
    public static String getTransactionId(String requestId, int transactionIndex) {
        return transactionIndex == 0 ? requestId : requestId + "/" + (transactionIndex + 1);
    }
}
