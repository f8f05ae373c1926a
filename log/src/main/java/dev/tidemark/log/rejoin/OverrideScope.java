package dev.tidemark.log.rejoin;

import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides whether an operator's override covers the loss of the peers that are absent in a round. Not thread-safe. */
final class OverrideScope {
    /** A peer that has answered more recently may only be paused, and the operator may not have seen that it is absent. */
    static final Duration MIN_SILENCE = Duration.ofSeconds(10);

    private final Map<NodeAddress, Answer> lastAnswersByPeer = new HashMap<>();
    private int overrideCount;
    private long observationStartNanos;

    /** {@code overrideCount} is the number of overrides before the answer. */
    private record Answer(boolean hasEntries, long nanos, int overrideCount) {}

    /** Begins a series of rounds. Nothing is known about a peer's silence before it. */
    void startObservation(long nowNanos) {
        lastAnswersByPeer.clear();
        observationStartNanos = nowNanos;
    }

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
     * override, or may have within {@link #MIN_SILENCE}, or if that would replace a reported log with an empty one.
     */
    boolean coversAbsentPeers(ReplicaReport local, List<ReplicaReport> peerReports, long nowNanos) {
        boolean hasSurvivingLog = hasEntries(local) || peerReports.stream().anyMatch(OverrideScope::hasEntries);
        Map<NodeAddress, Answer> absentAnswers = new HashMap<>(lastAnswersByPeer);
        peerReports.forEach(report -> absentAnswers.remove(report.getAddress()));
        Set<NodeAddress> absentMembers = new HashSet<>(local.membership().listMembers());
        peerReports.forEach(report -> absentMembers.addAll(report.membership().listMembers()));
        peerReports.forEach(report -> absentMembers.remove(report.getAddress()));
        absentMembers.remove(local.getAddress());
        return hasOverride()
                && (absentMembers.isEmpty() || nowNanos - observationStartNanos >= MIN_SILENCE.toNanos())
                && absentAnswers.values().stream()
                        .allMatch(answer -> answer.overrideCount() < overrideCount
                                && nowNanos - answer.nanos() >= MIN_SILENCE.toNanos()
                                && (hasSurvivingLog || !answer.hasEntries()));
    }

    private static boolean hasEntries(ReplicaReport report) {
        return report.lastEntry().index() > 0;
    }
}
