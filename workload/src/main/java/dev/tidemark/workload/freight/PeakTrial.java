package dev.tidemark.workload.freight;

import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.LatencySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The result of the {@link PeakMix} at one rate.
 *
 * @param latencies by request kind, from the intended send time
 * @param refusedCount the attempts that got a retryable error or no answer, and the requests that were never sent
 * @param missedLimits the request kinds whose p99 was too high, and {@code refused}; empty if the server sustained the rate
 */
public record PeakTrial(
        double correctionRate,
        Map<String, LatencySummary> latencies,
        long refusedCount,
        CpuUsage cpuUsage,
        List<String> missedLimits) {
    /** Column headings that match {@link #formatRow}. */
    public static final String HEADER =
            "   per s  correction p50 / p99      read p50 / p99  ingest p99  expiry p99  refused  generator  steal";

    private static final double MAX_P99_MILLIS = 20;

    /** The latency of an open loop includes its backlog, so a kind whose p99 is below this is on schedule. */
    private static final double MAX_LAG_MILLIS = 1_000;

    private static final Set<String> INTERACTIVE_KINDS = Set.of(LatencyRecorder.CORRECTION, LatencyRecorder.READ);

    static PeakTrial evaluateTrial(
            double correctionRate, Map<String, LatencySummary> latencies, long refusedCount, CpuUsage cpuUsage) {
        List<String> missedLimits = new ArrayList<>();
        latencies.forEach((kind, latency) -> {
            if (latency.p99Millis() > (INTERACTIVE_KINDS.contains(kind) ? MAX_P99_MILLIS : MAX_LAG_MILLIS)) {
                missedLimits.add(kind);
            }
        });
        if (refusedCount > 0) {
            missedLimits.add("refused");
        }
        return new PeakTrial(correctionRate, latencies, refusedCount, cpuUsage, missedLimits);
    }

    /** Latencies are in milliseconds, and the last two columns in cores. */
    public String formatRow() {
        LatencySummary correction = getLatency(LatencyRecorder.CORRECTION);
        LatencySummary read = getLatency(LatencyRecorder.READ);
        return String.format(
                Locale.ROOT,
                "%8.0f %12.1f /%7.1f %10.1f /%7.1f %11.0f %11.0f %8d %10.1f %6.2f  %s",
                correctionRate,
                correction.p50Millis(),
                correction.p99Millis(),
                read.p50Millis(),
                read.p99Millis(),
                getLatency(RequestKind.INGEST.getLabel()).p99Millis(),
                getLatency(RequestKind.EXPIRY.getLabel()).p99Millis(),
                refusedCount,
                cpuUsage.generatorCores(),
                cpuUsage.stealCores(),
                missedLimits.isEmpty()
                        ? "sustained"
                        : "missed: " + String.join(", ", missedLimits.subList(0, Math.min(3, missedLimits.size()))));
    }

    private LatencySummary getLatency(String kind) {
        return latencies.getOrDefault(kind, new LatencySummary(0, 0, 0, 0, 0, 0, 0));
    }
}
