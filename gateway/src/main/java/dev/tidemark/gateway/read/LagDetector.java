package dev.tidemark.gateway.read;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that would answer a read clearly later than another replica of their group. A hedge cannot: its delay follows
 * the latency, which rises as soon as more than a few percent of the reads wait. See journal/where-the-time-goes.md. Thread-safe.
 *
 * <p>The <em>lag</em> of a worker is how long a later frontier had been known at its last response, plus the time for which it has
 * answered no call. The frontiers' difference would not do, because an idle log advances in steps of 50 ms. Its <em>delay</em> also
 * has the latency of the calls that need no later frontier, which grows with its queues. While a group has a delayed worker, its
 * unused replicas get probes, which only report their frontiers.
 *
 * <p>A lagging worker gets no reads, unless the queues of the others are as long. A worker with a long queue loses only a part of
 * its reads, because all gateways would otherwise move the queue from one replica to the next. See journal/worker-priorities.md.
 */
final class LagDetector {
    static final long MAX_EXTRA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** The interval between the probes of one worker grows with the groups, so that a gateway's packets do not. */
    static final long PROBE_INTERVAL_NANOS_PER_GROUP = TimeUnit.MICROSECONDS.toNanos(2_500);

    static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Covers at least several times {@link #MAX_EXTRA_DELAY_NANOS}. A longer lag counts as the age of the oldest. */
    private static final int MAX_FRONTIER_COUNT = 512;

    private static final int LATENCY_SMOOTHING_FACTOR = 4;

    private final Map<Integer, WorkerState> workers = new HashMap<>();

    /** The recent frontiers that were the newest when they arrived, each with that time. */
    private final NavigableMap<Long, Long> arrivalNanosByFrontier = new TreeMap<>();

    private static final class WorkerState {
        private long lagNanos;
        private long latencyNanos;

        /** The sum of the shares of reads that it should have lost, less the rounds in which it was avoided. */
        private double avoidanceCredit;

        private boolean isAwaitingResponse;
        private long waitStartNanos;
        private @Nullable Long lastCallNanos;
        private long watchEndNanos;

        WorkerState(long nowNanos) {
            watchEndNanos = nowNanos;
        }

        long getLagNanos(long nowNanos) {
            return lagNanos + getSilenceNanos(nowNanos);
        }

        long getDelayNanos(long nowNanos) {
            return lagNanos + Math.max(latencyNanos, getSilenceNanos(nowNanos));
        }

        /** Returns whether to avoid it in this round, given the least lag and delay in its group. */
        boolean chooseAvoidance(long nowNanos, long minLagNanos, long minDelayNanos) {
            long delayNanos = getDelayNanos(nowNanos);
            if (delayNanos - minDelayNanos <= MAX_EXTRA_DELAY_NANOS) {
                return false;
            }
            if (getLagNanos(nowNanos) - minLagNanos > MAX_EXTRA_DELAY_NANOS) {
                return true;
            }
            avoidanceCredit += 1 - (double) (minDelayNanos + MAX_EXTRA_DELAY_NANOS) / delayNanos;
            boolean isAvoided = avoidanceCredit >= 1;
            avoidanceCredit -= isAvoided ? 1 : 0;
            return isAvoided;
        }

        private long getSilenceNanos(long nowNanos) {
            return isAwaitingResponse ? nowNanos - waitStartNanos : 0;
        }
    }

    synchronized void recordCall(int nodeId, long nowNanos) {
        WorkerState worker = getState(nodeId, nowNanos);
        worker.lastCallNanos = nowNanos;
        if (!worker.isAwaitingResponse) {
            worker.isAwaitingResponse = true;
            worker.waitStartNanos = nowNanos;
        }
    }

    synchronized void recordResponse(int nodeId, long frontier, long nowNanos) {
        WorkerState worker = getState(nodeId, nowNanos);
        Map.Entry<Long, Long> later = arrivalNanosByFrontier.higherEntry(frontier);
        if (later == null) {
            arrivalNanosByFrontier.putIfAbsent(frontier, nowNanos);
            if (arrivalNanosByFrontier.size() > MAX_FRONTIER_COUNT) {
                arrivalNanosByFrontier.pollFirstEntry();
            }
        }
        worker.lagNanos = later == null ? 0 : nowNanos - later.getValue();
        worker.isAwaitingResponse = false;
    }

    /** The latency of a call that {@code mayHaveWaited} for the worker's frontier is only an upper bound. */
    synchronized void recordLatency(int nodeId, long latencyNanos, boolean mayHaveWaited, long nowNanos) {
        WorkerState worker = getState(nodeId, nowNanos);
        if (!mayHaveWaited || latencyNanos < worker.latencyNanos) {
            worker.latencyNanos += (latencyNanos - worker.latencyNanos) / LATENCY_SMOOTHING_FACTOR;
        }
    }

    /** Returns the workers of {@code groups} to avoid, and passes those that need a probe to {@code probes}, which must only collect them. */
    synchronized IntSet findLaggingWorkers(Collection<List<Integer>> groups, long nowNanos, IntConsumer probes) {
        IntSet laggingNodeIds = new IntOpenHashSet();
        for (List<Integer> group : groups) {
            long minLagNanos = Long.MAX_VALUE;
            long minDelayNanos = Long.MAX_VALUE;
            for (int nodeId : group) {
                WorkerState worker = getState(nodeId, nowNanos);
                minLagNanos = Math.min(minLagNanos, worker.getLagNanos(nowNanos));
                minDelayNanos = Math.min(minDelayNanos, worker.getDelayNanos(nowNanos));
            }
            for (int nodeId : updateWatches(group, minDelayNanos, nowNanos) ? group : List.<Integer>of()) {
                WorkerState worker = getState(nodeId, nowNanos);
                if (worker.chooseAvoidance(nowNanos, minLagNanos, minDelayNanos)) {
                    laggingNodeIds.add(nodeId);
                }
                if (worker.lastCallNanos == null
                        || nowNanos - worker.lastCallNanos >= PROBE_INTERVAL_NANOS_PER_GROUP * groups.size()) {
                    probes.accept(nodeId);
                }
            }
        }
        return laggingNodeIds;
    }

    /** Returns whether a worker of {@code group} has been delayed within {@link #WATCH_NANOS}. */
    private boolean updateWatches(List<Integer> group, long minDelayNanos, long nowNanos) {
        boolean isWatched = false;
        for (int nodeId : group) {
            WorkerState worker = getState(nodeId, nowNanos);
            if (Math.max(worker.getLagNanos(nowNanos), worker.getDelayNanos(nowNanos) - minDelayNanos)
                    > MAX_EXTRA_DELAY_NANOS) {
                worker.watchEndNanos = nowNanos + WATCH_NANOS;
            }
            isWatched |= worker.watchEndNanos - nowNanos > 0;
        }
        return isWatched;
    }

    private WorkerState getState(int nodeId, long nowNanos) {
        return workers.computeIfAbsent(nodeId, _ -> new WorkerState(nowNanos));
    }
}
