package dev.tidemark.commit.format;

/** A lock that means nothing to the database. The pair of two {@code int} keys is another lock than the {@code bigint} with the same bits. */
public record AdvisoryLock(long key, boolean isPair, boolean isShared) {}
