package dev.tidemark.server.archive;

import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.server.support.Timestamps;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Checks that this node's store is the one that holds the archived log. An empty mount point, or a directory that is not shared, accepts
 * writes too. Each method is for one thread.
 */
final class ArchivePresence {
    /** A network file system can show a new file a minute late. */
    static final long VISIBILITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** The controller gives each log replica this long to make progress, with a margin for its reports. */
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(ArchiveStatus.PROGRESS_TIMEOUT_MILLIS + 2_000);

    private final LogSegments segments;
    private final LongSupplier nanoClock;
    private long missingTimestamp;
    private long missingSinceNanos;
    private long awaitedTimestamp;
    private long awaitedSinceNanos;

    ArchivePresence(LogSegments segments, LongSupplier nanoClock) {
        this.segments = segments;
        this.nanoClock = nanoClock;
    }

    /** Fails if the store lacks the segment with {@code archivedTimestamp}, until each other log replica has had its turn to continue it. */
    void checkWritable(long archivedTimestamp, int logReplicaCount) throws IOException {
        if (archivedTimestamp == 0
                || segments.listSegments(archivedTimestamp).stream()
                        .anyMatch(name -> name.containsTimestamp(archivedTimestamp))) {
            return;
        }
        if (missingTimestamp != archivedTimestamp) {
            missingTimestamp = archivedTimestamp;
            missingSinceNanos = nanoClock.getAsLong();
        }
        if (nanoClock.getAsLong() - missingSinceNanos < (logReplicaCount - 1) * TURN_NANOS) {
            throw createMissingError(archivedTimestamp);
        }
    }

    /** Fails if the segments that another node has reported, now up to {@code archivedTimestamp}, do not appear in the store. */
    void checkVisible(long archivedTimestamp) throws IOException {
        // An override can make the archive end earlier.
        long timestamp = Math.min(awaitedTimestamp, archivedTimestamp);
        if (timestamp == 0 || !segments.listSegments(timestamp).isEmpty()) {
            awaitedTimestamp = archivedTimestamp;
            awaitedSinceNanos = nanoClock.getAsLong();
        } else if (nanoClock.getAsLong() - awaitedSinceNanos >= VISIBILITY_TIMEOUT_NANOS) {
            throw createMissingError(timestamp);
        }
    }

    static IOException createMissingError(long timestamp) {
        return new IOException("it lacks the log up to %s; check that it is mounted, and shared by all log replicas"
                .formatted(Timestamps.formatTimestamp(timestamp)));
    }
}
