package dev.tidemark.log.rejoin;

import dev.tidemark.log.store.Membership;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;

/**
 * After an operator's override, asks a member without a leader to count {@code replica} as a member again. An even membership has
 * the quorum of the next larger one, so the quorum stays the same.
 *
 * @param membership the request has no effect on a replica that has another one
 */
public record Reinstatement(NodeAddress replica, Membership membership) {
    public static final Endpoint<Reinstatement, Empty> ENDPOINT =
            Endpoint.of("log.reinstateReplica", Lane.CONTROL, Reinstatement.class, Empty.class);
}
