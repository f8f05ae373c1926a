package dev.tidemark.workload.freight;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code workload run freight}, and the rates and session counts that follow from them. */
final class RunOptions {
    /** Each generator needs a truck, and the smallest dataset has 50. */
    private static final int MAX_GENERATOR_COUNT = 32;

    @Option(
            names = "--scale",
            description = "Multiplies all rates; table sizes are those of init (default: ${DEFAULT-VALUE}).")
    double scale = 1;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Length of the steady phase (default: ${DEFAULT-VALUE}).")
    int durationSeconds = 60;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Unmeasured load before it (default: ${DEFAULT-VALUE}).")
    int warmupSeconds = 15;

    @Option(
            names = "--steps",
            split = ",",
            paramLabel = "FACTOR",
            description =
                    "Before the warm-up, measure at these multiples of all rates, or of CORRECTIONS:READS:INGEST. With probe:FACTOR, only SELECT 1 is sent, in place of each correction and read.")
    List<String> steps = List.of();

    @Option(
            names = "--step-duration",
            paramLabel = "SECONDS",
            description = "Measured time of a step, after a fifth of that to settle (default: ${DEFAULT-VALUE}).")
    int stepSeconds = 15;

    @Option(names = "--sweeps", description = "Sweeps after the steady phase (default: ${DEFAULT-VALUE}).")
    int sweepCount = 1;

    @Option(
            names = "--filtered-sweeps",
            description = "Then, sweeps with a further condition that no index answers (default: ${DEFAULT-VALUE}).")
    int filteredSweepCount;

    @Option(
            names = "--computed-sweeps",
            description = "Then, sweeps with a LIKE condition (default: ${DEFAULT-VALUE}).")
    int computedSweepCount;

    @Option(
            names = "--large-updates",
            description = "Then, UPDATEs of the rows that a sweep deletes (default: ${DEFAULT-VALUE}).")
    int largeUpdateCount;

    @Option(
            names = "--after-sweep",
            paramLabel = "SECONDS",
            description = "Time measured after each sweep (default: ${DEFAULT-VALUE}).")
    int afterSweepSeconds = 5;

    @Option(
            names = "--sessions",
            description = "Sessions for corrections and pipelines (default: 2500 x min(scale, 1)).")
    @Nullable
    Integer sessionCount;

    @Option(names = "--read-sessions", description = "Sessions for reads (default: a fifth of --sessions).")
    @Nullable
    Integer readSessionCount;

    @Option(names = "--correction-rate", description = "Corrections per second (default: 6000 x scale).")
    @Nullable
    Double correctionRate;

    @Option(names = "--pipeline-rate", description = "Pipelines per second (default: 100 x scale).")
    @Nullable
    Double pipelineRate;

    @Option(names = "--ingest-rate", description = "Events per second (default: 40000 x scale).")
    @Nullable
    Double ingestRate;

    @Option(
            names = "--burst-rate",
            description = "Events per second in a burst after the steady phase (default: no burst).")
    double burstRate;

    @Option(names = "--burst-duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int burstSeconds = 60;

    @Option(names = "--ingest-batch", description = "Events per batch, a multiple of 100 (default: ${DEFAULT-VALUE}).")
    int ingestBatchSize = 200;

    @Option(names = "--reads-per-correction", description = "Default: ${DEFAULT-VALUE}.")
    double readsPerCorrection = 1;

    @Option(
            names = "--hold-writers",
            description = "Sessions that update holds during a sweep (default: 60 x min(scale, 1), at least 6).")
    @Nullable
    Integer holdWriterCount;

    @Option(
            names = "--hold-interval",
            paramLabel = "MILLISECONDS",
            description = "Interval of each hold writer (default: ${DEFAULT-VALUE}).")
    double holdIntervalMillis = 10;

    @Option(
            names = "--socket-timeout",
            paramLabel = "SECONDS",
            description =
                    "Time without a response after which the outcome is looked up on another host (default: ${DEFAULT-VALUE}).")
    int socketTimeoutSeconds = 30;

    @Option(
            names = "--latency-csv",
            paramLabel = "FILE",
            description = "Write the latencies of each second and request kind.")
    @Nullable
    Path latencyCsvFile;

    @Option(
            names = "--generators",
            description = "Processes that share the rates and sessions (default: ${DEFAULT-VALUE}).")
    int generatorCount = 1;

    @Option(names = "--generator-index", description = "This process among them, from 0 (default: ${DEFAULT-VALUE}).")
    int generatorIndex;

    @Option(names = "--run-name", description = "With --generators: the same for all of them, and new for each run.")
    String runName = "";

    void validateRanges() {
        checkArgument(
                generatorCount <= MAX_GENERATOR_COUNT && generatorIndex >= 0 && generatorIndex < generatorCount,
                "--generator-index must be at least 0 and below --generators, which is at most %s, but they are %s and %s",
                MAX_GENERATOR_COUNT,
                generatorIndex,
                generatorCount);
        checkArgument(generatorCount == 1 || !runName.isEmpty(), "--generators needs --run-name");
        checkArgument(
                scale > 0 && durationSeconds > 0 && holdIntervalMillis > 0 && socketTimeoutSeconds > 0,
                "--scale, --duration, --hold-interval and --socket-timeout must be positive");
        checkArgument(
                warmupSeconds >= 0 && sweepCount >= 0 && afterSweepSeconds >= 0 && getHoldWriterCount() >= 0,
                "--warmup, --sweeps, --after-sweep and --hold-writers must not be negative");
        checkArgument(
                filteredSweepCount >= 0 && computedSweepCount >= 0 && largeUpdateCount >= 0,
                "--filtered-sweeps, --computed-sweeps and --large-updates must not be negative");
        checkArgument(
                getCorrectionRate() >= 0 && getPipelineRate() >= 0 && getIngestRate() >= 0 && readsPerCorrection >= 0,
                "rates must not be negative");
        checkArgument(
                burstRate == 0 || (burstRate > getIngestRate() && burstSeconds > 0),
                "--burst-rate must exceed the ingest rate of %s, and --burst-duration must be positive",
                getIngestRate());
        checkArgument(
                listSteps().isEmpty() || stepSeconds > 0, "--step-duration must be positive, but is %s", stepSeconds);
        checkArgument(getSessionCount() >= 4, "--sessions must be at least 4, but is %s", getSessionCount());
        checkArgument(getReadSessionCount() > 0, "--read-sessions must be positive, but is %s", getReadSessionCount());
        checkArgument(
                ingestBatchSize >= 100 && ingestBatchSize <= 10_000 && ingestBatchSize % 100 == 0,
                "--ingest-batch must be a multiple of 100 up to 10000, but is %s",
                ingestBatchSize);
    }

    /** PostgreSQL has no outcome look-up with which to resolve a timeout. */
    Duration getSocketTimeout(Dialect dialect) {
        return dialect == Dialect.TIDEMARK ? Duration.ofSeconds(socketTimeoutSeconds) : Database.BULK_TIMEOUT;
    }

    List<LoadLevel> listSteps() {
        return steps.stream().map(LoadLevel::parseLevel).toList();
    }

    List<SweepKind> listSweeps() {
        return Stream.of(
                        Collections.nCopies(sweepCount, SweepKind.PLAIN),
                        Collections.nCopies(filteredSweepCount, SweepKind.FILTERED),
                        Collections.nCopies(computedSweepCount, SweepKind.COMPUTED),
                        Collections.nCopies(largeUpdateCount, SweepKind.UPDATE))
                .flatMap(List::stream)
                .toList();
    }

    GeneratorShare getShare() {
        return new GeneratorShare(generatorIndex, generatorCount);
    }

    int getSessionCount() {
        return sessionCount != null ? sessionCount : Math.max(12, (int) Math.round(2500 * Math.min(scale, 1)));
    }

    /** Each of the three kinds of pipeline gets a thirtieth of the sessions. */
    int getSessionCountPerPipelineKind() {
        return getPipelineRate() == 0 ? 0 : Math.max(1, getSessionCount() / 30);
    }

    int getReadSessionCount() {
        return readSessionCount != null ? readSessionCount : Math.max(4, getSessionCount() / 5);
    }

    /** Enough sessions to sustain {@code eventsPerSecond} at a batch latency of 160 ms, but no more than a fifth of all. */
    int getIngestSessionCount(double eventsPerSecond) {
        return Math.clamp(Math.round(eventsPerSecond / ingestBatchSize * 0.16), 2, Math.max(2, getSessionCount() / 5));
    }

    int getHoldWriterCount() {
        return holdWriterCount != null ? holdWriterCount : Math.max(6, (int) Math.round(60 * Math.min(scale, 1)));
    }

    double getCorrectionRate() {
        return correctionRate != null ? correctionRate : 6000 * scale;
    }

    double getPipelineRate() {
        return pipelineRate != null ? pipelineRate : 100 * scale;
    }

    double getIngestRate() {
        return ingestRate != null ? ingestRate : 40_000 * scale;
    }
}
