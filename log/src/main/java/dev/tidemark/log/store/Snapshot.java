package dev.tidemark.log.store;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;

/** The state machine after {@code lastEntry}, when the last accepted entry ended at {@code lastTimestamp}. */
public record Snapshot(EntryId lastEntry, Membership membership, long lastTimestamp, Bytes state) {
    public static final Codec<Snapshot> CODEC = Codec.of(Snapshot.class);
}
