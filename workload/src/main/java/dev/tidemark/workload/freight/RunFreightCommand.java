package dev.tidemark.workload.freight;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.fault.ZoneOutage;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code workload run freight}: generates the load, runs the sweeps, and verifies the final state. */
@Command(
        name = "freight",
        description = "Correct shipments under live ingest, sweep the holds, and verify the results.",
        sortOptions = false)
public final class RunFreightCommand implements Callable<Integer> {
    private static final double EXPIRIES_PER_SECOND = 4;

    @Mixin
    UrlOption url = new UrlOption();

    @Mixin
    CommonOptions common = new CommonOptions();

    @Mixin
    RunOptions options = new RunOptions();

    @ArgGroup(exclusive = false)
    @Nullable
    ZoneOutage zoneOutage;

    private final Violations violations = new Violations();
    private final LatencyRecorder recorder = new LatencyRecorder();

    /** Sessions that share a Poisson schedule; {@code sources} creates the request source of each. */
    private record SessionGroup(
            List<RetryingClient> clients, double ratePerSecond, Function<RandomGenerator, RequestSource> sources) {}

    @Override
    public Integer call() throws SQLException, IOException {
        return runWorkload().printReport(System.out, common.json);
    }

    /** Runs the workload once. */
    public FreightReport runWorkload() throws SQLException, IOException {
        return runWorkload(
                zoneOutage == null
                        ? () -> {}
                        : zoneOutage.prepareOutage(
                                Duration.ofSeconds(options.durationSeconds).dividedBy(4)));
    }

    /** Runs the workload once, and {@code action} in its steady phase, which lasts at least until that returns. */
    public FreightReport runWorkload(Runnable action) throws SQLException, IOException {
        options.validateRanges();
        Database database = url.connectToDatabase();
        Duration socketTimeout = database.getDialect() == Dialect.TIDEMARK
                ? Duration.ofSeconds(options.socketTimeoutSeconds)
                : Database.BULK_TIMEOUT;
        GeneratorShare share = options.getShare();
        try (RetryingClient client = database.openBulkClient();
                GeneratorGroup generators = new GeneratorGroup(database, share, options.runName);
                ClientPool pool = new ClientPool(database, socketTimeout)) {
            Dataset dataset = FreightSchema.readDataset(client);
            System.err.println("Reading the initial state and connecting");
            HoldSweep sweep = new HoldSweep(database, client, dataset, violations);
            boolean runsSweeps = options.sweepCount > 0 && share.isFirst();
            if (runsSweeps) {
                sweep.prepareHolds();
            }
            FreightState state = FreightState.readInitialState(client, dataset, share, violations);
            List<SessionGroup> groups = openSessionGroups(pool, state);
            RetryingClient expiryClient = pool.openClients(1, false).getFirst();
            List<RetryingClient> holdWriters = pool.openClients(runsSweeps ? options.getHoldWriterCount() : 0, false);
            generators.exchangeValues("start", true, Boolean.class);
            List<FreightReport.SweepResult> sweeps = new ArrayList<>();
            SplittableRandom seeds = new SplittableRandom(common.seed + ((long) share.index() << Integer.SIZE));
            OpenLoop load = new OpenLoop(recorder, violations);
            long unsentCount;
            double generatorCores;
            try (ExecutorService announcer = Executors.newSingleThreadExecutor();
                    ProgressReporter progress = new ProgressReporter(
                            recorder, database.getCounters(), violations, options.latencyCsvFile)) {
                progress.startReporting();
                if (share.isFirst()) {
                    recorder.setPhaseListener(phase -> announcer.execute(() -> announcePhase(generators, phase)));
                }
                try {
                    groups.forEach(group -> startSessions(load, group, seeds));
                    if (options.getIngestRate() > 0 && share.isFirst()) {
                        load.startSession(
                                expiryClient,
                                ArrivalSchedule.createPeriodic(System.nanoTime(), EXPIRIES_PER_SECOND),
                                () -> Ingest.createExpiry(state),
                                seeds.split());
                    }
                    generatorCores = runSteadyPhase(action);
                    for (int index = 0; runsSweeps && index < options.sweepCount; index++) {
                        sweeps.add(sweep.runSweep(holdWriters, options, recorder, seeds));
                    }
                    if (!share.isFirst()) {
                        followSweeps(generators);
                    }
                } finally {
                    recorder.startPhase(Phase.DRAIN, System.nanoTime());
                    unsentCount = load.stopSessions();
                }
            }
            System.err.println("Verifying the final state");
            state.checkFinalState(
                    client, generators.exchangeValues("end", state.tables().getChanges(), TableTracker.Changes.class));
            StaleCommitCheck.checkCluster(database, violations);
            GeneratorResult own = new GeneratorResult(
                    share.index(),
                    recorder.encodeTotals(),
                    sweeps,
                    database.getCounters().takeSnapshot(),
                    unsentCount,
                    recorder.getWakeUpDelayP99Millis(),
                    generatorCores,
                    violations.getCounts(),
                    violations.getMessages());
            return own.createReport(
                    generators.exchangeValues("result", own, GeneratorResult.class),
                    recorder,
                    database.getDialect(),
                    dataset,
                    options.getSessionCount());
        }
    }

    private void announcePhase(GeneratorGroup generators, Phase phase) {
        try {
            generators.announcePhase(phase);
        } catch (SQLException e) {
            violations.report("unexpected_error", "announcing %s: %s", phase, ErrorClass.describeError(e));
        }
    }

    /** Every generator times its own steady phase. */
    private void followSweeps(GeneratorGroup generators) throws SQLException {
        generators.followPhases(phase -> {
            if (phase != Phase.STEADY) {
                recorder.startPhase(phase, System.nanoTime());
            }
        });
    }

    private List<SessionGroup> openSessionGroups(ClientPool pool, FreightState state) throws SQLException {
        GeneratorShare share = state.share();
        double fraction = share.estimateZipfFraction(state.dataset());
        List<SessionGroup> groups = new ArrayList<>();
        int pipelineSessionCount = options.getSessionCountPerPipelineKind();
        groups.add(new SessionGroup(
                pool.openClients(share.divideSessions(options.getSessionCount() - 3 * pipelineSessionCount), false),
                fraction * options.getCorrectionRate(),
                random -> new Corrections(state, random)));
        for (RequestKind kind : EnumSet.range(RequestKind.PIPELINE_BLIND, RequestKind.PIPELINE_ATOMIC)) {
            groups.add(new SessionGroup(
                    pool.openClients(share.divideSessions(pipelineSessionCount), kind == RequestKind.PIPELINE_ATOMIC),
                    fraction * options.getPipelineRate() / 3,
                    random -> new Pipelines(state, random, kind)));
        }
        groups.add(new SessionGroup(
                pool.openClients(share.divideSessions(options.getReadSessionCount()), false),
                fraction * options.getCorrectionRate() * options.readsPerCorrection,
                random -> new Reads(state, random)));
        groups.add(new SessionGroup(
                pool.openClients(share.divideSessions(options.getIngestSessionCount()), false),
                options.getIngestRate() / options.ingestBatchSize / share.count(),
                random -> new Ingest(state, random, options.ingestBatchSize)));
        return groups;
    }

    private static void startSessions(OpenLoop load, SessionGroup group, SplittableRandom seeds) {
        if (group.ratePerSecond > 0) {
            ArrivalSchedule schedule = ArrivalSchedule.createPoisson(System.nanoTime(), group.ratePerSecond);
            for (RetryingClient client : group.clients) {
                RandomGenerator random = seeds.split();
                load.startSession(client, schedule, group.sources.apply(random), random);
            }
        }
    }

    /** Waits through the warm-up and the steady phase, and returns the cores that this process used in the latter. */
    private double runSteadyPhase(Runnable action) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(options.warmupSeconds));
        recorder.startPhase(Phase.STEADY, System.nanoTime());
        Duration cpuTimeBefore = getProcessCpuTime();
        Stopwatch stopwatch = Stopwatch.createStarted();
        action.run();
        Uninterruptibles.sleepUninterruptibly(
                Duration.ofSeconds(options.durationSeconds).minus(stopwatch.elapsed()));
        return (double) getProcessCpuTime().minus(cpuTimeBefore).toNanos()
                / stopwatch.elapsed().toNanos();
    }

    private static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
