package dev.tidemark.server.local;

import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.config.NodeConfig;
import dev.tidemark.server.config.NodeSetting;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.security.Credentials;
import dev.tidemark.server.security.SecurityDirectory;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.UnusedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the nodes of a local cluster by writing their configuration files. */
public final class LocalCluster {
    /** Node N uses three consecutive ports from {@code basePort + 3 * (N - 1)}: SQL, RPC and HTTP. */
    public static final int PORTS_PER_NODE = 3;

    private static final String HOST = "127.0.0.1";
    private static final Pattern CONFIG_FILE_NAME = Pattern.compile("node-(\\d+)\\.properties");

    private final Path directory;

    public LocalCluster(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
    }

    public Path getDirectory() {
        return directory;
    }

    public Credentials getCredentials() {
        return new Credentials(directory.resolve("security"));
    }

    /** Returns the nodes in the order of their ids; none if the cluster has not been created. */
    public List<LocalNode> listNodes() {
        String[] names = directory.resolve("conf").toFile().list();
        return Stream.of(names == null ? new String[0] : names)
                .map(CONFIG_FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(matcher -> new LocalNode(directory, Integer.parseInt(matcher.group(1))))
                .sorted(Comparator.comparingInt(LocalNode::id))
                .toList();
    }

    /** Returns the nodes, and fails if the cluster has not been created. */
    public List<LocalNode> getNodes() {
        List<LocalNode> nodes = listNodes();
        if (nodes.isEmpty()) {
            throw new OperatorException(
                    "%s holds no cluster; correct --data-dir or run 'tidemark cluster start'", directory);
        }
        return nodes;
    }

    public LocalNode getNode(int id) {
        return getNodes().stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow(() -> new OperatorException("the cluster in %s has no node %d", directory, id));
    }

    public int getBasePort() {
        LocalNode node = getNodes().getFirst();
        return node.loadConfig().sqlPort() - PORTS_PER_NODE * (node.id() - 1);
    }

    /** Returns the URL that lists every gateway, in the form that libpq accepts, and pgJDBC after {@code jdbc:}. */
    public String getUrl() {
        List<NodeConfig> gateways = getNodes().stream()
                .map(LocalNode::loadConfig)
                .filter(config -> config.hasRole(Role.GATEWAY))
                .toList();
        SecurityDirectory security = gateways.getFirst().security();
        return "postgresql://%s/tidemark?user=tidemark%s"
                .formatted(
                        gateways.stream()
                                .map(config -> HOST + ":" + config.sqlPort())
                                .collect(Collectors.joining(",")),
                        security == null ? "" : "&sslmode=verify-full&sslrootcert=" + security.getAuthorityFile());
    }

    /** Writes the configuration of a new cluster with one node for each element of {@code layout}. */
    public void create(List<Set<Role>> layout, int basePort, boolean secure, List<SettingOverride> overrides)
            throws IOException, GeneralSecurityException {
        checkPortsUnused(basePort, layout.size());
        List<NodeAddress> logReplicas = IntStream.rangeClosed(1, layout.size())
                .filter(id -> layout.get(id - 1).contains(Role.LOG))
                .mapToObj(id -> new NodeAddress(HOST, getSqlPort(basePort, id) + 1))
                .toList();
        String clusterName = "local-" + UUID.randomUUID();
        Object securityPath =
                secure ? makeRelative(getCredentials().addHost(HOST).path()) : "";
        Map<LocalNode, Settings> files = new LinkedHashMap<>();
        for (int id = 1; id <= layout.size(); id++) {
            LocalNode node = new LocalNode(directory, id);
            Settings settings = new Settings()
                    .set(NodeSetting.CLUSTER_NAME, clusterName)
                    .set(NodeSetting.LOG_REPLICAS, logReplicas)
                    .set(
                            NodeSetting.INITIAL_WORKERS,
                            layout.stream()
                                    .filter(roles -> roles.contains(Role.WORKER))
                                    .count())
                    .set(NodeSetting.SECURITY_DIR, securityPath);
            files.put(node, identifyNode(settings, node, layout.get(id - 1), basePort));
        }
        saveSettings(files, overrides);
    }

    /** Divides {@code clusterMegabytes} of memory, or a default, and the processors among the nodes. */
    public void assignResources(@Nullable Long clusterMegabytes) throws IOException {
        List<LocalNode> nodes = getNodes();
        List<Set<Role>> layout =
                nodes.stream().map(node -> node.loadConfig().roles()).toList();
        long megabytes = Objects.requireNonNullElseGet(
                clusterMegabytes, () -> NodeResources.getDefaultClusterMegabytes(nodes.size()));
        for (int index = 0; index < nodes.size(); index++) {
            LocalNode node = nodes.get(index);
            NodeResources resources = NodeResources.divide(
                    megabytes, Runtime.getRuntime().availableProcessors(), layout, layout.get(index));
            Files.write(node.getJvmOptionsFile(), resources.formatJvmOptions());
        }
    }

    /** Changes settings, which take effect at each node's next start. */
    public void applyOverrides(List<SettingOverride> overrides) throws IOException {
        Map<LocalNode, Settings> files = new LinkedHashMap<>();
        getNodes().forEach(node -> files.put(node, Settings.load(node.getConfigFile())));
        saveSettings(files, overrides);
    }

    /** Defines node {@code id} in the zone that has the fewest nodes with its roles. */
    public LocalNode addNode(int id, Set<Role> roles) throws IOException {
        return addNode(id, roles, chooseZone(roles));
    }

    /** Returns the zone that has the fewest nodes with {@code roles}, or null if no node sets a zone. */
    public @Nullable String chooseZone(Set<Role> roles) {
        return Layout.chooseZone(
                getNodes().stream()
                        .map(node -> node.loadConfig().toTopologyNode())
                        .toList(),
                roles);
    }

    /** Defines node {@code id} with the settings and the size of the first node. */
    public LocalNode addNode(int id, Set<Role> roles, @Nullable String zone) throws IOException {
        checkPortsUnused(getSqlPort(getBasePort(), id), 1);
        LocalNode template = getNodes().getFirst();
        LocalNode node = new LocalNode(directory, id);
        Settings settings = identifyNode(Settings.load(template.getConfigFile()), node, roles, getBasePort())
                .set(NodeSetting.ZONE, Objects.requireNonNullElse(zone, ""))
                .set(NodeSetting.PEER_ROUTES, "");
        saveSettings(Map.of(node, settings), List.of());
        Files.writeString(node.getJvmOptionsFile(), Files.readString(template.getJvmOptionsFile()));
        List<String> seeds = getNodes().stream()
                .map(LocalNode::loadConfig)
                .filter(config -> config.hasRole(Role.LOG))
                .map(config -> config.address().toString())
                .toList();
        applyOverrides(List.of(new SettingOverride(null, NodeSetting.SEEDS, String.join(",", seeds))));
        return node;
    }

    /** Stops a drained node and deletes its configuration. Its data directory and its output remain. */
    public void removeNode(LocalNode node) throws IOException {
        LocalNode.stopAll(List.of(node));
        Files.delete(node.getConfigFile());
        Files.delete(node.getJvmOptionsFile());
    }

    /** Validates all files before it writes any. */
    private static void saveSettings(Map<LocalNode, Settings> files, List<SettingOverride> overrides)
            throws IOException {
        for (SettingOverride override : overrides) {
            List<LocalNode> targets = files.keySet().stream()
                    .filter(node -> override.appliesTo(node.id()))
                    .toList();
            if (targets.isEmpty()) {
                throw new OperatorException("--set names node %d, which the cluster does not have", override.nodeId());
            }
            targets.forEach(node -> Objects.requireNonNull(files.get(node)).set(override.setting(), override.value()));
        }
        files.values().forEach(NodeConfig::parse);
        for (Map.Entry<LocalNode, Settings> file : files.entrySet()) {
            file.getValue().save(file.getKey().getConfigFile());
        }
    }

    private Settings identifyNode(Settings settings, LocalNode node, Set<Role> roles, int basePort) {
        int sqlPort = getSqlPort(basePort, node.id());
        return settings.set(NodeSetting.ID, node.id())
                .set(NodeSetting.ROLES, NodeConfig.formatRoles(roles))
                .set(NodeSetting.DATA_DIR, makeRelative(node.getDataDirectory()))
                .set(NodeSetting.PID_FILE, makeRelative(node.getPidFile()))
                .set(NodeSetting.SQL_PORT, sqlPort)
                .set(NodeSetting.RPC_PORT, sqlPort + 1)
                .set(NodeSetting.HTTP_PORT, sqlPort + 2);
    }

    /** Paths in the configuration are relative, so that a moved or copied cluster uses its own files. */
    private Path makeRelative(Path path) {
        return directory.resolve("conf").relativize(path);
    }

    private static void checkPortsUnused(int firstPort, int nodeCount) {
        for (int port = firstPort; port < firstPort + nodeCount * PORTS_PER_NODE; port++) {
            if (!UnusedPorts.isUnused(port)) {
                throw new OperatorException(
                        "port %d is not available; stop the process that uses it or choose another --base-port", port);
            }
        }
    }

    private static int getSqlPort(int basePort, int id) {
        return basePort + PORTS_PER_NODE * (id - 1);
    }
}
