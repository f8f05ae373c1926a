package dev.tidemark.workload.freight;

import static java.util.Objects.requireNonNull;

import dev.tidemark.workload.client.ClientCounters;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Once per second, prints a progress line to stderr and appends the latencies of that second to a CSV file. */
final class ProgressReporter implements AutoCloseable {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final LatencyRecorder recorder;
    private final ClientCounters counters;
    private final Violations violations;
    private final PrintWriter csv;
    private int second;

    ProgressReporter(LatencyRecorder recorder, ClientCounters counters, Violations violations, @Nullable Path csvFile)
            throws IOException {
        this.recorder = recorder;
        this.counters = counters;
        this.violations = violations;
        csv = new PrintWriter(csvFile == null ? Writer.nullWriter() : Files.newBufferedWriter(csvFile));
        csv.println("second,phase,kind,count,p50_ms,p99_ms,max_ms");
    }

    void startReporting() {
        System.err.println("The load starts at " + Instant.now());
        timer.scheduleAtFixedRate(this::reportInterval, 1, 1, TimeUnit.SECONDS);
    }

    private void reportInterval() {
        second++;
        String phase = recorder.getPhase(System.nanoTime()).getLabel();
        Map<String, LatencySummary> summaries = recorder.summarizeInterval(1);
        summaries.forEach((kind, summary) -> csv.printf(
                Locale.ROOT,
                "%d,%s,%s,%d,%.3f,%.3f,%.3f%n",
                second,
                phase,
                kind,
                summary.count(),
                summary.p50Millis(),
                summary.p99Millis(),
                summary.maxMillis()));
        csv.flush();
        LatencySummary corrections = requireNonNull(summaries.get(LatencyRecorder.CORRECTION));
        ClientCounters.Snapshot counts = counters.takeSnapshot();
        System.err.printf(
                Locale.ROOT,
                "%4d s %-12s %6d corrections/s  p50 %7.2f  p99 %8.2f  max %8.2f ms  retries %d  unknown %d  violations %d%n",
                second,
                phase,
                corrections.count(),
                corrections.p50Millis(),
                corrections.p99Millis(),
                corrections.maxMillis(),
                counts.retries(),
                counts.unknownOutcomes(),
                violations.getTotalCount());
    }

    @Override
    public void close() throws IOException {
        timer.close();
        csv.close();
        if (csv.checkError()) {
            throw new IOException("cannot write the --latency-csv file");
        }
    }
}
