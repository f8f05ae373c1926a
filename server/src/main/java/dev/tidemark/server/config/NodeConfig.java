package dev.tidemark.server.config;

import dev.tidemark.commit.control.ControlOptions;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.format.Topology.Role;
import dev.tidemark.server.archive.ArchiveLocation;
import dev.tidemark.server.archive.ArchiveOptions;
import dev.tidemark.server.security.SecurityDirectory;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.transport.NettyTransport;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.PeerOptions;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated settings of one node; {@link NodeSetting} describes each.
 *
 * @param zone null if it is not set
 * @param security null only if the node listens on loopback
 * @param archive null if it is not set
 * @param maxDiskBytes 0 for no limit
 */
public record NodeConfig(
        int id,
        String clusterName,
        Path dataDirectory,
        Set<Role> roles,
        NodeAddress address,
        @Nullable String zone,
        String bindHost,
        int sqlPort,
        NodeAddress httpAddress,
        List<NodeAddress> initialLogReplicas,
        List<NodeAddress> seeds,
        Map<NodeAddress, NodeAddress> peerRoutes,
        @Nullable SecurityDirectory security,
        ControlOptions control,
        @Nullable ArchiveOptions archive,
        long maxDiskBytes,
        int maxSessionCount,
        @Nullable Path pidFile) {
    private static final int MAX_PARTITION_COUNT = 1024;
    private static final int MAX_REPLICATION_FACTOR = 7;
    private static final int MIN_DISK_MEGABYTES = 64;
    private static final Pattern ZONE_SYNTAX = Pattern.compile("[\\w.:/-]{1,255}");

    public static NodeConfig parse(Settings settings) {
        String host = settings.getText(NodeSetting.HOST);
        String bindHost = settings.getText(NodeSetting.BIND_HOST);
        Path securityPath = settings.findPath(NodeSetting.SECURITY_DIR);
        if (securityPath == null) {
            requireLoopback(settings, NodeSetting.HOST);
            requireLoopback(settings, NodeSetting.BIND_HOST);
        }
        requireDistinctPorts(settings);
        return new NodeConfig(
                settings.getNumber(NodeSetting.ID, 1, Short.MAX_VALUE),
                settings.getText(NodeSetting.CLUSTER_NAME),
                Objects.requireNonNull(settings.findPath(NodeSetting.DATA_DIR)),
                Set.copyOf(settings.getList(NodeSetting.ROLES, text -> Role.valueOf(text.toUpperCase(Locale.ROOT)))),
                new NodeAddress(host, settings.getPort(NodeSetting.RPC_PORT)),
                parseZone(settings),
                bindHost.isEmpty() ? host : bindHost,
                settings.getPort(NodeSetting.SQL_PORT),
                new NodeAddress(settings.getText(NodeSetting.HTTP_HOST), settings.getPort(NodeSetting.HTTP_PORT)),
                settings.getList(NodeSetting.LOG_REPLICAS, Settings::parseAddress),
                settings.getList(NodeSetting.SEEDS, Settings::parseAddress),
                settings.getList(NodeSetting.PEER_ROUTES, Settings::parseRoute).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, last) -> last)),
                securityPath == null ? null : new SecurityDirectory(securityPath),
                parseControlOptions(settings),
                parseArchiveOptions(settings),
                parseMaxDiskBytes(settings),
                settings.getNumber(NodeSetting.MAX_SESSIONS, 1, Integer.MAX_VALUE),
                settings.findPath(NodeSetting.PID_FILE));
    }

    public static List<String> formatRoles(Collection<Role> roles) {
        return roles.stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    /** Returns this node as it registers itself in the topology. */
    public Topology.Node toTopologyNode() {
        return new Topology.Node(id, address, roles, zone);
    }

    public boolean hasRole(Role role) {
        return roles.contains(role);
    }

    /** Returns the configured addresses at which the search for the log leader starts. */
    public List<NodeAddress> listKnownLogReplicas() {
        return Stream.concat(initialLogReplicas.stream(), seeds.stream())
                .distinct()
                .toList();
    }

    /** Creates a transport that identifies itself as {@code localAddress} and does not listen yet. */
    public NettyTransport createTransport(NodeAddress localAddress, int threadCount) {
        return new NettyTransport(
                localAddress,
                threadCount,
                new PeerOptions(clusterName, security == null ? null : security.loadMutualTls(), peerRoutes));
    }

    private static @Nullable String parseZone(Settings settings) {
        String zone = settings.getText(NodeSetting.ZONE);
        if (!zone.isEmpty() && !ZONE_SYNTAX.matcher(zone).matches()) {
            throw settings.createError(NodeSetting.ZONE, "is not 1 to 255 letters, digits and characters of '._:/-'");
        }
        return zone.isEmpty() ? null : zone;
    }

    private static ControlOptions parseControlOptions(Settings settings) {
        return new ControlOptions(
                settings.getNumber(NodeSetting.INITIAL_WORKERS, 1, Short.MAX_VALUE),
                settings.getNumber(NodeSetting.PARTITIONS, 0, MAX_PARTITION_COUNT),
                settings.getNumber(NodeSetting.REPLICATION_FACTOR, 1, MAX_REPLICATION_FACTOR),
                settings.getSeconds(NodeSetting.WORKER_DOWN_SECONDS),
                settings.getSeconds(NodeSetting.HISTORY_RETENTION_SECONDS),
                settings.getSeconds(NodeSetting.OUTCOME_RETENTION_SECONDS));
    }

    private static @Nullable ArchiveOptions parseArchiveOptions(Settings settings) {
        String text = settings.getText(NodeSetting.ARCHIVE);
        if (text.isEmpty()) {
            return null;
        }
        ArchiveLocation location;
        try {
            location = ArchiveLocation.parse(
                    text,
                    () -> Objects.requireNonNull(settings.findPath(NodeSetting.ARCHIVE)),
                    settings.findPath(NodeSetting.ARCHIVE_CREDENTIALS));
        } catch (IllegalArgumentException invalid) {
            throw settings.createError(NodeSetting.ARCHIVE, String.valueOf(invalid.getMessage()));
        }
        return new ArchiveOptions(
                location,
                Duration.ofHours(settings.getNumber(NodeSetting.ARCHIVE_BASE_HOURS, 1, Short.MAX_VALUE)),
                Duration.ofDays(settings.getNumber(NodeSetting.ARCHIVE_RETENTION_DAYS, 1, Short.MAX_VALUE)));
    }

    private static long parseMaxDiskBytes(Settings settings) {
        long megabytes = settings.getNumber(NodeSetting.MAX_DISK_MB, 0, Integer.MAX_VALUE);
        if (megabytes > 0 && megabytes < MIN_DISK_MEGABYTES) {
            throw settings.createError(NodeSetting.MAX_DISK_MB, "must be 0 or at least " + MIN_DISK_MEGABYTES);
        }
        return megabytes << 20;
    }

    private static void requireLoopback(Settings settings, NodeSetting setting) {
        String host = settings.getText(setting);
        try {
            if (!host.isEmpty()
                    && !Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress)) {
                throw new OperatorException(
                        "setting '%s' = '%s' is not a loopback address, which requires TLS and passwords; run 'tidemark"
                                + " security init' and set 'security-dir' to this host's directory",
                        setting.getKey(), host);
            }
        } catch (UnknownHostException unknown) {
            throw settings.createError(setting, "cannot be resolved");
        }
    }

    private static void requireDistinctPorts(Settings settings) {
        Set<Integer> ports = new HashSet<>();
        for (NodeSetting setting : List.of(NodeSetting.SQL_PORT, NodeSetting.RPC_PORT, NodeSetting.HTTP_PORT)) {
            if (!ports.add(settings.getPort(setting))) {
                throw settings.createError(setting, "is also another port of this node");
            }
        }
    }
}
