package dev.tidemark.log.rejoin;

import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a restriction without a leader, from the reports of <em>all</em> members.
 *
 * <p>Every committed entry is on a majority of disks, and every vote went to a candidate that stored the term first.
 * So if one disk of each majority is intact, the highest reported term and the most up-to-date reported log cover all
 * that any replica has promised. The rule is a pure function of reports that were requested after the local restart.
 */
final class RejoinRule {
    /** Among fewer members, one old disk can hide that the membership has grown. */
    private static final int MIN_REDUNDANT_MEMBER_COUNT = 3;

    private final ReplicaReport local;
    private final List<NodeAddress> seeds;
    private final List<ReplicaReport> reports;
    private final List<ReplicaReport> foreignReports;

    RejoinRule(ReplicaReport local, List<ReplicaReport> peerReports, List<NodeAddress> seeds) {
        this.seeds = seeds;
        this.local = local;
        Map<Boolean, List<ReplicaReport>> reportsByForeignness = Stream.concat(Stream.of(local), peerReports.stream())
                .collect(Collectors.partitioningBy(report -> local.findClusterId() != null
                        && report.findClusterId() != null
                        && !Objects.equals(report.findClusterId(), local.findClusterId())));
        reports = reportsByForeignness.getOrDefault(false, List.of());
        foreignReports = reportsByForeignness.getOrDefault(true, List.of());
    }

    /** Returns the peer that leads the highest term of the local replica's cluster, or null. */
    @Nullable
    NodeAddress findLeader() {
        return listClusterIds().size() != 1
                ? null
                : reports.stream()
                        .filter(ReplicaReport::isLeading)
                        .max(Comparator.comparingLong(report -> report.state().term()))
                        .map(ReplicaReport::getAddress)
                        .orElse(null);
    }

    /** With {@code isOverridden}, the replicas that responded decide, whatever the absent ones may hold. */
    RejoinDecision decideDecision(boolean isOverridden) {
        if (foreignReports.size() > reports.size()) {
            return new RejoinDecision.Refuse("the log directory of " + local.getAddress() + " belongs to cluster "
                    + local.findClusterId() + ", but " + listAddresses(foreignReports.stream()) + " belong to cluster "
                    + foreignReports.getFirst().findClusterId());
        }
        if (listClusterIds().size() > 1) {
            return new RejoinDecision.Wait(List.of(), "the replicas belong to different clusters: " + listClusterIds());
        }
        ReplicaReport newest = Collections.max(reports, Comparator.comparing(ReplicaReport::lastEntry));
        RejoinDecision.Wait waitDecision = isOverridden ? null : findWaitDecision(newest);
        if (waitDecision != null) {
            return waitDecision;
        }
        // A single replica draws the id of a new cluster, so that all agree on it.
        NodeAddress founder = listAddresses(reports.stream()).stream()
                .filter(newest.membership().listMembers()::contains)
                .min(Comparator.comparing(NodeAddress::toString))
                .orElse(newest.membership().replicas().getFirst());
        if (listClusterIds().isEmpty() && !founder.equals(local.getAddress())) {
            return new RejoinDecision.Wait(List.of(founder), founder + " has not created the cluster yet");
        }
        String clusterId = listClusterIds().stream()
                .findAny()
                .orElseGet(() -> UUID.randomUUID().toString());
        long term = reports.stream()
                .mapToLong(report -> report.state().term())
                .max()
                .orElseThrow();
        return new RejoinDecision.Admit(new VoteRestriction(
                clusterId, isOverridden ? term + OverrideTerms.GAP : term, newest.lastEntry(), newest.membership()));
    }

    private RejoinDecision.@Nullable Wait findWaitDecision(ReplicaReport newest) {
        Membership membership = newest.membership();
        Set<NodeAddress> awaited = membership.listMembers();
        // Otherwise an intact member knows of any growth, and a silent seed has been drained or has never joined.
        if (newest.lastEntry().index() == 0 || membership.replicas().size() < MIN_REDUNDANT_MEMBER_COUNT) {
            awaited.addAll(seeds);
        }
        List<NodeAddress> absent = new ArrayList<>(awaited);
        absent.removeAll(listAddresses(reports.stream()));
        if (!absent.isEmpty()) {
            return new RejoinDecision.Wait(
                    absent, "there is no leader, and " + absent + " may hold entries that the other replicas lack");
        }
        boolean isBootstrap = newest.lastEntry().index() == 0
                && reports.stream().noneMatch(report -> report.state().hasLostData());
        if (isBootstrap) {
            List<NodeAddress> dissenters = listAddresses(reports.stream()
                    .filter(report -> !report.membership().listMembers().equals(membership.listMembers())));
            return dissenters.isEmpty()
                    ? null
                    : new RejoinDecision.Wait(
                            dissenters,
                            "the initial replicas of " + dissenters + " differ from " + membership.replicas());
        }
        List<NodeAddress> lacking = listAddresses(reports.stream().filter(ReplicaReport::lacksData));
        return membership.containsAnyMajority(lacking)
                ? new RejoinDecision.Wait(
                        lacking,
                        "the disks of " + lacking + " are empty or damaged, and they form a majority, so acknowledged"
                                + " entries may be lost; restore one of the disks or override the rejoin gate")
                : null;
    }

    private Set<String> listClusterIds() {
        return reports.stream()
                .flatMap(report -> Stream.ofNullable(report.findClusterId()))
                .collect(Collectors.toSet());
    }

    private static List<NodeAddress> listAddresses(Stream<ReplicaReport> selectedReports) {
        return selectedReports.map(ReplicaReport::getAddress).toList();
    }
}
