package dev.tidemark.server.archive;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a log replica keeps the entries that the archive lacks. Not thread-safe. */
public final class ArchiveHold {
    /** An archive that works is behind by less, so full disks alone cause no gap. */
    static final long MAX_LAG_MICROS = TimeUnit.SECONDS.toMicros(15);

    /** After a restart or an outage, an archive that works needs this long to report its progress. */
    static final long RELEASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveHold.class);

    private boolean wasExcessive;
    private long excessiveSinceNanos;
    private boolean wasReleased;

    /**
     * Returns the last timestamp that the replica may discard. Its log may take half of the space above the watermark.
     *
     * @param spareBytes the free space above the watermark
     */
    public long computeTruncationLimit(
            long archivedTimestamp, long lastTimestamp, long logBytes, long spareBytes, long nowNanos) {
        boolean isExcessive = logBytes >= spareBytes && lastTimestamp - archivedTimestamp > MAX_LAG_MICROS;
        if (!wasExcessive) {
            excessiveSinceNanos = nowNanos;
        }
        wasExcessive = isExcessive;
        boolean isReleased = isExcessive && nowNanos - excessiveSinceNanos >= RELEASE_DELAY_NANOS;
        if (isReleased && !wasReleased) {
            LOGGER.warn(
                    "the log takes {} bytes and only {} more are free, so it discards entries that the archive lacks",
                    logBytes,
                    spareBytes);
        }
        wasReleased = isReleased;
        return isReleased ? lastTimestamp : archivedTimestamp;
    }
}
