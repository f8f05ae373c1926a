package dev.tidemark.server.archive;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import dev.tidemark.commit.control.ArchiveStatus;
import dev.tidemark.server.support.Timestamps;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Combines what the threads of an {@link Archiver} know into one {@link ArchiveStatus}. Any thread may call any method. */
final class ArchiveProgress {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveProgress.class);
    private static final int WARNING_INTERVAL_SECONDS = 30;

    private final RateLimiter warningLimiter = RateLimiter.create(1.0 / WARNING_INTERVAL_SECONDS);
    private final Map<Activity, String> failures = new EnumMap<>(Activity.class);
    private long archivedTimestamp;
    private long restorableSince;
    private long baseTimestamp;
    private long gapTimestamp;

    /** What {@link #restorableSince} was at the last listing, or would have been with the base backups that await verification. */
    private long coveredSince;

    /** The end of the newest segment that did not continue its predecessor. An earlier listing says nothing about the present. */
    private long discontinuityTimestamp;

    private boolean isArchivingLog;

    /** What can fail, most important first. */
    enum Activity {
        LOG("archive the log"),
        BASES("maintain the base backups"),
        CHECKS("check the objects");

        final String description;

        Activity(String description) {
            this.description = description;
        }
    }

    synchronized ArchiveStatus getStatus() {
        return new ArchiveStatus(
                archivedTimestamp,
                restorableSince,
                baseTimestamp,
                gapTimestamp,
                Iterables.getFirst(failures.values(), ""));
    }

    /** Returns whether this node's last attempt to write a segment has succeeded. */
    synchronized boolean isArchivingLog() {
        return isArchivingLog;
    }

    /** Takes over the status of another archiver. Its failure stays until this node has written a segment. */
    synchronized void adoptStatus(ArchiveStatus status) {
        archivedTimestamp = status.archivedTimestamp();
        restorableSince = status.restorableSince();
        coveredSince = status.restorableSince();
        baseTimestamp = status.baseTimestamp();
        gapTimestamp = status.gapTimestamp();
        discontinuityTimestamp = 0;
        isArchivingLog = false;
        failures.clear();
        if (!status.failure().isEmpty()) {
            failures.put(Activity.LOG, status.failure());
        }
    }

    /** Returns whether {@code segment} may start a new chain, so that the archive must be listed again. */
    synchronized boolean recordSegment(LogSegments.SegmentName segment) {
        boolean mayStartChain = !isArchivingLog;
        if (segment.previousTimestamp() != archivedTimestamp) {
            restorableSince = 0;
            discontinuityTimestamp = segment.lastTimestamp();
            mayStartChain = true;
        }
        archivedTimestamp = segment.lastTimestamp();
        isArchivingLog = true;
        if (failures.remove(Activity.LOG) != null) {
            LOGGER.info("the archive accepts the log again");
        }
        return mayStartChain;
    }

    /**
     * Reports a gap for as long as the newest range starts within the retention, and an earlier time was archived.
     *
     * @param expectedTimestamp the end of the archive before the listing
     * @param minTimestamp the start of the retention
     * @param lastTimestamp the end of the log
     */
    synchronized void recordListing(
            ArchiveListing listing, long expectedTimestamp, long minTimestamp, long lastTimestamp) {
        List<BaseBackup> verified =
                listing.listCurrentBases().stream().filter(listing::isVerified).toList();
        restorableSince = listing.getLastTimestamp() < Math.max(expectedTimestamp, discontinuityTimestamp)
                ? 0
                : findStart(verified, minTimestamp);
        baseTimestamp = verified.isEmpty() ? 0 : verified.getLast().getTimestamp();

        long start = findStart(listing.listCurrentBases(), minTimestamp);
        long previousGap = gapTimestamp;
        long gapEnd = start == 0 ? lastTimestamp : start;
        long listedGap =
                listing.ranges().size() > 1 ? listing.ranges().get(1).chain().getLastTimestamp() : 0;
        if (coveredSince > listedGap && gapEnd > coveredSince) {
            gapTimestamp = gapEnd - 1;
        }
        gapTimestamp = Math.max(listedGap, gapTimestamp < gapEnd ? gapTimestamp : 0);
        if (start > 0 && start <= minTimestamp) {
            gapTimestamp = 0;
        }
        if (gapTimestamp > previousGap) {
            LOGGER.error("the archive has a gap at {}", Timestamps.formatTimestamp(gapTimestamp));
        }
        coveredSince = start;
    }

    synchronized void recordFailure(Activity activity, String failure) {
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn(failure);
        }
        failures.put(activity, failure);
        isArchivingLog &= activity != Activity.LOG;
    }

    synchronized void clearFailure(Activity activity) {
        failures.remove(activity);
    }

    /** Returns the timestamp of the oldest of {@code bases} that the retention keeps, or 0. */
    private static long findStart(List<BaseBackup> bases, long minTimestamp) {
        return bases.stream()
                .mapToLong(BaseBackup::getTimestamp)
                .reduce((older, newer) -> newer <= minTimestamp ? newer : older)
                .orElse(0);
    }
}
