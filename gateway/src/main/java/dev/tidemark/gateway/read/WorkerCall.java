package dev.tidemark.gateway.read;

import com.google.common.collect.Sets;
import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.disk.HistoryUsage;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol.PartitionCursor;
import dev.tidemark.commit.protocol.WorkerProtocol.ReadResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.gateway.cluster.RetryPolicy;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.loop.CarrierLoop;
import dev.tidemark.transport.loop.Mailbox;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request to a set of partitions, which any replica of each can answer, page by page.
 *
 * <p>Each page is asked of one replica, and of another if that one fails or is slow. A response counts only if none of its
 * pages has been answered already, so every page is delivered exactly once. One thread at a time uses a call.
 *
 * <p>A page counts in the statement's memory from its arrival until the next one is taken. A page for which there is no room is
 * discarded on arrival. The call then reads one page at a time, and acquires the memory before it asks.
 */
final class WorkerCall implements AutoCloseable {
    /** How many pages are requested ahead. A page is wide if a single row has taken it far past its limit. */
    private static final int MAX_NARROW_PAGE_COUNT = 64;

    private static final int MAX_WIDE_PAGE_COUNT = 2;
    private static final long MAX_NARROW_PAGE_BYTES = 3 << 20;
    private static final int WIDE_PAGE_COPY_COUNT = 4;

    /** A larger page has computed values. */
    private static final long MAX_STORED_PAGE_BYTES = 4L * Limits.MAX_ROW_BYTES;

    /** A smaller page is always accepted, so that no shortage fails the look-up of an outcome. */
    static final long MIN_DISCARDED_BYTES = 16 << 10;

    /** Consuming a larger page would delay the other sessions of the event loop. */
    private static final long MAX_LOOP_PAGE_BYTES = 128 << 10;

    private static final long MIN_BULK_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MAX_BULK_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Where scans queue on every replica, hedges would only multiply the pages. The delay is thus at least this many latencies. */
    private static final int BULK_HEDGE_LATENCY_FACTOR = 3;

    private static final int PAGE_LATENCY_DECAY_DIVISOR = 16;
    static final long CANCELLATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Context context;
    private final Sender sender;
    private final int rotation;
    private final Mailbox<Attempt> finishedAttempts = new Mailbox<>();
    /** The page that each unfinished partition is waiting for. */
    private final Int2ObjectMap<Page> pages;

    /** The pages that are not requested yet. */
    private final Queue<PartitionCursor> queuedCursors = new ArrayDeque<>(0);

    private final MemoryContext memory;
    private long currentPageBytes;
    private long expectedPageBytes;
    private boolean isBulk;
    private long hedgeNanos;

    /** About the longest latency of the recent pages. */
    private long pageLatencyNanos;

    /** Sends the request for {@code cursors} to one worker. */
    interface Sender {
        CompletableFuture<ReadResponse> send(NodeAddress worker, List<PartitionCursor> cursors, boolean isBulk);
    }

    /**
     * What a call needs from its statement.
     *
     * @param replicaIndex the only replica of each partition to use, or null for any
     */
    record Context(
            Platform platform,
            Supplier<Topology> topology,
            ReplicaChooser chooser,
            Supplier<Cancellation> cancellation,
            @Nullable Integer replicaIndex,
            MemoryContext memory) {
        Context withMemory(MemoryContext newMemory) {
            return new Context(platform, topology, chooser, cancellation, replicaIndex, newMemory);
        }
    }

    /**
     * Sends the first requests.
     *
     * @param isBulk whether each partition takes long, so that partitions are asked separately and run in parallel
     */
    WorkerCall(Context context, Collection<Integer> partitions, boolean isBulk, Sender sender) {
        this.context = context;
        this.sender = sender;
        memory = context.memory().createChild();
        rotation = (int) context.platform().generateRandom();
        this.isBulk = isBulk;
        pages = new Int2ObjectOpenHashMap<>(partitions.size());
        List<Page> firstPages = new ArrayList<>(partitions.size());
        for (int partition : partitions) {
            firstPages.add(new Page(new PartitionCursor(partition, Bytes.EMPTY)));
            pages.put(partition, firstPages.getLast());
        }
        dispatchPages(firstPages);
    }

    /** Blocks for the next response, and returns null after the last. The pages that follow it are already requested. */
    WorkerProtocol.@Nullable Rows next() {
        memory.addBytes(-currentPageBytes);
        currentPageBytes = 0;
        while (!pages.isEmpty() || !queuedCursors.isEmpty()) {
            if (pages.isEmpty()) {
                requestReservedPage();
            }
            Attempt attempt = awaitAttempt();
            if (attempt == null) {
                hedgeSlowPages();
            } else if (attempt.isDiscarded) {
                requeuePages(attempt);
            } else if (attempt.response instanceof WorkerProtocol.Rows rows && areCurrent(attempt.pages)) {
                acceptRows(attempt, rows);
                if (attempt.sizeBytes > MAX_LOOP_PAGE_BYTES) {
                    CarrierLoop.leaveLoop();
                }
                return rows;
            } else {
                memory.addBytes(-attempt.sizeBytes);
                retryAttempt(attempt);
            }
        }
        close();
        return null;
    }

    /** Discards the responses that {@link #next} has not returned, and requests their pages again, each by itself. */
    void repeatPendingRequests() {
        isBulk = true;
        for (Page page : List.copyOf(pages.values())) {
            removePage(page);
            queuedCursors.add(page.cursor);
        }
        requestPagesAhead();
    }

    /** Releases the memory of all pages, including those that arrive later. */
    @Override
    public void close() {
        memory.close();
    }

    private void requestReservedPage() {
        long reservedBytes;
        if (expectedPageBytes <= MAX_STORED_PAGE_BYTES) {
            reservedBytes = memory.acquireBytes(expectedPageBytes, estimateCopyBytes(expectedPageBytes));
        } else {
            // It keeps only the room for the encoding, because a worker on this node needs the rest to compute the
            // page.
            reservedBytes = Math.ceilDiv(expectedPageBytes, 2);
            memory.addBytes(reservedBytes - memory.acquireBytes(expectedPageBytes, expectedPageBytes));
        }
        Page page = new Page(queuedCursors.remove());
        page.reservedBytes = reservedBytes;
        pages.put(page.cursor.partition(), page);
        dispatchPages(List.of(page));
    }

    /** Returns the room that a wide page needs besides its own, so that a statement waits before it holds the page instead of afterwards. */
    private static long estimateCopyBytes(long pageBytes) {
        return pageBytes > MAX_NARROW_PAGE_BYTES && pageBytes <= MAX_STORED_PAGE_BYTES
                ? WIDE_PAGE_COPY_COUNT * pageBytes
                : 0;
    }

    private void requestPagesAhead() {
        List<Page> nextPages = new ArrayList<>();
        while (!queuedCursors.isEmpty()
                && pages.size()
                        < (expectedPageBytes > MAX_NARROW_PAGE_BYTES ? MAX_WIDE_PAGE_COUNT : MAX_NARROW_PAGE_COUNT)
                && memory.hasCapacityFor(
                        (pages.size() + 1) * expectedPageBytes + estimateCopyBytes(expectedPageBytes))) {
            Page page = new Page(queuedCursors.remove());
            pages.put(page.cursor.partition(), page);
            nextPages.add(page);
        }
        if (!nextPages.isEmpty()) {
            dispatchPages(nextPages);
        }
    }

    private void requeuePages(Attempt attempt) {
        expectedPageBytes = attempt.sizeBytes;
        for (Page page : attempt.pages) {
            if (isCurrent(page)) {
                removePage(page);
                queuedCursors.add(page.cursor);
            }
        }
    }

    private void removePage(Page page) {
        pages.remove(page.cursor.partition());
        memory.addBytes(-page.reservedBytes);
    }

    static void throwIfAborted(Context context) {
        context.cancellation().get().throwIfCancelled();
        if (Thread.currentThread().isInterrupted()) {
            throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the statement was interrupted");
        }
    }

    private @Nullable Attempt awaitAttempt() {
        throwIfAborted(context);
        return finishedAttempts.poll(Math.min(hedgeNanos - context.platform().getNanos(), CANCELLATION_POLL_NANOS));
    }

    private void acceptRows(Attempt attempt, WorkerProtocol.Rows rows) {
        long latencyNanos = attempt.endNanos - attempt.startNanos;
        if (isBulk) {
            pageLatencyNanos = Math.max(latencyNanos, pageLatencyNanos - pageLatencyNanos / PAGE_LATENCY_DECAY_DIVISOR);
        } else {
            context.chooser().recordLatency(latencyNanos);
        }
        for (Page page : attempt.pages) {
            removePage(page);
            if (page.firstNodeId != attempt.nodeId) {
                context.chooser().markSuspect(page.firstNodeId);
            }
        }
        currentPageBytes = attempt.sizeBytes;
        if (!rows.unfinished().isEmpty()) {
            isBulk = true;
            expectedPageBytes = attempt.sizeBytes;
            queuedCursors.addAll(rows.unfinished());
        }
        if (!queuedCursors.isEmpty()) {
            requestPagesAhead();
        }
    }

    private void retryAttempt(Attempt attempt) {
        List<Page> waitingPages = attempt.pages.stream().filter(this::isCurrent).toList();
        if (attempt.failure instanceof SqlException error
                && !error.getState().isRetryable()
                && !mayDependOnReplica(error)
                && !waitingPages.isEmpty()) {
            throw error;
        }
        if (attempt.failure != null) {
            context.chooser().markSuspect(attempt.nodeId);
        }
        for (Page page : waitingPages) {
            page.pendingNodeIds.remove(attempt.nodeId);
            if (!(attempt.response instanceof WorkerProtocol.Rows)) {
                page.recordFailure(attempt);
            }
        }
        List<Page> idlePages = waitingPages.stream()
                .filter(page -> page.pendingNodeIds.isEmpty())
                .toList();
        idlePages.stream()
                .filter(page -> page.failedNodeIds.containsAll(getReplicas(page)))
                .forEach(this::waitForReplicas);
        dispatchPages(idlePages);
    }

    private static boolean mayDependOnReplica(SqlException error) {
        return error.getState() == SqlState.SERIALIZATION_FAILURE || error.getState() == SqlState.INTERNAL_ERROR;
    }

    /** Lets a page that every replica has failed try them all again. */
    private void waitForReplicas(Page page) {
        if (page.incapableNodeIds.containsAll(getReplicas(page))
                || (!page.incapableNodeIds.isEmpty() && page.retries != null)) {
            throw Objects.requireNonNull(page.permanentFailure);
        }
        page.retries = page.retries == null
                ? new RetryPolicy(context.platform(), context.cancellation().get())
                : page.retries;
        page.retries.waitBeforeRetry(
                "no replica of partition " + page.cursor.partition() + " can answer: " + page.failureReason);
        page.failedNodeIds.clear();
    }

    private void hedgeSlowPages() {
        long nowNanos = context.platform().getNanos();
        if (nowNanos - hedgeNanos >= 0) {
            long delayNanos = getHedgeDelayNanos();
            List<Page> slowPages = pages.values().stream()
                    .filter(page -> nowNanos - page.lastSendNanos
                            >= delayNanos << (2 * Math.max(0, page.pendingNodeIds.size() - 1)))
                    .toList();
            // A replica that was only briefly unable to answer must not wait for the timeout of one that is paused.
            slowPages.forEach(page -> page.failedNodeIds.retainAll(page.incapableNodeIds));
            dispatchPages(slowPages);
        }
    }

    private void dispatchPages(List<Page> pendingPages) {
        long nowNanos = context.platform().getNanos();
        Topology topology = context.topology().get();
        List<Attempt> attempts = new ArrayList<>(isBulk ? pendingPages.size() : 2);
        for (Page page : pendingPages) {
            int pageRotation = isBulk ? rotation + page.cursor.partition() : rotation;
            int nodeId = context.chooser()
                    .chooseReplica(
                            topology, getReplicas(topology, page), page.getExcludedNodeIds(), pageRotation, !isBulk);
            if (nodeId >= 0) {
                page.recordSend(nodeId, nowNanos);
                selectAttempt(attempts, nodeId, nowNanos).pages.add(page);
            }
        }
        for (Attempt attempt : attempts) {
            send(attempt);
            if (context.chooser().hasSuspects()) {
                probeSuspects(attempt.pages.getFirst());
            }
        }
        hedgeNanos = nowNanos + getHedgeDelayNanos();
    }

    /** Returns the one of {@code attempts} that the next page for {@code nodeId} joins, after adding it if necessary. */
    private Attempt selectAttempt(List<Attempt> attempts, int nodeId, long nowNanos) {
        for (int index = 0; !isBulk && index < attempts.size(); index++) {
            if (attempts.get(index).nodeId == nodeId) {
                return attempts.get(index);
            }
        }
        attempts.add(new Attempt(nodeId, nowNanos));
        return attempts.getLast();
    }

    private void send(Attempt attempt) {
        long hedgeDelayNanos = getHedgeDelayNanos();
        callWorker(attempt.nodeId, attempt.pages).whenComplete((response, failure) -> {
            attempt.response = response;
            attempt.failure = failure instanceof CompletionException ? failure.getCause() : failure;
            attempt.endNanos = context.platform().getNanos();
            if (response instanceof WorkerProtocol.Rows rows) {
                context.chooser().recordAnswer(attempt.nodeId, attempt.endNanos - attempt.startNanos, hedgeDelayNanos);
                admitPage(attempt, rows);
            }
            finishedAttempts.add(attempt);
        });
    }

    /** Finds out whether suspected replicas have recovered. Nothing waits for their answers, which are discarded. */
    private void probeSuspects(Page page) {
        long startNanos = context.platform().getNanos();
        long hedgeDelayNanos = getHedgeDelayNanos();
        for (int nodeId : getReplicas(page)) {
            if (!page.pendingNodeIds.contains(nodeId) && context.chooser().claimProbe(nodeId)) {
                callWorker(nodeId, List.of(page)).thenAccept(response -> {
                    if (response instanceof WorkerProtocol.Rows) {
                        context.chooser()
                                .recordAnswer(nodeId, context.platform().getNanos() - startNanos, hedgeDelayNanos);
                    }
                });
            }
        }
    }

    private CompletableFuture<ReadResponse> callWorker(int nodeId, List<Page> requestedPages) {
        List<PartitionCursor> cursors = new ArrayList<>(requestedPages.size());
        for (Page page : requestedPages) {
            cursors.add(page.cursor);
        }
        return sender.send(context.topology().get().getNode(nodeId).address(), cursors, isBulk);
    }

    /** Runs on a network thread. */
    private void admitPage(Attempt attempt, WorkerProtocol.Rows rows) {
        attempt.sizeBytes = estimateHeapBytes(rows);
        long reservedBytes = attempt.pages.getFirst().reservedBytes;
        if (attempt.sizeBytes <= Math.max(MIN_DISCARDED_BYTES, 2 * reservedBytes)
                || memory.hasCapacityFor(attempt.sizeBytes + estimateCopyBytes(attempt.sizeBytes))) {
            memory.addBytes(attempt.sizeBytes);
        } else {
            attempt.response = null;
            attempt.isDiscarded = true;
        }
    }

    private static long estimateHeapBytes(WorkerProtocol.Rows rows) {
        long byteCount = UpdateBatch.estimateHeapBytes(rows.updates());
        if (rows.changes() instanceof EncodedChanges changes) {
            byteCount += changes.chunks().stream()
                            .mapToLong(chunk -> chunk.updates().getLength())
                            .sum()
                    + changes.returningRows().stream()
                            .mapToLong(Row::estimateHeapBytes)
                            .sum();
        }
        return byteCount;
    }

    private List<Integer> getReplicas(Page page) {
        return getReplicas(context.topology().get(), page);
    }

    private List<Integer> getReplicas(Topology topology, Page page) {
        List<Integer> replicas = topology.replicas().get(page.cursor.partition());
        Integer index = context.replicaIndex();
        return index == null ? replicas : List.of(replicas.get(index % replicas.size()));
    }

    private long getHedgeDelayNanos() {
        return isBulk
                ? Math.clamp(
                        BULK_HEDGE_LATENCY_FACTOR * pageLatencyNanos,
                        MIN_BULK_HEDGE_DELAY_NANOS,
                        MAX_BULK_HEDGE_DELAY_NANOS)
                : context.chooser().getHedgeDelayNanos();
    }

    private boolean areCurrent(List<Page> answeredPages) {
        for (Page page : answeredPages) {
            if (!isCurrent(page)) {
                return false;
            }
        }
        return true;
    }

    private boolean isCurrent(Page page) {
        return pages.get(page.cursor.partition()) == page;
    }

    /** One page of one partition, and the replicas that have been asked for it. */
    private static final class Page {
        private final PartitionCursor cursor;
        private final Set<Integer> pendingNodeIds = new IntArraySet();
        private final Set<Integer> failedNodeIds = new IntArraySet();
        /** The replicas that can never answer, because they fail, or lack the history or the index that the page continues in. */
        private final Set<Integer> incapableNodeIds = new IntArraySet();

        private @Nullable SqlException permanentFailure;

        /** The memory that was acquired for the response. It is set before the first request. */
        private long reservedBytes;

        private int firstNodeId = -1;
        private long lastSendNanos;
        private String failureReason = "";
        private @Nullable RetryPolicy retries;

        Page(PartitionCursor cursor) {
            this.cursor = cursor;
        }

        Set<Integer> getExcludedNodeIds() {
            return failedNodeIds.isEmpty() ? pendingNodeIds : Sets.union(pendingNodeIds, failedNodeIds);
        }

        void recordSend(int nodeId, long nowNanos) {
            firstNodeId = firstNodeId < 0 ? nodeId : firstNodeId;
            pendingNodeIds.add(nodeId);
            lastSendNanos = nowNanos;
        }

        void recordFailure(Attempt attempt) {
            failedNodeIds.add(attempt.nodeId);
            if (attempt.response instanceof WorkerProtocol.HistoryDiscarded(long since)) {
                incapableNodeIds.add(attempt.nodeId);
                permanentFailure = HistoryUsage.createDiscardedError(since).toException();
            } else if (attempt.failure instanceof SqlException error && mayDependOnReplica(error)) {
                incapableNodeIds.add(attempt.nodeId);
                permanentFailure = error;
            } else {
                failureReason = attempt.response instanceof WorkerProtocol.Unavailable(String reason)
                        ? reason
                        : String.valueOf(Objects.requireNonNull(attempt.failure).getMessage());
            }
        }
    }

    /** One RPC. Its result is published to the calling thread through {@link #finishedAttempts}. */
    private static final class Attempt {
        private final int nodeId;
        private final List<Page> pages = new ArrayList<>(1);
        private final long startNanos;
        private long endNanos;
        private long sizeBytes;
        private boolean isDiscarded;
        private @Nullable ReadResponse response;
        private @Nullable Throwable failure;

        Attempt(int nodeId, long startNanos) {
            this.nodeId = nodeId;
            this.startNanos = startNanos;
        }
    }
}
