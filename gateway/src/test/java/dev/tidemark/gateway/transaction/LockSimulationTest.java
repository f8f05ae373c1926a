package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import dev.tidemark.sql.syntax.LockingClause.Mode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs a job queue with every lock mode and wait policy on the real coordinators and sequencer, beside plain writers and autocommit
 * claims. Seeds without faults check that locks exclude each other. All seeds check what COMMIT guarantees after a lease is lost.
 */
class LockSimulationTest {
    private static final int SESSION_COUNT = 5;
    private static final int TRANSACTION_COUNT = 8;
    private static final long INITIAL_JOB_COUNT = 6;
    private static final long MAX_THINK_NANOS = 8_000_000;
    private static final long LEASE_NANOS = TimeUnit.MICROSECONDS.toNanos(LockRequest.LEASE_MICROS);
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** What happened at least once for every few seeds. */
    private enum Event {
        SKIPPED_ROW,
        NOWAIT_ERROR,
        DEADLOCK,
        MOVED_SNAPSHOT,
        LOST_LEASE,
        STOPPED_GATEWAY
    }

    @Test
    void locksExcludeEachOtherAndEndWithTheirTransactions() {
        LockSimulation.runSeedsAndExpectEvents(600, seed -> new Simulation(seed).run(), Event.values());
    }

    /** The leader changes without any other fault, so each holder reclaims its locks in time. */
    @Test
    void locksOutlastAChangeOfLeader() {
        SimulationSeeds.runSeeds(20, seed -> new Simulation(seed).runWithChangeOfLeader());
    }

    /** A row that a transaction has received under a lock. It holds the lock at least in {@code (startTimestamp, endTimestamp]}. */
    private record Hold(Object owner, long id, Mode mode, long startTimestamp, long endTimestamp, boolean isCommitted) {
        boolean overlaps(Hold other) {
            return owner != other.owner
                    && id == other.id
                    && mode.conflictsWith(other.mode)
                    && startTimestamp < other.endTimestamp
                    && other.startTimestamp < endTimestamp;
        }
    }

    private static final class Simulation extends LockSimulation {
        private final Set<Event> events = EnumSet.noneOf(Event.class);
        private final List<Hold> holds = new ArrayList<>();

        /** The rows that autocommit statements have selected with a locking clause, each held at its commit timestamp. */
        private final List<Hold> claims = new ArrayList<>();

        /** By timestamp, what checks a commit against the version of each job, and applies it. */
        private final TreeMap<Long, Consumer<TreeMap<Long, Long>>> commits = new TreeMap<>();

        /** By job, the latest acknowledged version, which is {@link Long#MAX_VALUE} after its deletion. */
        private final Map<Long, Long> acknowledgedVersions = new HashMap<>();

        private long nextJobId = INITIAL_JOB_COUNT;

        Simulation(long seed) {
            super(seed, random -> random.nextBoolean() ? 1 << 20 : 8_000, TIMEOUT_NANOS);
        }

        Set<Event> runWithChangeOfLeader() {
            createJobs();
            runPhase(1, () -> {
                SimulatedClient holder = connect();
                SimulatedClient rival = connect();
                holder.raiseVersion();
                Operation claim = createOperation("SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
                try (Transaction first = holder.beginTransaction();
                        Transaction second = rival.beginTransaction()) {
                    assertThat(runQuery(holder, first, claim)).containsExactly(Row.of(0L));
                    platform.sleep(random.nextLong(LEASE_NANOS), new Cancellation());
                    cluster.changeLeader();
                    platform.runInBackground(() -> assertThat(connect()
                                    .executeWrite(
                                            "DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE id = 0 FOR UPDATE NOWAIT)")
                                    .error())
                            .extracting(SqlError::state)
                            .isEqualTo(SqlState.LOCK_NOT_AVAILABLE));
                    assertThat(runQuery(rival, second, claim)).containsExactly(Row.of(1L));
                    platform.sleep(random.nextLong(LEASE_NANOS, 2 * LEASE_NANOS), new Cancellation());
                    assertThat(holder.commitInteractively(first).error()).isNull();
                }
            });
            return events;
        }

        private void createJobs() {
            runPhase(1, () -> {
                SimulatedClient client = connect();
                client.executeDdl("CREATE TABLE jobs (id bigint PRIMARY KEY, version bigint NOT NULL)");
                client.executeWrite(
                        "INSERT INTO jobs SELECT n, 0 FROM generate_series(0, " + (INITIAL_JOB_COUNT - 1) + ") AS n");
            });
        }

        Set<Event> run() {
            createJobs();
            runPhaseWithFaults(SESSION_COUNT, this::runSession);
            TreeMap<Long, Long> versions = new TreeMap<>();
            LongStream.range(0, INITIAL_JOB_COUNT).forEach(id -> versions.put(id, 0L));
            commits.values().forEach(commit -> commit.accept(versions));
            checkHolds();
            runPhase(1, () -> checkAllRowsAreUnlocked(versions));
            return events;
        }

        private void runSession() {
            SimulatedClient client = connect();
            for (int count = 0; count < TRANSACTION_COUNT; count++) {
                switch (random.nextInt(8)) {
                    case 0 -> insertJob(client);
                    case 1 -> updateJob(client);
                    case 2 -> claimInAutocommit(client);
                    default -> {
                        if (!new Worker(client).runTransaction()) {
                            client = connect();
                        }
                    }
                }
            }
        }

        private void insertJob(SimulatedClient client) {
            long id = nextJobId++;
            commitWrite(
                    client,
                    createOperation("INSERT INTO jobs VALUES ($1, 0) RETURNING *", id),
                    (versions, _) -> versions.put(id, 0L));
        }

        private void updateJob(SimulatedClient client) {
            long id = random.nextLong(nextJobId);
            commitWrite(
                    client,
                    createOperation("UPDATE jobs SET version = version + 1 WHERE id = $1 RETURNING *", id),
                    (versions, rows) -> assertThat(rows).isEqualTo(incrementVersion(versions, id)));
        }

        /** It must take the first job, and not skip it. */
        private void claimInAutocommit(SimulatedClient client) {
            String sql =
                    "UPDATE jobs SET version = version + 1 WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING *";
            commitWrite(
                            client,
                            createOperation(sql),
                            (versions, rows) -> assertThat(rows)
                                    .isEqualTo(
                                            versions.isEmpty()
                                                    ? List.of()
                                                    : incrementVersion(versions, versions.firstKey())))
                    .forEach(claims::add);
        }

        /** Returns each changed row as held at the commit timestamp. */
        private List<Hold> commitWrite(
                SimulatedClient client, Operation write, BiConsumer<TreeMap<Long, Long>, List<Row>> replay) {
            try (Transaction transaction = client.beginTransaction()) {
                TransactionId id = client.createId(false);
                CommitReport report = PipelineStep.commitSteps(
                        transaction,
                        List.of(new PipelineStep(client.createStatement(write), id, true)),
                        id,
                        new Cancellation());
                assertThat(report.error()).isNull();
                List<Row> rows =
                        SimulatedClient.collectRows(report.results().getFirst().rows());
                long timestamp = report.timestamps().getFirst();
                commits.put(timestamp, versions -> replay.accept(versions, rows));
                rows.forEach(row -> acknowledgedVersions.merge(row.getLong(0), row.getLong(1), Math::max));
                return rows.stream()
                        .map(row -> new Hold(id, row.getLong(0), Mode.UPDATE, timestamp - 1, timestamp, true))
                        .toList();
            }
        }

        private void checkHolds() {
            for (Hold hold : holds) {
                assertThat(holds)
                        .as("locks that overlap %s", hold)
                        .noneMatch(other ->
                                hold.overlaps(other) && (!hasFaults || (hold.isCommitted() && other.isCommitted())));
                assertThat(claims)
                        .as("autocommit claims that overlap %s", hold)
                        .noneMatch(claim -> !hasFaults && hold.overlaps(claim));
            }
        }

        /** Only a lost message or a stopped gateway can leave a lease to its timeout. */
        private void checkAllRowsAreUnlocked(TreeMap<Long, Long> versions) {
            if (hasFaults || events.contains(Event.STOPPED_GATEWAY)) {
                platform.sleep(
                        SimulatedCluster.MAX_REQUEST_DELAY_NANOS + LEASE_NANOS + MAX_THINK_NANOS, new Cancellation());
            }
            SimulatedClient client = connect();
            try (Transaction transaction = client.beginTransaction()) {
                assertThat(runQuery(
                                client,
                                transaction,
                                createOperation("SELECT * FROM jobs ORDER BY id FOR UPDATE NOWAIT")))
                        .isEqualTo(versions.entrySet().stream()
                                .map(job -> Row.of(job.getKey(), job.getValue()))
                                .toList());
            }
        }

        /** One BEGIN ... COMMIT that locks jobs, and then deletes or updates those that it has locked exclusively. */
        private final class Worker {
            private final SimulatedClient client;
            private final Transaction transaction;
            private final List<Hold> ownHolds = new ArrayList<>();
            private final Map<Long, Long> receivedVersions = new TreeMap<>();
            private final Map<Long, Long> newVersions = new TreeMap<>();

            Worker(SimulatedClient client) {
                this.client = client;
                transaction = client.beginTransaction();
            }

            /** Returns false if its gateway has stopped. */
            boolean runTransaction() {
                long commitTimestamp = 0;
                long endTimestamp = 0;
                try {
                    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
                        lockJobs();
                        // A few transactions outlast their lease, which their gateway must renew.
                        platform.sleep(
                                platform.drawChance(0.002) ? 2 * LEASE_NANOS : random.nextLong(MAX_THINK_NANOS),
                                new Cancellation());
                    }
                    writeJobs();
                    endTimestamp = cluster.getState().lastTimestamp();
                    if (platform.drawChance(0.004)) {
                        events.add(Event.STOPPED_GATEWAY);
                        client.closeCoordinator();
                        return false;
                    }
                    commitTimestamp = platform.drawChance(0.15) ? 0 : commit();
                } catch (SqlException e) {
                    recordError(e.getError());
                    endTimestamp = endTimestamp == 0 ? cluster.getState().lastTimestamp() : endTimestamp;
                } finally {
                    for (Hold hold : ownHolds) {
                        holds.add(new Hold(
                                this,
                                hold.id(),
                                hold.mode(),
                                hold.startTimestamp(),
                                Math.max(endTimestamp, commitTimestamp),
                                commitTimestamp != 0));
                    }
                }
                transaction.close();
                return true;
            }

            private void lockJobs() {
                Mode mode = random.nextBoolean() ? Mode.UPDATE : Mode.values()[random.nextInt(Mode.values().length)];
                String policy = List.of("", " NOWAIT", " SKIP LOCKED", " SKIP LOCKED", "")
                        .get(random.nextInt(5));
                String clause = " FOR " + mode.name().replace('_', ' ') + policy;
                boolean readsFirstRows = random.nextBoolean();
                Operation query = readsFirstRows
                        ? createOperation("SELECT * FROM jobs ORDER BY id LIMIT $1" + clause, random.nextLong(1, 3))
                        : createOperation("SELECT * FROM jobs WHERE id = $1" + clause, random.nextLong(nextJobId));
                if (platform.drawChance(0.3)) {
                    runQuery(client, transaction, createOperation("SELECT * FROM jobs WHERE id = -1"));
                }
                long oldSnapshot = transaction.getReadTimestamp();
                Map<Long, Long> minVersions = Map.copyOf(acknowledgedVersions);
                List<Row> rows = runQuery(client, transaction, query);
                for (Row row : rows) {
                    assertThat(row.getLong(1))
                            .as("version of job %s", row)
                            .isGreaterThanOrEqualTo(minVersions.getOrDefault(row.getLong(0), 0L));
                    assertThat(receivedVersions.computeIfAbsent(row.getLong(0), _ -> row.getLong(1)))
                            .isEqualTo(row.getLong(1));
                    ownHolds.add(new Hold(
                            this, row.getLong(0), mode, cluster.getState().lastTimestamp(), 0, false));
                }
                if (oldSnapshot != 0 && transaction.getReadTimestamp() > oldSnapshot) {
                    events.add(Event.MOVED_SNAPSHOT);
                }
                if (readsFirstRows
                        && policy.contains("SKIP")
                        && rows.size() == 2
                        && rows.getLast().getLong(0) > rows.getFirst().getLong(0) + 1) {
                    events.add(Event.SKIPPED_ROW);
                }
            }

            private void writeJobs() {
                for (Hold hold : ownHolds) {
                    if (hold.mode() == Mode.UPDATE && random.nextBoolean() && !newVersions.containsKey(hold.id())) {
                        boolean deletes = platform.drawChance(0.3);
                        Operation write = createOperation(
                                deletes
                                        ? "DELETE FROM jobs WHERE id = $1"
                                        : "UPDATE jobs SET version = version + 1 WHERE id = $1",
                                hold.id());
                        transaction
                                .bufferWrite(client.createStatement(write), SimulatedClient.ATOMIC, new Cancellation())
                                .rows()
                                .close();
                        newVersions.put(hold.id(), deletes ? Long.MAX_VALUE : receivedVersions.get(hold.id()) + 1);
                    }
                }
            }

            private long commit() {
                CommitReport report =
                        PipelineStep.commitSteps(transaction, List.of(), client.createId(false), new Cancellation());
                if (report.error() != null) {
                    throw report.error().toException();
                }
                if (report.timestamps().isEmpty()) {
                    assertThat(ownHolds)
                            .as("rows of a transaction that ends at its snapshot")
                            .isEmpty();
                    return 0;
                }
                commits.put(report.timestamps().getFirst(), versions -> {
                    assertThat(versions.entrySet()).as("jobs at the commit").containsAll(receivedVersions.entrySet());
                    versions.putAll(newVersions);
                    versions.values().removeIf(version -> version == Long.MAX_VALUE);
                });
                newVersions.forEach((id, version) -> acknowledgedVersions.merge(id, version, Math::max));
                return report.timestamps().getFirst();
            }

            private void recordError(SqlError error) {
                assertThat(error.state())
                        .as(error.message())
                        .isIn(SqlState.LOCK_NOT_AVAILABLE, SqlState.SERIALIZATION_FAILURE);
                if (error.state() == SqlState.LOCK_NOT_AVAILABLE) {
                    events.add(Event.NOWAIT_ERROR);
                } else if (error.equals(RowLocks.LEASE_LOST)) {
                    assertThat(hasFaults).as("a lease is lost only in a fault").isTrue();
                    events.add(Event.LOST_LEASE);
                } else if (!error.equals(ReceivedResult.CONFLICT)) {
                    assertThat(error).isEqualTo(LockRequest.DEADLOCK);
                    events.add(Event.DEADLOCK);
                }
            }
        }
    }

    private static List<Row> runQuery(SimulatedClient client, Transaction transaction, Operation query) {
        Statement statement = client.createStatement(query);
        Cancellation cancellation = new Cancellation();
        return SimulatedClient.collectRows(transaction.executeQuery(
                statement.locking() == null ? statement : transaction.lockRows(statement, null, cancellation),
                cancellation));
    }

    private static List<Row> incrementVersion(Map<Long, Long> versions, long id) {
        return versions.containsKey(id) ? List.of(Row.of(id, versions.merge(id, 1L, Long::sum))) : List.of();
    }

    private static Operation createOperation(String sql, Long... parameters) {
        return new Operation(sql, List.of(parameters), false, _ -> List.of());
    }
}
