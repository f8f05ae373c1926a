package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rule by which the controller chooses the members of the log's Raft group. docs/log.md has the safety argument. */
public final class LogMembership {
    /** How long a node sends no heartbeat before it is removed. Safety does not depend on it. */
    public static final long SILENCE_MILLIS = 5_000;

    static final int MIN_REPLICA_COUNT = 3;

    private final Topology topology;
    private final List<Node> logNodes;
    private final List<NodeAddress> members;
    private final Predicate<Node> isLive;
    private final Predicate<Node> isSilent;

    /** {@code isSilent} accepts a node that has sent no heartbeat for {@link #SILENCE_MILLIS} and does not replicate either. */
    public LogMembership(
            Topology topology, List<NodeAddress> members, Predicate<Node> isLive, Predicate<Node> isSilent) {
        this.topology = topology;
        this.members = members;
        this.isLive = isLive;
        this.isSilent = isSilent;
        logNodes = topology.listNodes(Role.LOG);
    }

    static List<NodeAddress> computeNext(Topology topology, NodeHealth health, ControlledLog log) {
        Predicate<Node> isSilent = node -> {
            ClusterReport.NodeReport report = health.reports().get(node.id());
            return (report == null ? health.leadingMillis() : report.ageMillis()) >= SILENCE_MILLIS
                    && !log.isReplicating(node.address());
        };
        return new LogMembership(topology, log.getReplicas(), node -> health.isLive(node.id()), isSilent).computeNext();
    }

    /** Returns the membership after the next change, or the current one. A founder that has never sent a heartbeat stays. */
    public List<NodeAddress> computeNext() {
        return removeSilentMember()
                .or(this::addLiveNodes)
                .or(this::removeDrainedMember)
                .orElse(members);
    }

    /** Afterwards no quorum includes the silent replica, so the rejoin gates of the others do not need its report. */
    private Optional<List<NodeAddress>> removeSilentMember() {
        return removeMember(logNodes.stream()
                .filter(node -> members.contains(node.address()) && isSilent.test(node))
                .filter(_ -> members.size() > 1)
                .filter(_ -> Membership.getQuorum(members.size() - 1) == Membership.getQuorum(members.size())));
    }

    private Optional<List<NodeAddress>> addLiveNodes() {
        List<NodeAddress> next = Stream.concat(
                        members.stream(), logNodes.stream().filter(isLive).map(Node::address))
                .distinct()
                .toList();
        return next.size() > members.size() ? Optional.of(next) : Optional.empty();
    }

    /**
     * A drained replica keeps voting while log nodes that are no members yet are needed in its place: so that a commit survives
     * any minority of the log nodes, or so that the log survives a zone.
     */
    private Optional<List<NodeAddress>> removeDrainedMember() {
        int remainingCount = members.size() - 1;
        if (remainingCount < MIN_REPLICA_COUNT || Membership.getQuorum(remainingCount) <= (logNodes.size() - 1) / 2) {
            return Optional.empty();
        }
        List<NodeAddress> logAddresses = logNodes.stream().map(Node::address).toList();
        boolean mustSurviveZone =
                !members.containsAll(logAddresses) && survivesZoneLoss(members) && survivesZoneLoss(logAddresses);
        return removeMember(topology.nodes().values().stream()
                .filter(node -> members.contains(node.address()) && !logAddresses.contains(node.address()))
                .filter(node -> !mustSurviveZone || isSilent.test(node) || survivesZoneLoss(listMembersExcept(node))));
    }

    /** Chooses a candidate from the zone with the most members. */
    private Optional<List<NodeAddress>> removeMember(Stream<Node> candidates) {
        List<String> zones = listZones(members);
        return candidates
                .max(Comparator.comparingInt((Node node) -> Collections.frequency(zones, node.getZone()))
                        .thenComparingInt(Node::id))
                .map(this::listMembersExcept);
    }

    private boolean survivesZoneLoss(List<NodeAddress> addresses) {
        return Redundancy.countSurvivedZoneFailures(listZones(addresses), Membership.getQuorum(addresses.size())) > 0;
    }

    private List<String> listZones(List<NodeAddress> addresses) {
        return addresses.stream().map(topology::getZoneOfAddress).toList();
    }

    private List<NodeAddress> listMembersExcept(Node node) {
        return members.stream().filter(member -> !member.equals(node.address())).toList();
    }
}
