package dev.tidemark.gateway.monitor;

import com.google.common.base.Preconditions;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.wire.FrontendConnection;
import dev.tidemark.sql.catalog.Catalog;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connections of one gateway. Any thread may call it. */
public final class SessionRegistry implements AutoCloseable {
    public static final SqlError SHUTDOWN =
            SqlError.of(SqlState.ADMIN_SHUTDOWN, "terminating connection because the gateway is stopping");

    /** A process id is the node id followed by this many bits, so that any gateway can route a CancelRequest. */
    private static final int SEQUENCE_BITS = 20;

    /** The connections above the session limit, for cancel requests and for clients that are told about the limit. */
    private static final int SPARE_CONNECTION_COUNT = 1_000;

    private static final long TIMER_TICK_MILLIS = 10;
    private static final long USER_CHECK_INTERVAL_MILLIS = 50;

    private final int nodeId;
    private final int maxSessionCount;
    private final RandomGenerator random;

    private final Timer timer;
    private final InstantSource clock;
    private final Map<Integer, SessionActivity> connections = new ConcurrentHashMap<>();
    private final AtomicLong connectionSequence = new AtomicLong();
    private final StatementStatistics statistics = new StatementStatistics();
    private final Semaphore sessionSlots;
    private volatile boolean draining;

    public SessionRegistry(int nodeId, int maxSessionCount, MeterRegistry meters) {
        this(
                nodeId,
                maxSessionCount,
                meters,
                new SecureRandom(),
                new HashedWheelTimer(
                        new DefaultThreadFactory("gateway-timer", true), TIMER_TICK_MILLIS, TimeUnit.MILLISECONDS),
                InstantSource.system());
    }

    /** The sessions have no other source of randomness, timeouts and {@code now()} than these, so a simulation can replay them. */
    public SessionRegistry(
            int nodeId,
            int maxSessionCount,
            MeterRegistry meters,
            RandomGenerator random,
            Timer timer,
            InstantSource clock) {
        Preconditions.checkArgument(
                maxSessionCount > 0 && maxSessionCount <= 1 << (SEQUENCE_BITS - 1),
                "maxSessionCount %s is out of range",
                maxSessionCount);
        this.nodeId = nodeId;
        this.random = random;
        this.timer = timer;
        this.clock = clock;
        this.maxSessionCount = maxSessionCount;
        this.sessionSlots = new Semaphore(maxSessionCount);
        Gauge.builder("tidemark.gateway.sessions", sessionSlots, slots -> maxSessionCount - slots.availablePermits())
                .register(meters);
    }

    /** Returns whether the node {@code candidateId} may have issued {@code processId}. */
    static boolean isIssuedBy(int processId, int candidateId) {
        return createProcessId(candidateId, processId) == processId;
    }

    private static int createProcessId(int issuerId, long sequence) {
        return (issuerId << SEQUENCE_BITS | (int) (sequence & ((1 << SEQUENCE_BITS) - 1))) & Integer.MAX_VALUE;
    }

    public StatementStatistics getStatistics() {
        return statistics;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    int getNodeId() {
        return nodeId;
    }

    /** {@code startTimestamp} is a committed timestamp. */
    public SessionActivity registerConnection(FrontendConnection connection, long startTimestamp) {
        if (connections.size() >= maxSessionCount + SPARE_CONNECTION_COUNT) {
            throw createTooManyConnections();
        }
        while (true) {
            long sequence = connectionSequence.incrementAndGet();
            SessionActivity activity = new SessionActivity(
                    SessionIds.createId(createSessionName(), startTimestamp),
                    createProcessId(nodeId, sequence),
                    random.nextInt(),
                    connection,
                    timer,
                    clock);
            if (connections.putIfAbsent(activity.getProcessId(), activity) == null) {
                return activity;
            }
        }
    }

    /** The random part keeps ids unique across restarts, and keeps one user from guessing and fencing another's session. */
    private String createSessionName() {
        return nodeId + "-" + Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX);
    }

    /** Makes an authenticated connection a session, or throws 53300. */
    public void admitSession(SessionActivity activity, Login login) {
        if (!sessionSlots.tryAcquire()) {
            throw createTooManyConnections();
        }
        activity.setLogin(login);
    }

    public void unregisterConnection(SessionActivity activity) {
        activity.markEnded();
        if (activity.isAdmitted()) {
            sessionSlots.release();
        }
        connections.remove(activity.getProcessId());
    }

    /** From now on, ends the sessions of dropped users, whether they are idle or in the middle of a statement. */
    public void watchDroppedUsers(UserDirectory users, Supplier<Catalog> catalogs) {
        scheduleUserCheck(users, catalogs, 0);
    }

    private void scheduleUserCheck(UserDirectory users, Supplier<Catalog> catalogs, long checkedVersion) {
        timer.newTimeout(
                _ -> {
                    Catalog catalog = catalogs.get();
                    if (catalog.version() != checkedVersion) {
                        streamSessions().forEach(session -> terminateIfDropped(session, users, catalog));
                    }
                    scheduleUserCheck(users, catalogs, catalog.version());
                },
                USER_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private static void terminateIfDropped(SessionActivity session, UserDirectory users, Catalog catalog) {
        Login login = session.getLogin();
        if (catalog.version() > login.catalogVersion() && users.findUser(catalog, login) == null) {
            session.terminate(login.createDroppedError());
        }
    }

    Stream<SessionActivity> streamSessions() {
        return connections.values().stream().filter(SessionActivity::isAdmitted);
    }

    @Nullable
    SessionActivity findConnection(int processId) {
        return connections.get(processId);
    }

    public boolean isDraining() {
        return draining;
    }

    /** Makes every session end as soon as it is idle outside a transaction. */
    public void startDraining() {
        draining = true;
        for (SessionActivity activity : connections.values()) {
            if (activity.isAdmitted()) {
                activity.wakeUp();
            } else {
                activity.terminate(SHUTDOWN);
            }
        }
    }

    /** Cancels every statement and ends every session. */
    public void terminateSessions() {
        connections.values().forEach(activity -> activity.terminate(SHUTDOWN));
    }

    @Override
    public void close() {
        timer.stop();
    }

    private SqlException createTooManyConnections() {
        return new SqlException(
                SqlState.TOO_MANY_CONNECTIONS,
                "too many clients already: this gateway's limit is " + maxSessionCount + " sessions");
    }
}
