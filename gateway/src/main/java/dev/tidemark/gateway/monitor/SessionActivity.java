package dev.tidemark.gateway.monitor;

import com.google.common.base.Ascii;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.slot.SlotProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.auth.Login;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.gateway.transaction.ClusterExecution;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendConnection;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one session is doing, and the means to interrupt it. The session's thread updates it; any thread may read it, cancel
 * the statement or terminate the session.
 */
public final class SessionActivity {
    private static final SqlError STATEMENT_TIMEOUT =
            SqlError.of(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    private static final SqlError USER_REQUEST =
            SqlError.of(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    private static final SqlError CLIENT_DISCONNECTED =
            SqlError.of(SqlState.CONNECTION_FAILURE, "the client closed the connection");

    private static final long DISCONNECT_TICK_MILLIS = 250;

    /** A write may run for this many ticks after a disconnect, so that a client need not wait for a short one. */
    private static final int GRACE_TICK_COUNT = 4;

    /** The same for a write by primary key, which costs little while it waits. */
    private static final int POINT_GRACE_TICK_COUNT = 20;

    private final int processId;
    private final int secretKey;
    private final FrontendConnection connection;
    private final Timer timer;
    private final InstantSource clock;
    private final Object timeoutLock = new Object();
    private final long startMicros = getNowMicros();

    private volatile String sessionId;
    private volatile @Nullable Login login;
    private volatile String applicationName = "";
    private volatile Phase phase = Phase.STARTING;
    private volatile @Nullable ClusterExecution runningTransaction;
    private volatile String statementText = "";
    private volatile long statementStartMicros;
    private final Cancellation cancellation = new Cancellation();
    private volatile @Nullable SqlError terminationReason;
    private volatile boolean runsQuery;
    private volatile boolean hasEnded;

    /** The rest of the running write's grace period, or 0 if there is no write. */
    private final AtomicInteger remainingTickCount = new AtomicInteger();

    /** The length of the input that is known to end inside the open block, or -1. */
    private volatile long uncommittedInputBytes = -1;

    private @Nullable Timeout timeout;
    private @Nullable Supplier<CommitReport.Statistics> workSource;

    /** The sequences of the session's transactions that ended with 40003 and may still commit. For the session's thread only. */
    private final RangeSet<Long> unresolvedSequences = TreeRangeSet.create();

    /** The states of a session. */
    public enum Phase {
        STARTING,
        IDLE,
        IDLE_IN_TRANSACTION,
        /** Working through a pipeline's messages, or waiting for the rest of them. */
        PROCESSING,
        WAITING_FOR_ADMISSION,
        READING,
        BUFFERING,
        COMMITTING,
        /** Sending rows, which may include computing them. */
        SENDING;

        public boolean isIdle() {
            return this == STARTING || this == IDLE || this == IDLE_IN_TRANSACTION;
        }
    }

    SessionActivity(
            String sessionId,
            int processId,
            int secretKey,
            FrontendConnection connection,
            Timer timer,
            InstantSource clock) {
        this.sessionId = sessionId;
        this.processId = processId;
        this.secretKey = secretKey;
        this.connection = connection;
        this.timer = timer;
        this.clock = clock;
        connection.addCloseListener(this::cancelIfAbandoned);
        connection.addCloseListener(this::scheduleDisconnectTick);
    }

    /**
     * Ends the session of a client that has disconnected, unless its statement is a write that can still commit. Cancelling only the statement
     * would not do, because later input may depend on it, as on a lock that it takes.
     */
    public void cancelIfAbandoned() {
        if (connection.isDisconnected()
                && (runsQuery
                        || isWaitingForLock()
                        || phase == Phase.SENDING
                        || connection.getReceivedBytes() == uncommittedInputBytes)) {
            terminate(CLIENT_DISCONNECTED);
        }
    }

    /**
     * Ends the session of a disconnected client once a write outlasts its grace period. A commit request that has been sent
     * takes effect wholly or not at all, as after any cancellation.
     */
    private void terminateAbandonedWrite() {
        if (remainingTickCount.getAndUpdate(count -> Math.max(0, count - 1)) == 1) {
            terminate(CLIENT_DISCONNECTED);
        } else {
            // A query or a wait may have started since the disconnect.
            cancelIfAbandoned();
            scheduleDisconnectTick();
        }
    }

    private void scheduleDisconnectTick() {
        if (!hasEnded) {
            timer.newTimeout(_ -> terminateAbandonedWrite(), DISCONNECT_TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Notes that the session evaluates or commits writes, or waits to do so, until {@link #endWrite}. */
    public void beginWrite(boolean isPointAccess) {
        remainingTickCount.setRelease(isPointAccess ? POINT_GRACE_TICK_COUNT : GRACE_TICK_COUNT);
    }

    public void endWrite() {
        remainingTickCount.setRelease(0);
    }

    /** Notes that the thread of the session has ended. */
    void markEnded() {
        hasEnded = true;
        stopTimer();
    }

    /** Nothing is being ordered meanwhile, and the locks that the statement already has must end with its session. */
    private boolean isWaitingForLock() {
        return runningTransaction instanceof ClusterExecution execution
                && execution.getProgress().phase() == Progress.Phase.WAITING_FOR_LOCK;
    }

    /** Runs {@code query}, which has no effect but its rows, so that a disconnect cancels it. */
    public <T> T runQuery(Supplier<T> query) {
        runsQuery = true;
        try {
            return query.get();
        } finally {
            runsQuery = false;
        }
    }

    /** Notes that the pipeline leaves its block open, and that the session has taken no later input. */
    public void markCommitNotReceived() {
        uncommittedInputBytes = connection.getTakenBytes();
    }

    public static long getNowMicros() {
        return toMicros(Instant.now());
    }

    private static long toMicros(Instant now) {
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(now.getNano());
    }

    /** Records that the transactions after {@code startSequence}, up to {@code endSequence}, may still commit. */
    public void addUnresolvedTransactions(long startSequence, long endSequence) {
        unresolvedSequences.add(Range.openClosed(startSequence, endSequence));
    }

    /** Passes {@code resolver} the transactions that may still commit, and forgets them if it returns. */
    void resolveTransactions(Consumer<List<TransactionId>> resolver) {
        resolver.accept(ImmutableRangeSet.copyOf(unresolvedSequences).asSet(DiscreteDomain.longs()).stream()
                .<TransactionId>map(sequence -> new TransactionId.Session(sessionId, sequence))
                .toList());
        unresolvedSequences.clear();
    }

    /** Changes the session's id, so it must precede the session's admission. */
    public void markPooled() {
        String pooledId = SessionIds.markPooled(sessionId);
        sessionId = pooledId;
    }

    public String getSessionId() {
        return sessionId;
    }

    public int getProcessId() {
        return processId;
    }

    public SlotProtocol.SlotOwner getSlotOwner() {
        return new SlotProtocol.SlotOwner(sessionId, processId);
    }

    public long getReceivedBytes() {
        return connection.getReceivedBytes();
    }

    public int getSecretKey() {
        return secretKey;
    }

    /** Only an admitted session has a login. */
    public Login getLogin() {
        return Objects.requireNonNull(login);
    }

    public String getUserName() {
        return getLogin().userName();
    }

    boolean isAdmitted() {
        return login != null;
    }

    void setLogin(Login newLogin) {
        login = newLogin;
    }

    public Phase getPhase() {
        return phase;
    }

    /** {@code transaction} is the one whose progress describes the phase. */
    public void setPhase(Phase newPhase, @Nullable ClusterExecution transaction) {
        runningTransaction = transaction;
        phase = newPhase;
    }

    /** Runs {@code wait} for another session. The phase shows that, unless the progress of the transaction is more specific. */
    public void runWaiting(Runnable wait) {
        Phase previous = phase;
        phase = Phase.WAITING_FOR_ADMISSION;
        try {
            wait.run();
        } finally {
            phase = previous;
        }
    }

    /** {@code source} returns the work of the pipeline's latest transaction since its previous call. */
    public void setWorkSource(Supplier<CommitReport.Statistics> source) {
        workSource = source;
    }

    /** Returns the work that no completed statement has been charged with yet. */
    public CommitReport.Statistics takeWork() {
        return workSource == null ? CommitReport.Statistics.NONE : workSource.get();
    }

    /** It is the same for all statements, so that cursors and dataflows which outlive theirs observe only the current one. */
    public Cancellation getCancellation() {
        return cancellation;
    }

    /** Leaves the idle state. A cancellation that arrived too late for the last pipeline does not affect this one. */
    public void beginPipeline(long statementTimeoutMillis) {
        cancellation.reset();
        phase = Phase.PROCESSING;
        startStatementTimer(statementTimeoutMillis);
        checkNotTerminated();
    }

    public void endPipeline(boolean inTransactionBlock, String application) {
        applicationName = application;
        workSource = null;
        phase = inTransactionBlock ? Phase.IDLE_IN_TRANSACTION : Phase.IDLE;
    }

    /** Returns the start time, which is the statement's value of {@code statement_timestamp()}. */
    public long beginStatement(String visibleText) {
        long nowMicros = toMicros(clock.instant());
        statementText = visibleText;
        statementStartMicros = nowMicros;
        return nowMicros;
    }

    /** Replaces the session's timer by one that cancels the statement. A timeout of 0 disables it. */
    public void startStatementTimer(long timeoutMillis) {
        stopTimer();
        if (timeoutMillis > 0) {
            synchronized (timeoutLock) {
                timeout = timer.newTimeout(this::expireStatement, timeoutMillis, TimeUnit.MILLISECONDS);
            }
        }
    }

    /** As {@link #startStatementTimer}, and forgets a timeout that expired too late to end the previous statement. */
    public void startNextStatementTimer(long timeoutMillis) {
        stopTimer();
        cancellation.resetReason(STATEMENT_TIMEOUT);
        startStatementTimer(timeoutMillis);
    }

    /** The timer's thread may get here after the statement has ended. */
    private void expireStatement(Timeout expired) {
        synchronized (timeoutLock) {
            if (expired.equals(timeout) && !cancellation.isCancelled()) {
                cancel(STATEMENT_TIMEOUT);
            }
        }
    }

    /** Replaces the session's timer by one that terminates the session. A timeout of 0 disables it. */
    public void startTerminationTimer(long timeoutMillis, SqlError reason) {
        stopTimer();
        if (timeoutMillis > 0) {
            timeout = timer.newTimeout(_ -> terminate(reason), timeoutMillis, TimeUnit.MILLISECONDS);
        }
    }

    public void stopTimer() {
        if (timeout != null) {
            timeout.cancel();
            synchronized (timeoutLock) {
                timeout = null;
            }
        }
    }

    /** Cancels the running statement, and returns false if there is none. */
    public boolean cancelStatement() {
        if (phase.isIdle()) {
            return false;
        }
        cancel(USER_REQUEST);
        return true;
    }

    /** Cancels the running statement and ends the session with {@code reason}. */
    public void terminate(SqlError reason) {
        terminationReason = reason;
        cancel(reason);
        connection.closeAfterTimeout();
    }

    /** Returns whether a statement that failed with {@code errorState} was cancelled by {@link #terminate}. */
    public boolean isTerminatedWith(SqlState errorState) {
        SqlError reason = terminationReason;
        return reason != null && reason.state() == errorState;
    }

    public void checkNotTerminated() {
        SqlError reason = terminationReason;
        if (reason != null) {
            throw new ConnectionClosedException(reason);
        }
    }

    public void checkConnected() {
        if (connection.isClosed()) {
            throw new ConnectionClosedException();
        }
    }

    void wakeUp() {
        connection.wakeUp();
    }

    SessionReport createReport(int nodeId) {
        ClusterExecution transaction = runningTransaction;
        return new SessionReport(
                sessionId,
                nodeId,
                processId,
                getUserName(),
                applicationName,
                connection.getClientAddress(),
                startMicros,
                phase,
                Ascii.truncate(statementText, SessionReport.MAX_STATEMENT_LENGTH, "..."),
                statementStartMicros,
                transaction == null ? null : transaction.getProgress());
    }

    private void cancel(SqlError reason) {
        cancellation.cancel(reason);
        connection.wakeUp();
    }
}
