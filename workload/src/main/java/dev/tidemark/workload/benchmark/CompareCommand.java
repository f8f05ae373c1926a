package dev.tidemark.workload.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import dev.tidemark.workload.benchmark.ComparisonReport.Row;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.cluster.ClusterOptions;
import dev.tidemark.workload.cluster.PostgresCluster;
import dev.tidemark.workload.cluster.TidemarkCluster;
import dev.tidemark.workload.dispatch.DispatchOptions;
import dev.tidemark.workload.dispatch.DispatchRunner;
import dev.tidemark.workload.freight.FreightReport;
import dev.tidemark.workload.large.LargeOptions;
import dev.tidemark.workload.large.LargeRunner;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload compare}: starts both databases, measures them alternately, and prints a table. */
@Command(
        name = "compare",
        sortOptions = false,
        description = "Start Tidemark and a PostgreSQL primary with two quorum standbys, and measure them alternately.")
public final class CompareCommand implements Callable<Integer> {
    private static final int POSTGRES_PORT_OFFSET = 495;
    private static final int STANDBY_COUNT = 2;

    /** Unreported sweeps on each server, after which the JVMs have compiled the code of a sweep. */
    private static final int WARM_UP_SWEEP_COUNT = 2;

    private static final List<Integer> TPCB_SCALES = List.of(1, 10);

    @Mixin
    ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Mixin
    MicroOptions options = new MicroOptions();

    @Mixin
    DispatchOptions dispatchOptions = new DispatchOptions();

    @Mixin
    LargeOptions largeOptions = new LargeOptions();

    @Option(
            names = "--parts",
            split = ",",
            paramLabel = "NAME",
            description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
    List<Part> parts = List.of(Part.values());

    @Option(names = "--scale", description = "Size of the freight tables (default: ${DEFAULT-VALUE}).")
    double scale = 0.33;

    @Option(names = "--repeats", description = "Runs of each measure on each server (default: ${DEFAULT-VALUE}).")
    int repeatCount = 3;

    @Option(
            names = "--jit-warmup",
            paramLabel = "SECONDS",
            description =
                    "Tidemark first repeats each microbenchmark, shape and scale of tpcb for this long, unreported (default: ${DEFAULT-VALUE}).")
    int jitWarmupSeconds = 20;

    @Option(
            names = "--sessions",
            split = ",",
            paramLabel = "COUNT",
            description =
                    "Session counts to try; each server repeats a microbenchmark with its best, and dispatch and tpcb with each (default: ${DEFAULT-VALUE}).")
    List<Integer> sessionCounts = List.of(32, 256, 1024);

    @Option(names = "--tidemark-sessions", description = "Sessions of freight on Tidemark (default: ${DEFAULT-VALUE}).")
    int tidemarkSessionCount = 2500;

    @Option(
            names = "--postgres-sessions",
            description = "Sessions of freight on PostgreSQL (default: ${DEFAULT-VALUE}).")
    int postgresSessionCount = 128;

    private final Violations violations = new Violations();
    private final List<Row> rows = new ArrayList<>();

    /** The groups of rows in the table. */
    enum Part {
        MICRO,
        SWEEP,
        RATE,
        DISPATCH,
        LARGE,
        TPCB
    }

    private interface UnreportedRun {
        void run() throws SQLException, IOException;
    }

    private record Server(
            Dialect dialect,
            MicroRunner micro,
            FreightRunner freight,
            DispatchRunner dispatch,
            LargeRunner large,
            TpcbRunner tpcb) {}

    @Override
    public Integer call() throws SQLException, IOException {
        options.validateRanges(sessionCounts);
        dispatchOptions.validateRanges();
        largeOptions.validateRanges();
        checkArgument(repeatCount > 0, "--repeats must be positive, but is %s", repeatCount);
        checkArgument(jitWarmupSeconds >= 0, "--jit-warmup must not be negative, but is %s", jitWarmupSeconds);
        Path postgresDirectory = options.findPostgresDirectory();
        clusterOptions.createDataDirectory();
        try (TidemarkCluster tidemark = new TidemarkCluster(clusterOptions, Map.of());
                PostgresCluster postgres = new PostgresCluster(
                        postgresDirectory,
                        clusterOptions.dataDirectory.resolve("postgres"),
                        clusterOptions.basePort + POSTGRES_PORT_OFFSET)) {
            tidemark.createCluster(List.of());
            List<Server> servers = List.of(
                    connectToServer(tidemark.readUrl(), tidemarkSessionCount),
                    connectToServer(postgres.createCluster(STANDBY_COUNT), postgresSessionCount));
            for (Part part : parts) {
                switch (part) {
                    case MICRO -> compareMicrobenchmarks(servers);
                    case SWEEP -> compareSweeps(servers);
                    case RATE -> compareRates(servers);
                    case DISPATCH -> compareDispatch(servers);
                    case LARGE -> compareLargeWrites(servers);
                    case TPCB -> compareTpcb(servers);
                }
            }
            StaleCommitCheck.checkCluster(servers.getFirst().micro.database(), violations);
        }
        return new ComparisonReport(rows, violations.getMessages()).printReport(System.out, common.json);
    }

    private Server connectToServer(String url, int freightSessionCount) throws SQLException {
        Database database = new Database(ClusterUrl.parse(url));
        return new Server(
                database.getDialect(),
                new MicroRunner(database, options, violations),
                new FreightRunner(url, scale, freightSessionCount, options, violations),
                new DispatchRunner(database, dispatchOptions, options.timing, violations),
                new LargeRunner(database, largeOptions, violations),
                new TpcbRunner(database, options, violations));
    }

    private void compareMicrobenchmarks(List<Server> servers) throws SQLException, IOException {
        for (Server server : servers) {
            server.micro.loadCounters();
        }
        for (Microbenchmark benchmark : options.benchmarks) {
            for (ClientKind client : Iterables.filter(options.clients, kind -> kind.supportsBenchmark(benchmark))) {
                Trial warmupTrial =
                        options.createTrial(benchmark, client, Collections.max(sessionCounts), common.seed - 1);
                warmUpJit(() -> servers.getFirst().micro.runTrial(warmupTrial));
                List<Integer> bestCounts = new ArrayList<>();
                for (Server server : servers) {
                    bestCounts.add(findBestSessionCount(server, benchmark, client));
                }
                Row row = addRow(
                        "%s (%s; %d and %d sessions)"
                                .formatted(
                                        benchmark.title,
                                        client.name().toLowerCase(Locale.ROOT),
                                        bestCounts.getFirst(),
                                        bestCounts.getLast()),
                        benchmark.getUnit());
                for (int run = 0; run < repeatCount * servers.size(); run++) {
                    int index = run % servers.size();
                    Trial trial = options.createTrial(
                            benchmark, client, bestCounts.get(index), common.seed + 1 + run / servers.size());
                    row.addValue(
                            servers.get(index).dialect,
                            servers.get(index).micro.runTrial(trial).throughput());
                }
            }
        }
    }

    private int findBestSessionCount(Server server, Microbenchmark benchmark, ClientKind client)
            throws SQLException, IOException {
        if (sessionCounts.size() == 1) {
            return sessionCounts.getFirst();
        }
        List<MicroRunner.TrialResult> results = new ArrayList<>();
        for (int sessionCount : sessionCounts) {
            results.add(server.micro.runTrial(options.createTrial(benchmark, client, sessionCount, common.seed)));
        }
        return Collections.max(results, Comparator.comparingDouble(MicroRunner.TrialResult::throughput))
                .sessions();
    }

    private void compareSweeps(List<Server> servers) throws SQLException, IOException {
        Row latency = addRow("Hold writers' p99 during a sweep", "ms");
        Row duration = addRow("Sweep duration, with the same indexes and no views", "s");
        for (Server server : servers) {
            server.freight.loadDataset(false);
            for (int index = 0; index < WARM_UP_SWEEP_COUNT; index++) {
                server.freight.runSweep(common.seed);
            }
        }
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (Server server : servers) {
                FreightReport report = server.freight.runSweep(common.seed + repeat);
                latency.addValue(
                        server.dialect,
                        report.getLatency("sweep", "hold_update").p99Millis());
                duration.addValue(server.dialect, report.sweeps().getFirst().seconds());
            }
        }
    }

    private void compareRates(List<Server> servers) throws SQLException, IOException {
        Row row = addRow("Highest freight rate with a correction p99 of 20 ms", "corrections/s");
        for (Server server : servers) {
            server.freight.loadDataset(true);
            server.freight.warmUp(common.seed);
        }
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (Server server : servers) {
                row.addValue(server.dialect, server.freight.findHighestRate(common.seed + repeat));
            }
        }
    }

    private void compareDispatch(List<Server> servers) throws SQLException, IOException {
        for (Server server : servers) {
            server.dispatch.loadTables();
        }
        for (DispatchOptions.Mix mix : dispatchOptions.listMixes()) {
            warmUpJit(() -> servers.getFirst().dispatch.runMix(mix, Collections.max(sessionCounts), common.seed - 1));
            for (int sessionCount : sessionCounts) {
                Row row = addRow("%s (%d sessions)".formatted(mix.name(), sessionCount), "per s");
                for (int repeat = 0; repeat < repeatCount; repeat++) {
                    for (Server server : servers) {
                        DispatchRunner.Result result = server.dispatch.runMix(mix, sessionCount, common.seed + repeat);
                        row.addValue(server.dialect, result.latency().ratePerSecond());
                    }
                }
            }
        }
        for (Server server : servers) {
            server.dispatch.checkTables();
        }
    }

    private void compareLargeWrites(List<Server> servers) throws SQLException {
        for (Server server : servers) {
            server.large.loadTables();
        }
        Map<String, Row> rowsByName = new HashMap<>();
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (Server server : servers) {
                for (LargeRunner.Figure figure : server.large.measureFigures(common.seed + 2L * repeat)) {
                    rowsByName
                            .computeIfAbsent(figure.name(), name -> addRow(name, figure.unit()))
                            .addValue(server.dialect, figure.value());
                }
            }
        }
    }

    private void compareTpcb(List<Server> servers) throws SQLException, IOException {
        for (int branchCount : TPCB_SCALES) {
            for (Server server : servers) {
                server.tpcb.loadTables(branchCount);
            }
            warmUpJit(() -> servers.getFirst().tpcb.runTrial(Collections.max(sessionCounts), common.seed - 1));
            for (int sessionCount : sessionCounts) {
                String work = "TPC-B at scale %d (%d sessions)".formatted(branchCount, sessionCount);
                Row rate = addRow(work, "per s");
                Row retried = addRow(work + ", retried", "%");
                Row failed = addRow(work + ", failed", "transactions");
                for (int repeat = 0; repeat < repeatCount; repeat++) {
                    for (Server server : servers) {
                        TpcbRunner.Result result = server.tpcb.runTrial(sessionCount, common.seed + 2L * repeat);
                        rate.addValue(server.dialect, result.ratePerSecond());
                        retried.addValue(server.dialect, result.getRetriedPercent());
                        failed.addValue(server.dialect, result.failedCount());
                    }
                }
            }
        }
    }

    private void warmUpJit(UnreportedRun warmup) throws SQLException, IOException {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(jitWarmupSeconds);
        while (System.nanoTime() - endNanos < 0) {
            warmup.run();
        }
    }

    private Row addRow(String work, String unit) {
        rows.add(new Row(work, unit));
        return rows.getLast();
    }
}
