package dev.tidemark.server.admin;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.gateway.monitor.ClusterRelations;
import dev.tidemark.gateway.monitor.SessionReport;
import dev.tidemark.gateway.statement.Progress;
import dev.tidemark.server.node.MetricsSample;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.transport.NodeAddress;
import java.text.NumberFormat;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Formats the sections of {@code cluster top}. A section without rows is an empty string. */
final class TopScreen {
    private static final int MAX_ROW_COUNT = 5;
    private static final int MAX_TEXT_LENGTH = 60;

    private TopScreen() {}

    /** Returns a row for each meter that is not 0 everywhere, with its value on each node. */
    static String formatMetrics(
            List<NodeSummary> nodes,
            Map<NodeAddress, MetricsSample> previous,
            Map<NodeAddress, MetricsSample> current) {
        Map<String, String[]> rows = new TreeMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            MetricsSample before = previous.get(nodes.get(index).getAddress());
            MetricsSample after = current.get(nodes.get(index).getAddress());
            if (before == null || after == null) {
                continue;
            }
            for (Map.Entry<String, Double> meter :
                    after.computeValuesSince(before).entrySet()) {
                if (meter.getValue() > 0) {
                    String[] cells = rows.computeIfAbsent(
                            meter.getKey(), name -> Arrays.copyOf(new String[] {name}, nodes.size() + 1));
                    cells[index + 1] = formatNumber(meter.getValue());
                }
            }
        }
        TextTable table =
                new TextTable(Stream.concat(Stream.of("METRIC"), nodes.stream().map(node -> "NODE " + node.id()))
                        .toArray(String[]::new));
        rows.values().forEach(row -> table.addRow((Object[]) row));
        return table.format();
    }

    /** Returns the statements that have been running longest. */
    static String formatStatements(List<SessionReport> sessions) {
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        TextTable table = new TextTable("SESSION", "SECONDS", "PHASE", "ATTEMPTS", "SCANNED", "CHUNKS", "STATEMENT");
        sessions.stream()
                .sorted(Comparator.comparingLong(SessionReport::statementStartMicros))
                .limit(MAX_ROW_COUNT)
                .forEach(session -> {
                    Progress progress = session.progress();
                    table.addRow(
                            session.sessionId(),
                            formatNumber(Math.max(0, nowMicros - session.statementStartMicros()) / 1e6),
                            (progress == null ? session.phase() : progress.phase())
                                    .name()
                                    .toLowerCase(Locale.ROOT),
                            progress == null ? null : progress.statistics().attemptCount(),
                            progress == null
                                    ? null
                                    : formatNumber(progress.statistics().scannedRowCount()),
                            progress == null ? null : progress.statistics().stagedChunkCount(),
                            formatUserText(session.statementText()));
                });
        return table.format();
    }

    static String formatContendedKeys(List<SequencerProtocol.ContendedKey> keys, Catalog catalog) {
        TextTable table = new TextTable("TABLE", "CONTENDED KEY", "CONFLICTS");
        for (SequencerProtocol.ContendedKey key : keys.subList(0, Math.min(MAX_ROW_COUNT, keys.size()))) {
            TableDefinition definition = catalog.tables().get(key.tableId());
            if (definition != null) {
                table.addRow(
                        formatUserText(definition.name()),
                        formatUserText(ClusterRelations.formatKey(definition, key.key(), ZoneOffset.UTC)),
                        key.conflictCount());
            }
        }
        return table.format();
    }

    /** Removes control characters, which would otherwise reach the operator's terminal as commands. */
    private static String formatUserText(String text) {
        return Ascii.truncate(
                CharMatcher.javaIsoControl().or(CharMatcher.whitespace()).trimAndCollapseFrom(text, ' '),
                MAX_TEXT_LENGTH,
                "...");
    }

    private static String formatNumber(double value) {
        NumberFormat format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
        format.setMaximumFractionDigits(value < 1 ? 3 : 1);
        // The suffix of billions would read as bytes.
        return format.format(value).replace('B', 'G');
    }
}
