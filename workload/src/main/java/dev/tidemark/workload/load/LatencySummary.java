package dev.tidemark.workload.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The percentiles of one histogram, in milliseconds. */
public record LatencySummary(
        long count,
        double ratePerSecond,
        double p50Millis,
        double p90Millis,
        double p99Millis,
        double p999Millis,
        double maxMillis) {
    /** The width of the first column of {@link #formatRow}. */
    public static final int LABEL_WIDTH = 20;

    /** Column headings that match {@link #formatRow}. */
    public static final String HEADER = "%-20s %10s %10s %9s %9s %9s %9s %9s"
            .formatted("", "count", "per s", "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "max ms");

    /** Summarizes latencies in microseconds that were recorded over {@code seconds}. */
    public static LatencySummary summarize(Histogram micros, double seconds) {
        return new LatencySummary(
                micros.getTotalCount(),
                Math.round(10 * micros.getTotalCount() / seconds) / 10.0,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(90) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    /** Formats one table row. */
    public String formatRow(String label) {
        return String.format(
                Locale.ROOT,
                "%-20s %10d %10.0f %9.2f %9.2f %9.2f %9.2f %9.2f",
                label,
                count,
                ratePerSecond,
                p50Millis,
                p90Millis,
                p99Millis,
                p999Millis,
                maxMillis);
    }
}
