package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.LockingSession;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.TransportException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/**
 * Sessions write under advisory locks, on the real lock clients and sequencer. Some seeds lose messages and change leaders. In the others
 * gateways stop their renewals, and their sessions write late. No write may commit while another session holds a conflicting lock.
 */
class AdvisoryLockSimulationTest {
    private static final int SESSION_COUNT = 4;
    private static final int ROUND_COUNT = 6;
    private static final int KEY_COUNT = 3;
    private static final long MAX_THINK_NANOS = 20_000_000;
    private static final long LEASE_NANOS = TimeUnit.MICROSECONDS.toNanos(LockRequest.LEASE_MICROS);
    private static final long WAIT_MICROS = TimeUnit.MINUTES.toMicros(5);

    /** The faults replace the leader every 70 ms, so a lock that a late request has taken for nobody expires only after them. */
    private static final long MAX_FAULT_NANOS = TimeUnit.SECONDS.toNanos(25);

    private enum Event {
        UNAVAILABLE_LOCK,
        DEADLOCK,
        RENEWED_LEASE,
        REFUSED_WRITE
    }

    /** A session has held {@code lock} from its grant to its last commit under it. */
    private record Hold(String sessionId, AdvisoryLock lock, long startTimestamp, long endTimestamp) {
        boolean conflictsWith(Hold other) {
            return !sessionId.equals(other.sessionId)
                    && lock.key() == other.lock.key()
                    && !(lock.isShared() && other.lock.isShared())
                    && startTimestamp < other.endTimestamp
                    && other.startTimestamp < endTimestamp;
        }
    }

    @Test
    void holdersExcludeEachOtherAcrossLeadersAndRevocations() {
        LockSimulation.runSeedsAndExpectEvents(1_000, seed -> new Simulation(seed).run(), Event.values());
    }

    @Test
    void gatewayThatIsCutOffEndsItsSessionBeforeAnotherGetsTheLock() {
        SimulationSeeds.runSeeds(10, seed -> new Simulation(seed).runPartition());
    }

    private static final class Simulation extends LockSimulation {
        private final Set<Event> events = EnumSet.noneOf(Event.class);
        private final List<Hold> holds = new ArrayList<>();
        private final List<String> endedIds = new ArrayList<>();

        Simulation(long seed) {
            super(seed, _ -> 1 << 20, TimeUnit.MINUTES.toNanos(4));
        }

        Set<Event> run() {
            runPhase(1, () -> connect().executeDdl("CREATE TABLE writes (n bigint)"));
            platform.schedule(MAX_FAULT_NANOS, () -> cluster.setFaultProbability(0));
            runPhaseWithFaults(SESSION_COUNT, () -> {
                Session session = new Session();
                for (int round = 0; round < ROUND_COUNT; round++) {
                    session = session.runRound() ? session : new Session();
                }
            });
            holds.forEach(
                    hold -> assertThat(holds).as("locks that overlap %s", hold).noneMatch(hold::conflictsWith));
            runPhase(1, () -> {
                Session session = new Session();
                for (int key = 0; key < KEY_COUNT; key++) {
                    assertThat(session.lease.tryAcquire(
                                    new AdvisoryLock(key, false, false),
                                    4 * LockRequest.LEASE_MICROS,
                                    new Cancellation()))
                            .isTrue();
                }
                session.lease.retainLocks(_ -> false);
            });
            return events;
        }

        Set<Event> runPartition() {
            runPhase(1, () -> {
                connect().executeDdl("CREATE TABLE writes (n bigint)");
                AdvisoryLock lock = new AdvisoryLock(1, false, false);
                AtomicBoolean isCutOff = new AtomicBoolean();
                LeaderCaller link = new LeaderCaller() {
                    @Override
                    public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
                        return isCutOff.get()
                                ? CompletableFuture.failedFuture(new TransportException("cut off", false))
                                : cluster.call(endpoint, request, timeoutMillis);
                    }
                };
                ClusterClient isolated = ClusterClient.create(platform, link);
                Cancellation termination = new Cancellation();
                AdvisoryLockClient.Lease lease = new AdvisoryLockClient(isolated)
                        .openLease(
                                SessionIds.createId("isolated", 1),
                                () -> termination.cancel(AdvisoryLockHolder.LOCKS_REVOKED));
                long startTimestamp = connect()
                        .executeWrite("INSERT INTO writes VALUES (1)")
                        .timestamps()
                        .getFirst();
                assertThat(lease.tryAcquire(lock, 0, termination)).isTrue();
                assertThat(lease.getLastUseTimestamp()).isLessThan(startTimestamp);

                isCutOff.set(true);
                platform.sleep(random.nextLong(2 * LEASE_NANOS), new Cancellation());
                isCutOff.set(false);
                platform.sleep(random.nextLong(LEASE_NANOS, 4 * LEASE_NANOS), new Cancellation());
                assertThat(lease.tryAcquire(lock, 0, termination)).isTrue();
                assertThat(termination.isCancelled()).isFalse();

                isCutOff.set(true);
                Session successor = new Session();
                assertThat(successor.lease.tryAcquire(lock, WAIT_MICROS, new Cancellation()))
                        .isTrue();
                assertThat(termination.isCancelled()).isTrue();
                assertThatThrownBy(() -> lease.tryAcquire(lock, 0, termination)).isInstanceOf(SqlException.class);
                successor.lease.retainLocks(_ -> false);
                isolated.shutdown().cancel(AdvisoryLockHolder.LOCKS_REVOKED);
            });
            return events;
        }

        /** It has two coordinators, so that it can write after the one that renews its lease has stopped. */
        private final class Session implements LockingSession {
            private final String id = SessionIds.createId("session" + clientCount++, 1);
            private final SimulatedClient renewer = connect();
            private final SimulatedClient writer = connect();
            private final AdvisoryLockClient.Lease lease =
                    renewer.getAdvisoryLocks().openLease(id, () -> endedIds.add(id));

            @Override
            public long getOwnerId() {
                return AdvisoryLockHolder.computeOwnerId(id);
            }

            @Override
            public AdvisoryLockHolder findHolder() {
                return lease.findHolder();
            }

            /** Takes one or two locks, writes, and releases them. Returns false if the session has ended. */
            boolean runRound() {
                Map<AdvisoryLock, Long> grantTimestamps = acquireLocks();
                boolean isStopped = false;
                if (!grantTimestamps.isEmpty()) {
                    long delayNanos = random.nextLong(MAX_THINK_NANOS);
                    if (!hasFaults && platform.drawChance(0.02)) {
                        isStopped = random.nextBoolean();
                        delayNanos = random.nextLong(2 * LEASE_NANOS, 5 * LEASE_NANOS);
                        if (isStopped) {
                            renewer.closeCoordinator();
                        } else {
                            events.add(Event.RENEWED_LEASE);
                        }
                    }
                    platform.sleep(delayNanos, new Cancellation());
                    if (!isStopped) {
                        assertThat(endedIds).doesNotContain(id);
                    }
                    CommitReport report = writer.executeUnderLocks("INSERT INTO writes VALUES (1)", this);
                    if (isStopped && AdvisoryLockHolder.LOCKS_REVOKED.equals(report.error())) {
                        events.add(Event.REFUSED_WRITE);
                    } else {
                        assertThat(report.error()).isNull();
                        grantTimestamps.forEach((lock, timestamp) -> holds.add(new Hold(
                                id, lock, timestamp, report.timestamps().getFirst())));
                    }
                }
                if (!isStopped) {
                    lease.retainLocks(_ -> false);
                }
                return !isStopped;
            }

            private Map<AdvisoryLock, Long> acquireLocks() {
                Map<AdvisoryLock, Long> grantTimestamps = new LinkedHashMap<>();
                try {
                    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
                        AdvisoryLock lock =
                                new AdvisoryLock(random.nextInt(KEY_COUNT), false, platform.drawChance(0.3));
                        long timeoutMicros = platform.drawChance(0.3) ? random.nextInt(2) * 5_000L : WAIT_MICROS;
                        if (lease.tryAcquire(lock, timeoutMicros, new Cancellation())) {
                            assertThat(holds)
                                    .filteredOn(hold -> !hold.sessionId().equals(id)
                                            && hold.lock().key() == lock.key()
                                            && !lock.isShared()
                                            && !grantTimestamps.containsKey(lock))
                                    .allMatch(hold -> hold.endTimestamp() <= lease.getLastUseTimestamp());
                            grantTimestamps.putIfAbsent(lock, cluster.getState().lastTimestamp());
                        } else {
                            assertThat(timeoutMicros).isLessThan(WAIT_MICROS);
                            events.add(Event.UNAVAILABLE_LOCK);
                        }
                    }
                } catch (SqlException e) {
                    assertThat(e.getError()).isEqualTo(LockRequest.DEADLOCK);
                    events.add(Event.DEADLOCK);
                }
                return grantTimestamps;
            }
        }
    }
}
