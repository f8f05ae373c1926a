package dev.tidemark.commit.disk;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The disk space that a worker needs only to keep past timestamps readable, by age.
 *
 * @param steps oldest first
 */
public record HistoryUsage(List<Step> steps) {
    public static final HistoryUsage EMPTY = new HistoryUsage(List.of());
    private static final int MAX_STEP_COUNT = 32;

    /** {@code byteCount} bytes can be discarded once {@code since} has reached {@code timestamp}. */
    public record Step(long timestamp, long byteCount) {}

    /** Combines small amounts with later ones, so that the result has a bounded size and never claims that bytes are freed too early. */
    public static HistoryUsage summarize(SortedMap<Long, Long> byteCountsByTimestamp) {
        long totalBytes = byteCountsByTimestamp.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        List<Step> steps = new ArrayList<>();
        long stepBytes = 0;
        for (Map.Entry<Long, Long> entry : byteCountsByTimestamp.entrySet()) {
            stepBytes += entry.getValue();
            if (stepBytes > totalBytes / MAX_STEP_COUNT || entry.getKey().equals(byteCountsByTimestamp.lastKey())) {
                steps.add(new Step(entry.getKey(), stepBytes));
                stepBytes = 0;
            }
        }
        return new HistoryUsage(steps);
    }

    /** Returns the error for a reader of a timestamp below {@code since}. */
    public static SqlError createDiscardedError(long since) {
        return SqlError.of(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: the oldest readable timestamp is " + since)
                .withHint(
                        "History is kept for history-retention-seconds, and for 30 minutes more while it is in use. The oldest"
                                + " is discarded sooner when the disks are low on space.");
    }

    public long getByteCount() {
        return steps.stream().mapToLong(Step::byteCount).sum();
    }

    /** Returns the lowest {@code since} at which at most {@code maxBytes} remain, or 0 if no more are retained now. */
    public long computeSince(long maxBytes) {
        long newerBytes = 0;
        for (Step step : steps.reversed()) {
            newerBytes += step.byteCount();
            if (newerBytes > maxBytes) {
                return step.timestamp();
            }
        }
        return 0;
    }
}
