package dev.tidemark.log;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * A replica's response to leader discovery.
 *
 * @param leadingTerm the term in which the responding replica has started leading, or 0 if it does not lead
 * @param leader the leader that the responding replica knows of
 */
public record LeaderClaim(long leadingTerm, @Nullable NodeAddress leader) {
    public static final Endpoint<Empty, LeaderClaim> ENDPOINT =
            Endpoint.of("log.findLeader", Lane.CONTROL, Empty.class, LeaderClaim.class);
}
