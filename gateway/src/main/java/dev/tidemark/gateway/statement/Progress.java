package dev.tidemark.gateway.statement;

/** What a transaction is doing, for operators. */
public record Progress(Phase phase, CommitReport.Statistics statistics) {
    /** The phases of a write. A large one repeats the last two until it commits. */
    public enum Phase {
        IDLE,
        READING,
        WAITING_FOR_LOCK,
        STAGING,
        CATCHING_UP,
        COMMITTING
    }
}
