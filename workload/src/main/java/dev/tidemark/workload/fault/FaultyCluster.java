package dev.tidemark.workload.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.cluster.ClusterOptions;
import dev.tidemark.workload.cluster.ReportedNode;
import dev.tidemark.workload.cluster.Subprocess;
import dev.tidemark.workload.cluster.TidemarkCluster;
import dev.tidemark.workload.fault.ProxyNetwork.Link;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A temporary cluster with the means to inject faults into it. Confined to one thread. */
public final class FaultyCluster implements AutoCloseable {
    private static final int PROXY_PORT_OFFSET = 350;
    private static final int MAX_PROXIED_NODE_COUNT = 12;
    private static final int MAX_HALT_REPORT_LINE_COUNT = 100;
    private static final int DISK_QUOTA_MEBIBYTES = 1 << 20;
    private static final int EIO = 5;
    private static final int ENOSPC = 28;
    /** On a disk of 8 GiB or more, these refuse growth, then updates too, and then all but small deletions. */
    private static final List<Long> FULL_CLUSTER_FREE_MEBIBYTES = List.of(1_040L, 800L, 100L);

    private static final Duration OLD_DISK_AGE = Duration.ofSeconds(6);

    /** Outlasts an election and the silence after which the log removes a member. */
    private static final Duration REMOVAL_DELAY = Duration.ofSeconds(8);

    private final ClusterOptions options;
    private final Set<FaultKind> kinds;
    private final SyscallFaults syscalls;
    private final ProxyNetwork network = new ProxyNetwork();
    private final TidemarkCluster cluster;
    private final RollingUpgrade upgrade;

    /** Ends a fault. Nodes that are down are restarted afterward. */
    interface Repair {
        void repairFault() throws IOException;
    }

    /** Prepares the directory for a cluster that supports {@code kinds}; {@link #startCluster} starts it. */
    public FaultyCluster(ClusterOptions options, Set<FaultKind> kinds) throws IOException {
        checkArgument(
                kinds.isEmpty() || options.nodeCount >= 3,
                "faults need at least 3 nodes, but --nodes is %s",
                options.nodeCount);
        checkArgument(
                Collections.disjoint(kinds, FaultKind.NETWORK_KINDS) || options.nodeCount <= MAX_PROXIED_NODE_COUNT,
                "partitions support at most %s nodes, but --nodes is %s",
                MAX_PROXIED_NODE_COUNT,
                options.nodeCount);
        checkArgument(
                Collections.disjoint(kinds, Set.of(FaultKind.OVERLAP, FaultKind.PLACEMENT_OVERLAP))
                        || getOverlapGroups(kinds).size() > 1,
                "the fault overlap needs other kinds to combine, such as kill or pause, but --faults is %s",
                kinds);
        checkArgument(
                Collections.disjoint(kinds, FaultKind.ZONE_KINDS) || options.zoneCount >= FaultKind.MIN_ZONE_COUNT,
                "zone faults need at least %s zones, but --zones is %s",
                FaultKind.MIN_ZONE_COUNT,
                options.zoneCount);
        checkArgument(
                kinds.contains(FaultKind.ROLLING_UPGRADE) == (options.nextLauncher != null),
                "the fault rolling_upgrade and --next-launcher need each other");
        options.createDataDirectory();
        this.options = options;
        this.kinds = kinds;
        syscalls = new SyscallFaults(options.dataDirectory);
        cluster = new TidemarkCluster(
                options, Collections.disjoint(kinds, FaultKind.SYSCALL_KINDS) ? Map.of() : syscalls.buildLibrary());
        upgrade = new RollingUpgrade(cluster, Objects.requireNonNullElse(options.nextLauncher, options.launcher));
    }

    /** Starts the nodes and returns the cluster's URL. */
    public String startCluster() throws IOException {
        List<String> arguments = new ArrayList<>();
        if (!Collections.disjoint(kinds, FaultKind.NETWORK_KINDS)) {
            arguments.addAll(startProxies());
        }
        if (!Collections.disjoint(kinds, FaultKind.FULL_NODE_KINDS)) {
            // Without a quota the nodes report one shared volume, which is as full as any of them sees it.
            arguments.add("--set=max-disk-mb=" + DISK_QUOTA_MEBIBYTES);
        }
        cluster.createCluster(arguments);
        return cluster.readUrl();
    }

    /** Returns the arguments that make each node reach its peers through the proxies. */
    private List<String> startProxies() throws IOException {
        List<String> arguments = new ArrayList<>();
        int proxyPort = options.basePort + PROXY_PORT_OFFSET;
        for (int source = 1; source <= options.nodeCount; source++) {
            StringJoiner routes = new StringJoiner(",", "--set=" + source + ":peer-routes=", "");
            for (int target = 1; target <= options.nodeCount; target++) {
                if (source != target) {
                    int rpcPort = TidemarkCluster.getRpcPort(options, target);
                    routes.add("127.0.0.1:" + rpcPort + "=127.0.0.1:"
                            + network.startProxy(
                                    new Link(String.valueOf(source), String.valueOf(target)), proxyPort++, rpcPort));
                }
            }
            arguments.add(routes.toString());
        }
        return arguments;
    }

    /** Returns the groups of {@link FaultKind#OVERLAP_GROUPS} that have any of {@code kinds}, restricted to those. */
    static List<List<FaultKind>> getOverlapGroups(Set<FaultKind> kinds) {
        return FaultKind.OVERLAP_GROUPS.stream()
                .map(group -> group.stream().filter(kinds::contains).toList())
                .filter(group -> !group.isEmpty())
                .toList();
    }

    Set<FaultKind> getKinds() {
        return kinds;
    }

    RollingUpgrade getUpgrade() {
        return upgrade;
    }

    List<ReportedNode> readNodes() throws IOException {
        return cluster.readNodes();
    }

    /** Returns whether the last output of the stopped node {@code nodeId} reports that it halted on a corrupt log entry. */
    boolean hasHaltedOnCorruptEntry(String nodeId) throws IOException {
        return hasHaltReport(nodeId, line -> line.endsWith(".segment is corrupt"));
    }

    /** Returns whether the last output of the stopped node {@code nodeId} reports EIO or ENOSPC. */
    boolean hasHaltedOnIoError(String nodeId) throws IOException {
        return hasHaltReport(
                nodeId, line -> line.contains("Input/output error") || line.contains("No space left on device"));
    }

    /** Tests the lines from the reason of the halt on, because earlier ones can report errors that the node survived. */
    private boolean hasHaltReport(String nodeId, Predicate<String> isCause) throws IOException {
        List<String> lines = Files.readAllLines(cluster.getDirectory().resolve("logs/node-" + nodeId + ".log"));
        return lines.stream()
                .skip(Math.max(0, lines.size() - MAX_HALT_REPORT_LINE_COUNT))
                .dropWhile(line -> !line.contains("stopping the node: "))
                .anyMatch(isCause);
    }

    /** Returns the lines of all nodes' logs that report an invalid commit, which stops no node. */
    public List<String> readDamageReports() throws IOException {
        List<String> reports = new ArrayList<>();
        try (DirectoryStream<Path> logFiles =
                Files.newDirectoryStream(cluster.getDirectory().resolve("logs"), "node-*.log")) {
            for (Path logFile : logFiles) {
                try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
                    lines.filter(line -> line.contains("may be damaged")).forEach(reports::add);
                }
            }
        }
        return reports;
    }

    /** Makes each running node write the stacks of its platform threads to its log. */
    void dumpThreads(List<ReportedNode> nodes) throws IOException {
        for (ReportedNode node : nodes) {
            if (node.pid() != null) {
                Subprocess.runCommand("kill", "-QUIT", String.valueOf(node.pid()));
            }
        }
    }

    PlacementChange createPlacementChange(Duration timeout) {
        return new PlacementChange(cluster, timeout);
    }

    void startStoppedNodes() throws IOException {
        upgrade.startUpgradedNodes();
        cluster.runClusterCommand("start", "--no-wait");
    }

    void startNode(String nodeId) throws IOException {
        upgrade.startIfUpgraded(nodeId);
        cluster.runClusterCommand("start", "--no-wait", "--node", nodeId);
    }

    /** Injects a fault into {@code targets}, which are among {@code nodes}. */
    Repair injectFault(FaultKind kind, List<ReportedNode> targets, List<ReportedNode> nodes, RandomGenerator random)
            throws IOException {
        ReportedNode node = targets.getFirst();
        Path dataDirectory = Path.of(node.dataDir()).toRealPath();
        checkState(
                dataDirectory.startsWith(options.dataDirectory),
                "data directory %s of node %s is outside --data-dir",
                dataDirectory,
                node.id());
        return switch (kind) {
            case KILL, KILL_MINORITY, KILL_ALL, LONG_LOG_OUTAGE, LONG_WORKER_OUTAGE, KILL_ZONE, LONG_ZONE_OUTAGE ->
                killNodes(targets, () -> {});
            case EMPTY_DISK -> killNodes(targets, () -> DiskFaults.emptyDirectory(dataDirectory));
            case CORRUPT_DISK ->
                killNodes(
                        targets,
                        () -> System.err.println("node " + node.id() + ": "
                                + DiskFaults.corruptFiles(dataDirectory, random.nextBoolean(), random)));
            case OLD_DISK -> restoreOldDisk(node, dataDirectory);
            case PAUSE, LONG_PAUSE -> {
                Subprocess.runCommand("kill", "-STOP", String.valueOf(node.requirePid()));
                yield () -> Subprocess.runCommand("kill", "-CONT", String.valueOf(node.requirePid()));
            }
            case SLOW_NODE -> new ProcessThrottle(node.requirePid(), Duration.ofMillis(random.nextInt(90, 300)));
            case ABSENT_REPLICA -> {
                killNodes(targets, () -> {});
                // The others can restart only after the removal of the absent one.
                Uninterruptibles.sleepUninterruptibly(REMOVAL_DELAY);
                List<ReportedNode> others =
                        nodes.stream().filter(other -> !other.equals(node)).toList();
                Repair repair = killNodes(others, () -> {});
                for (ReportedNode other : others) {
                    startNode(other.id());
                }
                yield repair;
            }
            case RESTART -> {
                cluster.runClusterCommand("stop", "--node", node.id());
                yield () -> {};
            }
            case ROLLING_UPGRADE -> {
                upgrade.takeStep(node);
                yield () -> {};
            }
            case PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION, LONG_PARTITION -> {
                network.blockLinks(selectLinks(kind, targets, nodes, random));
                yield network::unblockLinks;
            }
            case SLOW_DISK -> {
                syscalls.delaySyncs(node.requirePid(), Duration.ofMillis(random.nextInt(50, 500)));
                yield syscalls::clearFault;
            }
            case FAILED_DISK -> {
                syscalls.failSyncs(node.requirePid(), random.nextBoolean() ? EIO : ENOSPC);
                yield syscalls::clearFault;
            }
            case FAILED_WRITE, FULL_DISK -> {
                syscalls.fillDisks(node.requirePid(), kind == FaultKind.FAILED_WRITE ? ENOSPC : 0);
                yield syscalls::clearFault;
            }
            case FULL_CLUSTER -> {
                long freeMebibytes =
                        FULL_CLUSTER_FREE_MEBIBYTES.get(random.nextInt(FULL_CLUSTER_FREE_MEBIBYTES.size()));
                System.err.println("all nodes: " + freeMebibytes + " MiB free");
                syscalls.limitFreeSpaceOfAllProcesses(freeMebibytes << 20);
                yield syscalls::clearFault;
            }
            case CLOCK_JUMP -> {
                long offsetSeconds = (random.nextBoolean() ? 1 : -1) * random.nextLong(1, 600);
                System.err.println("node " + node.id() + ": clock offset " + offsetSeconds + " s");
                syscalls.shiftClock(node.requirePid(), offsetSeconds);
                yield syscalls::clearFault;
            }
            case MEMBERSHIP -> {
                cluster.runClusterCommand("add-node", "--roles", "worker,log");
                String addedId = readNodes().getLast().id();
                yield () -> cluster.runClusterCommand("drain", addedId);
            }
            case OVERLAP, PLACEMENT_OVERLAP ->
                throw new IllegalArgumentException("an overlap is injected as its single faults");
        };
    }

    private Repair restoreOldDisk(ReportedNode node, Path dataDirectory) throws IOException {
        Path copy = options.dataDirectory.resolve("old-disk");
        killNodes(List.of(node), () -> DiskFaults.copyDirectory(dataDirectory, copy))
                .repairFault();
        startStoppedNodes();
        Uninterruptibles.sleepUninterruptibly(OLD_DISK_AGE);
        return killNodes(
                readNodes().stream()
                        .filter(current -> current.id().equals(node.id()))
                        .toList(),
                () -> DiskFaults.replaceDirectory(dataDirectory, copy));
    }

    private static List<Link> selectLinks(
            FaultKind kind, List<ReportedNode> targets, List<ReportedNode> nodes, RandomGenerator random) {
        List<ReportedNode> peers = kind == FaultKind.PARTIAL_PARTITION ? List.of(targets.getLast()) : nodes;
        List<Link> outbound = peers.stream()
                .map(peer -> new Link(targets.getFirst().id(), peer.id()))
                .toList();
        List<Link> inbound = outbound.stream().map(Link::reverseDirection).toList();
        if (kind == FaultKind.ONE_WAY_PARTITION) {
            return random.nextBoolean() ? outbound : inbound;
        }
        return Stream.concat(outbound.stream(), inbound.stream()).toList();
    }

    /** Sends SIGKILL to the nodes, waits until they have exited, and returns {@code repair}. */
    static Repair killNodes(List<ReportedNode> nodes, Repair repair) {
        List<ProcessHandle> processes = nodes.stream()
                .map(ReportedNode::pid)
                .filter(Objects::nonNull)
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        return repair;
    }

    @Override
    public void close() throws IOException {
        try (network) {
            cluster.close();
        }
    }
}
