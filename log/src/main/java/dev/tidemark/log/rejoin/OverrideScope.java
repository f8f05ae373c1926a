package dev.tidemark.log.rejoin;

import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides whether an operator's override covers the loss of the peers that are absent in a round. Not thread-safe. */
final class OverrideScope {
    /** A peer that has answered more recently may only be paused, and the operator may not have seen that it is absent. */
    static final Duration MIN_SILENCE = Duration.ofSeconds(10);

    private final Map<NodeAddress, Answer> lastAnswersByPeer = new HashMap<>();
    private int overrideCount;

    /** {@code overrideCount} is the number of overrides before the answer. */
    private record Answer(boolean hasEntries, long nanos, int overrideCount) {}

    void recordOverride() {
        overrideCount++;
    }

    boolean hasOverride() {
        return overrideCount > 0;
    }

    void recordReports(List<ReplicaReport> peerReports, long nowNanos) {
        peerReports.forEach(report ->
                lastAnswersByPeer.put(report.getAddress(), new Answer(hasEntries(report), nowNanos, overrideCount)));
    }

    /**
     * Returns whether the replica may proceed with only {@code peerReports}. It may not if an absent peer has answered since the last
     * override or within {@link #MIN_SILENCE}, or if that would replace a reported log with an empty one.
     */
    boolean coversAbsentPeers(ReplicaReport local, List<ReplicaReport> peerReports, long nowNanos) {
        boolean hasSurvivingLog = hasEntries(local) || peerReports.stream().anyMatch(OverrideScope::hasEntries);
        Map<NodeAddress, Answer> absentAnswers = new HashMap<>(lastAnswersByPeer);
        peerReports.forEach(report -> absentAnswers.remove(report.getAddress()));
        return hasOverride()
                && absentAnswers.values().stream()
                        .allMatch(answer -> answer.overrideCount() < overrideCount
                                && nowNanos - answer.nanos() >= MIN_SILENCE.toNanos()
                                && (hasSurvivingLog || !answer.hasEntries()));
    }

    private static boolean hasEntries(ReplicaReport report) {
        return report.lastEntry().index() > 0;
    }
}
