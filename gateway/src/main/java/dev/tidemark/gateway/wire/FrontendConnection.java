package dev.tidemark.gateway.wire;

import com.google.common.base.Verify;
import com.google.common.primitives.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.memory.MemoryContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a channel to the one thread that blocks on it. Both directions are bounded, by TCP flow control. */
public final class FrontendConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FrontendConnection.class);

    public static final long NO_TIMEOUT = Long.MAX_VALUE;

    /** The socket is not read while this many bytes wait for the session. */
    private static final int MAX_QUEUED_INPUT_BYTES = 128 << 10;

    /** The same limit while the gateway's memory is scarce. */
    private static final int MAX_INPUT_BYTES_UNDER_PRESSURE = 8 << 10;

    /** How long a closing connection waits for a client that does not read its last messages. */
    private static final long CLOSE_TIMEOUT_MILLIS = 2_000;

    private static final FastThreadLocal<LoginQueue> LOGIN_QUEUES = new FastThreadLocal<>();

    private final Channel channel;
    private final MemoryContext memory;
    private final Queue<byte[]> chunks = new ConcurrentLinkedQueue<>();

    /** Confined to the event loop. */
    private final List<byte[]> receivedChunks = new ArrayList<>(1);

    private final AtomicInteger queuedBytes = new AtomicInteger();
    private final AtomicLong receivedBytes = new AtomicLong();
    private long takenBytes;
    private volatile @Nullable Thread waitingThread;
    private volatile boolean closed;
    private volatile boolean readingSuspended;

    /** Confined to the thread of the session. */
    private OutputWaiter outputWaiter = (sent, _, cancellation) -> cancellation.await(sent);

    /** Decides how long a session waits for a client that is behind. */
    public interface OutputWaiter {
        /** Blocks until {@code sent} completes, which it also does when the connection closes. */
        void awaitOutput(CompletableFuture<Boolean> sent, long unsentBytes, Cancellation cancellation);

        /** Blocks until {@code isReceivedWithin}, which waits for input for a number of milliseconds, returns true. */
        default void awaitInput(LongPredicate isReceivedWithin) {
            Verify.verify(isReceivedWithin.test(NO_TIMEOUT));
        }
    }

    /** The input that waits for the session counts in {@code memory}, which the connection closes. */
    public FrontendConnection(Channel channel, MemoryContext memory) {
        this.channel = channel;
        this.memory = memory;
        addCloseListener(memory::close);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf buffer = (ByteBuf) message;
        byte[] chunk = ByteBufUtil.getBytes(buffer);
        buffer.release();
        queuedBytes.addAndGet(chunk.length);
        receivedBytes.addAndGet(chunk.length);
        memory.addBytes(chunk.length);
        updateAutoRead();
        receivedChunks.add(chunk);
    }

    /** Runs on the event loop. */
    private void updateAutoRead() {
        int byteCount = queuedBytes.get();
        boolean isFull = byteCount > MAX_QUEUED_INPUT_BYTES
                || (byteCount > MAX_INPUT_BYTES_UNDER_PRESSURE && memory.isUnderPressure());
        if (isFull != readingSuspended) {
            readingSuspended = isFull;
            channel.config().setAutoRead(!isFull);
        }
    }

    /** Passes on the reads of one poll together, because a session that runs out of input starts a replication round. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!receivedChunks.isEmpty()) {
            chunks.add(
                    receivedChunks.size() == 1
                            ? receivedChunks.getFirst()
                            : Bytes.concat(receivedChunks.toArray(byte[][]::new)));
            receivedChunks.clear();
            wakeUp();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        channelReadComplete(context);
        closed = true;
        wakeUp();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A TLS exception can quote the received bytes, which may hold a password.
        LOGGER.debug("closing the connection from {} after {}", channel.remoteAddress(), cause.getClass());
        channel.close();
    }

    /** Returns the next bytes that have arrived, or null. */
    byte @Nullable [] pollChunk() {
        byte[] chunk = chunks.poll();
        if (chunk != null) {
            queuedBytes.addAndGet(-chunk.length);
            takenBytes += chunk.length;
            memory.addBytes(-chunk.length);
            if (readingSuspended) {
                channel.eventLoop().execute(this::updateAutoRead);
            }
        }
        return chunk;
    }

    /** Blocks for the next bytes. {@code interruptCheck} runs after each {@link #wakeUp} and throws to end the wait. */
    byte[] takeChunk(Runnable interruptCheck) {
        outputWaiter.awaitInput(timeoutMillis -> isReceivedWithin(timeoutMillis, interruptCheck));
        return Objects.requireNonNull(pollChunk());
    }

    private boolean isReceivedWithin(long timeoutMillis, Runnable interruptCheck) {
        waitingThread = Thread.currentThread();
        long startNanos = System.nanoTime();
        try {
            while (true) {
                boolean wasClosed = closed;
                if (!chunks.isEmpty()) {
                    return true;
                }
                if (wasClosed) {
                    throw new ConnectionClosedException();
                }
                interruptCheck.run();
                if (timeoutMillis == NO_TIMEOUT) {
                    LockSupport.park(this);
                    continue;
                }
                long remainingNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - (System.nanoTime() - startNanos);
                if (remainingNanos <= 0) {
                    return false;
                }
                LockSupport.parkNanos(this, remainingNanos);
            }
        } finally {
            waitingThread = null;
        }
    }

    /** Makes a thread that waits for input run its interrupt check. Any thread may call it. */
    public void wakeUp() {
        LockSupport.unpark(waitingThread);
    }

    public void setOutputWaiter(OutputWaiter waiter) {
        outputWaiter = waiter;
    }

    ByteBuf allocateBuffer(int initialBytes) {
        return channel.alloc().ioBuffer(initialBytes);
    }

    void send(ByteBuf buffer) {
        channel.writeAndFlush(buffer, channel.voidPromise());
    }

    /** Blocks while the unsent output is above the channel's high water mark. A closed connection discards output. */
    void awaitWritable(Cancellation cancellation) {
        if (!channel.isWritable() && !closed) {
            CompletableFuture<Boolean> sent = new CompletableFuture<>();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(result -> sent.complete(result.isSuccess()));
            long unsentBytes = channel.bytesBeforeWritable();
            // Netty reports Long.MAX_VALUE once it has closed the channel, which precedes channelInactive.
            outputWaiter.awaitOutput(sent, unsentBytes == Long.MAX_VALUE ? 0 : unsentBytes, cancellation);
        }
    }

    /** Accepts an SSLRequest. Plaintext that is already queued would count as authenticated, so it ends the connection. */
    LoginQueue.Gate startTls(SslContext context) {
        LoginQueue.Gate gate = CompletableFuture.supplyAsync(() -> addTlsHandlers(context), channel.eventLoop())
                .join();
        if (gate == null) {
            throw new ConnectionClosedException();
        }
        return gate;
    }

    private LoginQueue.@Nullable Gate addTlsHandlers(SslContext context) {
        if (queuedBytes.get() > 0 || closed) {
            chunks.clear();
            channel.close();
            return null;
        }
        SslHandler handler = new SslHandler(context.newEngine(channel.alloc()), true);
        // The session's own timeout excludes the time in the queue.
        handler.setHandshakeTimeoutMillis(0);
        if (LOGIN_QUEUES.getIfExists() == null) {
            LOGIN_QUEUES.set(new LoginQueue(channel.eventLoop()));
        }
        LoginQueue.Gate gate = LOGIN_QUEUES.get().createGate();
        channel.pipeline().addFirst(gate, handler);
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {'S'}));
        return gate;
    }

    /** Lets all further input bypass the {@link LoginQueue}. */
    void endLogin() {
        channel.eventLoop().execute(() -> {
            if (channel.pipeline().get(LoginQueue.Gate.class) instanceof LoginQueue.Gate gate) {
                channel.pipeline().remove(gate);
            }
        });
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns whether the channel has closed, which precedes {@link #isClosed}. */
    public boolean isDisconnected() {
        return !channel.isOpen();
    }

    public long getReceivedBytes() {
        return receivedBytes.get();
    }

    /** Returns how many of the received bytes the session has taken. For its thread only. */
    public long getTakenBytes() {
        return takenBytes;
    }

    /** Runs {@code listener} on the event loop when the connection has closed. */
    public void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(_ -> listener.run());
    }

    public String getClientAddress() {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getHostString() + ":" + address.getPort()
                : "";
    }

    /** Closes the connection once the pending output is sent, or after a timeout. Any thread may call it. */
    public void close() {
        if (!closed) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            closeAfterTimeout();
        }
    }

    /** Closes the connection soon, even if its thread is blocked on a client that does not read. */
    public void closeAfterTimeout() {
        Future<?> timeout =
                channel.eventLoop().schedule(() -> channel.close(), CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        addCloseListener(() -> timeout.cancel(false));
    }
}
