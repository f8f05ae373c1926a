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

    /** Returns whether {@code nodes} contains a majority of the current or of the previous replicas. */
    public boolean containsAnyMajority(Collection<NodeAddress> nodes) {
        return isMajority(nodes, replicas) || isMajority(nodes, oldReplicas);
    }

    private static boolean isMajority(Collection<NodeAddress> nodes, List<NodeAddress> group) {
        return group.stream().filter(nodes::contains).count() > group.size() / 2;
    }
}
