package dev.tidemark.workload.freight;

import static java.util.Objects.requireNonNull;

import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/** Measures several load levels on the same connections. All generators start each step together. */
record LoadSteps(GeneratorGroup generators, FreightSessions sessions, Violations violations) {
    /** What one generator has measured in one step. */
    record StepResult(List<byte[]> histograms, double delayP99Millis, CpuUsage cpuUsage) {}

    /** Returns the latencies of all generators, by step and request kind. */
    Map<String, Map<String, LatencySummary>> runSteps(List<LoadLevel> levels, Duration duration, SplittableRandom seeds)
            throws SQLException, IOException {
        Map<String, Map<String, LatencySummary>> steps = new LinkedHashMap<>();
        for (LoadLevel level : levels) {
            String label = "step " + (steps.size() + 1) + " at " + level.label();
            generators.exchangeValues("start of " + label, true, Boolean.class);
            System.err.println(label + " starts at " + Instant.now());
            steps.put(label, runStep(label, level, duration, seeds));
        }
        return steps;
    }

    private Map<String, LatencySummary> runStep(
            String label, LoadLevel level, Duration duration, SplittableRandom seeds) throws SQLException, IOException {
        LatencyRecorder recorder = new LatencyRecorder();
        OpenLoop load = new OpenLoop(recorder, violations);
        CpuUsage cpuUsage;
        try {
            sessions.startSessions(load, level, seeds);
            cpuUsage = recorder.runSteadyPhase(duration.dividedBy(5), duration, () -> {});
        } finally {
            recorder.startPhase(Phase.DRAIN, System.nanoTime());
            load.stopSessions();
        }
        List<StepResult> results = generators.exchangeValues(
                "end of " + label,
                new StepResult(recorder.encodeTotals(), recorder.getWakeUpDelayP99Millis(), cpuUsage),
                StepResult.class);
        recorder.resetTotals();
        for (StepResult result : results) {
            recorder.addTotals(result.histograms());
        }
        Map<String, LatencySummary> latencies =
                requireNonNull(recorder.summarizePhases().get(Phase.STEADY.getLabel()));
        latencies.forEach((kind, summary) -> System.err.println(summary.formatRow("  " + kind)));
        System.err.printf(
                Locale.ROOT,
                "  busiest generator: %.1f cores, wake-up delay p99 %.1f ms%n",
                results.stream()
                        .mapToDouble(result -> result.cpuUsage().generatorCores())
                        .max()
                        .orElseThrow(),
                results.stream().mapToDouble(StepResult::delayP99Millis).max().orElseThrow());
        return latencies;
    }
}
