package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request for a lock succeeds although other sessions never stop taking conflicting ones. */
class LockFairnessSimulationTest {
    private static final AdvisoryLock SHARED = new AdvisoryLock(1, false, true);
    private static final AdvisoryLock EXCLUSIVE = new AdvisoryLock(1, false, false);
    private static final AdvisoryLock OTHER = new AdvisoryLock(2, false, false);
    private static final long WAIT_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final int CONSUMER_COUNT = 6;

    /** The longer holds outlast several repetitions of the waiter's request. */
    @ParameterizedTest
    @ValueSource(ints = {20, 3_500})
    void exclusiveAdvisoryLockIsGrantedBesideOverlappingSharedOnes(int holdMillis) {
        runSeeds(simulation -> {
            simulation.startConsumers(client -> {
                AdvisoryLockClient.Lease lease = simulation.openLease(client);
                acquireLock(lease, SHARED, WAIT_MICROS);
                simulation.sleepMillis(holdMillis / 2 + simulation.random.nextInt(holdMillis / 2));
                lease.retainLocks(_ -> false);
            });
            simulation.sleepMillis(holdMillis);
            AdvisoryLockClient.Lease lease = simulation.openLease(simulation.connect());

            acquireLock(lease, EXCLUSIVE, TimeUnit.MILLISECONDS.toMicros(holdMillis + 200));

            lease.retainLocks(_ -> false);
        });
    }

    /** The exclusive waiter waits for the first holder, and that for the session of the queued request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharedAdvisoryLockPassesAWaiterThatDependsOnItsSession(boolean isQueuedFirst) {
        runSeeds(simulation -> {
            AdvisoryLockClient.Lease holder = simulation.openLease(simulation.connect());
            AdvisoryLockClient.Lease queued = simulation.openLease(simulation.connect());
            acquireLock(holder, SHARED, 0);
            acquireLock(queued, OTHER, 0);
            simulation.acquireAndRelease(simulation.openLease(simulation.connect()), EXCLUSIVE, 0, WAIT_MICROS);

            simulation.acquireAndRelease(queued, SHARED, isQueuedFirst ? 100 : 200, 400_000);
            simulation.acquireAndRelease(holder, OTHER, isQueuedFirst ? 200 : 100, 400_000);
        });
    }

    @Test
    void sharedAdvisoryLockIsGrantedOnceTheExclusiveWaiterTimesOut() {
        runSeeds(simulation -> {
            AdvisoryLockClient.Lease holder = simulation.openLease(simulation.connect());
            AdvisoryLockClient.Lease waiter = simulation.openLease(simulation.connect());
            AdvisoryLockClient.Lease queued = simulation.openLease(simulation.connect());
            acquireLock(holder, SHARED, 0);
            simulation.platform.runInBackground(
                    () -> assertThat(waiter.tryAcquire(EXCLUSIVE, 300_000, new Cancellation()))
                            .isFalse());
            simulation.sleepMillis(100);

            assertThat(queued.tryAcquire(SHARED, 0, new Cancellation())).isFalse();
            long startNanos = simulation.platform.getNanos();
            acquireLock(queued, SHARED, WAIT_MICROS);

            assertThat(simulation.platform.getNanos() - startNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
            List.of(holder, queued).forEach(lease -> lease.retainLocks(_ -> false));
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "3, 3"})
    void claimInOneStatementCommitsBesideConsumersThatSkipLockedRows(int claimCount, int rowCount) {
        runSeeds(simulation -> {
            SimulatedClient client = simulation.connect();
            client.executeDdl("CREATE TABLE queued_jobs (id bigint PRIMARY KEY)");
            client.executeWrite("INSERT INTO queued_jobs SELECT generate_series(1, 600)");
            simulation.startConsumers(simulation::consumeJob);
            simulation.sleepMillis(100);
            int[] remainingCount = {claimCount};

            for (int index = 0; index < claimCount; index++) {
                simulation.platform.runInBackground(() -> {
                    CommitReport report = simulation
                            .connect()
                            .executeWrite(
                                    "DELETE FROM queued_jobs WHERE id IN (SELECT id FROM queued_jobs ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED)"
                                            .formatted(rowCount));
                    assertThat(report.error()).isNull();
                    assertThat(report.results().getFirst().rowCount()).isEqualTo(rowCount);
                    assertThat(simulation.consumedCount)
                            .as("jobs of the consumers")
                            .isLessThan(100);
                    remainingCount[0]--;
                });
            }
            while (remainingCount[0] > 0) {
                simulation.sleepMillis(10);
            }
        });
    }

    private static void runSeeds(Consumer<Simulation> script) {
        for (int seed = 0; seed < 5; seed++) {
            Simulation simulation = new Simulation(seed);
            simulation.runPhase(1, () -> {
                script.accept(simulation);
                simulation.isRunning = false;
            });
        }
    }

    private static void acquireLock(AdvisoryLockClient.Lease lease, AdvisoryLock lock, long timeoutMicros) {
        assertThat(lease.tryAcquire(lock, timeoutMicros, new Cancellation()))
                .as("%s within %d microseconds", lock, timeoutMicros)
                .isTrue();
    }

    private static final class Simulation extends LockSimulation {
        private boolean isRunning = true;
        private int consumedCount;

        Simulation(long seed) {
            super(seed, _ -> 1 << 20, TimeUnit.MINUTES.toNanos(4));
        }

        void startConsumers(Consumer<SimulatedClient> round) {
            for (int index = 0; index < CONSUMER_COUNT; index++) {
                platform.runInBackground(() -> {
                    SimulatedClient client = connect();
                    while (isRunning) {
                        round.accept(client);
                    }
                });
            }
        }

        void consumeJob(SimulatedClient client) {
            Transaction transaction = client.runInteractively();
            Statement query = client.createStatement(new Operation(
                    "SELECT id FROM queued_jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
                    List.of(),
                    false,
                    _ -> List.of()));
            List<Row> rows = SimulatedClient.collectRows(transaction.executeQuery(
                    transaction.lockRows(query, null, new Cancellation()), new Cancellation()));
            sleepMillis(20 + random.nextInt(40));
            for (Row row : rows) {
                Operation deletion = new Operation(
                        "DELETE FROM queued_jobs WHERE id = $1", List.of((Long) row.get(0)), false, _ -> List.of());
                transaction
                        .bufferWrite(client.createStatement(deletion), SimulatedClient.ATOMIC, new Cancellation())
                        .rows()
                        .close();
            }
            assertThat(client.commitInteractively(transaction).error()).isNull();
            consumedCount += rows.size();
        }

        AdvisoryLockClient.Lease openLease(SimulatedClient client) {
            return client.getAdvisoryLocks().openLease(SessionIds.createId("session" + clientCount++, 1), () -> {});
        }

        void acquireAndRelease(AdvisoryLockClient.Lease lease, AdvisoryLock lock, int delayMillis, long maxWaitMicros) {
            platform.runInBackground(() -> {
                sleepMillis(delayMillis);
                long startNanos = platform.getNanos();
                acquireLock(lease, lock, WAIT_MICROS);
                assertThat(platform.getNanos() - startNanos).isLessThan(TimeUnit.MICROSECONDS.toNanos(maxWaitMicros));
                lease.retainLocks(_ -> false);
            });
        }

        void sleepMillis(long millis) {
            platform.sleep(TimeUnit.MILLISECONDS.toNanos(millis), new Cancellation());
        }
    }
}
