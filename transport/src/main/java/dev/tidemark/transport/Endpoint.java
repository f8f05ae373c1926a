package dev.tidemark.transport;

import dev.tidemark.core.codec.Codec;

/**
 * One kind of call.
 *
 * @param name identifies it on the wire, and is unique in the cluster
 * @param crossesLogs whether it is served to the nodes of other logs; see {@link NettyTransport#bindToLog}
 */
public record Endpoint<Q, R>(
        String name, Lane lane, boolean crossesLogs, Codec<Q> requestCodec, Codec<R> responseCodec) {

    public static <Q, R> Endpoint<Q, R> of(String name, Lane lane, Class<Q> requestType, Class<R> responseType) {
        return new Endpoint<>(name, lane, false, Codec.of(requestType), Codec.of(responseType));
    }

    /** Returns this endpoint on {@code otherLane}. Both reach the same handler. */
    public Endpoint<Q, R> withLane(Lane otherLane) {
        return new Endpoint<>(name, otherLane, crossesLogs, requestCodec, responseCodec);
    }

    /** Returns this endpoint as one that is served to the nodes of other logs too. */
    public Endpoint<Q, R> withCrossLogAccess() {
        return new Endpoint<>(name, lane, true, requestCodec, responseCodec);
    }
}
