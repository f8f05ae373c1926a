package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link ClusterSnapshot} that this gateway knows of. Commit responses advance it, and a refresh asks the log
 * leader. Refreshes that overlap share one call. Any thread may call any method.
 */
public final class SnapshotTracker implements AutoCloseable {
    private static final long CALL_TIMEOUT_MILLIS = 2_000;

    /** An idle gateway stays close enough to the end of the log for its next write to be folded. */
    private static final long POLL_INTERVAL_MILLIS = 50;

    private final LeaderCaller leader;
    private final Platform platform;
    private final AtomicReference<ClusterSnapshot> view = new AtomicReference<>(
            new ClusterSnapshot(0, Catalog.INITIAL, Topology.UNINITIALIZED, OutcomeHorizon.INITIAL));
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("view-tracker").daemon().factory());
    private boolean callInFlight;
    /** Completed by the call after the one in flight, which may have started before its callers did. */
    private @Nullable CompletableFuture<ClusterSnapshot> nextRefresh;

    SnapshotTracker(LeaderCaller leader, Platform platform) {
        this.leader = leader;
        this.platform = platform;
    }

    /** Starts to refresh the view in the background. */
    public void startPolling() {
        poller.scheduleWithFixedDelay(this::startRefresh, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public ClusterSnapshot getSnapshot() {
        return Objects.requireNonNull(view.get());
    }

    /** Returns a view that includes everything committed before the call. */
    public ClusterSnapshot refreshSnapshot(Cancellation cancellation) {
        return new RetryPolicy(platform, cancellation).repeatUntilAnswered(this::startRefresh);
    }

    /** Refreshes the view if the leader answers. Without it the view is only older, which every caller tolerates. */
    public void tryRefresh() {
        startRefresh().exceptionally(_ -> getSnapshot()).join();
    }

    /** Notes that {@code timestamp} is committed, and that the catalog had {@code catalogVersion} at it. */
    public void observeCommit(long timestamp, long catalogVersion) {
        view.updateAndGet(known -> timestamp > known.timestamp()
                        && catalogVersion == known.catalog().version()
                ? known.withTimestamp(timestamp)
                : known);
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }

    private CompletableFuture<ClusterSnapshot> startRefresh() {
        CompletableFuture<ClusterSnapshot> refresh;
        synchronized (this) {
            if (callInFlight) {
                nextRefresh = nextRefresh == null ? new CompletableFuture<>() : nextRefresh;
                return nextRefresh;
            }
            callInFlight = true;
            refresh = new CompletableFuture<>();
        }
        callLeader(refresh);
        return refresh;
    }

    private void callLeader(CompletableFuture<ClusterSnapshot> refresh) {
        ClusterSnapshot known = getSnapshot();
        SequencerProtocol.StateRequest request = new SequencerProtocol.StateRequest(
                known.catalog().version(), known.topology().version());
        leader.readState(SequencerProtocol.READ_STATE, request, CALL_TIMEOUT_MILLIS)
                .whenComplete((response, failure) -> {
                    ClusterSnapshot latest = failure == null ? installSnapshot(known, response) : known;
                    CompletableFuture<ClusterSnapshot> next;
                    synchronized (this) {
                        next = nextRefresh;
                        nextRefresh = null;
                        callInFlight = next != null;
                    }
                    if (next != null) {
                        callLeader(next);
                    }
                    if (failure == null) {
                        refresh.complete(latest);
                    } else {
                        refresh.completeExceptionally(failure);
                    }
                });
    }

    private ClusterSnapshot installSnapshot(ClusterSnapshot known, SequencerProtocol.StateResponse response) {
        ClusterSnapshot received = new ClusterSnapshot(
                response.timestamp(),
                Objects.requireNonNullElse(response.catalog(), known.catalog()),
                Objects.requireNonNullElse(response.topology(), known.topology()),
                response.outcomeHorizon());
        // A later timestamp was observed under the known catalog, so the catalog has not changed in between.
        view.updateAndGet(current ->
                current.timestamp() > received.timestamp() ? received.withTimestamp(current.timestamp()) : received);
        return received;
    }
}
