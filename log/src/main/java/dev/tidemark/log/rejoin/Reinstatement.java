package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * After an operator's override, asks a replica without a leader to count {@code replica} as a member.
 *
 * @param membership the request has no effect on a replica that has another one
 */
public record Reinstatement(NodeAddress replica, Membership membership) {
    public static final Endpoint<Reinstatement, Empty> ENDPOINT =
            Endpoint.of("log.reinstateReplica", Lane.CONTROL, Reinstatement.class, Empty.class);

    public Membership getNextMembership() {
        return new Membership(
                Stream.concat(membership.replicas().stream(), Stream.of(replica))
                        .toList(),
                List.of());
    }
}
