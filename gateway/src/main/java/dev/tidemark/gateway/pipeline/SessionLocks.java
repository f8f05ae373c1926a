package dev.tidemark.gateway.pipeline;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.gateway.cluster.AdvisoryLockClient;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.statement.LockingSession;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The advisory locks of one session. It holds a lock until it has released each acquisition. For the session's thread only. */
public final class SessionLocks implements LockingSession {
    private final Coordinator coordinator;
    private final SessionActivity activity;
    private final Multiset<AdvisoryLock> sessionLocks = HashMultiset.create(0);

    /** For each lock of the transaction, the number of the session's last savepoint before its first acquisition. */
    private final Map<AdvisoryLock, Long> transactionLocks = new HashMap<>(0);

    private AdvisoryLockClient.@Nullable Lease lease;

    public SessionLocks(Coordinator coordinator, SessionActivity activity) {
        this.coordinator = coordinator;
        this.activity = activity;
    }

    @Override
    public long getOwnerId() {
        return AdvisoryLockHolder.computeOwnerId(activity.getSessionId());
    }

    @Override
    public @Nullable AdvisoryLockHolder findHolder() {
        return lease == null ? null : lease.findHolder();
    }

    /**
     * Returns false if {@code lock} has not become available within {@code timeoutMicros}.
     *
     * @param savepointNumber present for a lock that ends with the transaction
     * @param onGranted runs if the session did not hold the lock, with a timestamp that includes the commits of its earlier holders. If
     *     it throws, the lock is released.
     */
    public boolean tryAcquire(
            AdvisoryLock lock, @Nullable Long savepointNumber, long timeoutMicros, LongConsumer onGranted) {
        if (lease == null) {
            lease = coordinator
                    .getAdvisoryLocks()
                    .openLease(activity.getSessionId(), () -> activity.terminate(AdvisoryLockHolder.LOCKS_REVOKED));
        }
        if (!lease.tryAcquire(lock, timeoutMicros, activity.getCancellation())) {
            return false;
        }
        if (!isHeld(lock)) {
            try {
                onGranted.accept(lease.getLastUseTimestamp());
            } catch (RuntimeException e) {
                releaseUnheldLocks();
                throw e;
            }
        }
        if (savepointNumber == null) {
            sessionLocks.add(lock);
        } else {
            transactionLocks.putIfAbsent(lock, savepointNumber);
        }
        return true;
    }

    /** Releases one session-level acquisition of {@code lock}, or returns false if there is none. */
    public boolean release(AdvisoryLock lock) {
        boolean wasHeld = sessionLocks.remove(lock);
        releaseUnheldLocks();
        return wasHeld;
    }

    public void releaseSessionLocks() {
        sessionLocks.clear();
        releaseUnheldLocks();
    }

    /** Releases the locks that the transaction has taken after the savepoint {@code savepointNumber}, or with 0 all of them. */
    void releaseTransactionLocks(long savepointNumber) {
        if (!transactionLocks.isEmpty()) {
            transactionLocks.values().removeIf(number -> number >= savepointNumber);
            releaseUnheldLocks();
        }
    }

    void close() {
        transactionLocks.clear();
        releaseSessionLocks();
    }

    private boolean isHeld(AdvisoryLock lock) {
        return sessionLocks.contains(lock) || transactionLocks.containsKey(lock);
    }

    private void releaseUnheldLocks() {
        if (lease != null) {
            lease.retainLocks(this::isHeld);
        }
    }
}
