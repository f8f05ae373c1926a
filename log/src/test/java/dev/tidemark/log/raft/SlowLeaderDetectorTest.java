package dev.tidemark.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.log.Leadership;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates the windows of all replicas. Node 0 leads first, and a round trip takes the delay of its target. */
class SlowLeaderDetectorTest {
    private static final long FAST_MICROS = 300;
    private static final long SLOW_MICROS = 40_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, SlowLeaderDetector> detectors = new HashMap<>();
    private final Set<Integer> laggingNodes = new HashSet<>();
    private final List<Integer> leaders = new ArrayList<>(List.of(0));
    private long lastIndex;
    private boolean hasSeparateHosts = true;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void transfersFromEachSlowLeaderInTurn(int memberCount) {
        for (int count = 1; count <= 10; count++) {
            int slowNode = leaders.getLast();
            runWindows(memberCount, 10, node -> node == slowNode ? SLOW_MICROS : FAST_MICROS);
            assertThat(leaders).hasSize(count + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void transfersOnceIfTheLeadersWorkMakesItSlow(int memberCount) {
        runWindows(memberCount, 500, node -> node == leaders.getLast() ? SLOW_MICROS : FAST_MICROS);
        assertThat(leaders).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void transfersAgainIfASlowNodeWinsALaterElection(int memberCount) {
        runWindows(memberCount, 10, node -> node == 0 ? SLOW_MICROS : FAST_MICROS);
        // The successor has failed, so it reports no transfer.
        leaders.set(1, -1);
        leaders.add(2);
        runWindows(memberCount, 10, node -> node == 2 ? SLOW_MICROS : FAST_MICROS);
        assertThat(leaders).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void keepsTheLeaderWhileAllNodesAreBusy(int memberCount) {
        for (long meanMicros : List.of(2_000, 20_000, 100_000)) {
            runWindows(memberCount, 3600, _ -> (long) (meanMicros * Math.exp(random.nextGaussian() / 2)));
        }
        assertThat(leaders).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsTheLeaderThroughShortPausesAndSlowFollowers(int memberCount) {
        for (int count = 0; count < 10; count++) {
            runWindows(memberCount, 2, node -> node == 0 ? LatencyProber.TIMEOUT_MICROS : FAST_MICROS);
            runWindows(memberCount, 2, _ -> FAST_MICROS);
        }
        runWindows(memberCount, 20, node -> node == 1 ? SLOW_MICROS : FAST_MICROS);
        runWindows(memberCount, 20, node -> node == 1 ? FAST_MICROS : SLOW_MICROS);
        assertThat(leaders).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void choosesAFollowerWhoseLogIsCurrent(int memberCount) {
        IntStream.range(1, memberCount - 1).forEach(laggingNodes::add);
        runWindows(memberCount, 10, node -> node == 0 ? SLOW_MICROS : FAST_MICROS);
        assertThat(leaders).containsExactly(0, memberCount - 1);
    }

    @Test
    void transfersAlthoughTheSlowLinkKeepsAllFollowersBehind() {
        laggingNodes.addAll(List.of(1, 2));
        runWindows(3, 5, node -> node == 0 ? SLOW_MICROS : FAST_MICROS);
        assertThat(leaders).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void transfersFromAModeratelySlowLeaderOnlyLaterAndBetweenHosts(boolean separateHosts) {
        hasSeparateHosts = separateHosts;
        runWindows(3, 7, node -> node == 0 ? 12_000 : 2_000);
        assertThat(leaders).hasSize(1);

        runWindows(3, 1, node -> node == 0 ? 12_000 : 2_000);
        assertThat(leaders).hasSize(separateHosts ? 2 : 1);

        runWindows(3, 500, node -> node == leaders.getLast() ? 12_000 : 2_000);
        assertThat(leaders).as("after the successor was as slow").hasSize(separateHosts ? 2 : 1);
    }

    /** The leader's round trips are log-normal around 30 ms, and it is fast in every third window. */
    @Test
    void transfersFromAStarvedLeaderWithinTenWindows() {
        int lateCount = 0;
        for (int trial = 0; trial < 1000; trial++) {
            detectors.clear();
            leaders.subList(1, leaders.size()).clear();
            runWindows(3, 10, _ -> 2_000);
            for (int window = 0; window < 10; window++) {
                long leaderMicros = window % 3 == 2 ? 2_000 : (long) (30_000 * Math.exp(random.nextGaussian() / 2));
                runWindows(3, 1, node -> node == 0 ? leaderMicros : 2_000);
            }
            lateCount += leaders.size() == 1 ? 1 : 0;
        }
        assertThat(lateCount).isLessThan(20);
    }

    private void runWindows(int memberCount, int windowCount, IntToLongFunction delayMicrosByNode) {
        List<NodeAddress> members = IntStream.range(0, memberCount)
                .mapToObj(node -> new NodeAddress(hasSeparateHosts ? "host-" + node : "host", node))
                .toList();
        for (int window = 0; window < windowCount; window++) {
            lastIndex += 100;
            Map<NodeAddress, Long> roundTrips = new HashMap<>();
            Map<NodeAddress, LatencyReport> reports = new HashMap<>();
            for (int node = 0; node < memberCount; node++) {
                roundTrips.put(members.get(node), delayMicrosByNode.applyAsLong(node));
                long transferredTerm = leaders.subList(0, leaders.size() - 1).lastIndexOf(node) + 1L;
                reports.put(
                        members.get(node),
                        new LatencyReport(roundTrips, laggingNodes.contains(node) ? 0 : lastIndex, transferredTerm));
            }
            detectors
                    .computeIfAbsent(leaders.getLast(), _ -> new SlowLeaderDetector())
                    .evaluateWindow(
                            new Leadership("group", leaders.size(), members.get(leaders.getLast()), members), reports)
                    .ifPresent(transfer -> leaders.add(members.indexOf(transfer.successor())));
        }
    }
}
