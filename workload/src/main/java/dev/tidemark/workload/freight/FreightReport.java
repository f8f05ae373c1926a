package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkState;

import dev.tidemark.workload.client.ClientCounters;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Report;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of a {@code freight} run.
 *
 * @param phases latencies by phase and request kind, from the intended send time to the response, retries included
 * @param unsentRequests requests that were scheduled but still in the backlog at the drain timeout
 * @param generatorDelayP99Millis how late idle sessions woke up; part of every latency
 * @param generatorCores the average number of cores that this process used while it generated load
 * @param stealCores the average number of cores that the hypervisor withheld from the generator's machine meanwhile
 */
public record FreightReport(
        Dialect server,
        Dataset dataset,
        int sessions,
        Map<String, Map<String, LatencySummary>> phases,
        List<SweepResult> sweeps,
        ClientCounters.Snapshot counters,
        long unsentRequests,
        double generatorDelayP99Millis,
        double generatorCores,
        double stealCores,
        Map<String, Long> violationCounts,
        List<String> violations)
        implements Report {
    /** Returns the latencies of a request kind, or of {@code correction}, in a phase. */
    public LatencySummary getLatency(String phase, String kind) {
        LatencySummary summary = phases.getOrDefault(phase, Map.of()).get(kind);
        checkState(summary != null, "no %s request was measured in phase %s", kind, phase);
        return summary;
    }

    /** The row count and duration of one sweep. {@code phase} tells its kind. */
    public record SweepResult(String phase, long rowCount, double seconds, long unsentHoldUpdates) {}

    @Override
    public void printFigures(PrintStream output) {
        output.printf(
                Locale.ROOT,
                "freight on %s: %,d shipments, %,d holds, %,d sessions%n",
                server,
                dataset.shipmentCount(),
                dataset.holdCount(),
                sessions);
        phases.forEach((phase, summaries) -> {
            if (!phase.equals(Phase.BEFORE_SWEEP.getLabel())) {
                output.printf(
                        "%n%s%s%n",
                        phase, LatencySummary.HEADER.substring(Math.min(phase.length(), LatencySummary.LABEL_WIDTH)));
                summaries.forEach((kind, summary) -> output.println(summary.formatRow("  " + kind)));
            }
        });
        output.println();
        sweeps.forEach(sweep -> output.printf(
                Locale.ROOT, "Sweep: %,d rows in %.2f s (%s)%n", sweep.rowCount(), sweep.seconds(), sweep.phase()));
        output.printf(
                Locale.ROOT,
                "Retries %d, refusals %d, abandoned %d, unknown outcomes %d (%d committed), reconnects %d, unsent %d%n",
                counters.retries(),
                counters.refusals(),
                counters.abandoned(),
                counters.unknownOutcomes(),
                counters.unknownCommitted(),
                counters.reconnects(),
                unsentRequests);
        output.printf(
                Locale.ROOT,
                "Generator: %.2f cores, wake-up delay p99 %.2f ms; steal %.2f cores%n",
                generatorCores,
                generatorDelayP99Millis,
                stealCores);
        violationCounts.forEach((check, count) -> output.printf("Check %s failed %d times%n", check, count));
    }
}
