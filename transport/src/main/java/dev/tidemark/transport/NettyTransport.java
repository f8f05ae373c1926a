package dev.tidemark.transport;

import com.google.common.util.concurrent.RateLimiter;
import dev.tidemark.core.VersionRange;
import dev.tidemark.transport.loop.CarrierLoop;
import dev.tidemark.transport.loop.CarrierLoopGroup;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.HashedWheelTimer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Transport} over TCP. Each lane has its own event loops and its own connection to each peer. A message is
 * encoded on the event loop together with all others that are waiting, and the batch is flushed once. A call to the
 * local address runs its handler on the calling thread. Each loop of the interactive lane has its own connections to the
 * nodes of this host, so a session's call and its response never leave the session's loop. The loops share one connection to
 * a node of another host, because there a packet costs more than a hand-off.
 */
public final class NettyTransport implements Transport, MeterBinder, AutoCloseable {
    private static final long TIMER_TICK_MILLIS = 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
    private static final double REFUSAL_MESSAGES_PER_SECOND = 0.1;
    private static final long PREAMBLE_TIMEOUT_MILLIS = 10_000;

    private final NodeAddress localAddress;
    private final PeerOptions options;
    private final Map<NodeAddress, VersionRange> versionsByPeer = new ConcurrentHashMap<>();
    private final RateLimiter refusalLogLimiter = RateLimiter.create(REFUSAL_MESSAGES_PER_SECOND);
    private volatile VersionRange versions = VersionRange.SUPPORTED;
    private final HandlerRegistry registry = new HandlerRegistry();
    private final Bootstrap clientTemplate = new Bootstrap().channel(Sockets.getChannelType());
    private final HashedWheelTimer timer = new HashedWheelTimer(
            new DefaultThreadFactory("rpc-timeout", true), TIMER_TICK_MILLIS, TimeUnit.MILLISECONDS, 512, false);
    private final CarrierLoopGroup interactiveLoops;
    private final List<LaneState> lanes;
    private volatile boolean closed;

    /**
     * Creates a transport that can call other nodes, and that accepts their calls after {@link #listen}.
     *
     * @param localAddress the address by which other nodes know this one
     * @param threadCount the event loops of the interactive lane; the other lanes get at most as many
     */
    public NettyTransport(NodeAddress localAddress, int threadCount, PeerOptions options) {
        this.localAddress = localAddress;
        this.options = options;
        this.interactiveLoops = new CarrierLoopGroup("rpc-interactive", threadCount, Sockets.createIoHandlerFactory());
        this.lanes = Stream.of(Lane.values())
                .map(lane -> new LaneState(createEventLoops(lane), new ConcurrentHashMap<>(), new LongAdder()))
                .toList();
    }

    /** Creates a transport without TLS that listens on {@code address}. */
    public static NettyTransport start(NodeAddress address) throws IOException {
        NettyTransport transport = new NettyTransport(address, 2, PeerOptions.PLAINTEXT);
        transport.listen(address.host());
        return transport;
    }

    /** Accepts connections on {@code bindHost}, at the port of the local address. Closes the transport if it cannot. */
    public void listen(String bindHost) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(getLaneState(Lane.CONTROL).eventLoops())
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        awaitPreamble(channel);
                    }
                })
                .bind(bindHost, localAddress.port())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on %s:%d: %s"
                            .formatted(
                                    bindHost,
                                    localAddress.port(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
    }

    /**
     * Makes this node and those that are bound to another {@code logId} refuse each other's calls. Nodes with the same cluster name
     * have different logs after a log was founded again, and the data of one must not answer for the other.
     */
    public void bindToLog(String logId) {
        registry.bindToLog(logId);
    }

    /** Refuses new connections with peers that lack {@code clusterVersion}. Throws if this release lacks it. One thread calls it. */
    public void requireVersion(int clusterVersion) {
        versions = versions.startAt(clusterVersion);
    }

    /** Returns the versions with which {@code peer} last answered a connection under this cluster's name, or null. They are not authenticated. */
    public @Nullable VersionRange findPeerVersions(NodeAddress peer) {
        return versionsByPeer.get(peer);
    }

    /** Returns the event loops of the interactive lane, which stop when the transport closes. */
    public CarrierLoopGroup getInteractiveLoops() {
        return interactiveLoops;
    }

    @Override
    public NodeAddress getLocalAddress() {
        return localAddress;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
            NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
        Call<Q, R> call = new Call<>(target, endpoint, request, timeoutMillis, registry.getLogTag());
        if (closed) {
            call.fail("the transport is closed", false);
        } else if (target.equals(localAddress)) {
            call.invokeLocally(registry, timer);
        } else {
            call.startTimeout(timer);
            getConnection(target, endpoint.lane()).send(call);
        }
        return call;
    }

    @Override
    public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
        registry.register(endpoint, handler, null);
    }

    @Override
    public <Q, R> void register(
            Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler, ResponseBudget<R> budget) {
        registry.register(endpoint, handler, budget);
    }

    public void unregister(Endpoint<?, ?> endpoint) {
        registry.unregister(endpoint);
    }

    @Override
    public void bindTo(MeterRegistry meters) {
        for (Lane lane : Lane.values()) {
            FunctionCounter.builder(
                            "tidemark.rpc.sent.bytes", getLaneState(lane).sentBytes(), LongAdder::sum)
                    .description("Bytes of requests and responses sent to other nodes")
                    .tag("lane", getLabel(lane))
                    .register(meters);
        }
    }

    /** Closes every connection and fails the pending calls. Must not be called from a handler. */
    @Override
    public void close() {
        closed = true;
        lanes.forEach(lane -> lane.eventLoops().shutdownGracefully(0, 1, TimeUnit.SECONDS));
        lanes.forEach(lane -> lane.eventLoops().terminationFuture().awaitUninterruptibly());
        timer.stop().forEach(timeout -> ((Call<?, ?>) timeout.task()).fail("the transport is closed", true));
    }

    private ClientConnection getConnection(NodeAddress target, Lane lane) {
        LaneState state = getLaneState(lane);
        boolean isRemote = !target.sharesHost(localAddress);
        CarrierLoop current = lane == Lane.INTERACTIVE && !isRemote ? CarrierLoop.findCurrent() : null;
        CarrierLoop callerLoop = current != null && current.parent() == interactiveLoops ? current : null;
        ConnectionKey key = new ConnectionKey(target, callerLoop);
        ClientConnection connection = state.connections().get(key);
        return connection != null
                ? connection
                : state.connections()
                        .computeIfAbsent(
                                key,
                                _ -> new ClientConnection(
                                        target,
                                        lane,
                                        isRemote,
                                        options,
                                        () -> versions,
                                        versionsByPeer::put,
                                        clientTemplate,
                                        callerLoop != null
                                                ? callerLoop
                                                : state.eventLoops().next(),
                                        state.sentBytes()));
    }

    private void awaitPreamble(Channel channel) {
        Sockets.configurePeerChannel(channel);
        Future<?> timeout =
                channel.eventLoop().schedule(() -> channel.close(), PREAMBLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        channel.pipeline().addLast(new Preamble.Decoder(peer -> {
            timeout.cancel(false);
            acceptConnection(channel, peer);
        }));
    }

    private void acceptConnection(Channel channel, Preamble peer) {
        Preamble own = Preamble.create(options, versions, peer.lane());
        MutualTls tls = options.tls();
        if (own.findIncompatibility(peer) instanceof String incompatibility) {
            if (refusalLogLimiter.tryAcquire()) {
                LOGGER.warn("refusing a connection from {}: {}", channel.remoteAddress(), incompatibility);
            }
            channel.writeAndFlush(own.encode()).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        LaneState state = getLaneState(peer.lane());
        // No byte may be read before the pipeline is complete, or a peer could send frames that bypass TLS.
        channel.config().setAutoRead(false);
        channel.deregister()
                .addListener(deregistered -> state.eventLoops()
                        .register(channel)
                        .addListener(registered -> {
                            channel.writeAndFlush(own.encode());
                            if (tls != null) {
                                channel.pipeline().addLast(tls.serverContext().newHandler(channel.alloc()));
                            }
                            channel.pipeline().addLast(new ServerConnection(channel, registry, state.sentBytes()));
                            channel.config().setAutoRead(true);
                        }));
    }

    private LaneState getLaneState(Lane lane) {
        return lanes.get(lane.ordinal());
    }

    private EventLoopGroup createEventLoops(Lane lane) {
        if (lane == Lane.INTERACTIVE) {
            return interactiveLoops;
        }
        return new MultiThreadIoEventLoopGroup(
                switch (lane) {
                    case CONTROL -> 1;
                    // These encrypt a stream for each peer, and a commit or a read waits for it.
                    case REPLICATION, FEED -> interactiveLoops.executorCount();
                    case INTERACTIVE, BULK -> Math.max(1, interactiveLoops.executorCount() / 2);
                },
                new DefaultThreadFactory("rpc-" + getLabel(lane), true),
                Sockets.createIoHandlerFactory());
    }

    private static String getLabel(Lane lane) {
        return lane.name().toLowerCase(Locale.ROOT);
    }

    /** {@code callerLoop} is null for the connection that threads outside the interactive loops share. */
    private record ConnectionKey(
            NodeAddress target, @Nullable CarrierLoop callerLoop) {}

    private record LaneState(
            EventLoopGroup eventLoops, Map<ConnectionKey, ClientConnection> connections, LongAdder sentBytes) {}
}
