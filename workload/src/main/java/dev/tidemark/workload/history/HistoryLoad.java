package dev.tidemark.workload.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The sessions of a history run: random operations, sweeps, and view and index builds. Controlled by one thread. */
final class HistoryLoad {
    private static final String VIEW_TYPE = "MATERIALIZED VIEW";
    private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(120);
    private static final List<Recovery> RECOVERIES = List.of(
            Recovery.REQUEST_LOOK_UP, Recovery.RESUBMISSION, Recovery.REQUEST_LOOK_UP, Recovery.SESSION_LOOK_UP);
    private static final List<String> TRANSIENT_INDEXES =
            List.of("history_accounts (balance)", "history_accounts (note)", "history_flags (weight, account_id)");
    private static final double SWEEPS_PER_SECOND_PER_SESSION = 0.7;

    private final HistoryRun run;
    private final SplittableRandom seeds;
    private final TaskGroup tasks = new TaskGroup();
    private volatile boolean stopped;

    HistoryLoad(HistoryRun run, long seed) {
        this.run = run;
        this.seeds = new SplittableRandom(seed);
    }

    /** Replaces the tables of any earlier run, and records the initial rows as the start of the history. */
    void createSchema() throws SQLException {
        try (RetryingClient client = run.database().openBulkClient()) {
            client.executeAll(HistorySchema.getCreateStatements(VIEW_TYPE));
        }
        try (HistorySession session = new HistorySession(run, Recovery.REQUEST_LOOK_UP, List.of(), seeds.split())) {
            for (Sql write : HistorySchema.getInitialWrites()) {
                checkState(
                        session.sendOperation(Operation.of(Kind.SWEEP, Transaction.Type.DEPENDENT, List.of(write))),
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
        startSession(
                false, Recovery.RESUBMISSION, SWEEPS_PER_SECOND_PER_SESSION, generator -> generator.drawSweep(false));
        startSession(
                true, Recovery.SESSION_LOOK_UP, SWEEPS_PER_SECOND_PER_SESSION, generator -> generator.drawSweep(true));
        RandomGenerator random = seeds.split();
        tasks.startTask(() -> buildViews(random));
    }

    private void startSession(
            boolean atomicMode,
            Recovery recovery,
            double ratePerSecond,
            Function<OperationGenerator, Operation> operations) {
        RandomGenerator random = seeds.split();
        OperationGenerator generator = new OperationGenerator(seeds.split());
        List<String> setup = atomicMode ? List.of("SET tidemark.pipeline_mode = 'atomic'") : List.of();
        tasks.startTask(() -> {
            try (HistorySession session = new HistorySession(run, recovery, setup, random)) {
                while (!stopped) {
                    long nextSendNanos = System.nanoTime() + (long) (random.nextDouble(2e9) / ratePerSecond);
                    session.sendOperation(operations.apply(generator));
                    LockSupport.parkNanos(nextSendNanos - System.nanoTime());
                }
            }
        });
    }

    private void buildViews(RandomGenerator random) throws SQLException {
        try (RetryingClient client = run.database().openClient(HistoryConnection.SOCKET_TIMEOUT, false);
                HistorySession session = new HistorySession(run, Recovery.REQUEST_LOOK_UP, List.of(), random)) {
            while (!stopped) {
                Relation view = HistorySchema.TRANSIENT_VIEWS.get(random.nextInt(HistorySchema.TRANSIENT_VIEWS.size()));
                executeDdl(client, view.formatCreateView(VIEW_TYPE));
                int index = random.nextInt(TRANSIENT_INDEXES.size());
                executeDdl(
                        client,
                        random.nextInt(3) > 0
                                ? "CREATE INDEX history_index_" + index + " ON " + TRANSIENT_INDEXES.get(index)
                                : "DROP INDEX IF EXISTS history_index_" + index);
                for (int count = 0; count < 10 && !stopped; count++) {
                    session.sendOperation(Operation.of(
                            Kind.READ_NEW_VIEW, Transaction.Type.READ_ONLY, List.of(view.createFullScan())));
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(400)));
                }
                executeDdl(client, view.formatDrop(VIEW_TYPE));
            }
        }
    }

    /** A CREATE can find its object, because an earlier attempt with an unknown outcome created it. */
    private void executeDdl(RetryingClient client, String statement) {
        try {
            client.read(Sql.of(statement));
        } catch (SQLException e) {
            if (!"42P07".equals(e.getSQLState())) {
                run.violations().report("unexpected_error", "%s: %s", ErrorClass.describeError(e), statement);
            }
        }
    }

    boolean hasFailed() {
        return tasks.hasFailed();
    }

    /** Waits until every session has resolved its last operation. */
    void stopSessions() {
        stopped = true;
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
                    while (!session.sendOperation(
                            Operation.of(Kind.READ, Transaction.Type.READ_ONLY, List.of(relation.createFullScan())))) {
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
