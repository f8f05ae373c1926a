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
 * <p>The <em>delay</em> of a worker is how long a later frontier had been known at its last response, plus the time for which it has
 * answered no call. The frontiers' difference would not do, because an idle log advances in steps of 50 ms. While a group has a
 * delayed worker, its unused replicas get probes, which only report their frontiers.
 */
final class LagDetector {
    static final long MAX_EXTRA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** The interval between the probes of one worker grows with the groups, so that a gateway's packets do not. */
    static final long PROBE_INTERVAL_NANOS_PER_GROUP = TimeUnit.MICROSECONDS.toNanos(2_500);

    static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Covers at least several times {@link #MAX_EXTRA_DELAY_NANOS}. A longer lag counts as the age of the oldest. */
    private static final int MAX_FRONTIER_COUNT = 512;

    private final Map<Integer, WorkerState> workers = new HashMap<>();

    /** The recent frontiers that were the newest when they arrived, each with that time. */
    private final NavigableMap<Long, Long> arrivalNanosByFrontier = new TreeMap<>();

    private static final class WorkerState {
        private long lagNanos;
        private boolean isAwaitingResponse;
        private long waitStartNanos;
        private @Nullable Long lastCallNanos;
        private long watchEndNanos;

        WorkerState(long nowNanos) {
            watchEndNanos = nowNanos;
        }

        long getDelayNanos(long nowNanos) {
            return lagNanos + (isAwaitingResponse ? nowNanos - waitStartNanos : 0);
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

    /** Returns the workers of {@code groups} to avoid, and passes those that need a probe to {@code probes}, which must only collect them. */
    synchronized IntSet findLaggingWorkers(Collection<List<Integer>> groups, long nowNanos, IntConsumer probes) {
        IntSet laggingNodeIds = new IntOpenHashSet();
        for (List<Integer> group : groups) {
            long minDelayNanos = Long.MAX_VALUE;
            boolean isWatched = false;
            for (int nodeId : group) {
                WorkerState worker = getState(nodeId, nowNanos);
                long delayNanos = worker.getDelayNanos(nowNanos);
                minDelayNanos = Math.min(minDelayNanos, delayNanos);
                if (delayNanos > MAX_EXTRA_DELAY_NANOS) {
                    worker.watchEndNanos = nowNanos + WATCH_NANOS;
                }
                isWatched |= worker.watchEndNanos - nowNanos > 0;
            }
            for (int nodeId : isWatched ? group : List.<Integer>of()) {
                WorkerState worker = getState(nodeId, nowNanos);
                if (worker.getDelayNanos(nowNanos) - minDelayNanos > MAX_EXTRA_DELAY_NANOS) {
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

    private WorkerState getState(int nodeId, long nowNanos) {
        return workers.computeIfAbsent(nodeId, _ -> new WorkerState(nowNanos));
    }
}
