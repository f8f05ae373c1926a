package dev.tidemark.gateway.cluster;

import com.google.common.collect.ImmutableList;
import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.TransportException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes the advisory locks of a gateway's sessions, and renews their leases with one request. Any thread may use it. */
public final class AdvisoryLockClient {
    private static final long RENEWAL_INTERVAL_MILLIS = TimeUnit.MICROSECONDS.toMillis(LockRequest.LEASE_MICROS) / 6;

    /** Below the timeout of a call. A longer wait repeats its request. */
    private static final long MAX_WAIT_MICROS = 1_000_000;

    /** After that, each renewal repeats the release. */
    private static final long RELEASE_TIMEOUT_MILLIS = 1_000;

    /** The leader revokes no lock within this many intervals after a renewal. Two are left for ending the session first. */
    private static final int MAX_UNCONFIRMED_ROUND_COUNT = 16;

    private final ClusterClient cluster;

    /** Those that hold a lock, or may. */
    private final Set<Lease> leases = new LinkedHashSet<>();

    private boolean isRenewing;

    /** Counts the renewals, so that a pause of the gateway, however long, counts as one interval. */
    private long roundCount;

    /** When a request was sent. */
    private record SendTime(long round, long nanos) {}

    public AdvisoryLockClient(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** {@code onRevoked} must end the session. Any thread may call it. */
    public Lease openLease(String sessionId, Runnable onRevoked) {
        return new Lease(sessionId, onRevoked);
    }

    /** The locks of one session. For the session's thread only. */
    public final class Lease {
        private final String sessionId;
        private final Runnable onRevoked;
        private List<AdvisoryLock> locks = List.of();
        private long requestCount;
        private long lastUseTimestamp;

        /** That of the last request that the leader has answered. It is null unless the session holds a lock. Guarded by the client. */
        private @Nullable SendTime confirmation;

        /** The last request, if it is a release without a response. Guarded by the client. */
        private LockRequest.@Nullable HoldAdvisoryLocks unconfirmedRelease;

        private Lease(String sessionId, Runnable onRevoked) {
            this.sessionId = sessionId;
            this.onRevoked = onRevoked;
        }

        /** Returns null unless the session holds a lock. */
        public @Nullable AdvisoryLockHolder findHolder() {
            return locks.isEmpty() ? null : new AdvisoryLockHolder(sessionId, requestCount);
        }

        /** Returns a timestamp after which no other session has committed under the lock that {@link #tryAcquire} has last added. */
        public long getLastUseTimestamp() {
            return lastUseTimestamp;
        }

        /**
         * Returns false if {@code lock} has not become available within {@code timeoutMicros}. After that or an exception, the locks are as before.
         *
         * @throws SqlException 40001 for a deadlock
         */
        public boolean tryAcquire(AdvisoryLock lock, long timeoutMicros, Cancellation cancellation) {
            if (locks.contains(lock)) {
                awaitConfirmation(cancellation);
                return true;
            }
            if (locks.size() == LockRequest.HoldAdvisoryLocks.MAX_LOCK_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a session can hold at most " + locks.size() + " advisory locks");
            }
            List<AdvisoryLock> extended = ImmutableList.<AdvisoryLock>builder()
                    .addAll(locks)
                    .add(lock)
                    .build();
            long startNanos = cluster.platform().getNanos();
            // A request without a response may have been granted.
            boolean needsRelease = addLease(this);
            RetryPolicy retries = new RetryPolicy(cluster.platform(), cancellation);
            try {
                while (true) {
                    long waitMicros = Math.clamp(
                            timeoutMicros
                                    - TimeUnit.NANOSECONDS.toMicros(
                                            cluster.platform().getNanos() - startNanos),
                            0,
                            MAX_WAIT_MICROS);
                    boolean wasUncertain = needsRelease;
                    needsRelease = true;
                    SendTime sendTime = getSendTime();
                    switch (sendRequest(
                            new LockRequest.HoldAdvisoryLocks(sessionId, ++requestCount, extended, waitMicros),
                            cancellation)) {
                        case SequencerResponse.Done done -> {
                            locks = extended;
                            lastUseTimestamp = done.value() != 0 ? done.value() : done.timestamp();
                            recordGrant(sendTime);
                            needsRelease = false;
                            return true;
                        }
                        case SequencerResponse.LockUnavailable _
                        when waitMicros == 0 -> {
                            needsRelease = wasUncertain;
                            return false;
                        }
                        case SequencerResponse.LockUnavailable _ ->
                            retries = new RetryPolicy(cluster.platform(), cancellation);
                        case SequencerResponse.Refused(SqlError error) -> throw convertRefusal(error);
                        default ->
                            retries.waitBeforeRetry("the log leader does not answer a request for an advisory lock");
                    }
                }
            } finally {
                if (needsRelease) {
                    sendRelease();
                } else if (locks.isEmpty()) {
                    removeLease(this);
                }
            }
        }

        /** Releases the locks that {@code isRetained} rejects. If the leader does not answer in time, that continues in the background. */
        public void retainLocks(Predicate<AdvisoryLock> isRetained) {
            List<AdvisoryLock> retained = locks.stream().filter(isRetained).toList();
            if (retained.size() < locks.size()) {
                locks = retained;
                sendRelease();
            }
        }

        /** Waits while the leader may have revoked the locks, as after a pause of the gateway. A revocation cancels the wait. */
        private void awaitConfirmation(Cancellation cancellation) {
            RetryPolicy retries = new RetryPolicy(cluster.platform(), cancellation);
            while (!isConfirmed()) {
                retries.waitBeforeRetry("the log leader does not confirm an advisory lock");
            }
        }

        private boolean isConfirmed() {
            synchronized (AdvisoryLockClient.this) {
                return confirmation != null
                        && TimeUnit.NANOSECONDS.toMillis(cluster.platform().getNanos() - confirmation.nanos())
                                < MAX_UNCONFIRMED_ROUND_COUNT * RENEWAL_INTERVAL_MILLIS;
            }
        }

        private void recordGrant(SendTime sendTime) {
            synchronized (AdvisoryLockClient.this) {
                confirmation = Objects.requireNonNullElse(confirmation, sendTime);
                recordRenewal(sendTime);
            }
        }

        private void recordRenewal(SendTime sendTime) {
            synchronized (AdvisoryLockClient.this) {
                if (confirmation != null && confirmation.nanos() < sendTime.nanos()) {
                    confirmation = sendTime;
                }
            }
        }

        private void sendRelease() {
            LockRequest.HoldAdvisoryLocks request =
                    new LockRequest.HoldAdvisoryLocks(sessionId, ++requestCount, locks, 0);
            synchronized (AdvisoryLockClient.this) {
                unconfirmedRelease = request;
                confirmation = locks.isEmpty() ? null : confirmation;
            }
            if (cluster.sequencer().trySend(request, RELEASE_TIMEOUT_MILLIS)) {
                confirmRelease(request);
            }
        }

        private void confirmRelease(LockRequest.HoldAdvisoryLocks request) {
            synchronized (AdvisoryLockClient.this) {
                if (request.equals(unconfirmedRelease)) {
                    unconfirmedRelease = null;
                    if (request.locks().isEmpty()) {
                        removeLease(this);
                    }
                }
            }
        }

        private SqlException convertRefusal(SqlError error) {
            if (error.equals(AdvisoryLockHolder.LOCKS_REVOKED)) {
                onRevoked.run();
            }
            return error.toException();
        }
    }

    private SequencerResponse sendRequest(LockRequest request, Cancellation cancellation) {
        try {
            return cancellation.await(cluster.sequencer().startCall(request));
        } catch (TransportException _) {
            return new SequencerResponse.Indeterminate();
        }
    }

    /** Returns whether {@code lease} had an unconfirmed release, which its next request replaces. */
    private synchronized boolean addLease(Lease lease) {
        leases.add(lease);
        boolean hadRelease = lease.unconfirmedRelease != null;
        lease.unconfirmedRelease = null;
        if (!isRenewing) {
            isRenewing = true;
            cluster.platform().runInBackground(this::renewLeases);
        }
        return hadRelease;
    }

    private synchronized void removeLease(Lease lease) {
        leases.remove(lease);
        lease.confirmation = null;
    }

    private synchronized SendTime getSendTime() {
        return new SendTime(roundCount, cluster.platform().getNanos());
    }

    /** Starts a round of renewals, and returns the leases that the leader may be about to revoke. They remain until their release. */
    private synchronized List<Lease> expireLeases() {
        roundCount++;
        List<Lease> expired = leases.stream()
                .filter(lease -> lease.confirmation != null
                        && roundCount - lease.confirmation.round() >= MAX_UNCONFIRMED_ROUND_COUNT)
                .toList();
        expired.forEach(lease -> lease.confirmation = null);
        return expired;
    }

    private void renewLeases() {
        while (true) {
            cluster.platform().sleep(TimeUnit.MILLISECONDS.toNanos(RENEWAL_INTERVAL_MILLIS), new Cancellation());
            expireLeases().forEach(lease -> lease.onRevoked.run());
            SendTime sendTime = getSendTime();
            Map<String, Lease> renewed = new LinkedHashMap<>();
            List<LockRequest.HoldAdvisoryLocks> releases = new ArrayList<>();
            synchronized (this) {
                isRenewing = !leases.isEmpty() && !cluster.shutdown().isCancelled();
                if (!isRenewing) {
                    return;
                }
                leases.forEach(lease -> renewed.put(lease.sessionId, lease));
                leases.stream()
                        .map(lease -> lease.unconfirmedRelease)
                        .filter(Objects::nonNull)
                        .forEach(releases::add);
            }
            startCall(new LockRequest.RenewSessions(List.copyOf(renewed.keySet())), response -> {
                if (response instanceof SequencerResponse.FencedSessions(List<String> fencedIds)) {
                    fencedIds.stream()
                            .map(renewed::get)
                            .filter(Objects::nonNull)
                            .forEach(lease -> {
                                removeLease(lease);
                                lease.onRevoked.run();
                            });
                    renewed.values().forEach(lease -> lease.recordRenewal(sendTime));
                }
            });
            for (LockRequest.HoldAdvisoryLocks release : releases) {
                startCall(release, response -> {
                    if (response instanceof SequencerResponse.Done) {
                        Objects.requireNonNull(renewed.get(release.sessionId())).confirmRelease(release);
                    }
                });
            }
        }
    }

    /** A call that is slow must not delay the next renewal. */
    private void startCall(LockRequest request, Consumer<SequencerResponse> handler) {
        cluster.platform().runInBackground(() -> handler.accept(sendRequest(request, new Cancellation())));
    }
}
