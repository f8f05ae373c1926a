package dev.tidemark.transport;

import com.google.common.base.Preconditions;
import dev.tidemark.core.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Packs consecutive frames into few buffers, so that a batch costs one system call. Confined to the event loop. */
final class FrameWriter {
    private static final int INITIAL_BYTES = 4 << 10;
    private static final int BATCH_BYTES = 64 << 10;
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    private final Channel channel;
    private final LongAdder sentBytes;
    private ByteWriter body = new ByteWriter(INITIAL_BYTES);
    private @Nullable ByteBuf batch;

    FrameWriter(Channel channel, LongAdder sentBytes) {
        this.channel = channel;
        this.sentBytes = sentBytes;
    }

    /** Returns false while the bytes that await the socket exceed the channel's high water mark. */
    boolean isWritable() {
        return channel.isWritable();
    }

    /** Discards an unfinished frame, starts another and returns the writer of its body. */
    ByteWriter startFrame(long callId) {
        body.reset();
        body.writeUnsigned(callId);
        return body;
    }

    void finishFrame() {
        int length = body.getLength();
        byte[] array = body.getArray();
        if (array.length > MAX_RETAINED_BYTES) {
            body = new ByteWriter(INITIAL_BYTES);
        }
        Preconditions.checkArgument(
                length <= Frames.MAX_FRAME_BYTES - Integer.BYTES,
                "a message of %s bytes exceeds the limit of %s bytes",
                length,
                Frames.MAX_FRAME_BYTES);
        if (batch == null) {
            batch = channel.alloc().directBuffer(Math.max(INITIAL_BYTES, Integer.BYTES + length));
        }
        batch.writeInt(length).writeBytes(array, 0, length);
        if (batch.readableBytes() >= BATCH_BYTES) {
            writeBatch();
        }
    }

    void flush() {
        writeBatch();
        channel.flush();
    }

    private void writeBatch() {
        ByteBuf full = batch;
        if (full != null) {
            batch = null;
            sentBytes.add(full.readableBytes());
            channel.write(full, channel.voidPromise());
        }
    }
}
