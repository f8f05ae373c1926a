package dev.tidemark.workload.freight;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.Dialect;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.CarrierLimit;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.CommonOptions;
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
import java.util.function.Function;
import java.util.random.RandomGenerator;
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
        options.validateRanges();
        Database database = url.connectToDatabase();
        Duration socketTimeout = database.getDialect() == Dialect.TIDEMARK
                ? Duration.ofSeconds(options.socketTimeoutSeconds)
                : Database.BULK_TIMEOUT;
        try (RetryingClient client = database.openBulkClient();
                ClientPool pool = new ClientPool(database, socketTimeout)) {
            Dataset dataset = FreightSchema.readDataset(client);
            System.err.println("Reading the initial state and connecting");
            HoldSweep sweep = new HoldSweep(database, client, dataset, violations);
            if (options.sweepCount > 0) {
                sweep.prepareHolds();
            }
            FreightState state = FreightState.readInitialState(client, dataset, violations);
            List<SessionGroup> groups = openSessionGroups(pool, state);
            RetryingClient expiryClient = pool.openClients(1, false).getFirst();
            List<RetryingClient> holdWriters =
                    pool.openClients(options.sweepCount > 0 ? options.getHoldWriterCount() : 0, false);
            List<FreightReport.SweepResult> sweeps = new ArrayList<>();
            SplittableRandom seeds = new SplittableRandom(common.seed);
            OpenLoop load = new OpenLoop(recorder, violations);
            long unsentCount;
            double generatorCores;
            try (CarrierLimit _ =
                            CarrierLimit.ofRequestRate(options.getCorrectionRate() * (1 + options.readsPerCorrection)
                                    + options.getIngestRate() / 10);
                    ProgressReporter progress = new ProgressReporter(
                            recorder, database.getCounters(), violations, options.latencyCsvFile)) {
                progress.startReporting();
                try {
                    groups.forEach(group -> startSessions(load, group, seeds));
                    if (options.getIngestRate() > 0) {
                        load.startSession(
                                expiryClient,
                                ArrivalSchedule.createPeriodic(System.nanoTime(), EXPIRIES_PER_SECOND),
                                () -> Ingest.createExpiry(state),
                                seeds.split());
                    }
                    generatorCores = runSteadyPhase();
                    for (int index = 0; index < options.sweepCount; index++) {
                        sweeps.add(sweep.runSweep(holdWriters, options, recorder, seeds));
                    }
                } finally {
                    recorder.startPhase(Phase.DRAIN, System.nanoTime());
                    unsentCount = load.stopSessions();
                }
            }
            System.err.println("Verifying the final state");
            state.checkFinalState(client);
            return new FreightReport(
                    database.getDialect(),
                    dataset,
                    options.getSessionCount(),
                    recorder.summarizePhases(),
                    sweeps,
                    database.getCounters().takeSnapshot(),
                    unsentCount,
                    recorder.getWakeUpDelayP99Millis(),
                    generatorCores,
                    violations.getCounts(),
                    violations.getMessages());
        }
    }

    private List<SessionGroup> openSessionGroups(ClientPool pool, FreightState state) throws SQLException {
        List<SessionGroup> groups = new ArrayList<>();
        int pipelineSessionCount = options.getSessionCountPerPipelineKind();
        groups.add(new SessionGroup(
                pool.openClients(options.getSessionCount() - 3 * pipelineSessionCount, false),
                options.getCorrectionRate(),
                random -> new Corrections(state, random)));
        for (RequestKind kind : EnumSet.range(RequestKind.PIPELINE_BLIND, RequestKind.PIPELINE_ATOMIC)) {
            groups.add(new SessionGroup(
                    pool.openClients(pipelineSessionCount, kind == RequestKind.PIPELINE_ATOMIC),
                    options.getPipelineRate() / 3,
                    random -> new Pipelines(state, random, kind)));
        }
        groups.add(new SessionGroup(
                pool.openClients(options.getReadSessionCount(), false),
                options.getCorrectionRate() * options.readsPerCorrection,
                random -> new Reads(state, random)));
        groups.add(new SessionGroup(
                pool.openClients(options.getIngestSessionCount(), false),
                options.getIngestRate() / options.ingestBatchSize,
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
    private double runSteadyPhase() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(options.warmupSeconds));
        recorder.startPhase(Phase.STEADY, System.nanoTime());
        Duration cpuTimeBefore = getProcessCpuTime();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(options.durationSeconds));
        return getProcessCpuTime().minus(cpuTimeBefore).toMillis() / 1e3 / options.durationSeconds;
    }

    private static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
