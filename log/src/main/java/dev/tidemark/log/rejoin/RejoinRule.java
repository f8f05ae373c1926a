package dev.tidemark.log.rejoin;

import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.store.EntryId;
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
 * Derives a restriction without a leader, from the reports of the members.
 *
 * <p>Every committed entry is on a majority of disks, and every vote went to a candidate that stored the term first.
 * So if one disk of each majority reports and is intact, the highest reported term and the most up-to-date reported log cover all
 * that any replica has promised. The rule is a pure function of reports that were requested after the local restart.
 */
final class RejoinRule {
    /** What stands in for the reports of absent members. */
    enum Evidence {
        /** Nothing, so none may be absent. */
        ALL_MEMBERS,
        /** Each reporter was fenced, so that no absent member can use a promise that the local replica has forgotten. */
        FENCED_MEMBERS,
        /** An operator accepts the loss of whatever they hold. */
        OVERRIDE
    }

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

    /** Returns whether a member has not reported, so that the reporters may follow it. */
    boolean mayHaveAbsentLeader() {
        return listClusterIds().size() == 1
                && !listReporters().containsAll(getNewestReport().membership().listMembers());
    }

    List<NodeAddress> listReporters() {
        return listAddresses(reports.stream());
    }

    /** Returns the reporters that can be fenced in memory, and whose report of a durable fence {@code fenced} lacks. */
    List<NodeAddress> listMemoryFenceTargets(RejoinRule fenced) {
        return listAddresses(reports.stream()
                .filter(ReplicaReport::supportsMemoryFence)
                .filter(report -> !fenced.listReporters().contains(report.getAddress())));
    }

    /**
     * Adds the reports of replicas that were fenced only in memory, after all of this rule's reporters had stored the fence's term. They
     * count only if those form a quorum: a replica that restarts forgets its fence, and its gate must then find that term.
     */
    RejoinRule addMemoryFencedReports(List<ReplicaReport> memoryFenced) {
        RejoinRule combined = new RejoinRule(
                local,
                Stream.of(reports, foreignReports, memoryFenced)
                        .flatMap(List::stream)
                        .filter(report -> !report.equals(local))
                        .toList(),
                seeds);
        return combined.getNewestReport().membership().containsQuorum(listReporters()) ? combined : this;
    }

    /**
     * Returns the replica that must become a member before an override can lead to an election, or null: one that is no member but
     * alone has the last entry, or the local one if the members lack exactly its vote. A joint membership that
     * lacks a quorum is replaced by its larger group.
     */
    @Nullable
    Reinstatement findReinstatement() {
        ReplicaReport newest = getNewestReport();
        Membership membership = newest.membership();
        List<NodeAddress> members = membership.replicas();
        if (!membership.oldReplicas().isEmpty()) {
            Reinstatement request = new Reinstatement(local.getAddress(), membership);
            return membership.listMembers().contains(local.getAddress())
                            && !membership.containsQuorum(listReporters())
                            && request.getNextMembership().containsQuorum(listReporters())
                    ? request
                    : null;
        }
        if (!getNewestElectableReport().lastEntry().equals(newest.lastEntry())) {
            return new Reinstatement(newest.getAddress(), membership);
        }
        long reporterCount = reports.stream()
                .filter(report -> members.contains(report.getAddress()))
                .count();
        return !members.contains(local.getAddress()) && 2 * reporterCount == members.size()
                ? new Reinstatement(local.getAddress(), membership)
                : null;
    }

    /**
     * Returns whether a quorum has stored the latest membership in the highest term. Otherwise a replica that it does not name, and
     * whose report is not awaited, may still win an election under the previous or the next membership.
     */
    boolean hasCommittedMembership() {
        ReplicaReport newest = getNewestReport();
        EntryId required =
                new EntryId(getHighestTerm(), newest.membershipEntry().index());
        // A leader reports the entries that it has sent, but only the membership that it has synced.
        return reports.stream()
                        .allMatch(report -> newest.membershipEntry().isAtLeast(report.membershipEntry())
                                || report.membership().equals(newest.membership()))
                && newest.membership()
                        .containsQuorum(listAddresses(reports.stream()
                                .filter(report -> report.lastEntry().isAtLeast(required))));
    }

    RejoinDecision evaluateReports(Evidence evidence) {
        boolean isOverridden = evidence == Evidence.OVERRIDE;
        if (foreignReports.size() > reports.size()) {
            return new RejoinDecision.Refuse("the log directory of " + local.getAddress() + " belongs to cluster "
                    + local.findClusterId() + ", but " + listAddresses(foreignReports.stream()) + " belong to cluster "
                    + foreignReports.getFirst().findClusterId());
        }
        if (listClusterIds().size() > 1) {
            return new RejoinDecision.Wait(List.of(), "the replicas belong to different clusters: " + listClusterIds());
        }
        ReplicaReport newest = getNewestReport();
        RejoinDecision.Wait waitDecision = isOverridden ? null : findWaitDecision(newest, evidence);
        if (waitDecision != null) {
            return waitDecision;
        }
        // No candidate may ever reach an entry that only an unelectable replica has. A fence prevents its commit.
        ReplicaReport electable = getNewestElectableReport();
        if (evidence == Evidence.ALL_MEMBERS && !electable.lastEntry().equals(newest.lastEntry())) {
            return new RejoinDecision.Wait(
                    List.of(),
                    "there is no leader, and only " + newest.getAddress()
                            + ", which is joining or leaving, has the last entry");
        }
        ReplicaReport floor = evidence == Evidence.FENCED_MEMBERS ? electable : newest;
        // A single replica draws the id of a new cluster, so that all agree on it.
        NodeAddress founder = listReporters().stream()
                .filter(newest.membership().listMembers()::contains)
                .min(Comparator.comparing(NodeAddress::toString))
                .orElse(newest.membership().replicas().getFirst());
        if (listClusterIds().isEmpty() && !founder.equals(local.getAddress())) {
            return new RejoinDecision.Wait(List.of(founder), founder + " has not created the cluster yet");
        }
        String clusterId = listClusterIds().stream()
                .findAny()
                .orElseGet(() -> UUID.randomUUID().toString());
        long term = getHighestTerm();
        Membership membership = isOverridden && findReinstatement() instanceof Reinstatement reinstatement
                ? reinstatement.getNextMembership()
                : floor.membership();
        return new RejoinDecision.Admit(new VoteRestriction(
                clusterId, isOverridden ? term + OverrideTerms.GAP : term, floor.lastEntry(), membership));
    }

    private RejoinDecision.@Nullable Wait findWaitDecision(ReplicaReport newest, Evidence evidence) {
        Membership membership = newest.membership();
        Set<NodeAddress> awaited = membership.listMembers();
        // Otherwise an intact member knows of any growth, and a silent seed has been drained or has never joined.
        boolean awaitsSeeds = newest.lastEntry().index() == 0 || mayHideGrowth(membership.replicas());
        if (awaitsSeeds) {
            awaited.addAll(seeds);
        }
        List<NodeAddress> absent = new ArrayList<>(awaited);
        absent.removeAll(listReporters());
        List<NodeAddress> lacking = listAddresses(reports.stream().filter(ReplicaReport::lacksData));
        if (!absent.isEmpty()
                && (evidence == Evidence.ALL_MEMBERS || awaitsSeeds || !toleratesAbsence(membership, absent))) {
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
        return membership.containsAnyMajority(lacking)
                ? new RejoinDecision.Wait(
                        lacking,
                        "the disks of " + lacking + " are empty or damaged, and they form a majority, so acknowledged"
                                + " entries may be lost; restore one of the disks or override the rejoin gate")
                : null;
    }

    /** Returns whether one old disk could conceal that {@code members} have since become others. */
    private boolean mayHideGrowth(List<NodeAddress> members) {
        if (members.size() != 2) {
            return members.size() == 1;
        }
        // Both members store every change.
        List<ReplicaReport> memberReports = reports.stream()
                .filter(report -> members.contains(report.getAddress()))
                .toList();
        return memberReports.stream().anyMatch(ReplicaReport::lacksData)
                && memberReports.stream().noneMatch(ReplicaReport::hasCaughtUp);
    }

    /** Returns whether each quorum has a reporter that is known to be intact. Any disk may be old until its replica has caught up. */
    private boolean toleratesAbsence(Membership membership, List<NodeAddress> absent) {
        List<NodeAddress> untrusted = listAddresses(reports.stream().filter(report -> !report.hasCaughtUp()));
        return membership.listGroups().stream().allMatch(group -> {
            long absentCount = group.stream().filter(absent::contains).count();
            long untrustedCount =
                    Math.max(1, group.stream().filter(untrusted::contains).count());
            return absentCount + untrustedCount < Membership.getQuorum(group.size());
        });
    }

    long getHighestTerm() {
        return reports.stream().mapToLong(report -> report.state().term()).max().orElseThrow();
    }

    private ReplicaReport getNewestReport() {
        return Collections.max(reports, Comparator.comparing(ReplicaReport::lastEntry));
    }

    private ReplicaReport getNewestElectableReport() {
        return reports.stream()
                .filter(ReplicaReport::isElectable)
                .max(Comparator.comparing(ReplicaReport::lastEntry))
                .orElseGet(this::getNewestReport);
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
