package dev.tidemark.server.archive;

import com.google.common.util.concurrent.RateLimiter;
import dev.tidemark.commit.control.ArchiveStatus;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Combines what the threads of an {@link Archiver} know into one {@link ArchiveStatus}. Any thread may call any method. */
final class ArchiveProgress {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveProgress.class);
    private static final int WARNING_INTERVAL_SECONDS = 30;

    private final RateLimiter warningLimiter = RateLimiter.create(1.0 / WARNING_INTERVAL_SECONDS);
    private long archivedTimestamp;
    private long restorableSince;
    private long baseTimestamp;
    private long gapTimestamp;
    private String logFailure = "";
    private String baseFailure = "";

    synchronized ArchiveStatus getStatus() {
        return new ArchiveStatus(
                archivedTimestamp,
                restorableSince,
                baseTimestamp,
                gapTimestamp,
                logFailure.isEmpty() ? baseFailure : logFailure);
    }

    /** Takes over the status of another archiver. Its failure stays until this node has written a segment. */
    synchronized void adoptStatus(ArchiveStatus status) {
        archivedTimestamp = status.archivedTimestamp();
        restorableSince = status.restorableSince();
        baseTimestamp = status.baseTimestamp();
        gapTimestamp = status.gapTimestamp();
        logFailure = status.failure();
        baseFailure = "";
    }

    synchronized void recordSegment(long lastTimestamp) {
        archivedTimestamp = lastTimestamp;
        if (!logFailure.isEmpty()) {
            LOGGER.info("the archive accepts the log again");
            logFailure = "";
        }
    }

    /** {@code ranges} are newest first. What precedes {@code minTimestamp} is past the retention, so a gap there is none. */
    synchronized void recordRanges(List<ArchivedRange> ranges, long minTimestamp) {
        List<BaseBackup> bases =
                ranges.isEmpty() ? List.of() : ranges.getFirst().bases();
        restorableSince = bases.stream()
                .mapToLong(BaseBackup::getTimestamp)
                .reduce((older, newer) -> newer <= minTimestamp ? newer : older)
                .orElse(0);
        baseTimestamp = bases.isEmpty() ? 0 : bases.getLast().getTimestamp();
        boolean hasGap = ranges.size() > 1 && (bases.isEmpty() || restorableSince > minTimestamp);
        gapTimestamp = hasGap ? ranges.get(1).chain().getLastTimestamp() : 0;
    }

    synchronized void recordLogFailure(String failure) {
        logWarning(failure);
        logFailure = failure;
    }

    /** {@code failure} is empty after a success. */
    synchronized void recordBaseFailure(String failure) {
        logWarning(failure);
        baseFailure = failure;
    }

    private void logWarning(String failure) {
        if (!failure.isEmpty() && warningLimiter.tryAcquire()) {
            LOGGER.warn(failure);
        }
    }
}
