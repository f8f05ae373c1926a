package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ClientCounters;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.LatencySummary;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one generator contributes to the report. */
record GeneratorResult(
        int index,
        List<byte[]> histograms,
        List<FreightReport.SweepResult> sweeps,
        ClientCounters.Snapshot counters,
        long unsentCount,
        double delayP99Millis,
        CpuUsage cpuUsage,
        Map<String, Long> violationCounts,
        List<String> violations) {
    /** Combines {@code results}, which include this one. {@code recorder} holds the latencies of this generator. */
    FreightReport createReport(
            List<GeneratorResult> results,
            LatencyRecorder recorder,
            Map<String, Map<String, LatencySummary>> steps,
            Dialect dialect,
            Dataset dataset,
            int sessionCount)
            throws IOException {
        Map<String, Long> violationCounts = new TreeMap<>();
        for (GeneratorResult result : results) {
            if (result.index() != index) {
                recorder.addTotals(result.histograms());
            }
            result.violationCounts().forEach((check, count) -> violationCounts.merge(check, count, Long::sum));
        }
        Map<String, Map<String, LatencySummary>> phases = new LinkedHashMap<>(steps);
        phases.putAll(recorder.summarizePhases());
        return new FreightReport(
                dialect,
                dataset,
                sessionCount,
                phases,
                results.getFirst().sweeps(),
                results.stream()
                        .map(GeneratorResult::counters)
                        .reduce(ClientCounters.Snapshot::add)
                        .orElseThrow(),
                results.stream().mapToLong(GeneratorResult::unsentCount).sum(),
                results.stream()
                        .mapToDouble(GeneratorResult::delayP99Millis)
                        .max()
                        .orElseThrow(),
                results.stream()
                        .mapToDouble(result -> result.cpuUsage().generatorCores())
                        .sum(),
                results.stream()
                        .mapToDouble(result -> result.cpuUsage().stealCores())
                        .max()
                        .orElseThrow(),
                violationCounts,
                results.stream().flatMap(result -> result.violations().stream()).toList());
    }
}
