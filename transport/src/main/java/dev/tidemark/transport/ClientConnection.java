package dev.tidemark.transport;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.VersionRange;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this node's calls to one peer on one lane, and connects whenever it has calls and no channel. Any thread may
 * call {@link #send}; all other state is confined to one event loop.
 */
final class ClientConnection {
    /** Most calls that await the socket or a response. Further calls are refused. */
    static final int MAX_PENDING_CALLS = 1 << 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
    private static final long CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int TCP_CONNECT_TIMEOUT_MILLIS = 900;
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long PURGE_INTERVAL_MILLIS = 500;

    private final NodeAddress target;
    private final NodeAddress route;
    private final Supplier<Preamble> preamble;
    private final BiConsumer<NodeAddress, VersionRange> versionListener;
    private final @Nullable MutualTls tls;
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final LongAdder sentBytes;
    private final Inbox<Call<?, ?>> inbox;
    /** Null unless the connection carries small calls to another host. */
    private final @Nullable CallBatcher batcher;

    private final ArrayDeque<Call<?, ?>> unsentCalls = new ArrayDeque<>();
    private final Long2ObjectOpenHashMap<Call<?, ?>> sentCalls = new Long2ObjectOpenHashMap<>();

    private @Nullable Channel channel;
    private @Nullable FrameWriter frames;
    private boolean resolving;

    private long callCount;
    private long nextConnectNanos = System.nanoTime();
    private String closeReason = "";

    ClientConnection(
            NodeAddress target,
            Lane lane,
            boolean isRemote,
            PeerOptions options,
            Supplier<VersionRange> versions,
            BiConsumer<NodeAddress, VersionRange> versionListener,
            Bootstrap template,
            EventLoop eventLoop,
            LongAdder sentBytes) {
        this.target = target;
        this.versionListener = versionListener;
        this.preamble = () -> Preamble.create(options, versions.get(), lane);
        this.tls = options.tls();
        this.route = options.routes().getOrDefault(target, target);
        this.eventLoop = eventLoop;
        this.sentBytes = sentBytes;
        this.inbox = new Inbox<>(eventLoop, this::acceptCalls);
        this.batcher = isRemote && lane == Lane.INTERACTIVE ? new CallBatcher(eventLoop, this::writeCalls) : null;
        this.bootstrap = template.clone(eventLoop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TCP_CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        Sockets.configurePeerChannel(created);
                        created.pipeline().addLast(new Preamble.Decoder(peer -> acceptPreamble(created, peer)));
                    }
                });
        eventLoop.scheduleWithFixedDelay(
                this::purgeExpiredCalls, PURGE_INTERVAL_MILLIS, PURGE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    void send(Call<?, ?> call) {
        if (!inbox.add(call)) {
            call.fail("the transport is closed", false);
        }
    }

    private void acceptCalls() {
        Call<?, ?> call;
        // A continuation that retries at once refills the inbox, so failures are delivered after the loop.
        List<Call<?, ?>> refusedCalls = new ArrayList<>(0);
        while ((call = inbox.poll()) != null) {
            boolean hasCapacity = unsentCalls.size() + sentCalls.size() < MAX_PENDING_CALLS;
            (hasCapacity ? unsentCalls : refusedCalls).add(call);
        }
        refusedCalls.forEach(refused -> refused.fail(MAX_PENDING_CALLS + " calls are already pending", false));
        if (channel != null && batcher != null) {
            batcher.requestWrite(unsentCalls.size(), sentCalls.size());
        } else if (channel != null) {
            writeCalls();
        } else if (System.nanoTime() - nextConnectNanos < 0) {
            failPendingCalls();
        } else if (!resolving && !unsentCalls.isEmpty()) {
            resolveAndConnect();
        }
    }

    private void writeCalls() {
        FrameWriter writer = frames;
        if (writer == null) {
            return;
        }
        long nowNanos = batcher == null ? 0 : System.nanoTime();
        while (writer.isWritable() && !unsentCalls.isEmpty()) {
            Call<?, ?> call = unsentCalls.remove();
            if (call.isDone()) {
                continue;
            }
            try {
                long callId = ++callCount;
                call.writeRequest(writer.startFrame(callId));
                writer.finishFrame();
                call.setWriteNanos(nowNanos);
                sentCalls.put(callId, call);
            } catch (RuntimeException | StackOverflowError failure) {
                LOGGER.warn("cannot encode a request for {}", target, failure);
                call.fail("cannot encode the request: " + failure, false);
            }
        }
        writer.flush();
    }

    /** Resolves the host on another thread, because a slow name server would stall the lane for all peers. */
    private void resolveAndConnect() {
        resolving = true;
        CompletableFuture.supplyAsync(
                        () -> new InetSocketAddress(route.host(), route.port()),
                        Thread.ofPlatform().name("resolver").daemon()::start)
                .thenAcceptAsync(this::connect, eventLoop);
    }

    private void connect(InetSocketAddress address) {
        resolving = false;
        if (address.isUnresolved()) {
            closeReason = "cannot resolve " + route.host();
            nextConnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
            failPendingCalls();
            return;
        }
        ChannelFuture connecting = bootstrap.connect(address);
        Channel created = connecting.channel();
        channel = created;
        closeReason = "the connection was closed";
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                created.closeFuture().addListener(closed -> forgetChannel(created));
                created.writeAndFlush(preamble.get().encode());
            } else {
                close(created, "cannot connect: " + result.cause().getMessage());
            }
        });
        eventLoop.schedule(
                () -> {
                    if (frames == null) {
                        close(created, "no handshake within " + CONNECT_TIMEOUT_MILLIS + " ms");
                    }
                },
                CONNECT_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private void acceptPreamble(Channel created, Preamble peer) {
        Preamble own = preamble.get();
        if (own.clusterHash() == peer.clusterHash()) {
            versionListener.accept(target, peer.versions());
        }
        String incompatibility = own.findIncompatibility(peer);
        if (incompatibility != null) {
            close(created, incompatibility);
            return;
        }
        created.pipeline().addLast(new ResponseReader());
        if (tls == null) {
            startWriting(created);
            return;
        }
        SslHandler handler = tls.clientContext().newHandler(created.alloc(), target.host(), target.port());
        handler.handshakeFuture().addListener(result -> {
            if (result.isSuccess()) {
                startWriting(created);
            } else {
                close(created, "the TLS handshake failed: " + result.cause());
            }
        });
        created.pipeline().addFirst(handler);
    }

    private void startWriting(Channel created) {
        if (created == channel) {
            frames = new FrameWriter(created, sentBytes);
            writeCalls();
        }
    }

    private void close(Channel closing, String reason) {
        if (closing == channel) {
            closeReason = reason;
            forgetChannel(closing);
            closing.close();
        }
    }

    private void forgetChannel(Channel closed) {
        if (closed == channel) {
            nextConnectNanos = System.nanoTime() + (frames == null ? RECONNECT_DELAY_NANOS : 0);
            channel = null;
            frames = null;
            failPendingCalls();
        }
    }

    private void failPendingCalls() {
        sentCalls.values().forEach(call -> call.fail(closeReason, true));
        sentCalls.clear();
        while (!unsentCalls.isEmpty()) {
            unsentCalls.remove().fail(closeReason, false);
        }
    }

    /** Releases the calls that timed out or were cancelled while the peer did not read or respond. */
    private void purgeExpiredCalls() {
        unsentCalls.removeIf(Call::isDone);
        sentCalls.values().removeIf(Call::isDone);
    }

    private final class ResponseReader extends FrameReader {
        @Override
        void readFrame(long callId, ByteReader reader) {
            Call<?, ?> call = sentCalls.remove(callId);
            if (call != null && !call.isDone()) {
                if (batcher != null) {
                    batcher.recordResponseTime(System.nanoTime() - call.getWriteNanos());
                }
                Frames.completeCall(reader, call);
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                eventLoop.execute(ClientConnection.this::writeCalls);
            }
        }
    }
}
