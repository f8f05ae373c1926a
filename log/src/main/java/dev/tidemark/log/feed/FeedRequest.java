package dev.tidemark.log.feed;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;

/**
 * A long poll for the accepted entries after {@code afterTimestamp}.
 *
 * @param nextIndex the Raft index from the previous response, which is valid on every replica, or 0 if unknown
 * @param partitions the bytes of a {@link java.util.BitSet}
 * @param overrideTerm see {@link dev.tidemark.log.LogFeed#openCursor}
 */
record FeedRequest(
        long afterTimestamp,
        long nextIndex,
        Bytes partitions,
        @Since(ClusterVersion.V0_6) long overrideTerm) {
    static final Endpoint<FeedRequest, FeedResponse> ENDPOINT =
            Endpoint.of("log.feed", Lane.FEED, FeedRequest.class, FeedResponse.class);

    /** Answered at once, on the connection of {@link #ENDPOINT}, and so after every response that is already on its way. */
    static final Endpoint<Empty, Empty> PING = Endpoint.of("log.feed.ping", Lane.FEED, Empty.class, Empty.class);
}
