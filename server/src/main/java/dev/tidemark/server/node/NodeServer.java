package dev.tidemark.server.node;

import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.QueryExecutors;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.Gateway;
import dev.tidemark.gateway.GatewayOptions;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.log.feed.RemoteLogFeed;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.node.NodeStatus.State;
import dev.tidemark.server.security.SecurityDirectory;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.sql.catalog.UserDefinition;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.worker.Worker;
import dev.tidemark.worker.WorkerOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: the components of its roles, connected by one transport. */
final class NodeServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);
    private static final Duration PID_FILE_TIMEOUT = Duration.ofSeconds(2);

    /** More loops shorten their queues, but each wakes more often and batches less. See journal/session-threads.md. */
    private static final int PROCESSORS_PER_EVENT_LOOP = 3;

    private final NodeConfig config;
    private final Deque<AutoCloseable> components = new ArrayDeque<>();
    private final DataDirectory directory;
    private final PrometheusMeterRegistry registry;
    private final NettyTransport transport;
    private final ControllerLink controller;
    private final @Nullable LogRole log;
    private final @Nullable Worker worker;
    private final @Nullable ClusterCoordinator coordinator;
    private volatile @Nullable String logId;
    private volatile boolean closing;
    private volatile long frontierLagMicros;

    /** Starts all roles without waiting for other nodes. After a failure the process must exit. */
    NodeServer(NodeConfig config) throws IOException {
        this.config = config;
        if (config.pidFile() != null) {
            // Only the exit of the process releases this lock, so that whoever waits for it finds the ports unused.
            ProcessLock.acquireUntilExit(config.pidFile(), PID_FILE_TIMEOUT);
        }
        directory = register(DataDirectory.open(config));
        registry = Metrics.createRegistry();
        NodeBudget budget = NodeBudget.divideProcess(config.roles());
        int processorCount = budget.processorCount();
        transport = register(
                config.createTransport(config.address(), Math.ceilDiv(processorCount, PROCESSORS_PER_EVENT_LOOP)));
        transport.bindTo(registry);
        if (directory.findLogId() instanceof String storedLogId) {
            adoptLogId(storedLogId);
        }
        bindPort("rpc-port", () -> {
            transport.listen(config.bindHost());
            return transport;
        });
        controller = new ControllerLink(config, transport);
        log = config.hasRole(Role.LOG)
                ? register(new LogRole(config, budget, directory, transport, registry, this::adoptLogId))
                : null;
        QueryResources resources =
                QueryResources.create(budget.statementBytes(), register(QueryExecutors.start(processorCount)));
        worker = config.hasRole(Role.WORKER) ? register(openWorker(budget, resources.memory())) : null;
        coordinator = config.hasRole(Role.GATEWAY)
                ? register(new ClusterCoordinator(
                        config.id(),
                        resources,
                        transport,
                        controller.getLeaderClient(),
                        registry,
                        controller::isAccepted))
                : null;
        startHeartbeats();
        if (coordinator != null) {
            startGateway(coordinator);
        }
        register(bindPort("http-port", () -> new HttpEndpoint(config.httpAddress(), registry, this::getStatus)));
        transport.register(NodeStatus.ENDPOINT, request -> CompletableFuture.completedFuture(getStatus()));
        transport.register(
                MetricsSample.ENDPOINT, request -> CompletableFuture.completedFuture(MetricsSample.collect(registry)));
        registerGauges();
        LOGGER.info("node {} started at {} with the roles {}", config.id(), config.address(), config.roles());
    }

    /** Closes the components in reverse order, so that sessions finish while the other roles still work. */
    @Override
    public void close() {
        closing = true;
        for (AutoCloseable component : components) {
            try {
                component.close();
            } catch (Exception failure) {
                LOGGER.warn("cannot close {}", component, failure);
            }
        }
        LOGGER.info("node {} stopped", config.id());
    }

    private Worker openWorker(NodeBudget budget, MemoryPool statementMemory) throws IOException {
        WorkerOptions options = new WorkerOptions(
                directory.prepareWorkerDirectory(),
                config.id(),
                budget.workerBytes(),
                statementMemory,
                budget.processorCount());
        return Worker.open(
                options, transport, new RemoteLogFeed(transport, controller::getLogReplicas, config.id()), registry);
    }

    private void startGateway(ClusterCoordinator clusterCoordinator) throws IOException {
        SecurityDirectory security = config.security();
        GatewayOptions options = new GatewayOptions(
                config.id(),
                new InetSocketAddress(config.bindHost(), config.sqlPort()),
                security == null ? null : security.loadSqlContext(),
                security != null,
                new UserDefinition(
                        GatewayOptions.DEFAULT_USER.name(),
                        UserDefinition.Role.ADMINISTRATOR,
                        security == null ? null : security.loadAdminVerifier(),
                        Map.of()),
                config.maxSessionCount());
        register(bindPort(
                "sql-port",
                () -> Gateway.start(
                        options,
                        clusterCoordinator,
                        transport,
                        transport.getInteractiveLoops(),
                        controller.getLeaderClient(),
                        registry)));
    }

    private void registerGauges() {
        Gauge.builder("tidemark.node.serving", () -> getStatus().state() == State.SERVING ? 1 : 0)
                .description("1 if /health answers 200, otherwise 0")
                .register(registry);
        TimeGauge.builder("tidemark.worker.frontier.lag", () -> frontierLagMicros, TimeUnit.MICROSECONDS)
                .description("How far the slowest partition replica of this node is behind the log")
                .register(registry);
    }

    private void startHeartbeats() {
        Thread thread = Thread.ofPlatform().name("heartbeat").daemon().start(() -> {
            try {
                while (true) {
                    exchangeHeartbeat();
                    Thread.sleep(Heartbeat.INTERVAL_MILLIS);
                }
            } catch (InterruptedException stopped) {
                LOGGER.debug("heartbeats stopped");
            }
        });
        register(() -> {
            thread.interrupt();
            thread.join();
        });
    }

    private void exchangeHeartbeat() {
        Heartbeat.Response response =
                controller.sendHeartbeat(listPartitionStatuses(), coordinator == null ? null : coordinator.getStatus());
        if (response == null) {
            if (logId != null && controller.findReplacementLogId(logId) instanceof String replacementLogId) {
                directory.checkLogId(replacementLogId);
            }
            return;
        }
        adoptLogId(response.logId());
        if (worker != null) {
            worker.updateTopology(controller.getTopology());
            frontierLagMicros = listPartitionStatuses().stream()
                    .filter(status -> status.appliedTimestamp() > 0)
                    .mapToLong(status -> response.lastTimestamp() - status.appliedTimestamp())
                    .reduce(0, Math::max);
        }
        if (log != null) {
            log.allowTruncation(response.truncationTimestamp());
        }
    }

    /** Fails if the data directory derives from another log. */
    private void adoptLogId(String newLogId) {
        directory.checkLogId(newLogId);
        transport.bindToLog(newLogId);
        logId = newLogId;
    }

    private List<PartitionStatus> listPartitionStatuses() {
        return worker == null ? List.of() : worker.getPartitionStatuses();
    }

    private NodeStatus getStatus() {
        if (closing) {
            return createStatus(State.STOPPING, "");
        }
        String outageReason = controller.findOutageReason();
        String logReason = log == null ? null : log.findCatchUpReason();
        Topology topology = controller.getTopology();
        Topology.Node assigned = topology.nodes().get(config.id());
        if (outageReason != null || assigned == null || (coordinator != null && !coordinator.isReady())) {
            return createStatus(
                    State.STARTING,
                    logReason != null ? logReason : Objects.requireNonNullElse(outageReason, "joining"));
        }
        List<Integer> partitions = topology.listPartitions(config.id());
        if (assigned.roles().isEmpty()) {
            return createStatus(
                    partitions.isEmpty() && !controller.isLogReplica() ? State.REMOVED : State.DRAINING, "");
        }
        if (logReason != null) {
            return createStatus(State.CATCHING_UP, logReason);
        }
        long servingCount = listPartitionStatuses().stream()
                .filter(status ->
                        status.adjustForLag(controller.getLastTimestamp()).isServing()
                                && partitions.contains(status.partition()))
                .count();
        return servingCount < partitions.size()
                ? createStatus(
                        State.CATCHING_UP, "%d of %d partitions serve".formatted(servingCount, partitions.size()))
                : createStatus(State.SERVING, "");
    }

    private NodeStatus createStatus(State state, String detail) {
        return new NodeStatus(
                ProcessHandle.current().pid(),
                state,
                detail,
                log != null && log.isLeading(),
                config.sqlPort(),
                config.httpAddress().port(),
                config.dataDirectory().toString());
    }

    private <T extends AutoCloseable> T register(T component) {
        components.push(component);
        return component;
    }

    private static <T> T bindPort(String settingKey, Listener<T> listener) {
        try {
            return listener.start();
        } catch (IOException failure) {
            throw new OperatorException(
                    "cannot open the port of setting '%s' (%s); stop the process that uses it or choose another port",
                    settingKey, failure.getMessage());
        }
    }

    private interface Listener<T> {
        T start() throws IOException;
    }
}
