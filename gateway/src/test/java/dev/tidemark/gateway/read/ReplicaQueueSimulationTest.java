package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways choose among three replicas, each of which is one queue, in simulated time. Each gateway prefers one of them. */
class ReplicaQueueSimulationTest {
    private static final List<Integer> GROUP = List.of(0, 1, 2);
    private static final int GATEWAY_COUNT = 12;
    private static final int STEP_COUNT = 10_000;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long ROUND_TRIP_NANOS = 2 * STEP_NANOS;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<LagDetector> detectors =
            Stream.generate(LagDetector::new).limit(GATEWAY_COUNT).toList();
    private final Queue<Response> responses = new PriorityQueue<>(Comparator.comparingLong(Response::endNanos));
    private final long[] serviceNanos = new long[GROUP.size()];
    private final long[] lagNanos = new long[GROUP.size()];
    private final long[] idleNanos = new long[GROUP.size()];
    private long nowNanos;

    private record Response(LagDetector detector, int nodeId, long startNanos, long endNanos) {}

    /** The first worker has the lag, and takes {@code slowdown} times as long for a read. The utilization is that of an even load. */
    @ParameterizedTest
    @CsvSource({
        // Its peers have room for all reads, so none should wait for it.
        "0.5, 100, 1, 10",
        // They do not, so it must keep some.
        "0.8, 20, 1, 40",
        // It is current, but cannot serve its third.
        "0.6, 0, 3, 40",
        "0.9, 0, 1, 10"
    })
    void slowestReadsAreBounded(double utilization, int lagMillis, int slowdown, int maxMillis) {
        long baseNanos = (long) (utilization * STEP_NANOS * GROUP.size() / GATEWAY_COUNT);
        GROUP.forEach(nodeId -> serviceNanos[nodeId] = nodeId == 0 ? slowdown * baseNanos : baseNanos);
        lagNanos[0] = TimeUnit.MILLISECONDS.toNanos(lagMillis);

        long[] latencies = IntStream.range(0, STEP_COUNT * GATEWAY_COUNT)
                .mapToLong(this::sendRead)
                .sorted()
                .toArray();

        assertThat(latencies[latencies.length * 99 / 100]).isLessThan(TimeUnit.MILLISECONDS.toNanos(maxMillis));
    }

    /** Returns the latency of a read that needs the newest frontier. */
    private long sendRead(int index) {
        nowNanos += STEP_NANOS / GATEWAY_COUNT;
        deliverResponses();
        LagDetector detector = detectors.get(index % GATEWAY_COUNT);
        // The workers of other groups report the newest frontier.
        detector.recordResponse(GROUP.size(), nowNanos / STEP_NANOS, nowNanos);
        Set<Integer> probedNodeIds = new TreeSet<>();
        Set<Integer> avoidedNodeIds = detector.findLaggingWorkers(List.of(GROUP), nowNanos, probedNodeIds::add);
        probedNodeIds.forEach(nodeId -> sendCall(detector, nodeId, 0));
        int nodeId = index % GROUP.size();
        while (avoidedNodeIds.contains(nodeId)) {
            nodeId = random.nextInt(GROUP.size());
        }
        return sendCall(detector, nodeId, serviceNanos[nodeId]) + lagNanos[nodeId];
    }

    private long sendCall(LagDetector detector, int nodeId, long costNanos) {
        detector.recordCall(nodeId, nowNanos);
        idleNanos[nodeId] = Math.max(idleNanos[nodeId], nowNanos) + costNanos;
        responses.add(new Response(detector, nodeId, nowNanos, idleNanos[nodeId] + ROUND_TRIP_NANOS));
        return idleNanos[nodeId] + ROUND_TRIP_NANOS - nowNanos;
    }

    private void deliverResponses() {
        while (!responses.isEmpty() && responses.element().endNanos() <= nowNanos) {
            Response response = responses.remove();
            long frontier = (response.endNanos() - lagNanos[response.nodeId()]) / STEP_NANOS;
            response.detector().recordResponse(response.nodeId(), frontier, nowNanos);
            response.detector().recordLatency(response.nodeId(), nowNanos - response.startNanos(), false, nowNanos);
        }
    }
}
