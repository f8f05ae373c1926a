package dev.tidemark.commit.control;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Node;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rule by which the controller chooses the members of the log's Raft group. docs/log.md has the safety argument. */
public final class LogMembership {
    /** How long a node sends no heartbeat before it can be removed. Safety does not depend on it. */
    public static final long SILENCE_MILLIS = 5_000;

    static final int MIN_REPLICA_COUNT = 3;

    private final Topology topology;
    private final List<Node> logNodes;
    private final List<NodeAddress> members;
    private final Observations observations;

    /** Ends a little before the down timeout, so that the removal has committed when the copying of partitions begins. */
    private final long maxPauseMillis;

    /** What the leader knows about the log nodes. */
    public interface Observations {
        /** Returns whether {@code node} sends heartbeats. */
        boolean isLive(Node node);

        /** Returns whether the learner {@code node} has all but the most recent entries. */
        boolean hasCopiedLog(Node node);

        /** Returns for how long {@code node} has sent no heartbeat, or 0 if it still replicates. */
        long getSilenceMillis(Node node);

        /** Returns false once the process of the silent {@code node} is known to have ended. */
        boolean mayBePaused(Node node);
    }

    /** {@code downTimeout} is the silence after which the cluster replaces a node's partitions. */
    public LogMembership(
            Topology topology, List<NodeAddress> members, Duration downTimeout, Observations observations) {
        this.topology = topology;
        this.members = members;
        this.observations = observations;
        maxPauseMillis = downTimeout.toMillis() - SILENCE_MILLIS;
        logNodes = topology.listNodes(Role.LOG);
    }

    /** Returns the nodes that copy the log in order to become members. */
    public List<NodeAddress> listLearners() {
        return streamLearners().map(Node::address).toList();
    }

    /** Returns the membership after the next change, or the current one. A founder that has never sent a heartbeat stays. */
    public List<NodeAddress> computeNext() {
        return removeSilentMember()
                .or(this::addLiveNodes)
                .or(this::removeDrainedMember)
                .orElse(members);
    }

    /**
     * Afterwards no quorum includes the silent replica, so the rejoin gates of the others do not need its report. A process that is only
     * paused or cut off stays longer: as a member, it can vote as soon as it is back, while one that has ended needs the gate anyway.
     */
    private Optional<List<NodeAddress>> removeSilentMember() {
        return removeMember(logNodes.stream()
                .filter(node -> members.contains(node.address()) && isSilent(node))
                .filter(_ -> members.size() > 1)
                .filter(_ -> Membership.getQuorum(members.size() - 1) == Membership.getQuorum(members.size()))
                .filter(node ->
                        observations.getSilenceMillis(node) >= maxPauseMillis || !observations.mayBePaused(node)));
    }

    private Optional<List<NodeAddress>> addLiveNodes() {
        List<NodeAddress> next = Stream.concat(
                        members.stream(),
                        streamLearners().filter(observations::hasCopiedLog).map(Node::address))
                .toList();
        return next.size() > members.size() ? Optional.of(next) : Optional.empty();
    }

    /**
     * A drained replica keeps voting while log nodes that are no members yet are needed in its place: so that a commit survives
     * any minority of the log nodes, so that the log survives a zone, or so that it survives as many failures during
     * the copy of a learner as before it.
     */
    private Optional<List<NodeAddress>> removeDrainedMember() {
        int remainingCount = members.size() - 1;
        if (remainingCount < MIN_REPLICA_COUNT || Membership.getQuorum(remainingCount) <= (logNodes.size() - 1) / 2) {
            return Optional.empty();
        }
        List<NodeAddress> logAddresses = logNodes.stream().map(Node::address).toList();
        boolean mustSurviveZone =
                !members.containsAll(logAddresses) && survivesZoneLoss(members) && survivesZoneLoss(logAddresses);
        boolean awaitsLearner = members.size() % 2 == 1 && !listLearners().isEmpty();
        return removeMember(topology.nodes().values().stream()
                .filter(node -> members.contains(node.address()) && !logAddresses.contains(node.address()))
                .filter(node -> !awaitsLearner || isSilent(node))
                .filter(node -> !mustSurviveZone || isSilent(node) || survivesZoneLoss(listMembersExcept(node))));
    }

    /** Chooses a candidate from the zone with the most members. */
    private Optional<List<NodeAddress>> removeMember(Stream<Node> candidates) {
        List<String> zones = listZones(members);
        return candidates
                .max(Comparator.comparingInt((Node node) -> Collections.frequency(zones, node.getZone()))
                        .thenComparingInt(Node::id))
                .map(this::listMembersExcept);
    }

    private Stream<Node> streamLearners() {
        return logNodes.stream().filter(node -> !members.contains(node.address()) && observations.isLive(node));
    }

    private boolean isSilent(Node node) {
        return observations.getSilenceMillis(node) >= SILENCE_MILLIS;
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
