package dev.tidemark.transport;

import dev.tidemark.core.codec.Codec;

/** One kind of call. {@code name} identifies it on the wire and is unique in the cluster. */
public record Endpoint<Q, R>(String name, Lane lane, Codec<Q> requestCodec, Codec<R> responseCodec) {
    public static <Q, R> Endpoint<Q, R> of(String name, Lane lane, Class<Q> requestType, Class<R> responseType) {
        return new Endpoint<>(name, lane, Codec.of(requestType), Codec.of(responseType));
    }

    /** Returns this endpoint on {@code otherLane}. Both reach the same handler. */
    public Endpoint<Q, R> withLane(Lane otherLane) {
        return new Endpoint<>(name, otherLane, requestCodec, responseCodec);
    }
}
