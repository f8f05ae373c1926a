package dev.tidemark.workload.benchmark;

import com.google.common.collect.Lists;
import dev.tidemark.workload.freight.FreightReport;
import dev.tidemark.workload.freight.InitFreightCommand;
import dev.tidemark.workload.freight.RunFreightCommand;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import picocli.CommandLine;

/** Measures the {@code freight} rows of the comparison on one database. */
record FreightRunner(String url, double scale, int sessionCount, MicroOptions options, Violations violations) {
    private static final double MAX_P99_MILLIS = 20;
    private static final double CORRECTIONS_PER_SECOND_AT_SCALE_1 = 6000;
    private static final double INITIAL_RATE_FACTOR = 0.25;
    private static final double PRECISION_RATIO = 1.2;
    private static final int WARM_UP_DURATION_FACTOR = 3;

    void loadDataset(boolean withViews) throws SQLException {
        List<String> arguments = Lists.newArrayList("--url=" + url, "--scale=" + scale);
        arguments.addAll(withViews ? List.of() : List.of("--no-views"));
        recordViolations(CommandLine.populateCommand(new InitFreightCommand(), arguments.toArray(String[]::new))
                .loadDataset());
    }

    /** Runs one sweep against 60 hold writers and no other load. */
    FreightReport runSweep(long seed) throws SQLException, IOException {
        return runFreight(
                seed,
                "--correction-rate=0",
                "--pipeline-rate=0",
                "--ingest-rate=0",
                "--sessions=4",
                "--hold-writers=60",
                "--warmup=0",
                "--duration=1");
    }

    /** Runs unreported load. A first trial that failed on cold code would bound the whole search from above. */
    void warmUp(long seed) throws SQLException, IOException {
        runSteadyLoad(seed, INITIAL_RATE_FACTOR, WARM_UP_DURATION_FACTOR * options.timing.durationSeconds);
    }

    /** Returns the highest correction rate, with all other rates in proportion, that meets the p99 limit. */
    double findHighestRate(long seed) throws SQLException, IOException {
        RateSearch search = new RateSearch(INITIAL_RATE_FACTOR, PRECISION_RATIO);
        for (OptionalDouble factor = search.getNextRate(); factor.isPresent(); factor = search.getNextRate()) {
            FreightReport report = runSteadyLoad(seed, factor.getAsDouble(), options.timing.durationSeconds);
            double p99Millis = report.getLatency("steady", "correction").p99Millis();
            System.err.printf(
                    Locale.ROOT,
                    "Rate search on %s: %,.0f corrections/s have a p99 of %.1f ms%n",
                    url,
                    factor.getAsDouble() * CORRECTIONS_PER_SECOND_AT_SCALE_1,
                    p99Millis);
            search.recordResult(p99Millis <= MAX_P99_MILLIS
                    && report.unsentRequests() == 0
                    && report.counters().abandoned() == 0);
        }
        return search.getHighestPassingRate() * CORRECTIONS_PER_SECOND_AT_SCALE_1;
    }

    private FreightReport runSteadyLoad(long seed, double rateFactor, int durationSeconds)
            throws SQLException, IOException {
        return runFreight(
                seed,
                "--scale=" + rateFactor,
                "--sessions=" + sessionCount,
                "--sweeps=0",
                "--warmup=" + options.timing.warmupSeconds,
                "--duration=" + durationSeconds);
    }

    private FreightReport runFreight(long seed, String... extraArguments) throws SQLException, IOException {
        String[] arguments =
                Lists.asList("--url=" + url, "--seed=" + seed, extraArguments).toArray(String[]::new);
        FreightReport report =
                CommandLine.populateCommand(new RunFreightCommand(), arguments).runWorkload();
        recordViolations(report);
        return report;
    }

    private void recordViolations(Report report) {
        report.violations().forEach(message -> violations.report("freight", "%s", message));
    }
}
