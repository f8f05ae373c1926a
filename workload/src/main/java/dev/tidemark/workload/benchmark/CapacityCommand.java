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
                    "Unmeasured load before the first trial; each trial has a tenth of it again (default: ${DEFAULT-VALUE}).")
    int warmupSeconds = 40;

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
        Database database = url.connectToDatabase();
        Violations violations = new Violations();
        RateSearch search = new RateSearch(firstRate, 1 + precisionPercent / 100);
        List<PeakTrial> trials = new ArrayList<>();
        Duration warmup = Duration.ofSeconds(warmupSeconds);
        try (PeakMix load = new PeakMix(database, scale, sessionCount, common.seed, violations)) {
            // A first trial that failed on cold code would bound the whole search from above.
            load.runTrial(firstRate, warmup, Duration.ofMillis(1));
            System.err.println(PeakTrial.HEADER);
            do {
                PeakTrial trial = load.runTrial(
                        search.getNextRate().orElseThrow(), warmup.dividedBy(10), Duration.ofSeconds(durationSeconds));
                System.err.println(trial.formatRow());
                trials.add(trial);
                search.recordResult(trial.missedLimits().isEmpty());
            } while (!skipsSearch && search.getNextRate().isPresent() && violations.getTotalCount() == 0);
            load.checkFinalState();
        }
        return new CapacityReport(
                trials, violations.getTotalCount() == 0 ? search.getHighestPassingRate() : 0, violations.getMessages());
    }
}
