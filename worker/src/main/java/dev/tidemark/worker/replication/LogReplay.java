package dev.tidemark.worker.replication;

import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.worker.partition.PartitionReplica;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Replays the log into one replica, on the calling thread, until it can join the {@link SharedFollower}. */
record LogReplay(LogFeed feed, EntryApplier applier, SharedFollower follower) {
    private static final long POLL_TIMEOUT_MILLIS = 20;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Joining moves the shared cursor back to the new member, which delays the reads of all members by about this much. */
    private static final long MAX_JOIN_LAG_MICROS = TimeUnit.MILLISECONDS.toMicros(20);

    private static final int MAX_SPEEDUP_AT_HEAD = 2;
    private static final int MIN_IDLE_DIVISOR_AT_HEAD = 10;

    /** Returns the batch with which the log has refused to continue the replica, or null when it has caught up or is told to stop. */
    LogFeed.@Nullable Batch catchUp(PartitionReplica replica, BooleanSupplier shouldStop) throws InterruptedException {
        ReplayAdmission admission = follower.getReplayAdmission();
        while (!shouldStop.getAsBoolean()) {
            if (admission.tryStartReplay(POLL_TIMEOUT_MILLIS)) {
                try {
                    LogFeed.Batch batch = replayEntries(replica, shouldStop, admission);
                    if (!(batch instanceof LogFeed.Batch.Entries)) {
                        return batch;
                    }
                } finally {
                    admission.endReplay();
                }
            }
        }
        return null;
    }

    /** As {@link #catchUp}, but returns entries that it has not applied if {@code admission} no longer has room for it. */
    private LogFeed.@Nullable Batch replayEntries(
            PartitionReplica replica, BooleanSupplier shouldStop, ReplayAdmission admission)
            throws InterruptedException {
        List<PartitionReplica> replicas = List.of(replica);
        try (LogFeed.Cursor cursor = feed.openCursor(
                replica.getAppliedTimestamp(), replica.getOverrideTerm(), Set.of(replica.getPartition()))) {
            Window window = new Window(replica.getAppliedTimestamp());
            while (!shouldStop.getAsBoolean()) {
                long pollStartNanos = System.nanoTime();
                LogFeed.Batch batch = cursor.poll(POLL_TIMEOUT_MILLIS);
                if (!(batch instanceof LogFeed.Batch.Entries(List<LogEntry> entries))) {
                    return batch;
                }
                entries.forEach(
                        entry -> admission.recordControlBytes(entry.control().getLength()));
                if (admission.isExceeded()) {
                    return batch;
                }
                window.idleNanos += System.nanoTime() - pollStartNanos;
                entries.forEach(entry -> applier.applyEntry(entry, replicas));
                if (!cursor.isStartVerified()) {
                    // The checkpoint may be from another log, or from entries that this one has lost.
                    continue;
                }
                long applied = replica.getAppliedTimestamp();
                Long frontier = follower.findFrontier();
                if (frontier != null && applied >= frontier - MAX_JOIN_LAG_MICROS) {
                    break;
                }
                if (window.isComplete()) {
                    if (frontier == null && window.isAtHead(applied)) {
                        break;
                    }
                    window = new Window(applied);
                }
            }
        }
        return null;
    }

    /**
     * Returns the batch with which the log refuses to continue {@code timestamp}, or null if it has the next entry. Throws {@link
     * CancellationException} once {@code shouldStop} holds.
     */
    LogFeed.@Nullable Batch findRefusal(long timestamp, long overrideTerm, BooleanSupplier shouldStop) {
        try (LogFeed.Cursor cursor = feed.openCursor(timestamp, overrideTerm, Set.of())) {
            while (!shouldStop.getAsBoolean()) {
                LogFeed.Batch batch = cursor.poll(POLL_TIMEOUT_MILLIS);
                if (!(batch instanceof LogFeed.Batch.Entries)) {
                    return batch;
                }
                if (cursor.isStartVerified()) {
                    return null;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new CancellationException("the replica is stopping");
    }

    /** Recognizes the head of the log when no other replica marks it. A mistake only makes reads wait. */
    private static final class Window {
        private final long startNanos = System.nanoTime();
        private final long startTimestamp;
        private long idleNanos;

        Window(long startTimestamp) {
            this.startTimestamp = startTimestamp;
        }

        boolean isComplete() {
            return System.nanoTime() - startNanos >= WINDOW_NANOS;
        }

        /** At the head, the replica waits for entries, and their timestamps advance no faster than real time. */
        boolean isAtHead(long appliedTimestamp) {
            long elapsedNanos = System.nanoTime() - startNanos;
            return appliedTimestamp > 0
                    && idleNanos >= elapsedNanos / MIN_IDLE_DIVISOR_AT_HEAD
                    && appliedTimestamp - startTimestamp
                            <= MAX_SPEEDUP_AT_HEAD * TimeUnit.NANOSECONDS.toMicros(elapsedNanos);
        }
    }
}
