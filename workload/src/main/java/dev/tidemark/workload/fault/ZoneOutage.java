package dev.tidemark.workload.fault;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.cluster.ClusterCommands;
import dev.tidemark.workload.cluster.ReportedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a workload kills one zone of an existing local cluster. */
public final class ZoneOutage {
    /** The value of {@code --kill-zone} that selects the zone of the log leader. */
    private static final String LEADER = "leader";

    @Option(
            names = "--kill-zone",
            required = true,
            paramLabel = "ZONE",
            description =
                    "Send SIGKILL to the nodes of this zone, or with 'leader' of the log leader's, when a quarter of the steady phase has passed.")
    String zone = "";

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "With --kill-zone: the local cluster.")
    Path dataDirectory = Path.of("");

    @Option(
            names = "--outage",
            paramLabel = "SECONDS",
            description =
                    "With --kill-zone: start the nodes again after this time, and wait until they serve (default: they stay down).")
    @Nullable
    Integer outageSeconds;

    /** Checks the options, and returns the action that causes the outage after {@code delay}. */
    public Runnable prepareOutage(Duration delay) throws IOException {
        checkArgument(
                outageSeconds == null || outageSeconds >= 0, "--outage must not be negative, but is %s", outageSeconds);
        ClusterCommands cluster = new ClusterCommands(ClusterCommands.DEFAULT_LAUNCHER, dataDirectory, Map.of());
        selectTargets(cluster.readNodes());
        return () -> {
            Uninterruptibles.sleepUninterruptibly(delay);
            try {
                runOutage(cluster);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        };
    }

    private void runOutage(ClusterCommands cluster) throws IOException {
        List<ReportedNode> targets = selectTargets(cluster.readNodes());
        System.err.printf(
                "%s killing the nodes %s of zone %s%n",
                Instant.now(),
                targets.stream().map(ReportedNode::id).toList(),
                targets.getFirst().zone());
        FaultyCluster.killNodes(targets, () -> {});
        if (outageSeconds != null) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(outageSeconds));
            System.err.println(Instant.now() + " starting the stopped nodes");
            cluster.runCommand("start");
        }
    }

    private List<ReportedNode> selectTargets(List<ReportedNode> nodes) {
        List<ReportedNode> targets = nodes.stream()
                .filter(node -> zone.equals(LEADER) ? node.logLeader() : zone.equals(node.zone()))
                .findFirst()
                .map(member -> member.listZoneMembers(nodes))
                .orElse(List.of());
        checkArgument(
                !targets.isEmpty() && targets.size() < nodes.size(),
                "--kill-zone %s must select some but not all nodes of the cluster in %s, whose zones are %s",
                zone,
                dataDirectory,
                nodes.stream().map(ReportedNode::zone).distinct().toList());
        return targets;
    }
}
