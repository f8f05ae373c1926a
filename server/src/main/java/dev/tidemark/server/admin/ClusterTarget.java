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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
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

    AdminClient connect() {
        return connect(1);
    }

    public AdminClient connect(int eventLoopCount) {
        return new AdminClient(this::loadAnyConfig, eventLoopCount);
    }

    /** Returns the configuration of any node of the cluster. */
    public NodeConfig loadAnyConfig() {
        return configFile == null ? getCluster().getNodes().getFirst().loadConfig() : loadConfig(null);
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

    /** Without a log leader, the other nodes of a cluster on separate machines are unknown, so only those in the file are asked. */
    List<NodeSummary> describeNodes(AdminClient client) {
        if (configFile == null) {
            return client.describeNodes(getCluster().getNodes());
        }
        NodeConfig config = loadConfig(null);
        List<NodeAddress> addresses = Stream.concat(config.listKnownLogReplicas().stream(), Stream.of(config.address()))
                .distinct()
                .toList();
        if (!client.hasLeader()) {
            Map<NodeAddress, NodeStatus> known = client.queryNodes(addresses, NodeStatus.ENDPOINT, Empty.INSTANCE);
            List<NodeAddress> silent = addresses.stream()
                    .filter(address -> !known.containsKey(address))
                    .toList();
            if (known.isEmpty()) {
                throw new OperatorException("no log leader is reachable, and %s do not answer", silent);
            }
            System.err.println("no log leader answers, so other nodes are unknown"
                    + (silent.isEmpty() ? "" : "; " + silent + " do not answer"));
            return known.entrySet().stream()
                    .map(entry -> NodeSummary.describeRemote(
                            new Topology.Node(
                                    entry.getValue().id(),
                                    entry.getKey(),
                                    entry.getValue().roles(),
                                    entry.getValue().zone()),
                            entry.getValue()))
                    .sorted(Comparator.comparingInt(NodeSummary::id))
                    .toList();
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
