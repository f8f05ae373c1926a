package dev.tidemark.transport;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import dev.tidemark.core.VersionRange;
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
 * frame, which lets the server move the idle connection to the event loop of its lane. Its layout never changes.
 *
 * @param versions one byte each. The two bytes of the protocol version of a release up to 0.4.0 read as a range that ends below 5.
 */
record Preamble(VersionRange versions, long clusterHash, boolean encrypted, Lane lane) {

    private static final int MAGIC = 0x54444D4B;
    private static final int ENCODED_BYTES = 16;

    static Preamble create(PeerOptions options, VersionRange versions, Lane lane) {
        long clusterHash = Hashing.sha256()
                .hashString(options.clusterName(), StandardCharsets.UTF_8)
                .asLong();
        return new Preamble(versions, clusterHash, options.tls() != null, lane);
    }

    ByteBuf encode() {
        return Unpooled.buffer(ENCODED_BYTES)
                .writeInt(MAGIC)
                .writeByte(versions.min())
                .writeByte(versions.max())
                .writeLong(clusterHash)
                .writeBoolean(encrypted)
                .writeByte(lane.ordinal());
    }

    /** Returns why a node with this preamble cannot communicate with {@code peer}, or null if it can. */
    @Nullable
    String findIncompatibility(Preamble peer) {
        if (!versions.overlaps(peer.versions)) {
            return "the peer supports cluster %s, and this node %s".formatted(peer.versions, versions);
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
                    new VersionRange(input.readUnsignedByte(), input.readUnsignedByte()),
                    input.readLong(),
                    input.readBoolean(),
                    Lane.values()[input.readByte()]);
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
