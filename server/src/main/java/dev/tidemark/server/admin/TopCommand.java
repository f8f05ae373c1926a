package dev.tidemark.server.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.server.node.MetricsSample;
import dev.tidemark.transport.NodeAddress;
import java.text.NumberFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark cluster top}. */
@Command(name = "top", description = "Show nodes, rates and latencies, refreshed every second.")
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
                System.out.print((System.console() == null ? "\n" : CLEAR_SCREEN) + NodeSummary.formatTable(nodes)
                        + "\n" + formatMetrics(nodes, previous, current));
                previous = current;
            }
        }
    }

    private static Map<NodeAddress, MetricsSample> sampleMetrics(AdminClient client, List<NodeSummary> nodes) {
        return client.queryNodes(nodes.stream().map(NodeSummary::getAddress).toList(), MetricsSample.ENDPOINT);
    }

    /** Returns a row for each meter that is not 0 everywhere, with its value on each node. */
    private static String formatMetrics(
            List<NodeSummary> nodes,
            Map<NodeAddress, MetricsSample> previous,
            Map<NodeAddress, MetricsSample> current) {
        Map<String, String[]> rows = new TreeMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            MetricsSample before = previous.get(nodes.get(index).getAddress());
            MetricsSample after = current.get(nodes.get(index).getAddress());
            if (before != null && after != null) {
                for (Map.Entry<String, Double> meter :
                        after.computeValuesSince(before).entrySet()) {
                    if (meter.getValue() > 0) {
                        rows.computeIfAbsent(
                                                meter.getKey(),
                                                name -> Arrays.copyOf(new String[] {name}, nodes.size() + 1))[
                                        index + 1] =
                                formatNumber(meter.getValue());
                    }
                }
            }
        }
        TextTable table =
                new TextTable(Stream.concat(Stream.of("METRIC"), nodes.stream().map(node -> "NODE " + node.id()))
                        .toArray(String[]::new));
        rows.values().forEach(row -> table.addRow((Object[]) row));
        return table.format();
    }

    private static String formatNumber(double value) {
        NumberFormat format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
        format.setMaximumFractionDigits(value < 10 ? 2 : 1);
        return format.format(value);
    }
}
