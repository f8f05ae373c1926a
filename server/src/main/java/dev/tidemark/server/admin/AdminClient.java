package dev.tidemark.server.admin;

import com.google.common.base.Throwables;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.control.ClusterReport;
import dev.tidemark.commit.control.ControlProtocol;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.QueryResources;
import dev.tidemark.gateway.Gateway;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import dev.tidemark.sql.binder.SystemCatalog;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.upgrade.ClusterUpgrade;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Calls the nodes of one cluster from an operator's process. */
public final class AdminClient implements AutoCloseable {
    private static final long NODE_TIMEOUT_MILLIS = 1_000;

    /** The first call of an endpoint also loads its codecs, and possibly the networking and TLS code. */
    private static final long FIRST_CALL_TIMEOUT_MILLIS = 2_500;

    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(4);
    private static final long LEASE_RENEWAL_MILLIS = 500;
    private static final int OWN_NODE_ID = 0;
    private static final NodeAddress OWN_ADDRESS = new NodeAddress("admin", 0);

    private final NettyTransport transport;
    private final LeaderClient leader;
    private final Supplier<NodeConfig> config;
    private final ScheduledExecutorService leaseRenewals = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final Set<Endpoint<?, ?>> calledEndpoints = ConcurrentHashMap.newKeySet();

    /** {@code config} loads that of any node. It is called again to find the leader, because its seeds may change. */
    public AdminClient(Supplier<NodeConfig> config) {
        this(config, 1);
    }

    AdminClient(Supplier<NodeConfig> config, int eventLoopCount) {
        this.config = config;
        transport = config.get().createTransport(OWN_ADDRESS, eventLoopCount);
        leader = new LeaderClient(transport, () -> config.get().listKnownLogReplicas());
    }

    /** Calls all {@code targets} at once, and returns the responses of those that answer promptly. */
    <Q, R> Map<NodeAddress, R> queryNodes(List<NodeAddress> targets, Endpoint<Q, R> endpoint, Q request) {
        Map<NodeAddress, R> responses = new ConcurrentHashMap<>();
        // On a busy machine, loading the code can take the whole timeout of the first call.
        boolean isFirstCall = calledEndpoints.add(endpoint);
        int roundCount = isFirstCall ? 2 : 1;
        long timeoutMillis = isFirstCall ? FIRST_CALL_TIMEOUT_MILLIS : NODE_TIMEOUT_MILLIS;
        for (int round = 0; round < roundCount; round++) {
            targets.stream()
                    .filter(target -> !responses.containsKey(target))
                    .map(target -> transport
                            .call(target, endpoint, request, timeoutMillis)
                            .thenAccept(response -> responses.put(target, response))
                            .exceptionally(unreachable -> null))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return responses;
    }

    public List<NodeSummary> describeNodes(List<LocalNode> nodes) {
        List<NodeConfig> configs = nodes.stream().map(LocalNode::loadConfig).toList();
        Map<NodeAddress, NodeStatus> statuses =
                queryNodes(configs.stream().map(NodeConfig::address).toList(), NodeStatus.ENDPOINT, Empty.INSTANCE);
        return IntStream.range(0, nodes.size())
                .mapToObj(index -> NodeSummary.describeLocal(
                        nodes.get(index),
                        configs.get(index),
                        statuses.get(configs.get(index).address())))
                .toList();
    }

    /** Returns the report of the leader among {@code nodes}, or null if there is none or it does not answer promptly. */
    @Nullable
    ClusterReport findReport(List<NodeSummary> nodes) {
        List<NodeAddress> leaders = nodes.stream()
                .filter(NodeSummary::logLeader)
                .map(NodeSummary::getAddress)
                .toList();
        return queryNodes(leaders, ControlProtocol.GET_REPORT, Empty.INSTANCE).values().stream()
                .findAny()
                .orElse(null);
    }

    /** Waits for a leader for about as long as a failover takes. */
    boolean hasLeader() {
        return Polling.waitUntil(
                FAILOVER_TIMEOUT,
                () -> leader.call(ControlProtocol.GET_REPORT, Empty.INSTANCE, FIRST_CALL_TIMEOUT_MILLIS)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    public ClusterReport getReport() {
        return callLeader(ControlProtocol.GET_REPORT, Empty.INSTANCE);
    }

    public ClusterState getState() {
        return callLeader(ControlProtocol.GET_STATE, Empty.INSTANCE);
    }

    /** Appends {@code record}, which must be safe to append more than once. */
    public void proposeRecord(ControlRecord record) {
        SequencerRequest request = new SequencerRequest.Propose(record);
        if (!Polling.waitUntil(
                LEADER_TIMEOUT,
                () -> callLeader(SequencerProtocol.SUBMIT, request) instanceof SequencerResponse.Done)) {
            throw new OperatorException("the log leader does not append %s", record);
        }
    }

    public boolean isPasswordRequired() {
        return config.get().security() != null;
    }

    /** Returns a coordinator that runs in this process, whose stages and history the cluster keeps until {@link #close}. Fails if the cluster has no leader. */
    public ClusterCoordinator createCoordinator() {
        getReport();
        ClusterCoordinator coordinator = new ClusterCoordinator(
                OWN_NODE_ID,
                RequestLimits.BULK_LOAD,
                QueryResources.createStandalone(),
                transport,
                leader,
                new SimpleMeterRegistry(),
                () -> true);
        leaseRenewals.scheduleWithFixedDelay(
                () -> leader.call(ControlProtocol.RENEW_LEASE, coordinator.getStatus(), NODE_TIMEOUT_MILLIS),
                0,
                LEASE_RENEWAL_MILLIS,
                TimeUnit.MILLISECONDS);
        return coordinator;
    }

    /** Call it at most once. */
    public SystemCatalog createSystemCatalog(ClusterCoordinator coordinator) {
        return Gateway.createSystemCatalog(coordinator, transport, leader);
    }

    /** Returns the version that the cluster has afterwards. */
    int raiseVersion(ClusterCoordinator coordinator) {
        return ClusterUpgrade.raiseVersion(coordinator, leader, createSystemCatalog(coordinator));
    }

    public void assignRoles(int nodeId, Set<Topology.Role> roles) {
        callLeader(ControlProtocol.ASSIGN_ROLES, new ControlProtocol.AssignRoles(nodeId, roles));
    }

    <Q, R> R callNode(NodeAddress target, Endpoint<Q, R> endpoint, Q request) {
        try {
            return transport
                    .call(target, endpoint, request, LEADER_TIMEOUT.toMillis())
                    .join();
        } catch (CompletionException failure) {
            throw new OperatorException("%s", Throwables.getRootCause(failure).getMessage());
        }
    }

    @Override
    public void close() {
        leaseRenewals.shutdownNow();
        transport.close();
    }

    /** Retries through a change of leader, so {@code request} must be idempotent. */
    private <Q, R> R callLeader(Endpoint<Q, R> endpoint, Q request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return leader.call(endpoint, request, FIRST_CALL_TIMEOUT_MILLIS).join();
            } catch (CompletionException failure) {
                if (failure.getCause() instanceof SqlException refusal) {
                    throw new OperatorException("%s", refusal.getMessage());
                }
                if (System.nanoTime() - startNanos > LEADER_TIMEOUT.toNanos()) {
                    throw new OperatorException(
                            "%s; check 'tidemark cluster status'",
                            Throwables.getRootCause(failure).getMessage());
                }
            }
        }
    }
}
