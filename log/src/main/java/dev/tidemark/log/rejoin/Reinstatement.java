package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * After an operator's override, asks a replica without a leader to count {@code replica}, and both groups of a joint membership, as members.
 *
 * @param membership the request has no effect on a replica that has another one
 */
public record Reinstatement(NodeAddress replica, Membership membership) {
    public static final Endpoint<Reinstatement, Empty> ENDPOINT =
            Endpoint.of("log.reinstateReplica", Lane.CONTROL, Reinstatement.class, Empty.class);

    public Membership getNextMembership() {
        return new Membership(
                Stream.concat(membership.listMembers().stream(), Stream.of(replica))
                        .distinct()
                        .toList(),
                List.of());
    }

    /** Release 0.5.0 misreads a joint membership, so each overridden replica replaces only its own. */
    List<NodeAddress> listRecipients() {
        return membership.oldReplicas().isEmpty() ? getNextMembership().replicas() : List.of(replica);
    }
}
