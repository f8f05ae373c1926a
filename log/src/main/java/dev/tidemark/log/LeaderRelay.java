package dev.tidemark.log;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.TransportException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls through a follower, for a node that is cut off from only the leader. The follower forwards each once, without
 * decoding it, and reports any failure of its own call as possibly delivered.
 */
public final class LeaderRelay {
    private static final Endpoint<Request, Bytes> ENDPOINT =
            Endpoint.of("log.relay", Lane.INTERACTIVE, Request.class, Bytes.class);

    /** The rest of a frame. */
    private static final Codec<Bytes> RAW_CODEC = new Codec<>() {
        @Override
        public void write(ByteWriter writer, Bytes value) {
            writer.writeRaw(value.getArray(), 0, value.getLength());
        }

        @Override
        public Bytes read(ByteReader reader) {
            ByteWriter rest = new ByteWriter(256);
            while (reader.hasRemaining()) {
                rest.writeByte(reader.readByte());
            }
            return Bytes.wrap(rest.toByteArray());
        }
    };

    private LeaderRelay() {}

    record Request(NodeAddress leader, String endpointName, Lane lane, long timeoutMillis, Bytes message) {}

    /** Serves as a relay to the replica that {@code followedLeader} returns, and to no other node. */
    public static void register(Transport transport, Supplier<@Nullable NodeAddress> followedLeader) {
        transport.register(ENDPOINT, request -> {
            NodeAddress leader = request.leader();
            if (!leader.equals(followedLeader.get()) || leader.equals(transport.getLocalAddress())) {
                return CompletableFuture.failedFuture(LeaderClient.createNotLeaderError());
            }
            return transport.call(
                    leader,
                    new Endpoint<>(request.endpointName(), request.lane(), false, RAW_CODEC, RAW_CODEC),
                    request.message(),
                    request.timeoutMillis());
        });
    }

    public static <Q, R> CompletableFuture<R> callLeader(
            Transport transport,
            NodeAddress relay,
            NodeAddress leader,
            Endpoint<Q, R> endpoint,
            Q request,
            long timeoutMillis) {
        Bytes message;
        try {
            message = Bytes.wrap(endpoint.requestCodec().encode(request));
        } catch (RuntimeException | StackOverflowError failure) {
            return CompletableFuture.failedFuture(
                    new TransportException("cannot encode the request: " + failure, false));
        }
        return transport
                .call(
                        relay,
                        ENDPOINT.withLane(endpoint.lane()),
                        new Request(leader, endpoint.name(), endpoint.lane(), timeoutMillis, message),
                        timeoutMillis)
                .thenApply(response -> endpoint.responseCodec().decode(response.getArray()));
    }
}
