package dev.tidemark.workload.history;

import com.google.common.collect.Maps;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.fault.StallMonitor;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Violations;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * The state that the sessions of one history run share. Thread-safe.
 *
 * @param counts operations by kind and ending, for example {@code sweep.ok} or {@code split_pipeline.40001}
 * @param latencies microseconds by operation kind
 */
record HistoryRun(
        Database database,
        HistoryRecorder recorder,
        Violations violations,
        StallMonitor stalls,
        Map<String, Long> counts,
        Map<String, Histogram> latencies) {
    HistoryRun(Database database) {
        this(
                database,
                new HistoryRecorder(),
                new Violations(),
                new StallMonitor(),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>());
    }

    void recordOperation(Operation.Kind kind, String ending, Duration latency) {
        String label = kind.name().toLowerCase(Locale.ROOT);
        countEnding(label, ending);
        latencies
                .computeIfAbsent(label, _ -> new ConcurrentHistogram(2))
                .recordValue(TimeUnit.MICROSECONDS.convert(latency));
    }

    void countEnding(String label, String ending) {
        counts.merge(label + "." + ending, 1L, Long::sum);
    }

    Map<String, LatencySummary> summarizeLatencies(double seconds) {
        return new TreeMap<>(
                Maps.transformValues(latencies, histogram -> LatencySummary.summarize(histogram, seconds)));
    }
}
