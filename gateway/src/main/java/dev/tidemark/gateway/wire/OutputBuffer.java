package dev.tidemark.gateway.wire;

import com.google.common.base.Preconditions;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Collects backend messages, so that a pipeline's responses leave in one write. For the session's thread only.
 *
 * <p>While a statement is queued, the responses to later messages must not overtake its result. They are <em>deferred</em>:
 * they stay in the buffer until {@link #takeDeferred} removes them, to be written again or dropped.
 */
public final class OutputBuffer {
    private static final int INITIAL_BYTES = 512;
    private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;
    private static final int MAX_DEFERRED_BYTES = 1 << 20;
    private static final int NOT_DEFERRING = -1;
    private static final byte[] NO_BYTES = {};
    private static final Cancellation NEVER_CANCELLED = new Cancellation();

    private final FrontendConnection connection;

    /** Null between a flush and the next message, so that an idle session holds no buffer. */
    private @Nullable ByteBuf buffer;

    private int messageStart;
    private int completeBytes;
    private int deferredStart = NOT_DEFERRING;
    private boolean discarding;

    public OutputBuffer(FrontendConnection connection) {
        this.connection = connection;
    }

    /** Returns an empty buffer that defers all messages. It is on the heap, so it needs no release. */
    OutputBuffer createScratch() {
        OutputBuffer scratch = new OutputBuffer(connection);
        scratch.buffer = Unpooled.buffer(FLUSH_THRESHOLD_BYTES);
        scratch.startDeferring();
        return scratch;
    }

    /** Starts a message and returns the buffer for its body. A message that is never ended is dropped. */
    ByteBuf beginMessage(char type) {
        ByteBuf target = getBuffer();
        messageStart = completeBytes;
        return target.writeByte(type).writeInt(0);
    }

    void endMessage(ByteBuf target) {
        completeBytes = target.writerIndex();
        target.setInt(messageStart + 1, completeBytes - messageStart - 1);
    }

    /** Appends bytes that are already encoded. */
    public void writeBytes(byte[] bytes) {
        if (bytes.length > 0) {
            completeBytes = getBuffer().writeBytes(bytes).writerIndex();
        }
    }

    public void startDeferring() {
        deferredStart = completeBytes;
    }

    public int getDeferredBytes() {
        return deferredStart == NOT_DEFERRING ? 0 : completeBytes - deferredStart;
    }

    /** Stops deferring, and removes and returns the messages that were written since {@link #startDeferring}. */
    public byte[] takeDeferred() {
        int start = deferredStart;
        deferredStart = NOT_DEFERRING;
        if (start == NOT_DEFERRING || start == completeBytes) {
            return NO_BYTES;
        }
        byte[] deferred = ByteBufUtil.getBytes(getBuffer(), start, completeBytes - start);
        completeBytes = start;
        return deferred;
    }

    /** Sends the output, which must not be deferred, and drops all further output until {@link #stopDiscarding}. */
    public void startDiscarding() {
        Preconditions.checkState(deferredStart == NOT_DEFERRING, "deferred output cannot be sent");
        sendBuffer();
        discarding = true;
    }

    public void stopDiscarding() {
        if (discarding) {
            takeDeferred();
            sendBuffer();
            discarding = false;
        }
    }

    /** Sends the output if there is much of it, and then blocks until the client has caught up. */
    public void flushIfFull() {
        flushIfFull(NEVER_CANCELLED);
    }

    /** As {@link #flushIfFull()}, but a cancellation ends the wait. */
    public void flushIfFull(Cancellation cancellation) {
        if (deferredStart != NOT_DEFERRING) {
            if (getDeferredBytes() > MAX_DEFERRED_BYTES) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the responses that wait behind a queued statement exceed " + MAX_DEFERRED_BYTES + " bytes");
            }
        } else if (completeBytes >= FLUSH_THRESHOLD_BYTES) {
            flush(cancellation);
        }
    }

    /** Sends the output, which must not be deferred, and blocks while the client is far behind. */
    public void flush() {
        flush(NEVER_CANCELLED);
    }

    /** As {@link #flush()}, but a cancellation ends the wait. */
    public void flush(Cancellation cancellation) {
        Preconditions.checkState(deferredStart == NOT_DEFERRING, "deferred output cannot be flushed");
        sendBuffer();
        connection.awaitWritable(cancellation);
    }

    /** Sends the output that is not deferred and closes the connection, without blocking. */
    public void close() {
        takeDeferred();
        sendBuffer();
        connection.close();
    }

    private void sendBuffer() {
        if (buffer != null) {
            if (discarding) {
                buffer.release();
            } else {
                connection.send(buffer.writerIndex(completeBytes));
            }
            buffer = null;
            completeBytes = 0;
        }
    }

    private ByteBuf getBuffer() {
        if (buffer == null) {
            buffer = connection.allocateBuffer(INITIAL_BYTES);
        }
        return buffer.writerIndex(completeBytes);
    }
}
