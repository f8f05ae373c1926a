package dev.tidemark.worker.store;

import dev.tidemark.commit.slot.HistoryHolds;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bounds below which compaction may discard versions.
 *
 * @param since the oldest timestamp that must stay readable
 * @param purgeTimestamp the oldest version that {@link KeyspaceOptions.Retention#UNTIL_PURGE} must keep
 * @param rowExpiryTimestamp the oldest version that {@link KeyspaceOptions.Retention#UNTIL_EXPIRY} must keep
 * @param holds the tables that slots keep readable before {@code since}, if any
 * @param overrideTerm that of the last override of the log that the replica has applied, or 0
 */
public record Horizon(
        long since,
        long purgeTimestamp,
        long rowExpiryTimestamp,
        @Since(ClusterVersion.V0_5) @Nullable HistoryHolds holds,
        @Since(ClusterVersion.V0_6) long overrideTerm) {
    public static final Horizon INITIAL = new Horizon(0, 0, 0);

    public Horizon(long since, long purgeTimestamp, long rowExpiryTimestamp) {
        this(since, purgeTimestamp, rowExpiryTimestamp, null, 0);
    }

    public HistoryHolds getHolds() {
        return Objects.requireNonNullElse(holds, HistoryHolds.NONE);
    }

    /** Returns this horizon with {@code newHolds}, except that no discarded history becomes readable again. */
    public Horizon withHolds(HistoryHolds newHolds) {
        return new Horizon(
                since,
                purgeTimestamp,
                rowExpiryTimestamp,
                newHolds.equals(HistoryHolds.NONE) ? null : newHolds.limitTo(getHolds(), since),
                overrideTerm);
    }

    public Horizon withOverrideTerm(long newTerm) {
        return new Horizon(since, purgeTimestamp, rowExpiryTimestamp, holds, newTerm);
    }

    /** Returns the oldest timestamp at which the table stays readable. */
    public long getTableSince(int tableId) {
        return holds == null ? since : holds.getTableSince(tableId, since);
    }

    /** Returns this horizon with a {@code since} of at most {@code maxSince}. */
    public Horizon limitSince(long maxSince) {
        return since <= maxSince
                ? this
                : new Horizon(maxSince, purgeTimestamp, rowExpiryTimestamp, holds, overrideTerm);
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
