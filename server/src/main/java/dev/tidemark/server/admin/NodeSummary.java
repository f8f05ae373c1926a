package dev.tidemark.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.transport.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node in the output of {@code cluster status}. The JSON names are an interface that scripts rely on. */
public record NodeSummary(
        int id,
        @Nullable Long pid,
        List<String> roles,
        String zone,
        @JsonProperty("sql_port") @Nullable Integer sqlPort,
        @JsonProperty("data_dir") @Nullable String dataDirectory,
        @JsonProperty("log_leader") boolean logLeader,
        NodeStatus.State state,
        String host,
        @JsonProperty("rpc_port") int rpcPort,
        @JsonProperty("http_port") @Nullable Integer httpPort,
        @JsonProperty("free_disk_bytes") @Nullable Long freeDiskBytes,
        String detail,
        @JsonProperty("stale_commit_tables") List<String> staleCommitTables) {
    /** Describes a local node. {@code status} is null if it did not answer. */
    static NodeSummary describeLocal(LocalNode node, NodeConfig config, @Nullable NodeStatus status) {
        Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
        return new NodeSummary(
                node.id(),
                pid,
                NodeConfig.formatRoles(config.roles()),
                config.toTopologyNode().getZone(),
                config.hasRole(Topology.Role.GATEWAY) ? config.sqlPort() : null,
                config.dataDirectory().toString(),
                status != null && status.logLeader(),
                pid == null ? NodeStatus.State.STOPPED : status == null ? NodeStatus.State.UNREACHABLE : status.state(),
                config.address().host(),
                config.address().port(),
                config.httpAddress().port(),
                status == null ? null : status.freeDiskBytes(),
                status == null ? "" : status.detail(),
                status == null ? List.of() : status.staleCommitTables());
    }

    /** Describes a node that is known from the topology. {@code status} is null if it did not answer. */
    static NodeSummary describeRemote(Topology.Node node, @Nullable NodeStatus status) {
        List<String> roles = NodeConfig.formatRoles(node.roles());
        NodeAddress address = node.address();
        // Another node may have taken the address of a drained one.
        if (status == null || status.id() != node.id()) {
            NodeStatus.State state = roles.isEmpty() ? NodeStatus.State.REMOVED : NodeStatus.State.UNREACHABLE;
            return new NodeSummary(
                    node.id(),
                    null,
                    roles,
                    node.getZone(),
                    null,
                    null,
                    false,
                    state,
                    address.host(),
                    address.port(),
                    null,
                    null,
                    "",
                    List.of());
        }
        return new NodeSummary(
                node.id(),
                status.pid(),
                roles,
                node.getZone(),
                node.roles().contains(Topology.Role.GATEWAY) ? status.sqlPort() : null,
                status.dataDirectory(),
                status.logLeader(),
                status.state(),
                address.host(),
                address.port(),
                status.httpPort(),
                status.freeDiskBytes(),
                status.detail(),
                status.staleCommitTables());
    }

    NodeAddress getAddress() {
        return new NodeAddress(host, rpcPort);
    }

    static String formatTable(List<NodeSummary> nodes) {
        TextTable table =
                new TextTable("ID", "STATE", "ROLES", "HOST", "SQL PORT", "PID", "ZONE", "FREE MIB", "DETAIL");
        nodes.forEach(node -> table.addRow(
                node.id,
                node.state.getLabel(),
                String.join(",", node.roles).replace("log", node.logLeader ? "log(leader)" : "log"),
                node.host,
                node.sqlPort,
                node.pid,
                node.zone,
                node.freeDiskBytes == null ? null : node.freeDiskBytes >> 20,
                node.detail));
        return table.format() + formatStaleCommitWarning(nodes);
    }

    private static String formatStaleCommitWarning(List<NodeSummary> nodes) {
        List<String> tableNames = nodes.stream()
                .flatMap(node -> node.staleCommitTables.stream())
                .distinct()
                .sorted()
                .toList();
        return tableNames.isEmpty()
                ? ""
                : "warning: a stale commit may have damaged these tables: %s; see tidemark.stale_commits%n"
                        .formatted(String.join(", ", tableNames));
    }
}
