package dev.tidemark.workload.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.tidemark.workload.client.Backoff;
import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistorySchema.Relation;
import dev.tidemark.workload.history.HistorySession.Recovery;
import dev.tidemark.workload.history.Operation.Kind;
import dev.tidemark.workload.load.TaskGroup;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The sessions of a history run: random operations, sweeps, DDL, subscriptions and audits. Controlled by one thread. */
final class HistoryLoad {
    private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(120);
    private static final List<Recovery> RECOVERIES = List.of(
            Recovery.REQUEST_LOOK_UP, Recovery.RESUBMISSION, Recovery.REQUEST_LOOK_UP, Recovery.SESSION_LOOK_UP);
    private static final int SUBSCRIBER_COUNT = 2;
    private static final int AUDITOR_COUNT = 4;
    private static final double MAX_SWEEPS_PER_SECOND_PER_SESSION = 0.7;

    /** At a low rate, fewer sweeps leave a small machine enough time for the small operations. */
    private static final int MIN_OPERATIONS_PER_SWEEP = 1500;

    private static final double MAX_LOCK_PROBES_PER_SECOND = 10;
    private static final int MIN_OPERATIONS_PER_LOCK_PROBE = 50;

    private final HistoryRun run;
    private final SplittableRandom seeds;
    private final TaskGroup tasks = new TaskGroup();
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    private interface SchemaTask {
        void changeSchema(SchemaChanger changer) throws SQLException;
    }

    HistoryLoad(HistoryRun run, long seed) {
        this.run = run;
        this.seeds = new SplittableRandom(seed);
    }

    /** Replaces the tables of any earlier run, and records the initial rows as the start of the history. */
    void createSchema() throws SQLException {
        try (RetryingClient client = run.database().openBulkClient()) {
            client.executeAll(HistorySchema.getCreateStatements(HistorySchema.MATERIALIZED_VIEW));
            client.executeAll(LockProbe.CREATE_STATEMENTS);
        }
        try (HistorySession session = new HistorySession(run, Recovery.REQUEST_LOOK_UP, List.of(), seeds.split())) {
            for (Sql write : HistorySchema.getInitialWrites()) {
                checkState(
                        session.sendOperation(
                                Operation.of(Kind.SWEEP, PlannedTransaction.Type.DEPENDENT, List.of(write))),
                        "cannot write the initial rows: %s %s",
                        run.counts(),
                        run.violations().getMessages());
            }
        }
    }

    /** Starts the sessions; a third are in atomic mode. Together they send at most {@code ratePerSecond} operations. */
    void startSessions(int sessionCount, double ratePerSecond) {
        for (int index = 0; index < sessionCount; index++) {
            // Consecutive sessions go to consecutive hosts, so the mode is drawn instead of alternated.
            boolean atomicMode = index == 0 || (index > 1 && seeds.nextInt(3) == 0);
            startSession(
                    atomicMode,
                    RECOVERIES.get(index % RECOVERIES.size()),
                    ratePerSecond / sessionCount,
                    generator -> generator.drawOperation(atomicMode));
        }
        double sweepRate = Math.min(MAX_SWEEPS_PER_SECOND_PER_SESSION, ratePerSecond / MIN_OPERATIONS_PER_SWEEP);
        startSession(false, Recovery.RESUBMISSION, sweepRate, generator -> generator.drawSweep(false));
        startSession(true, Recovery.SESSION_LOOK_UP, sweepRate, generator -> generator.drawSweep(true));
        startSchemaChanger(SchemaChanger::buildViews);
        HistoryOptions options = run.options();
        if (options.hasFeature(Feature.ALTER_TABLE)) {
            startSchemaChanger(SchemaChanger::alterTable);
        }
        if (options.hasFeature(Feature.COPY)) {
            startSession(false, Recovery.RESUBMISSION, sweepRate / 2, OperationGenerator::drawLargeCopy);
        }
        for (int index = 0; index < SUBSCRIBER_COUNT && options.hasFeature(Feature.SUBSCRIBE); index++) {
            RandomGenerator random = seeds.split();
            tasks.startTask(() -> {
                try (Subscriber subscriber = new Subscriber(run, random, this::isRunning)) {
                    subscriber.followSources();
                }
            });
        }
        for (int index = 0; index < AUDITOR_COUNT && options.hasAudits(); index++) {
            RandomGenerator random = seeds.split();
            tasks.startTask(() -> {
                try (RequestAuditor auditor = new RequestAuditor(run, random)) {
                    auditor.auditRequests(this::isRunning);
                }
            });
        }
        if (options.hasFeature(Feature.FOR_UPDATE)) {
            startLockProbe(Math.min(MAX_LOCK_PROBES_PER_SECOND, ratePerSecond / MIN_OPERATIONS_PER_LOCK_PROBE));
        }
        if (options.hasFeature(Feature.INTERRUPTION)) {
            startSession(true, Recovery.REQUEST_LOOK_UP, 10 * sweepRate, OperationGenerator::drawBatchTransaction);
        }
        if (options.hasFeature(Feature.DDL_IN_TRANSACTION)) {
            startSchemaChanger(SchemaChanger::alterBatches);
        }
    }

    private boolean isRunning() {
        return stopSignal.getCount() > 0;
    }

    private void startLockProbe(double ratePerSecond) {
        RandomGenerator random = seeds.split();
        tasks.startTask(() -> {
            try (LockProbe probe = new LockProbe(run, random)) {
                do {
                    probe.runRound();
                } while (!stopSignal.await((long) (1e9 / ratePerSecond), TimeUnit.NANOSECONDS));
            }
        });
    }

    private void startSchemaChanger(SchemaTask task) {
        RandomGenerator random = seeds.split();
        tasks.startTask(() -> {
            try (HistorySession session = new HistorySession(run, Recovery.RESUBMISSION, List.of(), random)) {
                task.changeSchema(new SchemaChanger(session, run.options(), random, this::isRunning));
            }
        });
    }

    private void startSession(
            boolean atomicMode,
            Recovery recovery,
            double ratePerSecond,
            Function<OperationGenerator, Operation> operations) {
        RandomGenerator random = seeds.split();
        OperationGenerator generator =
                new OperationGenerator(seeds.split(), run.options().features());
        List<String> setup = atomicMode ? List.of(HistoryConnection.ATOMIC_MODE_STATEMENT) : List.of();
        tasks.startTask(() -> {
            try (HistorySession session = new HistorySession(run, recovery, setup, random)) {
                long nextSendNanos;
                do {
                    nextSendNanos = System.nanoTime() + (long) (random.nextDouble(2e9) / ratePerSecond);
                    session.sendUntilAnswered(operations.apply(generator), this::isRunning);
                } while (!stopSignal.await(nextSendNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
            }
        });
    }

    boolean hasFailed() {
        return tasks.hasFailed();
    }

    /** Waits until every session has resolved its last operation. */
    void stopSessions() {
        stopSignal.countDown();
        try {
            tasks.awaitTasks();
        } catch (SQLException e) {
            run.violations()
                    .report(
                            "unavailable",
                            "a session could not connect or look up an outcome, so the history is incomplete: %s",
                            ErrorClass.describeError(e));
        }
    }

    /** Records a full read of every table and view from each replica. */
    void readFinalState(int replicaCount) throws SQLException {
        for (int replica = 0; replica < replicaCount; replica++) {
            try (HistorySession session = new HistorySession(
                    run, Recovery.REQUEST_LOOK_UP, List.of("SET tidemark.read_replica = " + replica), seeds.split())) {
                Backoff backoff = new Backoff(FINAL_READ_TIMEOUT);
                for (Relation relation : Iterables.concat(HistorySchema.TABLES, HistorySchema.VIEWS)) {
                    while (!session.sendOperation(Operation.of(
                            Kind.READ, PlannedTransaction.Type.READ_ONLY, List.of(relation.createFullScan())))) {
                        if (!backoff.awaitNextAttempt()) {
                            run.violations()
                                    .report(
                                            "replica_unavailable",
                                            "cannot read %s from replica %d",
                                            relation.name(),
                                            replica);
                            break;
                        }
                    }
                }
            }
        }
    }
}
