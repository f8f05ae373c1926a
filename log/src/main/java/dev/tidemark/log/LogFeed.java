package dev.tidemark.log;

import dev.tidemark.core.Bytes;
import java.util.List;
import java.util.Set;

/** Reads accepted, committed entries from any log replica, and fails over between replicas by itself. */
public interface LogFeed {
    /**
     * Starts a cursor whose first entry has a {@code previousTimestamp} of {@code afterTimestamp}, which is 0 or the
     * last timestamp of an entry. Every entry is delivered, with only the sections of {@code partitions}.
     *
     * @param overrideTerm the {@link LogStateMachine#getOverrideTerm} of the entries up to {@code afterTimestamp}, or a later one if they
     *     are known to have survived. It distinguishes them from entries that have reused their timestamps after an override.
     */
    Cursor openCursor(long afterTimestamp, long overrideTerm, Set<Integer> partitions);

    /** A position in the log, used by one thread at a time. It prefetches a bounded number of bytes. */
    interface Cursor extends AutoCloseable {
        /** Waits up to {@code timeoutMillis} for the next entries. */
        Batch poll(long timeoutMillis) throws InterruptedException;

        /** Returns whether the log is known to continue the timestamp at which this cursor was opened. */
        boolean isStartVerified();

        /** Returns at least the override term with which this cursor was opened, and that of each entry that it has delivered. */
        long getOverrideTerm();

        @Override
        void close();
    }

    /** The result of one poll. */
    sealed interface Batch {
        /** The next entries without gaps; none after a timeout. */
        record Entries(List<LogEntry> entries) implements Batch {}

        /** The reachable replicas have discarded the next entry, so the caller needs a checkpoint. */
        record Truncated() implements Batch {}

        /**
         * The cursor's position is in entries that the log has lost by an override of its rejoin gate.
         *
         * @param lastTimestamp the end of the last entry that survived
         * @param state the {@link LogStateMachine}'s snapshot at {@code lastTimestamp}
         */
        record Diverged(long lastTimestamp, Bytes state) implements Batch {}
    }
}
