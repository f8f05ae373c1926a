package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.SequencerClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Renews the lock leases of all transactions of a gateway with one request, and reclaims their locks from a new leader. It sends none while they have none. Thread-safe. */
final class LockLeaseRenewer {
    private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(LockRequest.LEASE_MICROS) / 6;

    /** A lease survives two requests without a response. */
    private static final long CALL_TIMEOUT_MILLIS = TimeUnit.NANOSECONDS.toMillis(INTERVAL_NANOS);

    private final SequencerClient sequencer;
    private final Platform platform;
    private final Cancellation shutdown;
    private final Map<Long, Supplier<LockRequest.@Nullable Claim>> claimsByOwnerId = new LinkedHashMap<>();
    private boolean isRunning;

    LockLeaseRenewer(SequencerClient sequencer, Platform platform, Cancellation shutdown) {
        this.sequencer = sequencer;
        this.platform = platform;
        this.shutdown = shutdown;
    }

    /** {@code claim} returns the locks that the owner relies on, if any. Another thread calls it. */
    synchronized void addOwner(long ownerId, Supplier<LockRequest.@Nullable Claim> claim) {
        claimsByOwnerId.put(ownerId, claim);
        if (!isRunning) {
            isRunning = true;
            platform.runInBackground(this::renewLeases);
        }
    }

    synchronized void removeOwner(long ownerId) {
        claimsByOwnerId.remove(ownerId);
    }

    private void renewLeases() {
        boolean hasTimedOut = false;
        while (true) {
            // A call that has timed out has taken an interval, and a new leader may be waiting for the claims.
            if (!hasTimedOut) {
                platform.sleep(INTERVAL_NANOS, new Cancellation());
            }
            List<Long> renewedIds = listOwnersOrStop();
            if (renewedIds.isEmpty()) {
                return;
            }
            SequencerResponse.Done done = sequencer.tryCall(new LockRequest.Renew(renewedIds), CALL_TIMEOUT_MILLIS);
            hasTimedOut = done == null;
            if (done != null && done.value() != 0) {
                List<LockRequest.Claim> claims = listClaimSuppliers().stream()
                        .map(Supplier::get)
                        .filter(Objects::nonNull)
                        .toList();
                sequencer.trySend(new LockRequest.Reclaim(claims), CALL_TIMEOUT_MILLIS);
            }
        }
    }

    private synchronized List<Supplier<LockRequest.@Nullable Claim>> listClaimSuppliers() {
        return List.copyOf(claimsByOwnerId.values());
    }

    private synchronized List<Long> listOwnersOrStop() {
        isRunning = !claimsByOwnerId.isEmpty() && !shutdown.isCancelled();
        return isRunning ? List.copyOf(claimsByOwnerId.keySet()) : List.of();
    }
}
