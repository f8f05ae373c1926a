package dev.tidemark.server.admin;

import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.local.LocalCluster;
import dev.tidemark.server.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark cluster}. */
@Command(
        name = "cluster",
        description = "Start, inspect and change a cluster.",
        subcommands = {StartCommand.class, TopCommand.class, RaiseVersionCommand.class})
public final class ClusterCommand {
    private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(15);
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(30);

    @Command(
            name = "status",
            description = "Show the state of each node, and how many zone failures the cluster survives.")
    void printStatus(@Mixin ClusterTarget target, @Option(names = "--json", description = "Print JSON.") boolean json)
            throws IOException {
        ClusterStatus status;
        try (AdminClient client = target.connect()) {
            List<NodeSummary> nodes = target.describeNodes(client);
            status = ClusterStatus.create(nodes, client.findReport(nodes));
        }
        if (json) {
            System.out.println(JsonMapper.builder()
                    .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
                    .enable(SerializationFeature.INDENT_OUTPUT)
                    .build()
                    .writeValueAsString(status));
        } else {
            System.out.print(status.formatText());
        }
    }

    @Command(name = "stop", description = "Stop the nodes of a cluster on this machine. Their data stays.")
    void stopNodes(
            @Mixin LocalTarget target,
            @Option(names = "--node", paramLabel = "ID", description = "Stop only this node.") @Nullable
                    List<Integer> nodeIds) {
        LocalCluster cluster = target.getCluster();
        LocalNode.stopAll(
                nodeIds == null
                        ? cluster.getNodes()
                        : nodeIds.stream().map(cluster::getNode).toList());
    }

    @Command(
            name = "restart",
            description = "Restart the nodes of a cluster on this machine one at a time, each once all others serve.")
    void restartNodes(@Mixin LocalTarget target) throws IOException {
        LocalCluster cluster = target.getCluster();
        try (LocalSupervisor supervisor = new LocalSupervisor(cluster)) {
            for (LocalNode node : cluster.getNodes()) {
                supervisor.waitUntilServing(cluster.getNodes(), HEALTH_TIMEOUT);
                System.err.printf("restarting node %d%n", node.id());
                LocalNode.stopAll(List.of(node));
                LocalNode.launchAll(List.of(node));
                supervisor.waitUntilServing(List.of(node), RESTART_TIMEOUT);
            }
        }
    }

    @Command(
            name = "add-node",
            description = "Add a node to a cluster on this machine, and wait until it has its share of the data.")
    void addNode(
            @Mixin LocalTarget target,
            @Option(
                            names = "--roles",
                            split = ",",
                            paramLabel = "ROLE",
                            defaultValue = "gateway,worker",
                            description = "Of gateway, log and worker (default: ${DEFAULT-VALUE}).")
                    Set<Role> roles,
            @Option(
                            names = "--zone",
                            paramLabel = "NAME",
                            description = "Its zone (default: the one that has the fewest nodes with these roles).")
                    @Nullable
                    String zone)
            throws IOException {
        try (LocalSupervisor supervisor = new LocalSupervisor(target.getCluster())) {
            MembershipChange change = new MembershipChange(supervisor.getClient());
            LocalNode node = zone == null
                    ? change.startNewNode(target.getCluster(), roles)
                    : change.startNewNode(target.getCluster(), roles, zone);
            change.waitUntilJoined(node.id());
            supervisor.waitUntilServing(List.of(node), RESTART_TIMEOUT);
            System.out.printf("added node %d%n", node.id());
        }
    }

    @Command(
            name = "wait-for-node",
            description = "Wait until a node that you started has joined and has its share of the data.")
    void waitForNode(@Mixin ClusterTarget target, @Parameters(paramLabel = "ID") int nodeId) {
        try (AdminClient client = target.connect()) {
            new MembershipChange(client).waitUntilJoined(nodeId);
        }
    }

    @Command(
            name = "drain",
            description = "Move a node's partitions and log replica to other nodes, and remove it. It may be down.")
    void drainNode(@Mixin ClusterTarget target, @Parameters(paramLabel = "ID") int nodeId) throws IOException {
        try (AdminClient client = target.connect()) {
            new MembershipChange(client).drainNode(nodeId);
        }
        if (target.isLocal()) {
            removeLocalNode(target.getCluster(), nodeId);
        } else {
            System.out.printf("drained node %d; you can stop it and delete its data%n", nodeId);
        }
    }

    @Command(
            name = "replace",
            description =
                    "Replace a node of a cluster on this machine with a new one that has the same roles and zone.")
    void replaceNode(@Mixin LocalTarget target, @Parameters(paramLabel = "ID") int nodeId) throws IOException {
        LocalCluster cluster = target.getCluster();
        NodeConfig config = cluster.getNode(nodeId).loadConfig();
        try (LocalSupervisor supervisor = new LocalSupervisor(cluster)) {
            MembershipChange change = new MembershipChange(supervisor.getClient());
            LocalNode replacement = change.startNewNode(cluster, config.roles(), config.zone());
            change.drainNode(nodeId);
            supervisor.waitUntilServing(List.of(replacement), RESTART_TIMEOUT);
            System.out.printf("added node %d%n", replacement.id());
        }
        removeLocalNode(cluster, nodeId);
    }

    @Command(
            name = "force-rejoin",
            description =
                    "Resume the log with the replicas that answer, although they may lack acknowledged writes. Only for replicas that are lost for good.")
    void forceRejoin(
            @Mixin ClusterTarget target,
            @Option(
                            names = "--accept-data-loss",
                            required = true,
                            description = "Confirm that acknowledged writes may be lost.")
                    boolean confirmed,
            @Parameters(
                            paramLabel = "ID",
                            arity = "0..1",
                            description = "Any running log node; with --config, that file's node.")
                    @Nullable
                    Integer nodeId) {
        try (AdminClient client = target.connect()) {
            System.out.println(
                    new ForcedRejoin(client, target.loadConfig(nodeId)).resumeLog()
                            ? "the log commits again"
                            : "the log commits, so nothing was overridden");
        }
    }

    private static void removeLocalNode(LocalCluster cluster, int nodeId) throws IOException {
        LocalNode node = cluster.getNode(nodeId);
        cluster.removeNode(node);
        System.out.printf("removed node %d; you can delete %s%n", nodeId, node.getDataDirectory());
    }
}
