package dev.tidemark.workload.freight;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.freight.FreightReport.SweepResult;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ParallelCopy;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs sweeps of {@code holds} against concurrent hold writers. Confined to the thread that controls the run. */
final class HoldSweep {

    private static final Duration WRITER_LEAD_TIME = Duration.ofSeconds(2);
    private static final int RELOAD_SESSION_COUNT = 4;
    private static final int RELOAD_CHUNK_ROW_COUNT = 5000;

    private final Database database;
    private final RetryingClient client;
    private final Dataset dataset;
    private final Violations violations;
    private final long backdatedCount;
    private boolean prepared;

    HoldSweep(Database database, RetryingClient client, Dataset dataset, Violations violations) {
        this.database = database;
        this.client = client;
        this.dataset = dataset;
        this.violations = violations;
        this.backdatedCount = dataset.getBackdatedHoldCount();
    }

    /** Ensures that the backdated holds, and only those, are older than the sweep's cutoff. */
    void prepareHolds() throws SQLException {
        client.write(Sql.of(
                "UPDATE holds SET created_at = now() WHERE created_at < now() - interval '4 hours' AND id > ?",
                backdatedCount));
        if (prepared) {
            return;
        }
        if (client.read(Sql.of("SELECT count(*) FROM holds WHERE created_at < now() - interval '6 hours'"))
                        .getLong(0)
                != backdatedCount) {
            client.write(Sql.of("DELETE FROM holds WHERE id <= ?", backdatedCount));
            Instant now = Instant.now();
            new ParallelCopy(database, RELOAD_SESSION_COUNT, RELOAD_CHUNK_ROW_COUNT)
                    .loadRows("holds", backdatedCount, (output, id) -> dataset.appendHold(output, id, now), _ -> {});
        }
        prepared = true;
    }

    /** Runs and checks one sweep, with one hold writer per client in {@code writerClients}. */
    SweepResult runSweep(
            SweepKind kind,
            List<RetryingClient> writerClients,
            RunOptions options,
            LatencyRecorder recorder,
            SplittableRandom seeds)
            throws SQLException {
        recorder.startPhase(Phase.BEFORE_SWEEP, System.nanoTime());
        prepareHolds();
        prepared = false;
        SweepTracker tracker = new SweepTracker(dataset.getBackdatedHoldCount(), violations);
        OpenLoop writers = new OpenLoop(recorder, violations);
        double writerRate = 1000 / options.holdIntervalMillis;
        ThreadFactory writerThreads = writers.startClientLoops(writerRate * writerClients.size());
        for (RetryingClient writerClient : writerClients) {
            RandomGenerator random = seeds.split();
            long startNanos = System.nanoTime() + (long) (random.nextDouble() * 1e9 / writerRate);
            writers.startSession(
                    writerThreads,
                    writerClient,
                    ArrivalSchedule.createPeriodic(startNanos, writerRate),
                    () -> createHoldUpdate(tracker, random),
                    random);
        }
        long rowCount;
        long earlierRenewalCount;
        long elapsedNanos;
        long unsentCount;
        try {
            Uninterruptibles.sleepUninterruptibly(WRITER_LEAD_TIME);
            earlierRenewalCount = tracker.getRenewedCount();
            tracker.setState(kind == SweepKind.UPDATE ? SweepTracker.State.NOT_SENT : SweepTracker.State.SENT);
            long startNanos = System.nanoTime();
            recorder.startPhase(kind.phase, startNanos);
            rowCount = client.write(Sql.of(kind.sql)).rowCount();
            elapsedNanos = System.nanoTime() - startNanos;
            tracker.setState(kind == SweepKind.UPDATE ? SweepTracker.State.NOT_SENT : SweepTracker.State.ACKNOWLEDGED);
            recorder.startPhase(kind.nextPhase, startNanos + elapsedNanos);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(options.afterSweepSeconds));
        } finally {
            recorder.startPhase(Phase.BEFORE_SWEEP, System.nanoTime());
            unsentCount = writers.stopSessions();
        }
        if (kind == SweepKind.UPDATE) {
            tracker.checkLargeUpdate(
                    rowCount,
                    earlierRenewalCount,
                    client.readIds(
                            Sql.of("SELECT id FROM holds WHERE id <= ? AND reason <> 'expired'", backdatedCount)));
        } else {
            tracker.checkSweep(rowCount, client.readIds(Sql.of("SELECT id FROM holds WHERE id <= ?", backdatedCount)));
        }
        return new SweepResult(
                kind.phase.getLabel(), rowCount, TimeUnit.NANOSECONDS.toMillis(elapsedNanos) / 1e3, unsentCount);
    }

    /** One update in four renews the hold, which removes it from the sweep's predicate. */
    private RequestSource.Request createHoldUpdate(SweepTracker tracker, RandomGenerator random) {
        int holdId = random.nextInt(dataset.holdCount()) + 1;
        boolean renews = random.nextInt(4) == 0;
        Sql update = Sql.of(
                renews
                        ? "UPDATE holds SET reason = ?, created_at = now() WHERE id = ?"
                        : "UPDATE holds SET reason = ? WHERE id = ?",
                Dataset.drawElement(Dataset.HOLD_REASONS, random),
                (long) holdId);
        return new RequestSource.Request(RequestKind.HOLD_UPDATE, writer -> {
            SweepTracker.State stateAtSend = tracker.getState();
            tracker.recordUpdate(
                    holdId, renews, stateAtSend, writer.write(update).rowCount());
        });
    }
}
