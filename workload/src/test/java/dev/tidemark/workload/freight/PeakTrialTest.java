package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.LatencySummary;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeakTrialTest {
    @ParameterizedTest
    @CsvSource({
        "correction, 20, 0, sustained",
        "correction, 20.1, 0, missed: correction",
        "read, 20.1, 0, missed: read",
        "read_view, 30, 0, sustained",
        "ingest, 1000, 0, sustained",
        "ingest, 1001, 0, missed: ingest",
        "expiry, 1001, 0, missed: expiry",
        "pipeline_atomic, 1001, 0, missed: pipeline_atomic",
        "correction, 1, 1, missed: refused"
    })
    void rateIsSustainedOnlyWithinEveryLimit(String kind, double p99Millis, long refusedCount, String expectedVerdict) {
        LatencySummary latency = new LatencySummary(1, 1, 0, 0, p99Millis, p99Millis, p99Millis);

        PeakTrial trial = PeakTrial.evaluateTrial(100, Map.of(kind, latency), refusedCount, new CpuUsage(0, 0));

        assertThat(trial.formatRow()).endsWith(expectedVerdict);
    }
}
