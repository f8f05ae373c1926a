package dev.tidemark.workload.large;

import static com.google.common.base.Preconditions.checkArgument;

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

/** {@code workload run large}: times the large writes on one database. */
@Command(
        name = "large",
        sortOptions = false,
        description = "Time large writes with joins, alone and beside other writes. Replaces the tables named large_*.")
public final class RunLargeCommand implements Callable<Integer> {
    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Mixin
    LargeOptions options = new LargeOptions();

    @Option(names = "--repeats", description = "Runs of each statement (default: ${DEFAULT-VALUE}).")
    int repeatCount = 3;

    private record LargeReport(List<LargeRunner.Figure> figures, List<String> violations) implements Report {
        @Override
        public void printFigures(PrintStream output) {
            figures.forEach(figure -> output.println(figure.formatRow()));
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        options.validateRanges();
        checkArgument(repeatCount > 0, "--repeats must be positive, but is %s", repeatCount);
        LargeRunner runner = new LargeRunner(url.connectToDatabase(), options, new Violations());
        runner.loadTables();
        List<LargeRunner.Figure> figures = new ArrayList<>();
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            figures.addAll(runner.measureFigures(common.seed + 2L * repeat));
        }
        StaleCommitCheck.checkCluster(runner.database(), runner.violations());
        return new LargeReport(figures, runner.violations().getMessages()).printReport(System.out, common.json);
    }
}
