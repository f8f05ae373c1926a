package dev.tidemark.commit.control;

import dev.tidemark.commit.format.ControlRecord.RetentionAdvanced;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides how much history and how many outcomes are kept. Not thread-safe.
 *
 * <p>Ages are measured on the monotonic clock, from samples of the log's last timestamp. Subtracting a duration from a
 * timestamp instead would discard everything at once after a forward jump of the wall clock, or after an outage, which
 * is when clients need outcomes most.
 */
final class Retention {
    /** How long a read may keep history beyond the configured retention. */
    static final Duration MAX_READ_HOLD = Duration.ofMinutes(30);

    private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

    private final ControlOptions options;
    private final TreeMap<Long, Long> timestampsByMillis = new TreeMap<>();

    Retention(ControlOptions options) {
        this.options = options;
    }

    /** Records the log's last timestamp, and returns false if the previous sample is too recent for another. */
    boolean addSample(long nowMillis, long lastTimestamp) {
        if (!timestampsByMillis.isEmpty() && nowMillis - timestampsByMillis.lastKey() < SAMPLE_INTERVAL_MILLIS) {
            return false;
        }
        timestampsByMillis.put(nowMillis, lastTimestamp);
        long maxAgeMillis = Math.max(
                options.outcomeRetention().toMillis(), getMaxHistoryAge().toMillis());
        Long oldestNeededMillis = timestampsByMillis.floorKey(nowMillis - maxAgeMillis);
        if (oldestNeededMillis != null) {
            timestampsByMillis.headMap(oldestNeededMillis).clear();
        }
        return true;
    }

    /** Returns the bounds that follow {@code current}. Neither moves backward. */
    RetentionAdvanced computeNext(RetentionAdvanced current, long nowMillis, long oldestReadTimestamp) {
        long heldTimestamp = Math.max(oldestReadTimestamp, getTimestampBefore(nowMillis, getMaxHistoryAge()));
        long since = Math.min(getTimestampBefore(nowMillis, options.historyRetention()), heldTimestamp);
        return new RetentionAdvanced(
                Math.max(current.since(), since),
                Math.max(current.outcomesSince(), getTimestampBefore(nowMillis, options.outcomeRetention())));
    }

    private Duration getMaxHistoryAge() {
        return options.historyRetention().plus(MAX_READ_HOLD);
    }

    private long getTimestampBefore(long nowMillis, Duration age) {
        Map.Entry<Long, Long> sample = timestampsByMillis.floorEntry(nowMillis - age.toMillis());
        return sample == null ? 0 : sample.getValue();
    }
}
