package dev.tidemark.gateway;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.gateway.admission.Admission;
import dev.tidemark.gateway.auth.ScramVerifier;
import dev.tidemark.gateway.auth.UserDirectory;
import dev.tidemark.gateway.cluster.LeaderCaller;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.feed.SlotClient;
import dev.tidemark.gateway.monitor.GatewayMetrics;
import dev.tidemark.gateway.monitor.SessionDirectory;
import dev.tidemark.gateway.monitor.SessionRegistry;
import dev.tidemark.gateway.monitor.SystemRelations;
import dev.tidemark.gateway.plan.PlanCache;
import dev.tidemark.gateway.session.ConnectionTask;
import dev.tidemark.gateway.session.GatewayServices;
import dev.tidemark.gateway.view.ViewMaintenance;
import dev.tidemark.gateway.wire.FrontendConnection;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.sql.statement.Planner;
import dev.tidemark.transport.Sockets;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.loop.CarrierLoop;
import dev.tidemark.transport.loop.CarrierLoopGroup;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL connections, and serves each on its own virtual thread, which runs on the connection's event loop. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
    private static final int ACCEPT_BACKLOG = 4096;
    private static final WriteBufferWaterMark OUTPUT_WATER_MARK = new WriteBufferWaterMark(64 << 10, 256 << 10);
    private static final int MAX_READ_BYTES = 64 << 10;

    /** A pipeline that exceeds the connection's current buffer size still reaches its session in one piece. */
    private static final int MAX_READS_PER_POLL = 4;

    /** How long a stopping gateway lets pipelines and transactions finish. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

    /** How long it then waits for the sessions whose statements it has cancelled. */
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(3);

    private final GatewayServices services;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

    /** The running sessions, plus one until the gateway stops listening. */
    private final AtomicInteger taskCount = new AtomicInteger(1);

    private final CountDownLatch tasksEnded = new CountDownLatch(1);
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Channel listener;
    private final ViewMaintenance viewMaintenance;

    private Gateway(
            int nodeId,
            InetSocketAddress listenAddress,
            GatewayServices services,
            CarrierLoopGroup eventLoops,
            MeterRegistry meters) {
        this.services = services;
        ChannelFuture binding =
                createBootstrap().group(eventLoops).bind(listenAddress).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            services.registry().close();
            throw new UncheckedIOException(new IOException(
                    "cannot listen for SQL connections on " + listenAddress + ": "
                            + binding.cause().getMessage(),
                    binding.cause()));
        }
        this.listener = binding.channel();
        Gauge.builder("tidemark.gateway.carriers", eventLoops, CarrierLoopGroup::getCarrierCount)
                .register(meters);
        this.viewMaintenance = ViewMaintenance.start(nodeId, services.coordinator(), meters);
    }

    /** Listens at once. Until the cluster is available, connections are refused with 57P03. */
    public static Gateway start(
            GatewayOptions options,
            Coordinator coordinator,
            Transport transport,
            CarrierLoopGroup eventLoops,
            LeaderClient leader,
            MeterRegistry meters) {
        return start(
                options,
                Admission.createDefault(coordinator.getResources().memory(), meters),
                coordinator,
                transport,
                eventLoops,
                leader,
                meters);
    }

    static Gateway start(
            GatewayOptions options,
            Admission admission,
            Coordinator coordinator,
            Transport transport,
            CarrierLoopGroup eventLoops,
            LeaderClient leader,
            MeterRegistry meters) {
        SessionRegistry registry = new SessionRegistry(options.nodeId(), options.maxSessionCount(), meters);
        SessionDirectory directory = new SessionDirectory(registry, transport, coordinator::getTopology);
        UserDirectory users =
                new UserDirectory(options.initialUser(), options.passwordRequired(), options.clusterSecret());
        registry.watchDroppedUsers(users, coordinator::getCatalog);
        SystemRelations systemRelations = SystemRelations.create(coordinator, directory, leader, users, transport);
        PlanCache planCache = new PlanCache(
                new Planner(systemRelations.getObjects(), ScramVerifier::encodePassword),
                coordinator.getResources().cacheBytes(),
                meters);
        return new Gateway(
                options.nodeId(),
                options.listenAddress(),
                new GatewayServices(
                        coordinator,
                        planCache,
                        admission,
                        registry,
                        directory,
                        systemRelations,
                        new GatewayMetrics(meters),
                        users,
                        new SlotClient(coordinator, LeaderCaller.of(leader)),
                        options.tlsContext()),
                eventLoops,
                meters);
    }

    private ServerBootstrap createBootstrap() {
        return new ServerBootstrap()
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, OUTPUT_WATER_MARK)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(1024, 4096, MAX_READ_BYTES)
                                .maxMessagesPerRead(MAX_READS_PER_POLL))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        startSession(channel);
                    }
                });
    }

    private void startSession(Channel channel) {
        FrontendConnection connection =
                new FrontendConnection(channel, services.admission().memory().openNonBlockingContext());
        channel.pipeline().addLast(connection);
        channels.add(channel);
        taskCount.incrementAndGet();
        ((CarrierLoop) channel.eventLoop()).startThread("session", () -> {
            try {
                new ConnectionTask(services, connection).run();
            } finally {
                endTask();
            }
        });
    }

    private void endTask() {
        if (taskCount.decrementAndGet() == 0) {
            tasksEnded.countDown();
        }
    }

    public SystemCatalog getSystemCatalog() {
        return new SystemCatalog(services.systemRelations().getObjects());
    }

    /** Returns the definitions of the system relations, for a process that plans views but runs no gateway. */
    public static SystemCatalog createSystemCatalog(Coordinator coordinator, Transport transport, LeaderClient leader) {
        try (SessionRegistry registry = new SessionRegistry(0, 1, new SimpleMeterRegistry())) {
            return new SystemCatalog(SystemRelations.create(
                            coordinator,
                            new SessionDirectory(registry, transport, coordinator::getTopology),
                            leader,
                            new UserDirectory(GatewayOptions.DEFAULT_USER, false, () -> ""),
                            transport)
                    .getObjects());
        }
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Stops listening, lets running pipelines and transactions finish for a few seconds, and then cancels the rest. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        viewMaintenance.close();
        listener.close().awaitUninterruptibly();
        endTask();
        services.registry().startDraining();
        if (!Uninterruptibles.awaitUninterruptibly(tasksEnded, DRAIN_TIMEOUT)) {
            services.registry().terminateSessions();
            if (!Uninterruptibles.awaitUninterruptibly(tasksEnded, TERMINATION_TIMEOUT)) {
                LOGGER.warn("some sessions did not end within {} of their cancellation", TERMINATION_TIMEOUT);
            }
        }
        // Each loop first writes the last messages of its sessions, which are earlier in its queue.
        channels.close().awaitUninterruptibly(TERMINATION_TIMEOUT.toMillis());
        services.registry().close();
    }
}
