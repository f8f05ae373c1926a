package dev.tidemark.gateway.cluster;

import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The latest {@link ClusterSnapshot} that this gateway knows of. Commit responses advance it, and a refresh asks the log
 * leader. Any thread may call any method.
 *
 * <p>Concurrent refreshes share a call. If the leader is on this host, those of each event loop do, so that a call and its
 * response stay on that loop. Otherwise those of the whole gateway do, because the leader's packet rate limits a large cluster.
 */
public final class SnapshotTracker implements AutoCloseable {
    private static final long CALL_TIMEOUT_MILLIS = 2_000;

    /** An idle gateway stays close enough to the end of the log for its next write to be folded. */
    private static final long POLL_INTERVAL_MILLIS = 50;

    /** How long a response proves the catalog recent enough for a check of privileges. It spans several polls. */
    private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(3 * POLL_INTERVAL_MILLIS);

    private static final long WATCH_TIMEOUT_MILLIS = 500;
    /** Further refreshes wait for a response, and so share larger calls when the leader is busy. See journal/read-timestamps.md. */
    private static final int MAX_CALLS_PER_LOOP = 2;

    private static final int MAX_CALLS_PER_GATEWAY = 4;
    /** The nodes divide these calls in flight among themselves, but each may have one. That bounds the leader's packets. */
    private static final int MAX_CALLS_PER_CLUSTER = 128;

    private final LeaderCaller leader;
    private final Platform platform;
    private final WriteTracker writes = new WriteTracker();
    private final AtomicReference<View> view = new AtomicReference<>(
            new View(new ClusterSnapshot(0, Catalog.INITIAL, Topology.UNINITIALIZED, OutcomeHorizon.INITIAL), -1));
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("view-tracker").daemon().factory());
    private final SharedCall<ClusterSnapshot> gatewayRefresh;
    private final Map<CarrierLoop, SharedCall<ClusterSnapshot>> loopRefreshes = new ConcurrentHashMap<>();

    /** {@link #LEASE_NANOS} after the start of a call whose response is in {@link #view}. A race can only shorten it. */
    private volatile long leaseEndNanos;

    private volatile List<LostRange> lostRanges = List.of();

    SnapshotTracker(LeaderCaller leader, Platform platform) {
        this.leader = leader;
        this.platform = platform;
        leaseEndNanos = platform.getNanos();
        gatewayRefresh =
                new SharedCall<>(this::callLeader, Runnable::run, this::getMaxGatewayCallCount, platform::getNanos);
    }

    /** Starts to refresh the view in the background. */
    public void startPolling() {
        poller.scheduleWithFixedDelay(this::startRefresh, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        poller.scheduleWithFixedDelay(writes::expireTables, 0, WATCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    public WriteTracker getWrites() {
        return writes;
    }

    public ClusterSnapshot getSnapshot() {
        return Objects.requireNonNull(view.get()).snapshot();
    }

    /** Returns a view that includes everything committed before the call. */
    public ClusterSnapshot refreshSnapshot(Cancellation cancellation) {
        return new RetryPolicy(platform, cancellation).repeatUntilAnswered(this::startRefresh);
    }

    /** Returns a view that includes every commit after which a call of {@link #awaitLeaseExpiry} has returned, on any gateway. */
    public ClusterSnapshot getLeasedSnapshot(Cancellation cancellation) {
        return platform.getNanos() - leaseEndNanos < 0 ? getSnapshot() : refreshSnapshot(cancellation);
    }

    /** Throws 72000 if an override that a refresh has reported has discarded what a client may have seen at {@code timestamp}. */
    public void checkNotLost(long timestamp) {
        lostRanges.forEach(lost -> lost.checkExcludes(timestamp));
    }

    /** Returns the term of the last override before any snapshot that this tracker has returned, or 0. */
    public long getOverrideTerm() {
        return LostRange.getLastTerm(lostRanges);
    }

    /** Waits until each gateway knows what has committed so far, or must ask the leader. The clocks' rates may differ by a tenth. */
    public void awaitLeaseExpiry() {
        platform.sleep(LEASE_NANOS + LEASE_NANOS / 10, new Cancellation());
    }

    /** Refreshes the view if the leader answers. Without it the view is only older, which every caller tolerates. */
    public void tryRefresh() {
        startRefresh().exceptionally(_ -> getSnapshot()).join();
    }

    /** Notes that {@code timestamp} is committed, and that the catalog had {@code catalogVersion} at it. */
    public void observeCommit(long timestamp, long catalogVersion) {
        view.updateAndGet(known -> timestamp > known.snapshot().timestamp()
                        && catalogVersion == known.snapshot().catalog().version()
                ? new View(known.snapshot().withTimestamp(timestamp), known.responseTimestamp())
                : known);
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }

    CompletableFuture<ClusterSnapshot> startRefresh() {
        CarrierLoop loop = leader.isLeaderOnThisHost() ? CarrierLoop.findCurrent() : null;
        if (loop == null) {
            return gatewayRefresh.joinNextCall();
        }
        SharedCall<ClusterSnapshot> refresh = loopRefreshes.get(loop);
        if (refresh == null) {
            refresh = loopRefreshes.computeIfAbsent(
                    loop,
                    _ -> new SharedCall<>(
                            this::callLeader, loop::runAfterTurn, () -> MAX_CALLS_PER_LOOP, platform::getNanos));
        }
        return refresh.joinNextCall();
    }

    private int getMaxGatewayCallCount() {
        int nodeCount = Math.max(1, getSnapshot().topology().nodes().size());
        return Math.clamp(MAX_CALLS_PER_CLUSTER / nodeCount, 1, MAX_CALLS_PER_GATEWAY);
    }

    private CompletableFuture<ClusterSnapshot> callLeader() {
        View current = Objects.requireNonNull(view.get());
        ClusterSnapshot known = current.snapshot();
        RecentWrites.Request writeRequest = writes.createRequest(current.responseTimestamp());
        SequencerProtocol.StateRequest request = new SequencerProtocol.StateRequest(
                known.catalog().version(), known.topology().version(), writeRequest);
        long startNanos = platform.getNanos();
        return leader.readState(SequencerProtocol.READ_STATE, request, CALL_TIMEOUT_MILLIS)
                .thenApply(response -> {
                    if (writeRequest != null && response.writes() != null) {
                        writes.applyWrites(writeRequest, response.writes(), response.timestamp());
                    }
                    ClusterSnapshot received = installSnapshot(known, response);
                    leaseEndNanos = startNanos + LEASE_NANOS;
                    return received;
                });
    }

    private ClusterSnapshot installSnapshot(ClusterSnapshot known, SequencerProtocol.StateResponse response) {
        if (!response.lostRanges().isEmpty()) {
            lostRanges = response.lostRanges();
        }
        ClusterSnapshot received = new ClusterSnapshot(
                response.timestamp(),
                Objects.requireNonNullElse(response.catalog(), known.catalog()),
                Objects.requireNonNullElse(response.topology(), known.topology()),
                response.outcomeHorizon());
        view.updateAndGet(current -> current.mergeResponse(received));
        return received;
    }

    /** {@code snapshot} is the newest response, from {@code responseTimestamp}, with the timestamp of any later commit. */
    private record View(ClusterSnapshot snapshot, long responseTimestamp) {
        /** Responses can arrive in any order. */
        View mergeResponse(ClusterSnapshot received) {
            if (received.timestamp() <= responseTimestamp) {
                return this;
            }
            // A later timestamp was observed under the known catalog, so the catalog has not changed in between.
            return new View(
                    received.withTimestamp(Math.max(received.timestamp(), snapshot.timestamp())), received.timestamp());
        }
    }
}
