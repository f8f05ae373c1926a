package dev.tidemark.gateway.transaction;

import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.SequencerClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Renews the lock leases of all transactions of a gateway with one request. It sends none while they have none. Thread-safe. */
final class LockLeaseRenewer {
    private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(LockRequest.LEASE_MICROS) / 6;

    /** A lease survives two requests without a response. */
    private static final long CALL_TIMEOUT_MILLIS = TimeUnit.NANOSECONDS.toMillis(INTERVAL_NANOS);

    private final SequencerClient sequencer;
    private final Platform platform;
    private final Cancellation shutdown;
    private final Set<Long> ownerIds = new LinkedHashSet<>();
    private boolean isRunning;

    LockLeaseRenewer(SequencerClient sequencer, Platform platform, Cancellation shutdown) {
        this.sequencer = sequencer;
        this.platform = platform;
        this.shutdown = shutdown;
    }

    synchronized void addOwner(long ownerId) {
        ownerIds.add(ownerId);
        if (!isRunning) {
            isRunning = true;
            platform.runInBackground(this::renewLeases);
        }
    }

    synchronized void removeOwner(long ownerId) {
        ownerIds.remove(ownerId);
    }

    private void renewLeases() {
        while (true) {
            platform.sleep(INTERVAL_NANOS, new Cancellation());
            List<Long> renewedIds = listOwnersOrStop();
            if (renewedIds.isEmpty()) {
                return;
            }
            sequencer.trySend(new LockRequest.Renew(renewedIds), CALL_TIMEOUT_MILLIS);
        }
    }

    private synchronized List<Long> listOwnersOrStop() {
        isRunning = !ownerIds.isEmpty() && !shutdown.isCancelled();
        return isRunning ? List.copyOf(ownerIds) : List.of();
    }
}
