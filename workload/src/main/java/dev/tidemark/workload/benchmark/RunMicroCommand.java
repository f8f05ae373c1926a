package dev.tidemark.workload.benchmark;

import com.google.common.collect.Iterables;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload run micro}: runs microbenchmarks against one database. */
@Command(
        name = "micro",
        sortOptions = false,
        description = "Run closed-loop microbenchmarks. Replaces the tables named micro_*.")
public final class RunMicroCommand implements Callable<Integer> {
    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Mixin
    MicroOptions options = new MicroOptions();

    @Option(
            names = "--sessions",
            split = ",",
            paramLabel = "COUNT",
            description = "Session counts to run with (default: ${DEFAULT-VALUE}).")
    List<Integer> sessionCounts = List.of(256);

    private record MicroReport(List<MicroRunner.TrialResult> results, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            results.forEach(result -> output.println(result.formatRow()));
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        options.validateRanges(sessionCounts);
        MicroRunner runner = new MicroRunner(url.connectToDatabase(), options, new Violations());
        runner.loadCounters();
        List<MicroRunner.TrialResult> results = new ArrayList<>();
        for (Microbenchmark benchmark : options.benchmarks) {
            for (ClientKind client : Iterables.filter(options.clients, kind -> kind.supportsBenchmark(benchmark))) {
                for (int sessionCount : sessionCounts) {
                    results.add(runner.runTrial(options.createTrial(benchmark, client, sessionCount, common.seed)));
                }
            }
        }
        StaleCommitCheck.checkCluster(runner.database(), runner.violations());
        return new MicroReport(results, runner.violations().getMessages()).printReport(System.out, common.json);
    }
}
