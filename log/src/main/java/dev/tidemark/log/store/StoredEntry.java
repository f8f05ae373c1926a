package dev.tidemark.log.store;

/** A Raft entry. The payload of a membership entry is an encoded {@link Membership}. Nobody modifies a payload. */
public record StoredEntry(long term, long index, boolean isMembership, byte[] payload) {
    public EntryId getId() {
        return new EntryId(term, index);
    }
}
