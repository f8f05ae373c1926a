package dev.tidemark.worker.store;

/**
 * The bounds below which compaction may discard versions.
 *
 * @param since the oldest timestamp that must stay readable
 * @param expiryTimestamp the oldest version that {@link KeyspaceOptions.Retention#UNTIL_EXPIRY} must keep
 */
public record Horizon(long since, long expiryTimestamp) {
    public static final Horizon INITIAL = new Horizon(0, 0);
}
