package dev.tidemark.commit.outcome;

import dev.tidemark.core.SqlError;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of what the cluster knows about outcomes. They are in the log, and never move backward.
 *
 * <p>The row of a timed id may be discarded only after {@code expiryTimestamp} has passed the id's time, so that the id is
 * refused from then on. Workers expire rows by their commit timestamp alone. That suffices because they keep rows for
 * {@link #MAX_ID_LEAD_MICROS} longer, and no id gets a row while it is further ahead than that.
 *
 * @param purgeTimestamp a release up to 0.3.0 has discarded outcomes from before it without leaving {@link PurgedIds markers}
 * @param expiryTimestamp the outcomes of timed ids and sessions, and all result rows, are retained from it
 * @param restoreTimestamp when the cluster was restored from a backup, or 0
 * @param maxEarlyIdTime no id with a later time has an <em>early</em> outcome, one from before {@link #computeEarliestOutcome}
 * @param outcomeGapTimestamp unused; the files of release 0.4.0 have it
 * @param acceptedGapTimestamp the {@link #getGapTimestamp} when an administrator last accepted new permanent ids, or 0
 */
public record OutcomeHorizon(
        long purgeTimestamp,
        long expiryTimestamp,
        long restoreTimestamp,
        long maxEarlyIdTime,
        long outcomeGapTimestamp,
        long acceptedGapTimestamp) {
    public static final OutcomeHorizon INITIAL = new OutcomeHorizon(0, 0, 0, 0, 0, 0);

    /** How far the time of an id may be ahead of the timestamp of its outcome. */
    public static final long MAX_ID_LEAD_MICROS = 60_000_000;

    /** How far a client's clock may be ahead before its outcomes count as early. The tail must reach back further than this. */
    private static final long CLOCK_TOLERANCE_MICROS = 50_000;

    /**
     * Returns the earliest timestamp of an outcome of an id with the time {@code idTime} above {@code maxEarlyIdTime}. While
     * the sequencer's tail reaches back to it, a write under such an id needs no probe on a worker.
     */
    public static long computeEarliestOutcome(long idTime) {
        return idTime - CLOCK_TOLERANCE_MICROS;
    }

    /** Returns the timestamp of the oldest row of {@code EXPIRING_OUTCOMES} that workers must keep. */
    public static long computeRowExpiry(long expiryTimestamp) {
        return Math.max(0, expiryTimestamp - MAX_ID_LEAD_MICROS);
    }

    /**
     * Returns an {@code expiryTimestamp} that covers the entries which an override has lost before {@code nowMicros}. A worker may return to the surviving
     * log although they have expired its rows up to the present {@code expiryTimestamp}, and the ids of those rows can be ahead of that.
     */
    public long computeExpiryAfterOverride(long nowMicros) {
        return Math.min(expiryTimestamp + MAX_ID_LEAD_MICROS, nowMicros);
    }

    /** Returns the time from which the absence of an outcome proves that a transaction with an id like {@code id} did not commit. */
    public long getRetainedSince(TransactionId id) {
        if (!id.isPermanent()) {
            return id instanceof TransactionId.Request ? getTimedRetentionStart() : getSessionRetentionStart();
        }
        return mayBeForgotten(id) ? purgeTimestamp : 0;
    }

    /** Returns whether permanent ids may have {@link PurgedIds markers}. A purge announces them with a {@code purgeTimestamp} of 1. */
    public boolean mayHaveMarkers() {
        return purgeTimestamp > 0;
    }

    /** Returns whether {@code id} is a permanent id that may have committed although it has neither an outcome nor a marker. */
    public boolean mayBeForgotten(TransactionId id) {
        return purgeTimestamp > 1 && id.isPermanent();
    }

    /** Returns the time before which a permanent id may have committed or been fenced without leaving a trace here, or 0. */
    public long getGapTimestamp() {
        return Math.max(restoreTimestamp, purgeTimestamp > 1 ? purgeTimestamp : 0);
    }

    /** Returns whether a permanent id without an outcome may be from before the gap. Nothing tells such an id from a new one. */
    public boolean refusesNewPermanentIds() {
        return acceptedGapTimestamp < getGapTimestamp();
    }

    /** Returns whether the row that {@code id} got at {@code timestamp} is needed no longer, so that workers may soon discard it. */
    public boolean isDiscardable(TransactionId id, long timestamp) {
        return id.isPermanent()
                ? timestamp < purgeTimestamp
                : Math.max(timestamp, id.parseTimeMicros().orElse(0)) < expiryTimestamp;
    }

    /** Returns whether {@code id} is a timed id that may have had an outcome which the cluster no longer has. */
    public boolean isExpired(TransactionId.Request id) {
        OptionalLong timeMicros = id.parseTimeMicros();
        return timeMicros.isPresent() && timeMicros.getAsLong() < getRetainedSince(id);
    }

    /**
     * Returns why the timed {@code id}, which has the time {@code idTime} and no retained outcome, may not get one after {@code
     * timestamp}, or null if it may.
     */
    public @Nullable SqlError findRefusal(TransactionId.Request id, long idTime, long timestamp) {
        if (idTime < getTimedRetentionStart()) {
            return OutcomeErrors.createTooOld(id);
        }
        return idTime > timestamp + MAX_ID_LEAD_MICROS ? OutcomeErrors.createAheadOfCluster(id, timestamp) : null;
    }

    /** The source of a backup may have committed or fenced an id that was ahead of its clock. */
    private long getTimedRetentionStart() {
        return Math.max(getSessionRetentionStart(), restoreTimestamp > 0 ? restoreTimestamp + MAX_ID_LEAD_MICROS : 0);
    }

    private long getSessionRetentionStart() {
        return Math.max(purgeTimestamp, Math.max(expiryTimestamp, restoreTimestamp));
    }
}
