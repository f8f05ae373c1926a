package dev.tidemark.server.archive;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies committed entries into segments, from where the archive ends. One thread uses it, until a call fails. */
final class LogArchiver implements AutoCloseable {
    /** Bounds what is lost with the whole cluster. */
    static final long SEGMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The only replica that still has the next entry may be restarting. */
    static final long GAP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long POLL_TIMEOUT_MILLIS = 200;
    private static final int OBJECT_OVERHEAD_BYTES = 128;
    private static final Logger LOGGER = LoggerFactory.getLogger(LogArchiver.class);

    private final LogSegments segments;
    private final LogFeed feed;
    private final Supplier<ClusterState> state;
    private final LongSupplier nanoClock;
    private final Consumer<LogSegments.SegmentName> listener;
    private final List<LogEntry> pendingEntries = new ArrayList<>();
    private long pendingBytes;
    private long lastWriteNanos;
    private LogFeed.Cursor cursor;

    /** The end of the last entry that the cursor has delivered, or its start. */
    private long position;

    /** The overrides that precede the entries that may be written. */
    private List<LostRange> lostRanges = List.of();

    private @Nullable Long truncatedSinceNanos;

    /** The newest segment that this archiver has found or written. */
    private LogSegments.@Nullable SegmentName previousSegment;

    /**
     * @param state of a cluster that has partitions
     * @param listener receives each segment that has been verified
     */
    LogArchiver(
            LogSegments segments,
            long expectedTimestamp,
            LogFeed feed,
            Supplier<ClusterState> state,
            LongSupplier nanoClock,
            Consumer<LogSegments.SegmentName> listener)
            throws IOException {
        this.segments = segments;
        this.feed = feed;
        this.state = state;
        this.nanoClock = nanoClock;
        this.listener = listener;
        // The first segment is due at once, which shows early whether the store accepts writes.
        lastWriteNanos = nanoClock.getAsLong() - SEGMENT_INTERVAL_NANOS;
        ClusterState current = state.get();
        admitOverride(current);
        previousSegment = segments.findLastSegment(expectedTimestamp);
        position = previousSegment != null ? previousSegment.lastTimestamp() : current.lastTimestamp();
        cursor = openCursor();
    }

    /** Waits briefly for entries, and writes the segments that are due. Returns false if the caller should pause before the next call. */
    boolean copyEntries() throws IOException, InterruptedException {
        ClusterState current = state.get();
        if (current.getOverrideTerm() > LostRange.getLastTerm(lostRanges)) {
            writePendingEntries();
            admitOverride(current);
            moveCursor(position);
        }
        switch (cursor.poll(POLL_TIMEOUT_MILLIS)) {
            // This replica has yet to apply the override.
            case LogFeed.Batch.Entries _
            when cursor.getOverrideTerm() > LostRange.getLastTerm(lostRanges) -> moveCursor(position);
            case LogFeed.Batch.Entries(List<LogEntry> entries) -> {
                for (LogEntry entry : entries) {
                    addEntry(entry);
                }
                if (nanoClock.getAsLong() - lastWriteNanos >= SEGMENT_INTERVAL_NANOS) {
                    writePendingEntries();
                }
                return true;
            }
            case LogFeed.Batch.Diverged diverged -> {
                LOGGER.warn(
                        "an override has lost the entries after {}; the archive continues there",
                        Timestamps.formatTimestamp(diverged.lastTimestamp()));
                moveCursor(diverged.lastTimestamp());
            }
            case LogFeed.Batch.Truncated() -> {
                truncatedSinceNanos = truncatedSinceNanos == null ? nanoClock.getAsLong() : truncatedSinceNanos;
                if (nanoClock.getAsLong() - truncatedSinceNanos < GAP_DELAY_NANOS) {
                    moveCursor(position);
                } else {
                    LOGGER.error(
                            "the archive has a gap, because the log has discarded the entries after {}; later times can be restored once a new base backup is complete",
                            Timestamps.formatTimestamp(position));
                    truncatedSinceNanos = null;
                    moveCursor(current.lastTimestamp());
                }
            }
        }
        return false;
    }

    void writePendingEntries() throws IOException {
        if (!pendingEntries.isEmpty()) {
            lastWriteNanos = nanoClock.getAsLong();
            // In a store that was emptied, a segment without the markers would pass for a lost one.
            segments.admitOverrides(lostRanges);
            LogSegments.SegmentName segment = segments.writeSegment(pendingEntries);
            // A volume that was replaced or unmounted accepts writes too. A check before the write could miss that.
            if (previousSegment != null && !segments.hasSegment(previousSegment)) {
                throw ArchivePresence.createMissingError(previousSegment.lastTimestamp());
            }
            listener.accept(segment);
            previousSegment = segment;
            pendingEntries.clear();
            pendingBytes = 0;
        }
    }

    @Override
    public void close() {
        cursor.close();
    }

    private void admitOverride(ClusterState current) throws IOException {
        segments.admitOverrides(current.lostRanges());
        lostRanges = current.lostRanges();
    }

    private void addEntry(LogEntry entry) throws IOException {
        truncatedSinceNanos = null;
        position = entry.lastTimestamp();
        pendingEntries.add(entry);
        pendingBytes += OBJECT_OVERHEAD_BYTES + entry.control().getLength();
        for (LogEntry.Section section : entry.sections()) {
            pendingBytes += OBJECT_OVERHEAD_BYTES + section.data().getLength();
        }
        if (pendingBytes >= ArchiveFormat.TARGET_OBJECT_BYTES) {
            writePendingEntries();
        }
    }

    /** The entries of one segment must be consecutive, so this ends the current one. */
    private void moveCursor(long timestamp) throws IOException {
        writePendingEntries();
        cursor.close();
        position = timestamp;
        cursor = openCursor();
    }

    private LogFeed.Cursor openCursor() {
        return feed.openCursor(
                position,
                LostRange.getLastTerm(lostRanges),
                IntStream.range(0, state.get().topology().getPartitionCount())
                        .boxed()
                        .collect(Collectors.toSet()));
    }
}
