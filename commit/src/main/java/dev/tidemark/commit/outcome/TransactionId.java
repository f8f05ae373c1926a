package dev.tidemark.commit.outcome;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.KeyCodec;

/** The name of a write transaction, which its client can know before sending it. */
public sealed interface TransactionId {
    /** An id that the client chose. It may have been used before, so it is probed like a unique key. */
    record Request(String text) implements TransactionId {}

    /** The {@code sequence}-th transaction of a session, counted from 1. Each is submitted by one call only. */
    record Session(String sessionId, long sequence) implements TransactionId {}

    /** Returns the primary key columns of this id's row in {@link SystemTables#OUTCOMES}. */
    default Row getKeyColumns() {
        return switch (this) {
            case Request request -> Row.of(request.text(), 0L);
            case Session session -> Row.of(session.sessionId(), session.sequence());
        };
    }

    default Bytes encodeKey() {
        return KeyCodec.encodeRow(getKeyColumns());
    }
}
