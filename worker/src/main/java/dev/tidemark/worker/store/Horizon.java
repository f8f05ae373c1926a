package dev.tidemark.worker.store;

/**
 * The bounds below which compaction may discard versions.
 *
 * @param since the oldest timestamp that must stay readable
 * @param purgeTimestamp the oldest version that {@link KeyspaceOptions.Retention#UNTIL_PURGE} must keep
 * @param rowExpiryTimestamp the oldest version that {@link KeyspaceOptions.Retention#UNTIL_EXPIRY} must keep
 */
public record Horizon(long since, long purgeTimestamp, long rowExpiryTimestamp) {
    public static final Horizon INITIAL = new Horizon(0, 0, 0);

    /** Returns this horizon with a {@code since} of at most {@code maxSince}. */
    public Horizon limitSince(long maxSince) {
        return since <= maxSince ? this : new Horizon(maxSince, purgeTimestamp, rowExpiryTimestamp);
    }

    /** Returns the timestamp below which {@code retention} discards even the current version of a key, or 0. */
    long getDiscardTimestamp(KeyspaceOptions.Retention retention) {
        return switch (retention) {
            case UNTIL_PURGE -> purgeTimestamp;
            case UNTIL_EXPIRY -> rowExpiryTimestamp;
            case VISIBLE_VERSIONS, TIME_ORDERED -> 0;
        };
    }
}
