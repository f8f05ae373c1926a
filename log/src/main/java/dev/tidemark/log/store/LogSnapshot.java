package dev.tidemark.log.store;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;

/** The state machine after {@code lastEntry}, when the last accepted entry ended at {@code lastTimestamp}. */
public record LogSnapshot(EntryId lastEntry, Membership membership, long lastTimestamp, Bytes state) {
    public static final Codec<LogSnapshot> CODEC = Codec.of(LogSnapshot.class);
}
