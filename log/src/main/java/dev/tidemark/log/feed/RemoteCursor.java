package dev.tidemark.log.feed;

import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one long poll open, on the replica that {@link SourceSelector} prefers, and prefetches a bounded number of bytes.
 *
 * <p>The log grows at least every 50 ms, so a longer silence means that the replica is dead, paused, cut off or
 * lagging. The cursor then hedges: it polls all replicas and continues with the first that delivers. On a slow link,
 * duplicates would displace the entries, so it waits longer after a slow transfer and repeats no request whose response may be on its way.
 */
final class RemoteCursor implements LogFeed.Cursor {
    private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** The duration of a smaller response says nothing about the link. */
    private static final long MIN_TIMED_RESPONSE_BYTES = 256 << 10;

    private static final long MAX_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** A request that is this old counts as lost if a later ping overtakes it. */
    private static final long PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** How long the other replicas have to deliver an entry that one replica has discarded. */
    private static final long TRUNCATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long REQUEST_TIMEOUT_MILLIS = 600_000;
    private static final long PING_TIMEOUT_MILLIS = 5_000;
    private static final long MAX_PREFETCH_BYTES = 16L << 20;
    /** A worker that restarts has one cursor for each of its partitions. */
    private static final long MAX_PREFETCH_BYTES_PER_PARTITION = 2L << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 128;
    private static final Executor TICK_EXECUTOR = CompletableFuture.delayedExecutor(25, TimeUnit.MILLISECONDS);

    private final Transport transport;
    private final Supplier<List<NodeAddress>> replicas;
    private final long maxPrefetchBytes;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition batchAvailable = lock.newCondition();
    private final Map<NodeAddress, Attempt> openAttempts = new HashMap<>();
    private final Map<NodeAddress, Long> lastPingNanos = new HashMap<>();
    private final SourceSelector selector;
    private final Set<NodeAddress> truncatedReplicas = new HashSet<>();
    private List<LogEntry> prefetchedEntries = new ArrayList<>();
    private long prefetchedBytes;
    private volatile FeedRequest position;
    private @Nullable NodeAddress source;
    private long waitStartNanos = System.nanoTime();
    private long hedgeDelayNanos = HEDGE_DELAY_NANOS;
    private long truncationStartNanos;
    /** Why no further entry follows, or null. */
    private LogFeed.@Nullable Batch finalBatch;

    private boolean isClosed;
    private volatile boolean hasReceivedEntry;

    private record Attempt(NodeAddress replica, FeedRequest request, long startNanos) {}

    RemoteCursor(
            Transport transport, Supplier<List<NodeAddress>> replicas, SourceSelector selector, FeedRequest position) {
        this.selector = selector;
        this.transport = transport;
        this.replicas = replicas;
        this.position = position;
        int partitionCount = BitSet.valueOf(position.partitions().getArray()).cardinality();
        this.maxPrefetchBytes =
                Math.min(MAX_PREFETCH_BYTES, MAX_PREFETCH_BYTES_PER_PARTITION * Math.max(1, partitionCount));
    }

    @Override
    public LogFeed.Batch poll(long timeoutMillis) throws InterruptedException {
        List<LogEntry> entries;
        Attempt resumed = null;
        lock.lockInterruptibly();
        try {
            long remainingNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            while (prefetchedEntries.isEmpty() && finalBatch == null && !isClosed && remainingNanos > 0) {
                remainingNanos = batchAvailable.awaitNanos(remainingNanos);
            }
            if (prefetchedEntries.isEmpty() && finalBatch != null) {
                return finalBatch;
            }
            entries = prefetchedEntries;
            boolean wasFull = prefetchedBytes >= maxPrefetchBytes;
            prefetchedEntries = new ArrayList<>();
            prefetchedBytes = 0;
            if (wasFull) {
                waitStartNanos = System.nanoTime();
                resumed = prepareAttempt(source);
            }
        } finally {
            lock.unlock();
        }
        sendAttempt(resumed);
        return new LogFeed.Batch.Entries(entries);
    }

    @Override
    public boolean isStartVerified() {
        return hasReceivedEntry;
    }

    @Override
    public long getOverrideTerm() {
        return position.overrideTerm();
    }

    @Override
    public void close() {
        lock.lock();
        try {
            isClosed = true;
            batchAvailable.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Hedges if the cursor has no working source, and schedules the next tick. */
    void runTick() {
        List<NodeAddress> candidates = replicas.get();
        List<@Nullable Attempt> attempts = new ArrayList<>();
        List<Attempt> overdueAttempts = new ArrayList<>();
        lock.lock();
        try {
            long nowNanos = System.nanoTime();
            if (finalBatch == null
                    && !truncatedReplicas.isEmpty()
                    && (truncatedReplicas.containsAll(candidates)
                            || nowNanos - truncationStartNanos > TRUNCATION_DELAY_NANOS)) {
                finalBatch = new LogFeed.Batch.Truncated();
                batchAvailable.signalAll();
            }
            if (isClosed || finalBatch != null) {
                return;
            }
            boolean isHedging = !openAttempts.containsKey(source) || nowNanos - waitStartNanos > hedgeDelayNanos;
            if (!isHedging) {
                attempts.add(prepareAttempt(selector.claimComparison(nowNanos)));
            }
            for (NodeAddress candidate : candidates) {
                Attempt open = openAttempts.get(candidate);
                if (open == null) {
                    if (isHedging
                            || (hedgeDelayNanos == HEDGE_DELAY_NANOS && selector.isProbeDue(candidate, nowNanos))) {
                        attempts.add(prepareAttempt(candidate));
                    }
                } else if (nowNanos - open.startNanos() > PING_DELAY_NANOS
                        && nowNanos - lastPingNanos.getOrDefault(candidate, open.startNanos()) > PING_DELAY_NANOS) {
                    lastPingNanos.put(candidate, nowNanos);
                    overdueAttempts.add(open);
                }
            }
        } finally {
            lock.unlock();
        }
        attempts.forEach(this::sendAttempt);
        overdueAttempts.forEach(this::sendPing);
        TICK_EXECUTOR.execute(this::runTick);
    }

    private @Nullable Attempt prepareAttempt(@Nullable NodeAddress replica) {
        if (replica == null || isClosed || prefetchedBytes >= maxPrefetchBytes || truncatedReplicas.contains(replica)) {
            return null;
        }
        Attempt attempt = new Attempt(replica, position, System.nanoTime());
        return openAttempts.putIfAbsent(replica, attempt) == null ? attempt : null;
    }

    private void sendPing(Attempt overdue) {
        transport
                .call(overdue.replica(), FeedRequest.PING, Empty.INSTANCE, PING_TIMEOUT_MILLIS)
                .thenRun(() -> {
                    lock.lock();
                    try {
                        openAttempts.remove(overdue.replica(), overdue);
                    } finally {
                        lock.unlock();
                    }
                });
    }

    /** A local replica responds on the calling thread, so this runs outside the lock, and loops instead of recursing. */
    private void sendAttempt(@Nullable Attempt firstAttempt) {
        Attempt next = firstAttempt;
        while (next != null) {
            Attempt attempt = next;
            CompletableFuture<@Nullable Attempt> successor = transport
                    .call(attempt.replica(), FeedRequest.ENDPOINT, attempt.request(), REQUEST_TIMEOUT_MILLIS)
                    .handle((response, failure) -> completeAttempt(attempt, response));
            if (!successor.isDone()) {
                successor.thenAccept(this::sendAttempt);
                return;
            }
            next = successor.join();
        }
    }

    /** Records the outcome of {@code attempt}, and returns the attempt to send next. */
    private @Nullable Attempt completeAttempt(Attempt attempt, @Nullable FeedResponse response) {
        NodeAddress replica = attempt.replica();
        lock.lock();
        try {
            openAttempts.remove(replica, attempt);
            long nowNanos = System.nanoTime();
            if (response == null) {
                selector.avoidReplica(replica, nowNanos);
                return null;
            }
            if (!response.entries().isEmpty()) {
                selector.recordDelivery(replica, response.entries().getLast().lastTimestamp(), nowNanos);
            }
            boolean isProbe = selector.isProbeDue(replica, attempt.startNanos());
            if (isProbe) {
                if (!response.entries().isEmpty() && nowNanos - attempt.startNanos() < HEDGE_DELAY_NANOS) {
                    selector.restoreReplica(replica);
                } else {
                    selector.avoidReplica(replica, nowNanos);
                }
            }
            if (attempt.request().afterTimestamp() != position.afterTimestamp()) {
                // After a change of leader every source has been silent, and delivers just after the new leader.
                if (!isProbe && !response.entries().isEmpty()) {
                    selector.recordLateDelivery(replica, nowNanos);
                }
                return replica.equals(source) ? prepareAttempt(replica) : null;
            }
            if (response.divergence() != null) {
                finalBatch = response.divergence();
                batchAvailable.signalAll();
            }
            if (response.isTruncated()) {
                truncationStartNanos = truncatedReplicas.isEmpty() ? nowNanos : truncationStartNanos;
                truncatedReplicas.add(replica);
                selector.avoidReplica(replica, nowNanos);
            }
            if (response.entries().isEmpty() || finalBatch != null) {
                return null;
            }
            if (source != null && !source.equals(replica) && nowNanos - waitStartNanos > hedgeDelayNanos) {
                selector.avoidReplica(source, nowNanos);
            }
            if (response.isOverloaded()) {
                selector.avoidReplica(replica, nowNanos);
            }
            hedgeDelayNanos = response.getEntryBytes() < MIN_TIMED_RESPONSE_BYTES
                    ? HEDGE_DELAY_NANOS
                    : Math.clamp(2 * (nowNanos - attempt.startNanos()), HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
            acceptEntries(response);
            NodeAddress preferred = selector.selectSource(replicas.get(), response.leader(), replica);
            source = openAttempts.containsKey(preferred) ? replica : preferred;
            return prepareAttempt(source);
        } finally {
            lock.unlock();
        }
    }

    private void acceptEntries(FeedResponse response) {
        for (LogEntry entry : response.entries()) {
            prefetchedEntries.add(entry);
            prefetchedBytes += EntryFormat.getEncodedBytes(entry) + ENTRY_OVERHEAD_BYTES;
        }
        position = new FeedRequest(
                response.entries().getLast().lastTimestamp(),
                response.nextIndex(),
                position.partitions(),
                Math.max(position.overrideTerm(), response.overrideTerm()));
        waitStartNanos = System.nanoTime();
        truncatedReplicas.clear();
        hasReceivedEntry = true;
        batchAvailable.signal();
    }
}
