package dev.tidemark.gateway.wire;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.transport.loop.CarrierLoop;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;

/** Splits a connection's input into messages, on the session's thread. An interrupted read loses no input. */
public final class MessageReader {
    /** The limit for every packet before authentication. */
    public static final int MAX_STARTUP_BYTES = 10_000;

    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    /** Parsing and evaluating a larger message would delay the other sessions of the event loop. */
    private static final int MAX_LOOP_MESSAGE_BYTES = 32 << 10;

    private static final ByteBuffer NO_INPUT = ByteBuffer.allocate(0);

    private final FrontendConnection connection;
    private final MemoryAccount memory;

    /** The unread bytes. It is normally a chunk as it arrived, and is copied only if a message spans chunks. */
    private ByteBuffer input = NO_INPUT;

    private boolean isEncrypted;
    private int maxMessageBytes = MAX_STARTUP_BYTES;
    /** The memory that is reserved for the message that is arriving, and for the one that the session is handling. */
    private int reservedBytes;

    private int handledMessageBytes;
    private int bytesToSkip;
    private int lastMessageBytes;

    public MessageReader(FrontendConnection connection, MemoryAccount memory) {
        this.connection = connection;
        this.memory = memory;
    }

    /** Lifts the limits on size and pace that apply before authentication. */
    public void endLogin() {
        if (isEncrypted) {
            connection.endLogin();
        }
        maxMessageBytes = Limits.MAX_MESSAGE_BYTES;
    }

    public StartupPacket readStartupPacket(Runnable interruptCheck) {
        awaitBytes(Integer.BYTES, interruptCheck);
        int length = input.getInt(input.position());
        if (length < 2 * Integer.BYTES || length > MAX_STARTUP_BYTES) {
            throw new ConnectionClosedException(SqlState.PROTOCOL_VIOLATION, "invalid length of startup packet");
        }
        awaitBytes(length, interruptCheck);
        return MessageDecoder.decodeStartupPacket(sliceBody(Integer.BYTES, length));
    }

    /** Answers an SSLRequest and encrypts all later traffic. Returns when the handshake starts, and calls {@code onQueued} when only the gateway delays that. */
    public void startTls(SslContext context, Cancellation cancellation, Runnable onQueued) {
        if (input.hasRemaining()) {
            throw new ConnectionClosedException(
                    SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
        }
        LoginQueue.Gate gate = connection.startTls(context);
        isEncrypted = true;
        cancellation.await(gate.arrival);
        onQueued.run();
        cancellation.await(gate.firstStep);
    }

    /** Blocks for the next message. {@code interruptCheck} runs before each wait, and throws to end it. */
    public FrontendMessage readMessage(Runnable interruptCheck) {
        return readMessage(interruptCheck, false);
    }

    /** As {@link #readMessage(Runnable)}, but CopyData is returned empty. The rest of a failed COPY then needs no memory and cannot fail. */
    public FrontendMessage readMessageOutsideCopy(Runnable interruptCheck) {
        return readMessage(interruptCheck, true);
    }

    private FrontendMessage readMessage(Runnable interruptCheck, boolean skipsCopyData) {
        memory.releaseBytes(handledMessageBytes);
        memory.getContext().addBytes(-handledMessageBytes);
        handledMessageBytes = 0;
        while (bytesToSkip > 0) {
            awaitBytes(1, interruptCheck);
            int skippedBytes = Math.min(bytesToSkip, input.remaining());
            input.position(input.position() + skippedBytes);
            bytesToSkip -= skippedBytes;
        }
        awaitBytes(HEADER_BYTES, interruptCheck);
        byte type = input.get(input.position());
        int length = input.getInt(input.position() + 1);
        if (!MessageDecoder.isMessageType(type) || length < Integer.BYTES) {
            throw new ConnectionClosedException(
                    SqlState.PROTOCOL_VIOLATION,
                    "invalid frontend message with type %d and length %d".formatted(type, length));
        }
        if (skipsCopyData && type == 'd') {
            skipMessage(length);
            return new FrontendMessage.CopyData(new byte[0]);
        }
        try {
            reserveMemory(length);
        } catch (SqlException e) {
            skipMessage(length);
            return MessageDecoder.createInvalid(type, e.getError(), ByteBuffer.allocate(0));
        }
        lastMessageBytes = 1 + length;
        awaitBytes(lastMessageBytes, interruptCheck);
        if (length > MAX_LOOP_MESSAGE_BYTES) {
            CarrierLoop.leaveLoop();
        }
        FrontendMessage message = MessageDecoder.decodeMessage(type, sliceBody(HEADER_BYTES, lastMessageBytes));
        handledMessageBytes = reservedBytes;
        reservedBytes = 0;
        return message;
    }

    /** Returns whether memory is reserved for a message that has not arrived completely. */
    public boolean isReceivingLargeMessage() {
        return reservedBytes > 0;
    }

    public int getLastMessageBytes() {
        return lastMessageBytes;
    }

    /** Returns whether {@link #readMessage} would return without waiting for the client. */
    public boolean hasMessage() {
        if (bytesToSkip > 0 || !pollBytes(HEADER_BYTES)) {
            return false;
        }
        int length = input.getInt(input.position() + 1);
        return length < input.remaining() || (length < MemoryAccount.BLOCK_BYTES && pollBytes(1 + length));
    }

    /** Returns whether any part of the next message has arrived. */
    public boolean hasInput() {
        return pollBytes(1);
    }

    /** Returns whether the next message has arrived and is a Sync. */
    public boolean isSyncNext() {
        return hasMessage() && input.get(input.position()) == 'S';
    }

    /** Blocks until the next message begins, and returns whether it is a Sync. */
    public boolean awaitSyncNext(Runnable interruptCheck) {
        awaitBytes(1, interruptCheck);
        return input.get(input.position()) == 'S';
    }

    /** Returns whether the next message has arrived and is an Execute of {@code portalName}. */
    public boolean isExecuteNext(String portalName) {
        if (!hasMessage() || input.get(input.position()) != 'E') {
            return false;
        }
        int bodyBytes = input.getInt(input.position() + 1) - Integer.BYTES;
        return bodyBytes >= 0
                && MessageDecoder.decodeMessage((byte) 'E', input.slice(input.position() + HEADER_BYTES, bodyBytes))
                        instanceof FrontendMessage.Execute execute
                && execute.portalName().equals(portalName);
    }

    private void skipMessage(int length) {
        input.get();
        bytesToSkip = length;
    }

    private void reserveMemory(int length) {
        if (length > maxMessageBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "message of %d bytes exceeds the limit of %d bytes".formatted(length, maxMessageBytes));
        }
        if (length > MemoryAccount.BLOCK_BYTES && reservedBytes == 0) {
            memory.reserveBytes(length);
            try {
                // Decoding copies the contents.
                memory.getContext().acquireBytes(length);
            } catch (SqlException e) {
                memory.releaseBytes(length);
                throw e;
            }
            reservedBytes = length;
        }
    }

    private ByteBuffer sliceBody(int headerBytes, int totalBytes) {
        ByteBuffer body = input.slice(input.position() + headerBytes, totalBytes - headerBytes);
        input = input.remaining() == totalBytes ? NO_INPUT : input.position(input.position() + totalBytes);
        return body;
    }

    private void awaitBytes(int byteCount, Runnable interruptCheck) {
        while (!pollBytes(byteCount)) {
            appendChunk(connection.takeChunk(interruptCheck), byteCount);
        }
    }

    private boolean pollBytes(int byteCount) {
        while (input.remaining() < byteCount) {
            byte[] chunk = connection.pollChunk();
            if (chunk == null) {
                return false;
            }
            appendChunk(chunk, byteCount);
        }
        return true;
    }

    private void appendChunk(byte[] chunk, int expectedBytes) {
        if (!input.hasRemaining()) {
            input = ByteBuffer.wrap(chunk);
            return;
        }
        if (input.capacity() - input.limit() < chunk.length) {
            input = ByteBuffer.allocate(Math.max(expectedBytes, input.remaining() + chunk.length))
                    .put(input)
                    .flip();
        }
        int end = input.limit();
        input.limit(end + chunk.length).put(end, chunk);
    }
}
