package dev.tidemark.log.raft;

import com.google.common.collect.EvictingQueue;
import dev.tidemark.log.Leadership;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Detects a leader that reaches a majority much more slowly than a follower would. The comparison is relative, so a cluster
 * whose nodes are all slow keeps its leader. Not thread-safe.
 */
final class SlowLeaderDetector {
    /** One pause affects at most two windows. */
    static final int SLOW_WINDOW_COUNT = 4;

    private static final int RECENT_WINDOW_COUNT = 5;
    private static final int MIN_RATIO = 4;
    /** Below this, scheduling noise decides the ratio. */
    private static final long MIN_EXCESS_MICROS = 20_000;

    /**
     * On separate hosts a smaller difference counts too, if it lasts twice as long. A leader whose probes took 12 ms instead of 2
     * had five times the commit latency, because each commit passes it several times. See journal/where-the-time-goes.md.
     */
    private static final int LASTING_MIN_RATIO = 3;

    private static final long LASTING_MIN_EXCESS_MICROS = 3_000;
    private static final int LASTING_WINDOW_FACTOR = 2;

    /**
     * A host that is starved of CPU time is much slower in some windows and fast in others, so it meets neither count for long. It
     * needs this many slow windows among the last eight, which is more than two pauses cause, and a recent one that is much slower.
     */
    private static final int STARVED_WINDOW_COUNT = 5;

    private final Queue<Boolean> starvationVerdicts = EvictingQueue.create(2 * SLOW_WINDOW_COUNT);
    private final Queue<Boolean> recentVerdicts = EvictingQueue.create(RECENT_WINDOW_COUNT);
    private final Queue<Boolean> lastingVerdicts = EvictingQueue.create(LASTING_WINDOW_FACTOR * RECENT_WINDOW_COUNT);
    private long term;
    private long previousLastIndex;
    private boolean hasLedAtFullSpeed;

    /** {@code successor} reaches a majority in {@code successorMicros}, and the leader in {@code leaderMicros}. */
    record Transfer(NodeAddress successor, long successorMicros, long leaderMicros) {}

    /** Called on the leader after each window, with the reports of the members that have answered and its own. */
    Optional<Transfer> evaluateWindow(Leadership leadership, Map<NodeAddress, LatencyReport> reports) {
        if (leadership.term() != term) {
            term = leadership.term();
            recentVerdicts.clear();
            lastingVerdicts.clear();
            starvationVerdicts.clear();
            hasLedAtFullSpeed = false;
        }
        long leaderMicros = computeQuorumMicros(leadership.leader(), leadership.replicas(), reports);
        List<NodeAddress> followers =
                leadership.listFollowers().stream().filter(reports::containsKey).toList();
        // A backlog on the leader's link keeps all followers behind.
        long requiredIndex = Math.min(
                previousLastIndex,
                followers.stream()
                        .mapToLong(follower -> getLastIndex(reports, follower))
                        .max()
                        .orElse(0));
        Optional<Transfer> transfer = followers.stream()
                .filter(follower -> getLastIndex(reports, follower) >= requiredIndex)
                .map(follower -> new Transfer(
                        follower, computeQuorumMicros(follower, leadership.replicas(), reports), leaderMicros))
                .min(Comparator.comparingLong(Transfer::successorMicros))
                .filter(best -> isMuchFaster(best)
                        || (!best.successor().sharesHost(leadership.leader())
                                && leaderMicros
                                        >= LASTING_MIN_RATIO * best.successorMicros() + LASTING_MIN_EXCESS_MICROS));
        previousLastIndex = getLastIndex(reports, leadership.leader());
        recentVerdicts.add(transfer.filter(SlowLeaderDetector::isMuchFaster).isPresent());
        lastingVerdicts.add(transfer.isPresent());
        starvationVerdicts.add(transfer.filter(best -> !best.successor().sharesHost(leadership.leader()))
                .isPresent());
        hasLedAtFullSpeed |=
                Collections.indexOfSubList(List.copyOf(lastingVerdicts), Collections.nCopies(SLOW_WINDOW_COUNT, false))
                        >= 0;
        // If the successor of a slow leader is slow from the start, the leader's work is the cause.
        boolean mayTransfer = hasLedAtFullSpeed
                || reports.values().stream()
                        .map(LatencyReport::transferredTerm)
                        .noneMatch(ended -> ended > 0 && ended == term - 1);
        boolean isSlow = Collections.frequency(recentVerdicts, true) >= SLOW_WINDOW_COUNT
                || Collections.frequency(lastingVerdicts, true) >= LASTING_WINDOW_FACTOR * SLOW_WINDOW_COUNT
                || (Collections.frequency(starvationVerdicts, true) >= STARVED_WINDOW_COUNT
                        && recentVerdicts.contains(true));
        return transfer.filter(_ -> mayTransfer && isSlow);
    }

    private static boolean isMuchFaster(Transfer transfer) {
        return transfer.leaderMicros() >= MIN_RATIO * transfer.successorMicros() + MIN_EXCESS_MICROS;
    }

    /** Returns the round trip from {@code center} to the last member that a majority needs. */
    private static long computeQuorumMicros(
            NodeAddress center, List<NodeAddress> members, Map<NodeAddress, LatencyReport> reports) {
        // A stalled process sends no probes, so only the other end of a link sees its stalls.
        return members.stream()
                .mapToLong(member -> member.equals(center)
                        ? 0
                        : Math.max(
                                getRoundTripMicros(reports, center, member),
                                getRoundTripMicros(reports, member, center)))
                .sorted()
                .toArray()[Membership.getQuorum(members.size()) - 1];
    }

    private static long getRoundTripMicros(
            Map<NodeAddress, LatencyReport> reports, NodeAddress source, NodeAddress target) {
        return Optional.ofNullable(reports.get(source))
                .map(report -> report.roundTripMicrosByPeer().get(target))
                .orElse(LatencyProber.TIMEOUT_MICROS);
    }

    private static long getLastIndex(Map<NodeAddress, LatencyReport> reports, NodeAddress replica) {
        return Optional.ofNullable(reports.get(replica))
                .map(LatencyReport::lastIndex)
                .orElse(0L);
    }
}
