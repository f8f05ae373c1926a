package dev.tidemark.commit.change;

/** A value that a statement has taken from a sequence, for a row with the hash {@code rowHash}. */
public record DrawnValue(int sequenceId, int rowHash, long value) {}
