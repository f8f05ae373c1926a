package dev.tidemark.gateway.admission;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpProtocol;
import dev.tidemark.core.Cancellation;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.ClusterSnapshot;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.transport.Transport;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays large writes while all replicas of a partition are behind the log. A write that reads nothing needs only the log, which accepts
 * rows faster than workers apply them. See journal/bug-blind-ingest-outruns-workers.md. Thread-safe.
 *
 * <p>A <em>check</em> lasts until one replica of each partition has applied the timestamp of its start. Workers that do not answer delay no write.
 */
public final class WorkerLagLimit {
    /** Writes wait once the running check and the previous one have together found a worker behind for this long. */
    private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long PROBE_TIMEOUT_MILLIS = 2_000;

    /** Workers that answer but do not advance therefore slow writes down, and do not stop them. */
    private static final long MAX_CHECK_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Platform platform;
    private final Supplier<ClusterSnapshot> snapshots;
    private final Function<Topology.Node, CompletableFuture<Long>> frontierReader;
    private @Nullable Check lastCheck;
    private long lastDurationNanos;

    /** {@code frontierReader} asks a worker for the timestamp that it has applied, and fails after a timeout. */
    public WorkerLagLimit(
            Platform platform,
            Supplier<ClusterSnapshot> snapshots,
            Function<Topology.Node, CompletableFuture<Long>> frontierReader) {
        this.platform = platform;
        this.snapshots = snapshots;
        this.frontierReader = frontierReader;
    }

    public static WorkerLagLimit createDefault(ClusterClient cluster, Transport transport) {
        LookUpProtocol.LookUpBatch probe = new LookUpProtocol.LookUpBatch(List.of());
        return new WorkerLagLimit(
                cluster.platform(),
                cluster.snapshots()::getSnapshot,
                worker -> transport
                        .call(worker.address(), LookUpProtocol.LOOK_UP, probe, PROBE_TIMEOUT_MILLIS)
                        .thenApply(LookUpProtocol.LookUpResults::frontier));
    }

    /** Returns null if a write may start now, and otherwise a future after which it may. */
    public synchronized @Nullable CompletableFuture<?> findDelay() {
        long nowNanos = platform.getNanos();
        Check check = lastCheck;
        if (check == null || (check.end.isDone() && nowNanos - check.startNanos >= CHECK_INTERVAL_NANOS)) {
            check = new Check(snapshots.get(), nowNanos);
            lastCheck = check;
            check.startPolling();
        }
        return check.end.isDone() || lastDurationNanos + check.lastLagNanos - check.startNanos < MAX_LAG_NANOS
                ? null
                : check.end;
    }

    private final class Check {
        private final ClusterSnapshot snapshot;
        private final long startNanos;
        private final CompletableFuture<Boolean> end = new CompletableFuture<>();
        private final Set<Integer> currentNodeIds = new HashSet<>();
        private final Set<Integer> polledNodeIds = new HashSet<>();

        /** When a worker last reported that it was behind. The timeout of a silent one is no lag. */
        private volatile long lastLagNanos;

        Check(ClusterSnapshot snapshot, long startNanos) {
            this.snapshot = snapshot;
            this.startNanos = startNanos;
            lastLagNanos = startNanos;
        }

        void startPolling() {
            for (Topology.Node worker : snapshot.topology().listNodes(Topology.Role.WORKER)) {
                polledNodeIds.add(worker.id());
                platform.runInBackground(() -> recordResult(worker.id(), pollWorker(worker)));
            }
            if (polledNodeIds.isEmpty()) {
                end.complete(true);
            }
        }

        /** Returns whether {@code worker} has applied the timestamp before the check has ended. */
        private boolean pollWorker(Topology.Node worker) {
            while (!end.isDone() && platform.getNanos() - startNanos < MAX_CHECK_NANOS) {
                CompletableFuture<Long> frontier = frontierReader.apply(worker).exceptionally(_ -> -1L);
                platform.awaitCompletion(frontier, new Cancellation());
                if (frontier.join() < 0 || frontier.join() >= snapshot.timestamp()) {
                    return frontier.join() >= 0;
                }
                lastLagNanos = platform.getNanos();
                platform.sleep(POLL_INTERVAL_NANOS, new Cancellation());
            }
            return false;
        }

        private void recordResult(int nodeId, boolean isCurrent) {
            synchronized (WorkerLagLimit.this) {
                polledNodeIds.remove(nodeId);
                if (isCurrent) {
                    currentNodeIds.add(nodeId);
                }
                if (!end.isDone() && snapshot.topology().replicas().stream().noneMatch(this::isAwaited)) {
                    lastDurationNanos = lastLagNanos - startNanos;
                    end.complete(true);
                }
            }
        }

        private boolean isAwaited(List<Integer> replicas) {
            return Collections.disjoint(replicas, currentNodeIds) && !Collections.disjoint(replicas, polledNodeIds);
        }
    }
}
