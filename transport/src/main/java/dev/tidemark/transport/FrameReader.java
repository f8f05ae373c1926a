package dev.tidemark.transport;

import com.google.common.base.Preconditions;
import dev.tidemark.core.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Splits the inbound stream into frames. Codecs read from arrays, so each byte is copied once, straight from the socket
 * buffer; a cumulating decoder would copy a large frame again each time that its buffer grows.
 */
abstract class FrameReader extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FrameReader.class);
    private static final int REUSED_ARRAY_BYTES = 64 << 10;

    private final byte[] reusedArray = new byte[REUSED_ARRAY_BYTES];
    private byte[] array = reusedArray;
    private boolean readingLength = true;
    private int expectedBytes = Integer.BYTES;
    private int receivedBytes;

    /** Consumes one frame. {@code reader} is valid only during the call. */
    abstract void readFrame(long callId, ByteReader reader);

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            while (input.isReadable() && context.channel().isOpen()) {
                int count = Math.min(input.readableBytes(), expectedBytes - receivedBytes);
                input.readBytes(array, receivedBytes, count);
                receivedBytes += count;
                if (receivedBytes == expectedBytes) {
                    consumeArray();
                }
            }
        } finally {
            input.release();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
                .log("closing the connection with {}: {}", context.channel().remoteAddress(), cause.toString());
        context.close();
    }

    private void consumeArray() {
        ByteReader reader = new ByteReader(array, 0, expectedBytes);
        if (readingLength) {
            int length = reader.readFixedInt();
            Preconditions.checkArgument(
                    length > 0 && length <= Frames.MAX_FRAME_BYTES, "invalid frame length %s", length);
            expect(length, false);
        } else {
            expect(Integer.BYTES, true);
            readFrame(reader.readUnsigned(), reader);
        }
    }

    private void expect(int byteCount, boolean isLength) {
        array = byteCount <= REUSED_ARRAY_BYTES ? reusedArray : new byte[byteCount];
        expectedBytes = byteCount;
        receivedBytes = 0;
        readingLength = isLength;
    }
}
