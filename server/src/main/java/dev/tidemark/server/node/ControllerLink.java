package dev.tidemark.server.node;

import dev.tidemark.commit.control.ControlProtocol;
import dev.tidemark.commit.control.FaultTolerance;
import dev.tidemark.commit.control.GatewayStatus;
import dev.tidemark.commit.control.Heartbeat;
import dev.tidemark.commit.control.PartitionStatus;
import dev.tidemark.commit.disk.DiskReport;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.log.LeaderClient;
import dev.tidemark.log.LeaderPathMonitor;
import dev.tidemark.log.LogStatus;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a node's heartbeats, and keeps what the controller last answered. Any thread may read it. */
final class ControllerLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControllerLink.class);
    private static final long CALL_TIMEOUT_MILLIS = 1_000;
    private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_HEARTBEAT_LAG_MICROS =
            TimeUnit.MILLISECONDS.toMicros(Heartbeat.INTERVAL_MILLIS + CALL_TIMEOUT_MILLIS);

    private final NodeConfig config;
    private final Transport transport;
    private final LeaderPathMonitor pathMonitor;
    private volatile LeaderClient leader;
    /** The answers to the last query of {@link #findReplacementLogId}. */
    private List<CompletableFuture<Optional<LogStatus>>> logStatuses = List.of();

    private volatile @Nullable String acceptedLogId;
    private volatile Topology topology = Topology.UNINITIALIZED;
    private volatile List<NodeAddress> logReplicas;
    private volatile Set<NodeAddress> zoneLogReplicas = Set.of();
    private volatile boolean isAccepted;
    private volatile boolean available;
    private volatile FaultTolerance tolerance = FaultTolerance.NONE;
    private volatile boolean isLogReplica;
    private volatile @Nullable String stallReason;
    private volatile long lastTimestamp;
    private volatile long maxTimestamp;
    private volatile long lastResponseNanos = System.nanoTime() - CONTACT_TIMEOUT_NANOS;
    private volatile String lastFailure = "no log leader has answered yet";

    ControllerLink(NodeConfig config, Transport transport) {
        this.config = config;
        this.transport = transport;
        this.logReplicas = config.listKnownLogReplicas();
        this.leader = createLeaderClient();
        this.pathMonitor = new LeaderPathMonitor(transport);
    }

    /** Forgets what the log has said so far, once an override of its rejoin gate has stopped the leader client. */
    void resetAfterOverride() {
        topology = Topology.UNINITIALIZED;
        leader = createLeaderClient();
    }

    LeaderClient getLeaderClient() {
        return leader;
    }

    Topology getTopology() {
        return topology;
    }

    List<NodeAddress> getLogReplicas() {
        return logReplicas;
    }

    boolean isLogReplicaInOwnZone(NodeAddress replica) {
        return zoneLogReplicas.contains(replica);
    }

    /** Returns whether a topology has listed this node. Until then, its id may still go to another node. */
    boolean isAccepted() {
        return isAccepted;
    }

    /** Returns the random id of the log. Call it only after a heartbeat has been answered. */
    String getLogId() {
        return Objects.requireNonNull(acceptedLogId);
    }

    boolean isLogReplica() {
        return isLogReplica;
    }

    long getLastTimestamp() {
        return lastTimestamp;
    }

    /** Returns about the highest timestamp that this node's clients can have seen, which an override may have lost, or 0. */
    long getMaxTimestamp() {
        return maxTimestamp;
    }

    /** Returns what the controller last answered, or no tolerance if it has stopped answering. */
    FaultTolerance getTolerance() {
        return System.nanoTime() - lastResponseNanos < CONTACT_TIMEOUT_NANOS ? tolerance : FaultTolerance.NONE;
    }

    /** Returns why writes through this node hang although the log leader answers, or null. Reads may still work. */
    @Nullable
    String findStallReason() {
        String reason = stallReason;
        return reason != null ? reason : pathMonitor.findFaultReason();
    }

    /** Returns why the cluster cannot serve SQL through this node, or null if it can. */
    @Nullable
    String findOutageReason() {
        if (System.nanoTime() - lastResponseNanos >= CONTACT_TIMEOUT_NANOS) {
            return lastFailure;
        }
        if (topology.getPartitionCount() == 0) {
            return "waiting for " + config.control().initialWorkerCount() + " workers";
        }
        if (!isAccepted) {
            return "waiting for the registration of id " + config.id();
        }
        return available ? null : "a partition has no serving replica";
    }

    /** Sends one heartbeat and waits for the answer, which is null if none arrives. Called by one thread. */
    Heartbeat.@Nullable Response sendHeartbeat(
            long workerTopologyVersion,
            long reconciledTopologyVersion,
            List<PartitionStatus> partitions,
            @Nullable GatewayStatus gateway,
            long logTimestamp,
            DiskReport disks) {
        Topology.Node node = config.toTopologyNode();
        Heartbeat heartbeat = new Heartbeat(
                node,
                topology.version(),
                workerTopologyVersion,
                reconciledTopologyVersion,
                partitions,
                gateway,
                logTimestamp,
                disks);
        try {
            Heartbeat.Response response = leader.call(ControlProtocol.HEARTBEAT, heartbeat, CALL_TIMEOUT_MILLIS)
                    .join();
            leader.recordTerm(response.term());
            if (leader.hasStopped()) {
                return null;
            }
            isLogReplica = response.isLogReplica();
            lastTimestamp = response.lastTimestamp();
            maxTimestamp = Math.max(maxTimestamp, lastTimestamp + MAX_HEARTBEAT_LAG_MICROS);
            if (response.topology() != null) {
                adoptTopology(response.topology());
            }
            available = response.available();
            tolerance = response.tolerance();
            stallReason = response.stallReason();
            if (response.clusterVersion() >= ClusterVersion.V0_6.getNumber()
                    && leader.findLeader() instanceof NodeAddress address) {
                pathMonitor.checkPath(leader, address);
            }
            acceptedLogId = response.logId();
            // The controller refuses the heartbeat if the listed node has another address.
            if (topology.nodes().containsKey(config.id())) {
                isAccepted = true;
            }
            logStatuses = List.of();
            lastResponseNanos = System.nanoTime();
            return response;
        } catch (CompletionException failure) {
            String reason =
                    String.valueOf(Objects.requireNonNull(failure.getCause()).getMessage());
            if (!reason.equals(lastFailure)) {
                LOGGER.info("the heartbeat failed: {}", reason);
            }
            lastFailure = reason;
            return null;
        }
    }

    /**
     * Returns the id of a log that has a leader at the replicas' addresses, if none of them belongs to {@code logId} any longer. It
     * does not block, but uses the answers to its previous call. Called by the thread of {@link #sendHeartbeat}.
     */
    @Nullable
    String findReplacementLogId(String logId) {
        if (!logStatuses.stream().allMatch(CompletableFuture::isDone)) {
            return null;
        }
        List<LogStatus> statuses =
                logStatuses.stream().flatMap(status -> status.join().stream()).toList();
        logStatuses = logReplicas.stream()
                .map(replica -> transport
                        .call(replica, LogStatus.ENDPOINT, Empty.INSTANCE, CALL_TIMEOUT_MILLIS)
                        .thenApply(Optional::of)
                        .exceptionally(unreachable -> Optional.empty()))
                .toList();
        return statuses.stream().anyMatch(status -> logId.equals(status.clusterId()))
                ? null
                : statuses.stream()
                        .filter(status -> status.role() == LogStatus.Role.LEADER)
                        .findAny()
                        .map(LogStatus::clusterId)
                        .orElse(null);
    }

    private LeaderClient createLeaderClient() {
        LeaderClient client = new LeaderClient(transport, this::getLogReplicas);
        client.stopAtOverride();
        return client;
    }

    private void adoptTopology(Topology next) {
        Set<NodeAddress> addresses = new LinkedHashSet<>(config.listKnownLogReplicas());
        next.nodes().values().forEach(node -> addresses.remove(node.address()));
        next.listNodes(Role.LOG).forEach(node -> addresses.add(node.address()));
        logReplicas = List.copyOf(addresses);
        String ownZone = next.getZoneOfAddress(transport.getLocalAddress());
        addresses.removeIf(address -> !next.getZoneOfAddress(address).equals(ownZone));
        zoneLogReplicas = Set.copyOf(addresses);
        topology = next;
    }
}
