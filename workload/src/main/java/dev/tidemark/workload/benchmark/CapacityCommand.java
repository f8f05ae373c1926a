package dev.tidemark.workload.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.freight.PeakMix;
import dev.tidemark.workload.freight.PeakTrial;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload run capacity}: searches for the highest rate of the peak mix that a database sustains. */
@Command(
        name = "capacity",
        sortOptions = false,
        description =
                "Find the highest rate of freight corrections, with six reads each, at which both have a p99 of at most 20 ms, ingest and expiry keep up, and nothing is refused. Needs `init freight`.")
public final class CapacityCommand implements Callable<Integer> {
    private static final double INITIAL_RATE_AT_SCALE_1 = 5_000;
    private static final int MAX_TRIAL_WARMUP_MILLIS = 3_000;

    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Option(
            names = "--scale",
            description =
                    "Multiplies the rates of ingest and pipelines, and the first rate (default: ${DEFAULT-VALUE}).")
    double scale = 1;

    @Option(names = "--rate", description = "Corrections per second of the first trial (default: 5000 x scale).")
    @Nullable
    Double initialRate;

    @Option(names = "--no-search", description = "Run only the first trial.")
    boolean skipsSearch;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "RATE",
            description =
                    "Run a trial at each of these rates instead of searching, for a curve of latency against load. The warm-up runs at --rate.")
    List<Double> listedRates = List.of();

    @Option(
            names = "--precision",
            paramLabel = "PERCENT",
            description =
                    "The search ends when a rate at most this much higher has failed (default: ${DEFAULT-VALUE}).")
    double precisionPercent = 10;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Measured time of each trial (default: ${DEFAULT-VALUE}).")
    int durationSeconds = 20;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description =
                    "Unmeasured load before the first trial; each trial has a tenth of it again, and at most 3 s (default: ${DEFAULT-VALUE}).")
    int warmupSeconds = 90;

    @Option(
            names = "--sessions",
            description =
                    "Sessions for corrections and pipelines; reads get four fifths as many (default: 2500 x min(scale, 1)).")
    @Nullable
    Integer sessionCount;

    /** {@code capacity} is the highest sustained rate of corrections per second, or 0 if there is none or the run did not verify. */
    public record CapacityReport(List<PeakTrial> trials, double capacity, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            output.println(PeakTrial.HEADER);
            trials.forEach(trial -> output.println(trial.formatRow()));
            output.printf(Locale.ROOT, "Capacity: %.0f corrections/s%n", capacity);
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        return findCapacity().printReport(System.out, common.json);
    }

    /** Runs the trials, and verifies their writes. */
    public CapacityReport findCapacity() throws SQLException, IOException {
        double firstRate = Objects.requireNonNullElse(initialRate, INITIAL_RATE_AT_SCALE_1 * scale);
        checkArgument(
                firstRate > 0 && precisionPercent > 0 && durationSeconds > 0 && warmupSeconds >= 0,
                "--scale, --rate, --precision and --duration must be positive, and --warmup must not be negative");
        checkArgument(listedRates.stream().allMatch(rate -> rate > 0), "--rates must be positive: %s", listedRates);
        checkArgument(listedRates.isEmpty() || !skipsSearch, "--rates and --no-search exclude each other");
        Database database = url.connectToDatabase();
        Violations violations = new Violations();
        RateSearch search = new RateSearch(firstRate, 1 + precisionPercent / 100);
        List<PeakTrial> trials = new ArrayList<>();
        Duration warmup = Duration.ofSeconds(warmupSeconds);
        Duration trialWarmup = Duration.ofMillis(Math.min(warmup.toMillis() / 10, MAX_TRIAL_WARMUP_MILLIS));
        try (PeakMix load = new PeakMix(database, scale, sessionCount, common.seed, violations)) {
            // A first trial that failed on cold code would bound the whole search from above.
            load.runTrial(firstRate, warmup, Duration.ofMillis(1));
            System.err.println(PeakTrial.HEADER);
            OptionalDouble rate = getNextRate(search, 0);
            while (rate.isPresent() && violations.getTotalCount() == 0) {
                PeakTrial trial = load.runTrial(rate.getAsDouble(), trialWarmup, Duration.ofSeconds(durationSeconds));
                System.err.println(trial.formatRow());
                trials.add(trial);
                if (listedRates.isEmpty()) {
                    search.recordResult(trial.missedLimits().isEmpty());
                }
                rate = getNextRate(search, trials.size());
            }
            load.checkFinalState();
        }
        double capacity = trials.stream()
                .filter(trial -> trial.missedLimits().isEmpty())
                .mapToDouble(PeakTrial::correctionRate)
                .max()
                .orElse(0);
        return new CapacityReport(trials, violations.getTotalCount() == 0 ? capacity : 0, violations.getMessages());
    }

    private OptionalDouble getNextRate(RateSearch search, int trialCount) {
        if (!listedRates.isEmpty()) {
            return trialCount < listedRates.size()
                    ? OptionalDouble.of(listedRates.get(trialCount))
                    : OptionalDouble.empty();
        }
        return skipsSearch && trialCount > 0 ? OptionalDouble.empty() : search.getNextRate();
    }
}
