package dev.tidemark.log.store;

/** Identifies a Raft entry. The order is Raft's "more up-to-date" relation on the last entries of two logs. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
    /** The id that precedes the first entry. */
    public static final EntryId ORIGIN = new EntryId(0, 0);

    @Override
    public int compareTo(EntryId other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isAtLeast(EntryId other) {
        return compareTo(other) >= 0;
    }
}
