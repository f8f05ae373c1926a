package dev.tidemark.log.store;

import dev.tidemark.core.codec.Codec;
import dev.tidemark.transport.NodeAddress;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The replicas of the Raft group.
 *
 * @param oldReplicas during a membership change, the previous replicas, of which a majority is needed too; otherwise empty
 */
public record Membership(List<NodeAddress> replicas, List<NodeAddress> oldReplicas) {
    public static final Codec<Membership> CODEC = Codec.of(Membership.class);

    public Set<NodeAddress> listMembers() {
        Set<NodeAddress> members = new LinkedHashSet<>(replicas);
        members.addAll(oldReplicas);
        return members;
    }

    /** Returns the groups of which a quorum needs a majority each. */
    public List<List<NodeAddress>> listGroups() {
        return oldReplicas.isEmpty() ? List.of(replicas) : List.of(replicas, oldReplicas);
    }

    /** Returns the size of a majority of {@code memberCount} members. */
    public static int getQuorum(int memberCount) {
        return memberCount / 2 + 1;
    }

    /** Returns whether {@code nodes} contains a majority of every group. */
    public boolean containsQuorum(Collection<NodeAddress> nodes) {
        return listGroups().stream().allMatch(group -> containsMajority(group, nodes));
    }

    /** Returns whether {@code nodes} contains a majority of the current or of the previous replicas. */
    public boolean containsAnyMajority(Collection<NodeAddress> nodes) {
        return listGroups().stream().anyMatch(group -> containsMajority(group, nodes));
    }

    private static boolean containsMajority(List<NodeAddress> group, Collection<NodeAddress> nodes) {
        return group.stream().filter(nodes::contains).count() >= getQuorum(group.size());
    }
}
