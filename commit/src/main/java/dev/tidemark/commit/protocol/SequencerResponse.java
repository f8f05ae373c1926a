package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.codec.Tag;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The answer of the sequencer. */
public sealed interface SequencerResponse {
    /**
     * The statements were ordered in the log.
     *
     * @param timestamps the timestamps of the leading transactions that committed
     * @param folded the results, if they differ from those in the request
     * @param lastTimestamp the last timestamp that the request took; that of the error if a statement fails
     */
    @Tag(0xC047DF3F)
    record Committed(List<Long> timestamps, @Nullable Folded folded, long lastTimestamp) implements SequencerResponse {}

    /**
     * Nothing was written. The request must catch up to {@code timestamp}.
     *
     * @param reserved whether commits that match the read set are now deferred
     * @param retryDelayMicros how long to wait until a reservation can be granted
     */
    @Tag(0xEF985F93)
    record Mismatch(long timestamp, boolean reserved, long retryDelayMicros) implements SequencerResponse {}

    /** Nothing was written, because the catalog has changed. */
    @Tag(0x86AC375E)
    record CatalogMismatch() implements SequencerResponse {}

    /** Nothing was written. */
    @Tag(0xFFF7353B)
    record Refused(SqlError error) implements SequencerResponse {}

    /** A request other than a commit took effect at or before {@code timestamp}. */
    @Tag(0x09C3C5E9)
    record Done(long timestamp, long value) implements SequencerResponse {}

    /** The answer to {@link SequencerRequest.ClaimRows}.  */
    @Tag(0x6C899F18)
    record OlderClaims(List<SequencerRequest.ClaimRows> claims) implements SequencerResponse {}

    /**
     * The answer to a {@link LockRequest.Acquire}, whose locks are held from {@code timestamp} on.
     *
     * @param candidateCount how many of the candidates were either locked or skipped
     * @param skippedIds a lock id of each skipped candidate
     * @param changedIds those of the locked rows that may have changed since the read timestamp
     */
    @Tag(0x6C0C0004)
    record LocksGranted(long timestamp, int candidateCount, Set<Long> skippedIds, Set<Long> changedIds)
            implements SequencerResponse {}

    /**
     * Another transaction holds a conflicting lock in {@code tableId}. A commit request has written nothing.
     *
     * @param mayWait false if the lock was requested with NOWAIT
     */
    @Tag(0x6C0C0005)
    record LockUnavailable(int tableId, boolean mayWait) implements SequencerResponse {}

    /** The answer to {@link LockRequest.RenewSessions}: those of its sessions that have lost their locks. */
    @Tag(0x6C0C0013)
    record FencedSessions(List<String> sessionIds) implements SequencerResponse {}

    /** The request may or may not have taken effect. */
    @Tag(0x4D5123CC)
    record Indeterminate() implements SequencerResponse {}

    /** Nothing was written, because of a reservation that can last long. The gateway {@linkplain SequencerRequest.AwaitReservation waits} for its end. */
    @Tag(0x6A0B2AFA)
    record Deferred(ReservationId reservation) implements SequencerResponse {}

    /**
     * The results after folding {@code updateCount} updates.
     *
     * @param outputs the encoded {@link StatementOutput}s of the statements before the first that fails; for a staged statement, its corrections to the rows
     */
    record Folded(List<Bytes> outputs, @Nullable SqlError error, long updateCount) {}
}
