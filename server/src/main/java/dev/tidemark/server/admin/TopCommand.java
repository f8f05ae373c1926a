package dev.tidemark.server.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.gateway.monitor.SessionDirectory;
import dev.tidemark.gateway.monitor.SessionReport;
import dev.tidemark.server.node.MetricsSample;
import dev.tidemark.server.node.NodeStatus;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark cluster top}. */
@Command(
        name = "top",
        description = "Show nodes, the longest running statements, contended keys and metrics, every second.")
final class TopCommand implements Runnable {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Mixin
    private ClusterTarget target = new ClusterTarget();

    @Option(names = "--count", paramLabel = "N", description = "Exit after N screens.")
    private long screenCount = Long.MAX_VALUE;

    @Override
    public void run() {
        try (AdminClient client = target.connect()) {
            Map<NodeAddress, MetricsSample> previous = sampleMetrics(client, target.describeNodes(client));
            for (long screen = 0; screen < screenCount; screen++) {
                Uninterruptibles.sleepUninterruptibly(REFRESH_INTERVAL);
                List<NodeSummary> nodes = target.describeNodes(client);
                Map<NodeAddress, MetricsSample> current = sampleMetrics(client, nodes);
                String text = Stream.of(
                                NodeSummary.formatTable(nodes),
                                TopScreen.formatStatements(listActiveSessions(client, nodes)),
                                describeContention(client, nodes),
                                TopScreen.formatMetrics(nodes, previous, current))
                        .filter(section -> !section.isEmpty())
                        .collect(Collectors.joining("\n"));
                System.out.println((System.console() == null ? "" : CLEAR_SCREEN) + text);
                previous = current;
            }
        }
    }

    private static Map<NodeAddress, MetricsSample> sampleMetrics(AdminClient client, List<NodeSummary> nodes) {
        return client.queryNodes(listAddresses(nodes, _ -> true), MetricsSample.ENDPOINT, Empty.INSTANCE);
    }

    private static List<SessionReport> listActiveSessions(AdminClient client, List<NodeSummary> nodes) {
        return client
                .queryNodes(
                        listAddresses(nodes, node -> node.sqlPort() != null),
                        SessionDirectory.LIST,
                        new SessionDirectory.ListRequest(null, true))
                .values()
                .stream()
                .flatMap(list -> list.sessions().stream())
                .toList();
    }

    private static String describeContention(AdminClient client, List<NodeSummary> nodes) {
        List<NodeAddress> leaders = listAddresses(nodes, NodeSummary::logLeader);
        List<SequencerProtocol.ContendedKey> keys =
                client.queryNodes(leaders, SequencerProtocol.GET_CONTENDED_KEYS, Empty.INSTANCE).values().stream()
                        .flatMap(response -> response.keys().stream())
                        .toList();
        return client
                .queryNodes(
                        leaders,
                        SequencerProtocol.GET_STATE,
                        new SequencerProtocol.StateRequest(-1, Long.MAX_VALUE, null))
                .values()
                .stream()
                .findAny()
                .map(SequencerProtocol.StateResponse::catalog)
                .map(catalog -> TopScreen.formatContendedKeys(keys, catalog))
                .orElse("");
    }

    private static List<NodeAddress> listAddresses(List<NodeSummary> nodes, Predicate<NodeSummary> condition) {
        return nodes.stream()
                .filter(node -> node.state() != NodeStatus.State.UNREACHABLE)
                .filter(condition)
                .map(NodeSummary::getAddress)
                .toList();
    }
}
