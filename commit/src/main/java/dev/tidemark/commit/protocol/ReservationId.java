package dev.tidemark.commit.protocol;

import dev.tidemark.core.codec.Tag;

/** Names a reservation. {@code ownerId} is that of a {@link CommitRequest.ReservationRequest}, or the id of a stage. */
public record ReservationId(Kind kind, long ownerId) {
    /** What a reservation protects, in the order in which a commit is checked against them. */
    public enum Kind {
        /** Joined rows of a large write, for a catch-up that takes seconds. */
        @Tag(1)
        KEYS,

        /** The tables that a stage reads, against younger staged commits. */
        @Tag(2)
        STAGE_READS,

        /** A read set, for one catch-up. */
        @Tag(3)
        READS,

        /** The catalog version, while a request is built again. */
        @Tag(4)
        CATALOG,

        /** The rows that a stage is changing. It defers no commit; large writes of the same rows wait for it before they scan. */
        @Tag(5)
        CLAIM,

        /** A {@link #CLAIM} whose stage has committed, so that a write with an earlier snapshot should start over. */
        @Tag(6)
        COMMITTED_CLAIM
    }
}
