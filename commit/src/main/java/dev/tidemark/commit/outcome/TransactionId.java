package dev.tidemark.commit.outcome;

/** The name of a write transaction, which its client can know before sending it. */
public sealed interface TransactionId {
    /** An id that the client chose. It may have been used before, so it is probed like a unique key. */
    record Request(String text) implements TransactionId {}

    /** The {@code sequence}-th transaction of a session, counted from 1. Each is submitted by one call only. */
    record Session(String sessionId, long sequence) implements TransactionId {}
}
