package dev.tidemark.workload.statements;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.UrlOption;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload run statements}: compares the results, times and examined rows of single statements with PostgreSQL's. */
@Command(
        name = "statements",
        sortOptions = false,
        description =
                "Time about 100 statements of a dispatch application beside PostgreSQL. Replaces the tables named bench_*.")
public final class RunStatementsCommand implements Callable<Integer> {
    private static final int MIN_SHIPMENT_COUNT = 30_000;
    private static final int MAX_SHIPMENT_COUNT = 100_000_000;

    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Option(
            names = "--postgres-url",
            required = true,
            description = "The database to compare with, in the form of --url.")
    String postgresUrl = "";

    @Option(
            names = "--metrics-urls",
            split = ",",
            paramLabel = "URL",
            description = "The /metrics page of every worker, to count examined rows.")
    List<URI> metricsUrls = List.of();

    @Option(names = "--shipments", description = "Rows of the largest table (default: ${DEFAULT-VALUE}).")
    int shipmentCount = MIN_SHIPMENT_COUNT;

    @Option(names = "--repeats", description = "Timed executions of each statement (default: ${DEFAULT-VALUE}).")
    int repeatCount = 21;

    @Option(names = "--warmup-passes", description = "Untimed passes over all statements (default: ${DEFAULT-VALUE}).")
    int warmupPassCount = 2;

    @Option(names = "--only", paramLabel = "REGEX", description = "Run the statements whose names match.")
    Pattern namePattern = Pattern.compile(".*");

    @Option(names = "--skip-load", description = "Use the tables of an earlier run with the same --shipments.")
    boolean skipsLoad;

    /** The goal is at most three times PostgreSQL's time plus 2 ms, and at most ten times its rows. */
    private record Result(
            String name,
            boolean usesParameters,
            double millis,
            double postgresMillis,
            long rowCount,
            long postgresRowCount) {
        double computeTimeShare() {
            return millis / (3 * postgresMillis + 2);
        }

        boolean missesRowGoal() {
            return rowCount > 10 * Math.max(1, postgresRowCount);
        }

        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%-28s %-10s %9.2f %9.2f %9d %9d %s%s",
                    name,
                    usesParameters ? "parameters" : "literals",
                    millis,
                    postgresMillis,
                    rowCount,
                    postgresRowCount,
                    computeTimeShare() > 1 ? " time" : "",
                    missesRowGoal() ? " rows" : "");
        }
    }

    private record StatementsReport(List<Result> results, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            output.printf("%-39s %9s %9s %9s %9s  %s%n", "statement", "ms", "PG ms", "rows", "PG rows", "misses");
            results.stream()
                    .sorted(Comparator.comparingDouble(Result::computeTimeShare).reversed())
                    .forEach(result -> output.println(result.formatRow()));
            output.printf(
                    "Of %d runs, %d miss the goal for time and %d that for rows.%n",
                    results.size(),
                    results.stream()
                            .filter(result -> result.computeTimeShare() > 1)
                            .count(),
                    results.stream().filter(Result::missesRowGoal).count());
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        Preconditions.checkArgument(
                shipmentCount >= MIN_SHIPMENT_COUNT && shipmentCount <= MAX_SHIPMENT_COUNT && repeatCount > 0,
                "--shipments must be between %s and %s, and --repeats must be positive",
                MIN_SHIPMENT_COUNT,
                MAX_SHIPMENT_COUNT);
        List<StatementTemplate> templates = StatementTemplate.loadTemplates().stream()
                .filter(template -> namePattern.matcher(template.name()).matches())
                .toList();
        List<Result> results = new ArrayList<>();
        List<String> violations = new ArrayList<>();
        try (StatementTimer tidemark = new StatementTimer(url.connectToDatabase(), shipmentCount, metricsUrls);
                StatementTimer postgres =
                        new StatementTimer(new Database(ClusterUrl.parse(postgresUrl)), shipmentCount, List.of())) {
            if (!skipsLoad) {
                tidemark.loadTables();
                postgres.loadTables();
            }
            for (int pass = 0; pass < warmupPassCount; pass++) {
                for (StatementTemplate template : templates) {
                    tidemark.measureLiterals(template, repeatCount);
                }
            }
            for (StatementTemplate template : templates) {
                results.add(compareRuns(
                        template,
                        false,
                        tidemark.measureLiterals(template, repeatCount),
                        postgres.measureLiterals(template, repeatCount),
                        violations));
                results.add(compareRuns(
                        template,
                        true,
                        tidemark.measureParameters(template, repeatCount),
                        postgres.measureParameters(template, repeatCount),
                        violations));
            }
        }
        return new StatementsReport(results, violations).printReport(System.out, common.json);
    }

    private static Result compareRuns(
            StatementTemplate template,
            boolean usesParameters,
            StatementTimer.Measurement actual,
            StatementTimer.Measurement expected,
            List<String> violations) {
        if (!actual.result().equals(expected.result())) {
            violations.add("%s returned %s, but PostgreSQL %s"
                    .formatted(
                            template.name(),
                            Iterables.limit(actual.result(), 3),
                            Iterables.limit(expected.result(), 3)));
        }
        return new Result(
                template.name(),
                usesParameters,
                actual.medianMillis(),
                expected.medianMillis(),
                actual.examinedRowCount(),
                expected.examinedRowCount());
    }
}
