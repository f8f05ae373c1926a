package dev.tidemark.transport;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.base.Preconditions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;

/** Reads the stream of a {@link FrameCompressor}. Not thread-safe. */
final class FrameDecompressor implements AutoCloseable {
    private final ZstdDecompressCtx context = new ZstdDecompressCtx();

    /** Returns the body of the frame in the first {@code length} bytes of {@code frame}, in a buffer to be released. */
    ByteBuf readBody(byte[] frame, int length, ByteBufAllocator allocator) {
        ByteBuf input = allocator.directBuffer(length).writeBytes(frame, 0, length);
        try {
            int bodyBytes = input.readInt();
            Preconditions.checkArgument(
                    bodyBytes > 0 && bodyBytes <= Frames.MAX_COMPRESSED_BODY_BYTES,
                    "invalid decompressed length %s",
                    bodyBytes);
            // The spare byte reveals a stream that expands beyond bodyBytes.
            ByteBuf body = allocator.directBuffer(bodyBytes + 1);
            try {
                ByteBuffer source = input.nioBuffer();
                ByteBuffer target = body.nioBuffer(0, bodyBytes + 1);
                context.decompressDirectByteBufferStream(target, source);
                Preconditions.checkArgument(
                        !source.hasRemaining() && target.remaining() == 1,
                        "a frame does not decompress to its declared %s bytes",
                        bodyBytes);
                return body.writerIndex(bodyBytes).retain();
            } finally {
                body.release();
            }
        } finally {
            input.release();
        }
    }

    @Override
    public void close() {
        context.close();
    }
}
