package dev.tidemark.log;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A linearizable read of the leader's state machine, for {@link QuorumReader}.
 *
 * @param confirmed responds after the leader has confirmed its term with a majority
 * @param unconfirmed responds at once, and leaves that confirmation to the caller
 */
public record LeaderRead<Q, R>(Endpoint<Q, R> confirmed, Endpoint<Q, Unconfirmed<R>> unconfirmed) {
    /** A value that is current unless a term after that of {@code leadership} had begun before the read. */
    public record Unconfirmed<R>(R value, Leadership leadership) {}

    public static <Q, R> LeaderRead<Q, R> of(Endpoint<Q, R> endpoint) {
        return new LeaderRead<>(
                endpoint,
                new Endpoint<>(
                        endpoint.name() + ".unconfirmed",
                        endpoint.lane(),
                        endpoint.crossesLogs(),
                        endpoint.requestCodec(),
                        new UnconfirmedCodec<>(endpoint.responseCodec(), Codec.of(Leadership.class))));
    }

    /** Serves both endpoints. {@code reader} runs once the state machine of {@code log} is recent enough. */
    public void register(Transport transport, ReplicatedLog log, Function<Q, R> reader) {
        registerAsync(transport, log, request -> CompletableFuture.completedFuture(reader.apply(request)));
    }

    /** As {@link #register}, for a {@code reader} that may have to wait. */
    public void registerAsync(Transport transport, ReplicatedLog log, Function<Q, CompletableFuture<R>> reader) {
        transport.register(confirmed, request -> log.readLastTimestamp().thenCompose(_ -> reader.apply(request)));
        transport.register(unconfirmed, request -> readUnconfirmed(log, reader, request));
    }

    private CompletableFuture<Unconfirmed<R>> readUnconfirmed(
            ReplicatedLog log, Function<Q, CompletableFuture<R>> reader, Q request) {
        return log.awaitAppliedCommits()
                .thenCompose(
                        leadership -> reader.apply(request).thenApply(value -> new Unconfirmed<>(value, leadership)));
    }

    private record UnconfirmedCodec<R>(Codec<R> valueCodec, Codec<Leadership> leadershipCodec)
            implements Codec<Unconfirmed<R>> {
        @Override
        public void write(ByteWriter writer, Unconfirmed<R> response) {
            valueCodec.write(writer, response.value());
            leadershipCodec.write(writer, response.leadership());
        }

        @Override
        public Unconfirmed<R> read(ByteReader reader) {
            return new Unconfirmed<>(valueCodec.read(reader), leadershipCodec.read(reader));
        }
    }
}
