package dev.tidemark.workload.client;

/** One row of {@code tidemark.outcome(request_id)}. The timestamp and row count are meaningful only if committed. */
public record RequestOutcome(boolean committed, long commitTimestamp, long rowCount) {}
