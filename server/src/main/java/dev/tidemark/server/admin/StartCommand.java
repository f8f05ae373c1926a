package dev.tidemark.server.admin;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.local.Layout;
import dev.tidemark.server.local.LocalCluster;
import dev.tidemark.server.local.LocalNode;
import dev.tidemark.server.local.SettingOverride;
import dev.tidemark.server.node.ProcessLock;
import dev.tidemark.server.support.OperatorException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark cluster start}. */
@Command(
        name = "start",
        sortOptions = false,
        description = "Start a cluster on this machine, or restart its nodes that are down, and print its URL.")
final class StartCommand implements Callable<Integer> {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final int DEFAULT_BASE_PORT = 7432;
    private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(2);

    @Mixin
    private LocalTarget target = new LocalTarget();

    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes of a new cluster (default: 3).")
    private @Nullable Integer nodeCount;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port; each node uses 3 (default: 7432).")
    private @Nullable Integer basePort;

    @Option(
            names = "--log-replicas",
            paramLabel = "N",
            description = "Nodes with the log role (default: all of up to 5, else 3).")
    private @Nullable Integer logReplicaCount;

    @Option(names = "--workers", paramLabel = "N", description = "Nodes with the worker role.")
    private @Nullable Integer workerCount;

    @Option(names = "--gateways", paramLabel = "N", description = "Nodes with the gateway role.")
    private @Nullable Integer gatewayCount;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Deal the nodes to the zones zone-1 to zone-N in turn (default: one zone).")
    private @Nullable Integer zoneCount;

    @Option(names = "--secure", description = "Create the cluster with TLS and a password.")
    private boolean secure;

    @Option(
            names = "--memory-mb",
            paramLabel = "MB",
            description =
                    "Memory for all nodes together (default: half the machine's, up to 8 GiB a node and 42 GiB in all).")
    private @Nullable Long memoryMegabytes;

    @Option(
            names = "--set",
            paramLabel = "[ID:]KEY=VALUE",
            description = "Store a setting of all nodes or of one; see 'tidemark node --help'.")
    private List<String> overrideTexts = new ArrayList<>();

    @Option(names = "--node", paramLabel = "ID", description = "Start only this node.")
    private List<Integer> nodeIds = new ArrayList<>();

    @Option(names = "--no-wait", description = "Return when the processes run, before they serve.")
    private boolean skipsWait;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        LocalCluster cluster = target.getCluster();
        List<LocalNode> runningNodes;
        try (ProcessLock _ =
                ProcessLock.acquire(cluster.getDirectory().resolve("run").resolve("start.lock"), LOCK_TIMEOUT)) {
            configureCluster(cluster);
            try (LocalSupervisor supervisor = new LocalSupervisor(cluster)) {
                runningNodes = supervisor.launchStoppedNodes(
                        nodeIds.isEmpty()
                                ? cluster.getNodes()
                                : nodeIds.stream()
                                        .distinct()
                                        .map(cluster::getNode)
                                        .toList());
            }
        }
        if (!skipsWait) {
            try (LocalSupervisor supervisor = new LocalSupervisor(cluster)) {
                supervisor.waitUntilStarted(runningNodes);
                System.err.print(NodeSummary.formatTable(supervisor.getClient().describeNodes(cluster.getNodes())));
            }
        }
        if (cluster.getNodes().getFirst().loadConfig().security() != null) {
            System.err.println(
                    "The initial password is in " + cluster.getCredentials().getPasswordFile());
        }
        System.out.println(cluster.getUrl());
        return 0;
    }

    private void configureCluster(LocalCluster cluster) throws IOException, GeneralSecurityException {
        boolean isNew = cluster.listNodes().isEmpty();
        if (isNew) {
            List<Set<Role>> layout = Layout.assignRoles(
                    Objects.requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
                    logReplicaCount,
                    workerCount,
                    gatewayCount);
            cluster.create(
                    layout,
                    Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
                    secure,
                    collectOverrides(
                            IntStream.rangeClosed(1, layout.size()).boxed().toList()));
        } else {
            List<NodeConfig> configs =
                    cluster.getNodes().stream().map(LocalNode::loadConfig).toList();
            checkOptionsMatch(cluster, configs);
            List<SettingOverride> overrides = collectOverrides(
                    countZones(configs) == 0
                            ? configs.stream().map(NodeConfig::id).toList()
                            : List.of());
            if (!overrides.isEmpty()) {
                cluster.applyOverrides(overrides);
            }
        }
        if (isNew || memoryMegabytes != null) {
            cluster.assignResources(memoryMegabytes);
        }
    }

    /** Returns the settings of {@code --zones} for {@code nodeIdsWithoutZone}, and then those of {@code --set}. */
    private List<SettingOverride> collectOverrides(List<Integer> nodeIdsWithoutZone) {
        List<SettingOverride> overrides = new ArrayList<>();
        if (zoneCount != null && !nodeIdsWithoutZone.isEmpty()) {
            overrides.addAll(Layout.assignZones(nodeIdsWithoutZone, zoneCount));
        }
        overrideTexts.forEach(text -> overrides.add(SettingOverride.parse(text)));
        return overrides;
    }

    private void checkOptionsMatch(LocalCluster cluster, List<NodeConfig> configs) {
        if (countZones(configs) > 0) {
            checkOptionMatches("--zones", zoneCount, countZones(configs));
        }
        checkOptionMatches("--nodes", nodeCount, configs.size());
        checkOptionMatches("--base-port", basePort, cluster.getBasePort());
        checkOptionMatches("--log-replicas", logReplicaCount, countNodes(configs, Role.LOG));
        checkOptionMatches("--workers", workerCount, countNodes(configs, Role.WORKER));
        checkOptionMatches("--gateways", gatewayCount, countNodes(configs, Role.GATEWAY));
        checkOptionMatches(
                "--secure", secure ? Boolean.TRUE : null, configs.getFirst().security() != null);
    }

    private void checkOptionMatches(String option, @Nullable Object requested, Object actual) {
        if (requested != null && !requested.equals(actual)) {
            throw new OperatorException(
                    "%s is %s, but the cluster in %s has %s; omit the option or choose another --data-dir",
                    option, requested, target.getCluster().getDirectory(), actual);
        }
    }

    private static int countZones(List<NodeConfig> configs) {
        return (int) configs.stream()
                .map(NodeConfig::zone)
                .filter(Objects::nonNull)
                .distinct()
                .count();
    }

    private static int countNodes(List<NodeConfig> configs, Role role) {
        return (int) configs.stream().filter(config -> config.hasRole(role)).count();
    }
}
