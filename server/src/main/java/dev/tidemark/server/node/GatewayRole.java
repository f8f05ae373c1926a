package dev.tidemark.server.node;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.control.GatewayStatus;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.Gateway;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.security.SecurityDirectory;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.upgrade.ClusterUpgrade;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A gateway with its coordinator. Closing it releases its port, endpoints and gauges, so that another can replace it in the process. */
final class GatewayRole implements AutoCloseable {
    private final NettyTransport transport;
    private final MeterRegistry registry;
    private final List<Endpoint<?, ?>> endpoints = new ArrayList<>();
    private final List<Meter> meters;
    private final ClusterCoordinator coordinator;
    private final Gateway gateway;
    private final ClusterUpgrade upgrade;

    GatewayRole(
            GatewayOptions options,
            QueryResources resources,
            NettyTransport transport,
            ControllerLink controller,
            MeterRegistry registry) {
        this.transport = transport;
        this.registry = registry;
        Set<Meter> earlierMeters = Set.copyOf(registry.getMeters());
        coordinator = new ClusterCoordinator(
                options.nodeId(),
                RequestLimits.DEFAULT,
                resources,
                transport,
                controller.getLeaderClient(),
                registry,
                controller::isAccepted);
        gateway = Gateway.start(
                options,
                coordinator,
                new RecordingTransport(),
                transport.getInteractiveLoops(),
                controller.getLeaderClient(),
                registry);
        upgrade = ClusterUpgrade.start(
                coordinator,
                controller.getLeaderClient(),
                gateway.getSystemCatalog(),
                () -> controller.findOutageReason() == null);
        meters = registry.getMeters().stream()
                .filter(meter ->
                        (meter instanceof Gauge || meter instanceof FunctionCounter) && !earlierMeters.contains(meter))
                .toList();
    }

    static GatewayOptions loadOptions(NodeConfig config, Supplier<String> logId) throws IOException {
        SecurityDirectory security = config.security();
        return new GatewayOptions(
                config.id(),
                new InetSocketAddress(config.bindHost(), config.sqlPort()),
                security == null ? null : security.loadSqlContext(),
                security != null,
                new UserDefinition(
                        GatewayOptions.DEFAULT_USER.name(),
                        UserDefinition.Role.ADMINISTRATOR,
                        security == null ? null : security.loadAdminVerifier(),
                        Map.of()),
                config.maxSessionCount(),
                logId);
    }

    boolean isReady() {
        return coordinator.isReady();
    }

    /** Returns whether the gateway has read a catalog whose cluster version is too low for it to admit clients. */
    boolean awaitsUpgrade() {
        return coordinator.getTopology().getPartitionCount() > 0
                && !coordinator.getCatalog().isUpgraded();
    }

    GatewayStatus getStatus() {
        return coordinator.getStatus();
    }

    @Override
    public void close() {
        upgrade.close();
        gateway.close();
        coordinator.close();
        endpoints.forEach(transport::unregister);
        meters.forEach(registry::remove);
    }

    /** Records the endpoints that the gateway registers. */
    private final class RecordingTransport implements Transport {
        @Override
        public NodeAddress getLocalAddress() {
            return transport.getLocalAddress();
        }

        @Override
        public <Q, R> CompletableFuture<R> call(
                NodeAddress target, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            return transport.call(target, endpoint, request, timeoutMillis);
        }

        @Override
        public <Q, R> void register(Endpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> handler) {
            transport.register(endpoint, handler);
            endpoints.add(endpoint);
        }
    }
}
