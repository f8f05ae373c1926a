package dev.tidemark.gateway.read;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.LookUpTarget;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The look-ups of one read: a <em>part</em> for each key and each group of partitions. A slow part is also sent to another
 * replica, and its first answer counts. Any failure ends the call without a result, and leaves the read to a {@link WorkerCall}.
 * One thread at a time uses a call, and network threads finish its attempts.
 */
final class LookUpCall {
    private final LookUpClient client;
    private final WorkerCall.Context context;
    private final Topology topology;
    private final Map<Integer, LookUpClient.Destination> workers;
    private final LookUpTarget target;
    private final @Nullable LookUpOutbox outbox;
    private final List<Part> parts = new ArrayList<>(2);
    private final int rotation;
    private final long hedgeDelayNanos;

    /** The unsent attempts that need no outbox. */
    private List<Attempt> directAttempts = new ArrayList<>(0);

    private long firstSendNanos;
    private long hedgeNanos;
    private int hedgeCount;
    private int scannedRowCount;

    // The monitor of this call guards the writes of these, and of the results of the parts.
    private volatile int unansweredCount;
    private volatile boolean hasFailed;

    private volatile @Nullable Thread waiter;

    /** {@code outbox} is null for a thread without an event loop, whose look-ups are sent at once. */
    LookUpCall(
            LookUpClient client,
            WorkerCall.Context context,
            Topology topology,
            Map<Integer, LookUpClient.Destination> workers,
            LookUpTarget target,
            @Nullable LookUpOutbox outbox) {
        this.client = client;
        this.context = context;
        this.topology = topology;
        this.workers = workers;
        this.target = target;
        this.outbox = outbox;
        rotation = outbox == null ? (int) context.platform().generateRandom() : outbox.getRotation();
        hedgeDelayNanos = context.chooser().getLookUpHedgeDelayNanos();
    }

    void addPart(LookUp lookUp, List<Integer> replicas) {
        parts.add(new Part(lookUp, replicas));
    }

    /** Starts the call, after the last {@link #addPart}. */
    void sendParts() {
        long nowNanos = context.platform().getNanos();
        firstSendNanos = nowNanos;
        hedgeNanos = nowNanos + hedgeDelayNanos;
        unansweredCount = parts.size();
        for (Part part : parts) {
            part.firstNodeId = context.chooser().chooseReplica(topology, part.replicas, Set.of(), rotation, true);
            if (part.firstNodeId < 0) {
                hasFailed = true;
                return;
            }
            queueAttempt(part, part.firstNodeId, nowNanos, false);
            if (context.chooser().hasSuspects()) {
                probeSuspects(part, nowNanos);
            }
        }
        sendDirectAttempts();
    }

    /** Blocks for the result of the read, and returns null if a part was declined or has failed. */
    @Nullable
    List<Update> awaitRows() {
        WorkerCall.throwIfAborted(context);
        while (isPending()) {
            long nowNanos = context.platform().getNanos();
            if (nowNanos - hedgeNanos >= 0) {
                hedgeParts(nowNanos);
            } else {
                waiter = Thread.currentThread();
                if (isPending()) {
                    CarrierLoop.parkNanos(Math.min(hedgeNanos - nowNanos, WorkerCall.CANCELLATION_POLL_NANOS));
                }
                waiter = null;
            }
            WorkerCall.throwIfAborted(context);
        }
        if (unansweredCount > 0) {
            return null;
        }
        List<Row> rows = parts.size() == 1 ? parts.getFirst().getResult().rows() : new ArrayList<>();
        for (Part part : parts) {
            scannedRowCount += part.getResult().scannedRowCount();
            if (parts.size() > 1) {
                rows.addAll(part.getResult().rows());
            }
        }
        return target.selectRows(rows);
    }

    /** Returns how many rows the workers examined for the result of {@link #awaitRows}. */
    int getScannedRowCount() {
        return scannedRowCount;
    }

    private boolean isPending() {
        return unansweredCount > 0 && !hasFailed;
    }

    private void hedgeParts(long nowNanos) {
        // Each further hedge waits four times as long. The bound only prevents an overflow.
        hedgeNanos = nowNanos + (hedgeDelayNanos << (2 * Math.min(++hedgeCount, Byte.SIZE)));
        for (Part part : parts) {
            if (part.result == null) {
                Set<Integer> askedNodeIds = part.getAskedNodeIds();
                int nodeId = context.chooser().chooseReplica(topology, part.replicas, askedNodeIds, rotation, true);
                if (nodeId >= 0) {
                    askedNodeIds.add(nodeId);
                    queueAttempt(part, nodeId, nowNanos, false);
                }
            }
        }
        sendDirectAttempts();
    }

    private void probeSuspects(Part part, long nowNanos) {
        for (int nodeId : part.replicas) {
            if (nodeId != part.firstNodeId && context.chooser().claimProbe(nodeId)) {
                queueAttempt(part, nodeId, nowNanos, true);
            }
        }
    }

    private void queueAttempt(Part part, int nodeId, long nowNanos, boolean isProbe) {
        Attempt attempt = new Attempt(part, Objects.requireNonNull(workers.get(nodeId)), nowNanos, isProbe);
        if (outbox == null || attempt.worker.isLocal || CarrierLoop.findCurrent() == null) {
            directAttempts.add(attempt);
        } else {
            outbox.addAttempt(attempt);
        }
    }

    private void sendDirectAttempts() {
        while (!directAttempts.isEmpty()) {
            int nodeId = directAttempts.getFirst().worker.nodeId;
            List<Attempt> batch = new ArrayList<>(directAttempts.size());
            List<Attempt> remaining = new ArrayList<>(0);
            for (Attempt attempt : directAttempts) {
                (attempt.worker.nodeId == nodeId ? batch : remaining).add(attempt);
            }
            directAttempts = remaining;
            LookUpOutbox.sendCall(client, batch);
        }
    }

    /** Returns false if {@code part} has been answered before. A null {@code result} is a failure. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // The monitor orders the writers.
    private synchronized boolean trySetResult(Part part, @Nullable LookUpResult result) {
        if (part.result != null) {
            return false;
        }
        if (result == null || result.isDeclined()) {
            hasFailed = true;
        } else {
            part.result = result;
            unansweredCount--;
        }
        return true;
    }

    private static final class Part {
        private final LookUp lookUp;
        private final List<Integer> replicas;
        private int firstNodeId;
        private @Nullable Set<Integer> askedNodeIds;
        private volatile @Nullable LookUpResult result;

        Part(LookUp lookUp, List<Integer> replicas) {
            this.lookUp = lookUp;
            this.replicas = replicas;
        }

        Set<Integer> getAskedNodeIds() {
            askedNodeIds = askedNodeIds == null ? new HashSet<>(Set.of(firstNodeId)) : askedNodeIds;
            return askedNodeIds;
        }

        LookUpResult getResult() {
            return Objects.requireNonNull(result);
        }
    }

    /** One part on its way to one worker. The answer to a probe only shows whether that worker has recovered. */
    final class Attempt {
        final LookUpClient.Destination worker;
        final long startNanos;
        private final Part part;
        private final boolean isProbe;

        private Attempt(Part part, LookUpClient.Destination worker, long startNanos, boolean isProbe) {
            this.part = part;
            this.worker = worker;
            this.startNanos = startNanos;
            this.isProbe = isProbe;
        }

        LookUp getLookUp() {
            return part.lookUp;
        }

        /** {@code result} is null if the call has failed. */
        void finish(@Nullable LookUpResult result, long endNanos) {
            ReplicaChooser chooser = context.chooser();
            if (result == null) {
                chooser.markSuspect(worker.nodeId);
            } else if (!result.isDeclined()) {
                chooser.recordAnswer(worker.nodeId, endNanos - startNanos, hedgeDelayNanos);
            } else if (!isProbe) {
                client.recordDecline(target);
            }
            if (isProbe || !trySetResult(part, result)) {
                return;
            }
            if (result != null && !result.isDeclined()) {
                // The latency of a hedge alone would lower the estimate that has caused it.
                chooser.recordLatency(endNanos - firstSendNanos);
                if (worker.nodeId != part.firstNodeId) {
                    chooser.markSuspect(part.firstNodeId);
                }
            }
            if (!isPending()) {
                LockSupport.unpark(waiter);
            }
        }
    }
}
