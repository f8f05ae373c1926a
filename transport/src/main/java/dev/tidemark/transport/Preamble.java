package dev.tidemark.transport;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first message in each direction. The client waits for the server's preamble before it starts TLS or sends a
 * frame, which lets the server move the idle connection to the event loop of its lane.
 */
record Preamble(int version, long clusterHash, boolean encrypted, Lane lane) {
    static final int PROTOCOL_VERSION = 4;

    private static final int MAGIC = 0x54444D4B;
    private static final int ENCODED_BYTES = 16;

    static Preamble create(PeerOptions options, Lane lane) {
        long clusterHash = Hashing.sha256()
                .hashString(options.clusterName(), StandardCharsets.UTF_8)
                .asLong();
        return new Preamble(PROTOCOL_VERSION, clusterHash, options.tls() != null, lane);
    }

    ByteBuf encode() {
        return Unpooled.buffer(ENCODED_BYTES)
                .writeInt(MAGIC)
                .writeShort(version)
                .writeLong(clusterHash)
                .writeBoolean(encrypted)
                .writeByte(lane.ordinal());
    }

    /** Returns why a node with this preamble cannot communicate with {@code peer}, or null if it can. */
    @Nullable
    String findIncompatibility(Preamble peer) {
        if (peer.version != version) {
            return "the peer uses protocol version %d and this node uses %d".formatted(peer.version, version);
        }
        if (peer.clusterHash != clusterHash) {
            return "the peer has another cluster name";
        }
        return peer.encrypted == encrypted ? null : "only one of the two nodes is configured with TLS";
    }

    /** Reads the peer's preamble and then removes itself from the pipeline. */
    static final class Decoder extends ByteToMessageDecoder {
        private final Consumer<Preamble> consumer;

        Decoder(Consumer<Preamble> consumer) {
            this.consumer = consumer;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (input.readableBytes() < ENCODED_BYTES) {
                return;
            }
            Preconditions.checkArgument(
                    input.readableBytes() == ENCODED_BYTES && input.readInt() == MAGIC, "not a Tidemark node");
            Preamble preamble = new Preamble(
                    input.readShort(), input.readLong(), input.readBoolean(), Lane.values()[input.readByte()]);
            context.pipeline().remove(this);
            consumer.accept(preamble);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            internalBuffer().skipBytes(internalBuffer().readableBytes());
            context.close();
        }
    }
}
