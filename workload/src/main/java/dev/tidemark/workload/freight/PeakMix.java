package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ClientCounters;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.LoopSocket;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.StaleCommitCheck;
import dev.tidemark.workload.load.Violations;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The {@code freight} load with six reads per correction and no sweep, at one correction rate after another on the same connections. */
public final class PeakMix implements AutoCloseable {
    private static final int READS_PER_CORRECTION = 6;

    private final Database database;
    private final RetryingClient client;
    private final ClientPool pool;
    private final FreightState state;
    private final FreightSessions sessions;
    private final SplittableRandom seeds;

    /**
     * Connects to the tables of {@code init freight}.
     *
     * @param scale multiplies the rates of ingest and pipelines
     * @param sessionCount for corrections and pipelines, or null for the default of {@code scale}. Reads get four fifths as many again.
     */
    public PeakMix(Database database, double scale, @Nullable Integer sessionCount, long seed, Violations violations)
            throws SQLException {
        RunOptions options = new RunOptions();
        options.scale = scale;
        options.sessionCount = sessionCount;
        options.readSessionCount = options.getSessionCount() * 4 / 5;
        // The load level of each trial multiplies this rate.
        options.correctionRate = 1.0;
        options.readsPerCorrection = READS_PER_CORRECTION;
        options.validateRanges();
        this.database = database;
        client = database.openBulkClient();
        pool = new ClientPool(database, options.getSocketTimeout(database.getDialect()), LoopSocket.Factory.class);
        state = FreightState.readInitialState(
                client, FreightSchema.readDataset(client), options.getShare(), violations);
        sessions = new FreightSessions(pool, state, options);
        seeds = new SplittableRandom(seed);
    }

    /** Sends {@code correctionRate} corrections per second, and returns when the backlog has been answered or dropped. */
    public PeakTrial runTrial(double correctionRate, Duration warmup, Duration duration)
            throws SQLException, IOException {
        LatencyRecorder recorder = new LatencyRecorder();
        OpenLoop load = new OpenLoop(recorder, state.violations());
        long startFailureCount = countFailedAttempts();
        CpuUsage cpuUsage;
        long unsentCount;
        try {
            sessions.startSessions(load, new LoadLevel("trial", correctionRate, 1, correctionRate, 1, false), seeds);
            cpuUsage = recorder.runSteadyPhase(warmup, duration, () -> {});
        } finally {
            recorder.startPhase(Phase.DRAIN, System.nanoTime());
            unsentCount = load.stopSessions();
        }
        return PeakTrial.evaluateTrial(
                correctionRate,
                Objects.requireNonNull(recorder.summarizePhases().get(Phase.STEADY.getLabel())),
                countFailedAttempts() - startFailureCount + unsentCount,
                cpuUsage);
    }

    /** Compares the tables and views with the acknowledged writes of all trials. */
    public void checkFinalState() throws SQLException {
        state.checkFinalState(client, List.of(state.tables().getChanges()));
        StaleCommitCheck.checkCluster(database, state.violations());
    }

    @Override
    public void close() {
        pool.close();
        client.close();
    }

    private long countFailedAttempts() {
        ClientCounters.Snapshot counters = database.getCounters().takeSnapshot();
        return counters.refusals() + counters.unknownOutcomes() + counters.reconnects();
    }
}
