package dev.tidemark.commit.control;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord.RetentionAdvanced;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides how much history and how many outcomes are kept. Not thread-safe.
 *
 * <p>Ages are measured in serving time, from samples of the log's last timestamp. The leader adds to {@link
 * ClusterState#servedMillis} only while clients can read and write, and every log replica takes samples, so neither an outage
 * nor a jump of the wall clock consumes a retention, and a change of leader does not restart it.
 */
final class Retention {
    /** How long a read may keep history beyond the configured retention. */
    static final Duration MAX_READ_HOLD = Duration.ofMinutes(30);
    /** Short statements keep their snapshots even on full disks. */
    static final Duration MIN_HISTORY_AGE = Duration.ofSeconds(5);

    private final ControlOptions options;
    private final TreeMap<Long, Sample> samplesByServedMillis = new TreeMap<>();

    /** {@code timeMicros} is the earlier of the timestamp and the wall clock, of which either can have jumped forward. */
    private record Sample(long timestamp, long timeMicros) {}

    Retention(ControlOptions options) {
        this.options = options;
    }

    /** Records the last timestamp of {@code state}, unless its serving time already has a sample. */
    void addSample(ClusterState state, long wallMicros) {
        samplesByServedMillis.putIfAbsent(
                state.servedMillis(), new Sample(state.lastTimestamp(), Math.min(state.lastTimestamp(), wallMicros)));
        long maxAgeMillis = Math.max(
                options.outcomeRetention().toMillis(), getMaxHistoryAge().toMillis());
        Long oldestNeededMillis = samplesByServedMillis.floorKey(state.servedMillis() - maxAgeMillis);
        if (oldestNeededMillis != null) {
            samplesByServedMillis.headMap(oldestNeededMillis).clear();
        }
    }

    /**
     * Returns the bounds at the serving time {@code servedMillis}.
     *
     * @param leasedTimestamp the oldest timestamp of a backup or restore, which may be of any age
     * @param minSince the history before it exceeds its disk space, and is discarded despite the retention and all holds
     */
    RetentionAdvanced computeNext(
            long servedMillis, long wallMicros, long oldestReadTimestamp, long leasedTimestamp, long minSince) {
        long heldTimestamp = Math.max(
                oldestReadTimestamp,
                getSampleBefore(servedMillis, getMaxHistoryAge()).timestamp());
        long since = Math.min(
                getSampleBefore(servedMillis, options.historyRetention()).timestamp(),
                Math.min(heldTimestamp, leasedTimestamp));
        // Clients take the times of their ids from correct clocks, so one wrong sample must not make new ids too old.
        long expiryTimestamp = Math.min(
                getSampleBefore(servedMillis, options.outcomeRetention()).timeMicros(),
                wallMicros - TimeUnit.MICROSECONDS.convert(options.outcomeRetention()));
        long forcedSince = Math.min(
                minSince, getSampleBefore(servedMillis, MIN_HISTORY_AGE).timestamp());
        return new RetentionAdvanced(Math.max(since, forcedSince), 0, expiryTimestamp, servedMillis);
    }

    Duration getMaxHistoryAge() {
        return options.historyRetention().plus(MAX_READ_HOLD);
    }

    private Sample getSampleBefore(long servedMillis, Duration age) {
        Map.Entry<Long, Sample> entry = samplesByServedMillis.floorEntry(servedMillis - age.toMillis());
        return entry == null ? new Sample(0, 0) : entry.getValue();
    }
}
