package dev.tidemark.transport;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Verify;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** The zstd stream of one connection's outbound frames, in which a frame refers to earlier ones. Not thread-safe. */
final class FrameCompressor implements AutoCloseable {
    private static final int LEVEL = 1;

    /** A window of 128 KiB keeps the native memory of a stream below 1 MiB on each side. */
    private static final int WINDOW_LOG = 17;

    private final ZstdCompressCtx context =
            new ZstdCompressCtx().setLevel(LEVEL).setWindowLog(WINDOW_LOG);

    /** Appends a frame with the first {@code length} bytes of {@code body} to {@code output}, which is direct. */
    void writeFrame(byte[] body, int length, ByteBuf output) {
        int maxBytes = (int) Zstd.compressBound(length);
        output.ensureWritable(2 * Integer.BYTES + maxBytes);
        ByteBuffer target = output.nioBuffer(output.writerIndex() + 2 * Integer.BYTES, maxBytes);
        ByteBuf input = output.alloc().directBuffer(length).writeBytes(body, 0, length);
        try {
            Verify.verify(
                    context.compressDirectByteBufferStream(target, input.nioBuffer(), EndDirective.FLUSH),
                    "%s bytes were compressed to more than %s bytes",
                    length,
                    maxBytes);
        } finally {
            input.release();
        }
        int compressedBytes = maxBytes - target.remaining();
        output.writeInt(Frames.COMPRESSED_FLAG | (Integer.BYTES + compressedBytes))
                .writeInt(length);
        output.writerIndex(output.writerIndex() + compressedBytes);
    }

    @Override
    public void close() {
        context.close();
    }
}
