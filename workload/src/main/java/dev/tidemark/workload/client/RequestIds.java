package dev.tidemark.workload.client;

import java.util.UUID;

/** Generates request ids, and the statements that set them and look up their outcomes. Confined to one thread. */
public final class RequestIds {
    private final String prefix = Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36) + "-";
    private long sequence;

    /** Returns an id that is unique across sessions and runs, whatever the seed. */
    public String createId() {
        return prefix + ++sequence;
    }

    /** Returns the statement that names the session's next write transaction. */
    public static Sql createSetStatement(String requestId) {
        return Sql.of("SELECT set_config('tidemark.request_id', ?, false)", requestId);
    }

    /** Returns the id of the zero-based {@code transactionIndex} of a pipeline: {@code id}, {@code id/2}, and so on. */
    public static String getTransactionId(String requestId, int transactionIndex) {
        return transactionIndex == 0 ? requestId : requestId + "/" + (transactionIndex + 1);
    }
}
