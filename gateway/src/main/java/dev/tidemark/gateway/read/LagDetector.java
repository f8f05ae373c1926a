package dev.tidemark.gateway.read;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Finds the workers that would answer a read clearly later than another replica of their group. A hedge cannot: its delay follows
 * the latency, which rises as soon as more than a few percent of the reads wait. See journal/where-the-time-goes.md. Thread-safe.
 *
 * <p>The <em>delay</em> of a worker is how far its last response was behind the newest frontier of any worker, plus the time for which
 * it has answered no call. While a group has a delayed worker, its unused replicas get probes, which only report their frontiers.
 */
final class LagDetector {
    static final long MAX_EXTRA_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(8);
    static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<Integer, WorkerState> workers = new HashMap<>();
    private long newestFrontier;

    private static final class WorkerState {
        private long lagMicros;
        private boolean isAwaitingResponse;
        private long waitStartNanos;
        private long nextProbeNanos;
        private long watchEndNanos;

        WorkerState(long nowNanos) {
            nextProbeNanos = nowNanos;
            watchEndNanos = nowNanos;
        }

        long getDelayMicros(long nowNanos) {
            return lagMicros + (isAwaitingResponse ? TimeUnit.NANOSECONDS.toMicros(nowNanos - waitStartNanos) : 0);
        }
    }

    synchronized void recordCall(int nodeId, long nowNanos) {
        WorkerState worker = getState(nodeId, nowNanos);
        worker.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        if (!worker.isAwaitingResponse) {
            worker.isAwaitingResponse = true;
            worker.waitStartNanos = nowNanos;
        }
    }

    synchronized void recordResponse(int nodeId, long frontier, long nowNanos) {
        WorkerState worker = getState(nodeId, nowNanos);
        newestFrontier = Math.max(newestFrontier, frontier);
        worker.lagMicros = newestFrontier - frontier;
        worker.isAwaitingResponse = false;
    }

    /** Returns the workers of {@code groups} to avoid, and passes those that need a probe to {@code probes}, which must only collect them. */
    synchronized IntSet findLaggingWorkers(Collection<List<Integer>> groups, long nowNanos, IntConsumer probes) {
        IntSet laggingNodeIds = new IntOpenHashSet();
        for (List<Integer> group : groups) {
            long minDelayMicros = Long.MAX_VALUE;
            boolean isWatched = false;
            for (int nodeId : group) {
                WorkerState worker = getState(nodeId, nowNanos);
                long delayMicros = worker.getDelayMicros(nowNanos);
                minDelayMicros = Math.min(minDelayMicros, delayMicros);
                if (delayMicros > MAX_EXTRA_DELAY_MICROS) {
                    worker.watchEndNanos = nowNanos + WATCH_NANOS;
                }
                isWatched |= worker.watchEndNanos - nowNanos > 0;
            }
            for (int nodeId : isWatched ? group : List.<Integer>of()) {
                WorkerState worker = getState(nodeId, nowNanos);
                if (worker.getDelayMicros(nowNanos) - minDelayMicros > MAX_EXTRA_DELAY_MICROS) {
                    laggingNodeIds.add(nodeId);
                }
                if (nowNanos - worker.nextProbeNanos >= 0) {
                    probes.accept(nodeId);
                }
            }
        }
        return laggingNodeIds;
    }

    private WorkerState getState(int nodeId, long nowNanos) {
        return workers.computeIfAbsent(nodeId, _ -> new WorkerState(nowNanos));
    }
}
