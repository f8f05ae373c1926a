package dev.tidemark.workload.dispatch;

import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.Report;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.TimingOptions;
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

/** {@code workload run dispatch}: measures the shapes on one database. */
@Command(
        name = "dispatch",
        sortOptions = false,
        description = "Run guarded corrections and view reads. Replaces the tables named dispatch_*.")
public final class RunDispatchCommand implements Callable<Integer> {
    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Mixin
    TimingOptions timing = new TimingOptions();

    @Mixin
    DispatchOptions options = new DispatchOptions();

    @Option(
            names = "--sessions",
            split = ",",
            paramLabel = "COUNT",
            description = "Session counts to run with (default: ${DEFAULT-VALUE}).")
    List<Integer> sessionCounts = List.of(64, 512);

    private record DispatchReport(List<DispatchRunner.Result> results, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            results.forEach(result -> output.println(result.formatRow()));
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        options.validateRanges();
        timing.validateRanges(sessionCounts);
        DispatchRunner runner = new DispatchRunner(url.connectToDatabase(), options, timing, new Violations());
        runner.loadTables();
        List<DispatchRunner.Result> results = new ArrayList<>();
        for (DispatchOptions.Mix mix : options.listMixes()) {
            for (int sessionCount : sessionCounts) {
                results.add(runner.runMix(mix, sessionCount, common.seed + results.size()));
            }
        }
        runner.checkTables();
        StaleCommitCheck.checkCluster(runner.database(), runner.violations());
        return new DispatchReport(results, runner.violations().getMessages()).printReport(System.out, common.json);
    }
}
