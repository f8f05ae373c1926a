package dev.tidemark.workload.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.ClusterUrl;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.cluster.ClusterOptions;
import dev.tidemark.workload.fault.FaultKind;
import dev.tidemark.workload.fault.FaultResult;
import dev.tidemark.workload.fault.FaultRunner;
import dev.tidemark.workload.fault.FaultyCluster;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.TaskGroup;
import dev.tidemark.workload.load.UrlOption;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload run history}: records a random concurrent history, optionally under faults, and checks it. */
@Command(
        name = "history",
        sortOptions = false,
        description =
                "Send random concurrent statements and compare every answer with a serial replay on SQLite. With --url, replaces the tables named history_*. With --data-dir, starts a temporary cluster and injects faults.")
public final class RunHistoryCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SECONDS = 5;
    private static final int MIN_RETENTION_SECONDS = 20;
    private static final int LONG_FAULT_RETENTION_SECONDS = 40;

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Option(
            names = "--faults",
            paramLabel = "KINDS",
            description =
                    "With --data-dir: all (default), none, or a comma-separated list of kill, pause, restart, kill_minority, kill_all, absent_replica, empty_disk, old_disk, corrupt_disk, partition, one_way_partition, partial_partition, slow_disk, slow_node, failed_disk, failed_write, full_disk, full_cluster, clock_jump, membership, overlap, placement_overlap, long_pause, long_partition, long_log_outage, long_worker_outage, with --zones kill_zone, long_zone_outage, and with --next-launcher rolling_upgrade.")
    @Nullable
    String faultNames;

    @Option(
            names = "--retention",
            paramLabel = "SECONDS",
            description =
                    "With --data-dir: the retention of outcomes and of history, which the long_* faults outlast (default: 40 with those, else the server's).")
    @Nullable
    Integer retentionSeconds;

    @Option(
            names = "--without",
            paramLabel = "FEATURE",
            split = ",",
            description =
                    "Parts of the load to leave out: ${COMPLETION-CANDIDATES}. With --url, FLUSH and OTHER_USER are left out, because they cannot authenticate.")
    Set<Feature> omittedFeatures = EnumSet.noneOf(Feature.class);

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Length of the run (default: ${DEFAULT-VALUE}).")
    int durationSeconds = 60;

    @Option(
            names = "--starvation-timeout",
            paramLabel = "SECONDS",
            description =
                    "How long an operation may time out or be refused while others commit (default: ${DEFAULT-VALUE}).")
    int starvationTimeoutSeconds = 45;

    @Option(names = "--sessions", description = "Concurrent sessions (default: ${DEFAULT-VALUE}).")
    int sessionCount = 32;

    @Option(names = "--rate", description = "Maximum operations per second (default: ${DEFAULT-VALUE}).")
    double ratePerSecond = 2000;

    @Option(
            names = "--replicas",
            description = "Replicas per partition whose final state is compared (default: ${DEFAULT-VALUE}).")
    int replicaCount = 3;

    @Option(
            names = "--history-file",
            paramLabel = "FILE",
            description = "Also write each transaction and its response as a JSON line.")
    @Nullable
    Path historyFile;

    /** An existing cluster or a temporary one. */
    static final class Target {
        @ArgGroup(exclusive = false)
        @Nullable
        UrlOption url;

        @ArgGroup(exclusive = false)
        @Nullable
        ClusterOptions cluster;
    }

    @Override
    public Integer call() throws SQLException, IOException {
        checkArgument(
                durationSeconds > 0
                        && sessionCount > 0
                        && ratePerSecond > 0
                        && replicaCount > 0
                        && starvationTimeoutSeconds > 0,
                "--duration, --sessions, --rate, --replicas and --starvation-timeout must be positive");
        checkArgument(
                retentionSeconds == null || retentionSeconds >= MIN_RETENTION_SECONDS,
                "--retention must be at least %s, but is %s",
                MIN_RETENTION_SECONDS,
                retentionSeconds);
        Set<Feature> features = Sets.complementOf(omittedFeatures, Feature.class);
        if (target.url != null) {
            checkArgument(
                    faultNames == null && retentionSeconds == null,
                    "--faults and --retention need --data-dir: they apply only to a temporary cluster");
            features.removeAll(Set.of(Feature.FLUSH, Feature.OTHER_USER));
            return checkHistory(target.url.connectToDatabase(), HistoryOptions.ofDefaultRetentions(features), null)
                    .printReport(System.out, common.json);
        }
        ClusterOptions clusterOptions = requireNonNull(target.cluster);
        String names = Objects.requireNonNullElse(faultNames, "all");
        Set<FaultKind> kinds = FaultKind.parseKinds(names);
        if (names.equals("all") && clusterOptions.zoneCount < FaultKind.MIN_ZONE_COUNT) {
            kinds.removeAll(FaultKind.ZONE_KINDS);
        }
        if (clusterOptions.nextLauncher != null) {
            features.removeAll(Set.of(Feature.REPEATED_QUERY, Feature.ERROR_CAUSE));
        } else if (names.equals("all")) {
            kinds.remove(FaultKind.ROLLING_UPGRADE);
        }
        HistoryOptions options = HistoryOptions.ofDefaultRetentions(features);
        boolean hasLongFaults = !Collections.disjoint(kinds, FaultKind.LONG_KINDS);
        if (hasLongFaults || retentionSeconds != null) {
            int seconds = Objects.requireNonNullElse(retentionSeconds, LONG_FAULT_RETENTION_SECONDS);
            options = new HistoryOptions(
                    features, Duration.ofSeconds(seconds), Duration.ofSeconds(seconds), hasLongFaults);
            clusterOptions.startArguments.add("--set=outcome-retention-seconds=" + seconds);
            clusterOptions.startArguments.add("--set=history-retention-seconds=" + seconds);
        }
        try (FaultyCluster cluster = new FaultyCluster(clusterOptions, kinds)) {
            return checkHistory(new Database(ClusterUrl.parse(cluster.startCluster())), options, cluster)
                    .printReport(System.out, common.json);
        }
    }

    private HistoryReport checkHistory(Database database, HistoryOptions options, @Nullable FaultyCluster cluster)
            throws SQLException, IOException {
        checkArgument(
                database.getDialect() == Dialect.TIDEMARK,
                "history needs commit timestamps, which only Tidemark reports");
        HistoryRun run = HistoryRun.createRun(database, options, Duration.ofSeconds(starvationTimeoutSeconds));
        try (HistoryChecker checker = new HistoryChecker(run.violations());
                Writer output = historyFile == null ? null : Files.newBufferedWriter(historyFile);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            timer.scheduleAtFixedRate(
                    () -> System.err.printf(
                            Locale.ROOT,
                            "%,d statements checked, %d violations%n",
                            checker.getCheckedStatementCount(),
                            run.violations().getTotalCount()),
                    PROGRESS_INTERVAL_SECONDS,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            TaskGroup replay = new TaskGroup();
            replay.startTask(() -> run.recorder().runReplay(checker, output));
            List<FaultResult> faults;
            try {
                faults = generateHistory(run, cluster);
            } finally {
                run.recorder().closeHistory();
                replay.awaitTasks();
            }
            return new HistoryReport(
                    common.seed,
                    checker.getCheckedStatementCount(),
                    new TreeMap<>(run.counts()),
                    run.summarizeLatencies(durationSeconds),
                    faults,
                    run.stalls().getLongestStallMillis(),
                    run.violations().getCounts(),
                    run.violations().getMessages());
        }
    }

    /** Stops at the first violation, after which the reference state can differ from the server's. */
    private List<FaultResult> generateHistory(HistoryRun run, @Nullable FaultyCluster cluster)
            throws SQLException, IOException {
        HistoryLoad load = new HistoryLoad(run, common.seed);
        load.createSchema();
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
        BooleanSupplier running = () -> System.nanoTime() < endNanos
                && !load.hasFailed()
                && run.violations().getTotalCount() == 0;
        List<FaultResult> faults = List.of();
        load.startSessions(sessionCount, ratePerSecond);
        try {
            if (cluster != null) {
                faults = new FaultRunner(
                                cluster,
                                common.seed,
                                run.options().getLongFaultDuration(),
                                run.stalls(),
                                run.fullDisks(),
                                run.violations())
                        .injectFaultsWhile(running);
            }
            while (running.getAsBoolean()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
        } finally {
            load.stopSessions();
        }
        if (run.violations().getTotalCount() == 0) {
            load.readFinalState(replicaCount);
        }
        StaleCommitCheck.checkCluster(run.database(), run.violations());
        if (cluster != null) {
            cluster.readDamageReports().forEach(line -> run.violations().report("stale_commit", "%s", line));
        }
        return faults;
    }
}
