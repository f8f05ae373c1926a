package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.transport.Empty;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Polls the sequencer for the end of a lease, once for all writers of a gateway that wait for it. Any thread may call it. */
final class LeaseWatcher {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final SequencerClient sequencer;
    private final Platform platform;
    private final Cancellation shutdown;
    private final Map<Long, CompletableFuture<Empty>> releasesByOwnerId = new ConcurrentHashMap<>();

    LeaseWatcher(SequencerClient sequencer, Platform platform, Cancellation shutdown) {
        this.sequencer = sequencer;
        this.platform = platform;
        this.shutdown = shutdown;
    }

    /** Blocks until the lease of {@code ownerId} has ended, or the sequencer has not answered. */
    void awaitRelease(long ownerId, Cancellation cancellation) {
        CompletableFuture<Empty> created = new CompletableFuture<>();
        CompletableFuture<Empty> existing = releasesByOwnerId.putIfAbsent(ownerId, created);
        if (existing == null) {
            platform.runInBackground(() -> pollLease(ownerId, created));
        }
        platform.awaitCompletion(existing == null ? created : existing, cancellation);
    }

    private void pollLease(long ownerId, CompletableFuture<Empty> release) {
        try {
            do {
                platform.sleep(POLL_INTERVAL_NANOS, shutdown);
            } while (sequencer.sendOnce(new SequencerRequest.ReadLease(ownerId), shutdown)
                            instanceof SequencerResponse.Done done
                    && done.value() != 0);
        } catch (SqlException _) {
            // The next attempt of each writer reports an unreachable sequencer.
        } finally {
            releasesByOwnerId.remove(ownerId, release);
            release.complete(Empty.INSTANCE);
        }
    }
}
