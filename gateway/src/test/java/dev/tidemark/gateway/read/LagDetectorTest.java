package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagDetectorTest {
    private static final List<List<Integer>> GROUPS = List.of(List.of(1, 2, 3), List.of(4, 5, 6));
    private static final long FRONTIER = 1_000_000;
    private static final long MAX_DELAY_NANOS = LagDetector.MAX_EXTRA_DELAY_NANOS;
    private static final long PROBE_INTERVAL_NANOS = GROUPS.size() * LagDetector.PROBE_INTERVAL_NANOS_PER_GROUP;

    private final LagDetector detector = new LagDetector();
    private final List<Integer> probedNodeIds = new ArrayList<>();
    private long nowNanos;

    @Test
    void largeStepOfAnIdleLogIsNoLag() {
        answerCall(1, FRONTIER);
        nowNanos += MAX_DELAY_NANOS;
        answerCall(4, FRONTIER - 50_000);

        assertThat(findLaggingWorkers()).isEmpty();
        assertThat(probedNodeIds).isEmpty();
    }

    @Test
    void laggingWorkerIsAvoidedAndProbedUntilItHasCaughtUp() {
        answerCall(1, FRONTIER);
        nowNanos += MAX_DELAY_NANOS + 1;
        answerCall(4, FRONTIER - 1);
        assertThat(findLaggingWorkers()).containsExactly(4);
        assertThat(probedNodeIds).containsExactly(5, 6);

        nowNanos += PROBE_INTERVAL_NANOS;
        assertThat(findLaggingWorkers()).containsExactly(4);
        assertThat(probedNodeIds).containsExactly(4, 5, 6);

        answerCall(4, FRONTIER);
        assertThat(findLaggingWorkers()).isEmpty();
        nowNanos += LagDetector.WATCH_NANOS;
        assertThat(findLaggingWorkers()).isEmpty();
        assertThat(probedNodeIds).isEmpty();
    }

    @Test
    void silentWorkerLagsFromItsFirstUnansweredCall() {
        detector.recordCall(2, nowNanos);
        nowNanos += MAX_DELAY_NANOS;
        detector.recordCall(2, nowNanos);
        assertThat(findLaggingWorkers()).isEmpty();

        nowNanos++;

        assertThat(findLaggingWorkers()).containsExactly(2);
    }

    @Test
    void callThatMayHaveWaitedForTheFrontierOnlyLowersTheLatency() {
        detector.recordLatency(1, 1_000 * MAX_DELAY_NANOS, true, nowNanos);
        assertThat(countAvoidedRounds(1)).isZero();

        detector.recordLatency(1, 16 * MAX_DELAY_NANOS, false, nowNanos);
        assertThat(countAvoidedRounds(1)).isEqualTo(75);

        IntStream.range(0, 10).forEach(_ -> detector.recordLatency(1, 0, true, nowNanos));
        assertThat(countAvoidedRounds(1)).isZero();
    }

    @Test
    void eachGroupKeepsAReplica() {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 10_000; step++) {
            nowNanos += random.nextLong(PROBE_INTERVAL_NANOS);
            detector.recordCall(random.nextInt(1, 7), nowNanos);
            answerCall(random.nextInt(1, 7), (nowNanos - random.nextLong(10 * MAX_DELAY_NANOS)) / 1_000);
            detector.recordLatency(random.nextInt(1, 7), random.nextLong(10 * MAX_DELAY_NANOS), false, nowNanos);
            assertThat(GROUPS).noneMatch(findLaggingWorkers()::containsAll);
        }
    }

    private long countAvoidedRounds(int nodeId) {
        return IntStream.range(0, 100)
                .filter(_ -> findLaggingWorkers().contains(nodeId))
                .count();
    }

    private void answerCall(int nodeId, long frontier) {
        detector.recordCall(nodeId, nowNanos);
        detector.recordResponse(nodeId, frontier, nowNanos);
    }

    private Set<Integer> findLaggingWorkers() {
        probedNodeIds.clear();
        return detector.findLaggingWorkers(GROUPS, nowNanos, probedNodeIds::add);
    }
}
