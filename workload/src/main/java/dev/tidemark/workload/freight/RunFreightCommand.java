package dev.tidemark.workload.freight;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.LoopSocket;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.fault.ZoneOutage;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.CommonOptions;
import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.UrlOption;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
        GeneratorShare share = options.getShare();
        try (RetryingClient client = database.openBulkClient();
                GeneratorGroup generators = new GeneratorGroup(database, share, options.runName);
                ClientPool pool = new ClientPool(
                        database, options.getSocketTimeout(database.getDialect()), LoopSocket.Factory.class)) {
            Dataset dataset = FreightSchema.readDataset(client);
            System.err.println("Reading the initial state and connecting");
            HoldSweep sweep = new HoldSweep(database, client, dataset, violations);
            boolean runsSweeps = !options.listSweeps().isEmpty() && share.isFirst();
            if (runsSweeps) {
                sweep.prepareHolds();
            }
            FreightState state = FreightState.readInitialState(client, dataset, share, violations);
            FreightSessions sessions = new FreightSessions(pool, state, options);
            List<RetryingClient> holdWriters = pool.openClients(runsSweeps ? options.getHoldWriterCount() : 0, false);
            List<FreightReport.SweepResult> sweeps = new ArrayList<>();
            SplittableRandom seeds = new SplittableRandom(common.seed + ((long) share.index() << Integer.SIZE));
            Map<String, Map<String, LatencySummary>> steps = new LoadSteps(generators, sessions, violations)
                    .runSteps(options.listSteps(), Duration.ofSeconds(options.stepSeconds), seeds);
            generators.exchangeValues("start", true, Boolean.class);
            OpenLoop load = new OpenLoop(recorder, violations);
            long unsentCount = 0;
            CpuUsage cpuUsage;
            try (ExecutorService announcer = Executors.newSingleThreadExecutor();
                    ProgressReporter progress = new ProgressReporter(
                            recorder, database.getCounters(), violations, options.latencyCsvFile)) {
                progress.startReporting();
                if (share.isFirst()) {
                    recorder.setPhaseListener(phase -> announcer.execute(() -> announcePhase(generators, phase)));
                }
                try {
                    sessions.startSessions(load, LoadLevel.FULL, seeds);
                    cpuUsage = recorder.runSteadyPhase(
                            Duration.ofSeconds(options.warmupSeconds),
                            Duration.ofSeconds(options.durationSeconds),
                            action);
                    if (options.burstRate > 0) {
                        unsentCount += runBurst(sessions, seeds);
                    }
                    for (SweepKind kind : runsSweeps ? options.listSweeps() : List.<SweepKind>of()) {
                        sweeps.add(sweep.runSweep(kind, holdWriters, options, recorder, seeds));
                    }
                    if (!share.isFirst()) {
                        followSweeps(generators);
                    }
                } finally {
                    recorder.startPhase(Phase.DRAIN, System.nanoTime());
                    unsentCount += load.stopSessions();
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
                    cpuUsage,
                    violations.getCounts(),
                    violations.getMessages());
            return own.createReport(
                    generators.exchangeValues("result", own, GeneratorResult.class),
                    recorder,
                    steps,
                    database.getDialect(),
                    dataset,
                    options.getSessionCount());
        }
    }

    /** The phase includes the time that the burst's backlog takes. Returns the number of its batches that were not sent. */
    private long runBurst(FreightSessions sessions, SplittableRandom seeds) throws SQLException {
        OpenLoop burst = new OpenLoop(recorder, violations);
        recorder.startPhase(Phase.BURST, System.nanoTime());
        sessions.startBurst(burst, seeds);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(options.burstSeconds));
        return burst.stopSessions();
    }

    private void announcePhase(GeneratorGroup generators, Phase phase) {
        try {
            generators.announcePhase(phase);
        } catch (SQLException e) {
            violations.report("unexpected_error", "announcing %s: %s", phase, ErrorClass.describeError(e));
        }
    }

    /** Every generator times its own steady phase and burst. */
    private void followSweeps(GeneratorGroup generators) throws SQLException {
        generators.followPhases(phase -> {
            if (phase != Phase.STEADY && phase != Phase.BURST) {
                recorder.startPhase(phase, System.nanoTime());
            }
        });
    }
}
