package dev.tidemark.server.admin;

import dev.tidemark.commit.format.Topology;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster on this machine or on separate machines. */
public final class ClusterTarget extends LocalTarget {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The configuration of any node of a cluster on separate machines.")
    private @Nullable Path configFile;

    boolean isLocal() {
        return configFile == null;
    }

    public AdminClient connect() {
        return new AdminClient(
                () -> configFile == null ? getCluster().getNodes().getFirst().loadConfig() : loadConfig(null));
    }

    /** Returns the configuration of one node, which is named by {@code nodeId} or by the configuration file. */
    NodeConfig loadConfig(@Nullable Integer nodeId) {
        if (configFile != null && nodeId == null) {
            return NodeConfig.parse(Settings.load(configFile));
        }
        if (configFile == null && nodeId != null) {
            return getCluster().getNode(nodeId).loadConfig();
        }
        throw new OperatorException("name the node either by its id or by --config");
    }

    /** Without a log leader, the other nodes of a cluster on separate machines are unknown, so this then fails. */
    List<NodeSummary> describeNodes(AdminClient client) {
        if (configFile == null) {
            return client.describeNodes(getCluster().getNodes());
        }
        Collection<Topology.Node> nodes =
                new TreeMap<>(client.getReport().topology().nodes()).values();
        Map<NodeAddress, NodeStatus> statuses = client.queryNodes(
                nodes.stream().map(Topology.Node::address).toList(), NodeStatus.ENDPOINT, Empty.INSTANCE);
        return nodes.stream()
                .map(node -> NodeSummary.describeRemote(node, statuses.get(node.address())))
                .toList();
    }
}
