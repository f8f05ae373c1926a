package dev.tidemark.log;

/** How a compare-and-append ended. */
public sealed interface AppendResult {
    /** The entry is durable on a majority, was accepted, and has been applied to the local state machine. */
    record Committed() implements AppendResult {}

    /** The entry will never be accepted, because the term or the previous timestamp was not the expected one. */
    record Mismatch() implements AppendResult {}

    /** The entry may or may not be accepted. */
    record Indeterminate() implements AppendResult {}
}
