package dev.tidemark.gateway.coordinator;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.protocol.WorkerProtocol.PartitionCursor;
import dev.tidemark.commit.protocol.WorkerProtocol.ReadResponse;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.loop.Mailbox;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 */
final class WorkerCall {
    private static final long BULK_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long CANCELLATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Context context;
    private final Sender sender;
    private final int rotation;
    private final Mailbox<Attempt> finishedAttempts = new Mailbox<>();
    /** The page that each unfinished partition is waiting for. */
    private final Map<Integer, Page> pages = new HashMap<>();

    private boolean isBulk;
    private long hedgeNanos;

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
            @Nullable Integer replicaIndex) {}

    /**
     * Sends the first requests.
     *
     * @param isBulk whether each partition takes long, so that partitions are asked separately and run in parallel
     */
    WorkerCall(Context context, Collection<Integer> partitions, boolean isBulk, Sender sender) {
        this.context = context;
        this.sender = sender;
        rotation = (int) context.platform().generateRandom();
        this.isBulk = isBulk;
        partitions.forEach(partition -> pages.put(partition, new Page(new PartitionCursor(partition, Bytes.EMPTY))));
        dispatchPages(List.copyOf(pages.values()));
    }

    /** Blocks for the next response, and returns null after the last. The pages that follow it are already requested. */
    WorkerProtocol.@Nullable Rows next() {
        while (!pages.isEmpty()) {
            Attempt attempt = awaitAttempt();
            if (attempt == null) {
                hedgeSlowPages();
            } else if (attempt.response instanceof WorkerProtocol.Rows rows
                    && attempt.pages.stream().allMatch(this::isCurrent)) {
                acceptRows(attempt, rows);
                return rows;
            } else {
                retryAttempt(attempt);
            }
        }
        return null;
    }

    private @Nullable Attempt awaitAttempt() {
        context.cancellation().get().throwIfCancelled();
        if (Thread.currentThread().isInterrupted()) {
            throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the statement was interrupted");
        }
        return finishedAttempts.poll(Math.min(hedgeNanos - context.platform().getNanos(), CANCELLATION_POLL_NANOS));
    }

    private void acceptRows(Attempt attempt, WorkerProtocol.Rows rows) {
        if (!isBulk) {
            context.chooser().recordLatency(attempt.endNanos - attempt.startNanos);
        }
        for (Page page : attempt.pages) {
            pages.remove(page.cursor.partition());
            if (page.firstNodeId != attempt.nodeId) {
                context.chooser().markSuspect(page.firstNodeId);
            }
        }
        if (!rows.unfinished().isEmpty()) {
            isBulk = true;
            List<Page> nextPages = rows.unfinished().stream().map(Page::new).toList();
            nextPages.forEach(page -> pages.put(page.cursor.partition(), page));
            dispatchPages(nextPages);
        }
    }

    private void retryAttempt(Attempt attempt) {
        List<Page> waitingPages = attempt.pages.stream().filter(this::isCurrent).toList();
        if (attempt.failure instanceof SqlException error
                && !error.getState().isRetryable()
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
        Map<Integer, List<Page>> pagesByNode = new HashMap<>();
        for (Page page : pendingPages) {
            int pageRotation = isBulk ? rotation + page.cursor.partition() : rotation;
            int nodeId = context.chooser()
                    .chooseReplica(getReplicas(page), page.getExcludedNodeIds(), pageRotation, !isBulk);
            if (nodeId >= 0) {
                page.recordSend(nodeId, nowNanos);
                pagesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(page);
            }
        }
        pagesByNode.forEach((nodeId, nodePages) -> Lists.partition(nodePages, isBulk ? 1 : nodePages.size())
                .forEach(group -> send(new Attempt(nodeId, group, nowNanos))));
        hedgeNanos = nowNanos + getHedgeDelayNanos();
    }

    private void send(Attempt attempt) {
        NodeAddress address = Objects.requireNonNull(
                        context.topology().get().nodes().get(attempt.nodeId))
                .address();
        sender.send(address, attempt.pages.stream().map(page -> page.cursor).toList(), isBulk)
                .whenComplete((response, failure) -> {
                    attempt.response = response;
                    attempt.failure = failure instanceof CompletionException ? failure.getCause() : failure;
                    attempt.endNanos = context.platform().getNanos();
                    if (response instanceof WorkerProtocol.Rows) {
                        context.chooser().recordAnswer(attempt.nodeId, attempt.endNanos - attempt.startNanos);
                    }
                    finishedAttempts.add(attempt);
                });
    }

    private List<Integer> getReplicas(Page page) {
        List<Integer> replicas = context.topology().get().replicas().get(page.cursor.partition());
        Integer index = context.replicaIndex();
        return index == null ? replicas : List.of(replicas.get(index % replicas.size()));
    }

    private long getHedgeDelayNanos() {
        return isBulk ? BULK_HEDGE_DELAY_NANOS : context.chooser().getHedgeDelayNanos();
    }

    private boolean isCurrent(Page page) {
        return pages.get(page.cursor.partition()) == page;
    }

    /** One page of one partition, and the replicas that have been asked for it. */
    private static final class Page {
        private final PartitionCursor cursor;
        private final Set<Integer> pendingNodeIds = new IntArraySet();
        private final Set<Integer> failedNodeIds = new IntArraySet();
        /** The replicas that can never answer, because they lack the history or the index that the page continues in. */
        private final Set<Integer> incapableNodeIds = new IntArraySet();

        private @Nullable SqlException permanentFailure;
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
                permanentFailure = new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: the oldest readable timestamp is " + since);
            } else if (attempt.failure instanceof SqlException error
                    && error.getState() == SqlState.SERIALIZATION_FAILURE) {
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
        private final List<Page> pages;
        private final long startNanos;
        private long endNanos;
        private @Nullable ReadResponse response;
        private @Nullable Throwable failure;

        Attempt(int nodeId, List<Page> pages, long startNanos) {
            this.nodeId = nodeId;
            this.pages = pages;
            this.startNanos = startNanos;
        }
    }
}
