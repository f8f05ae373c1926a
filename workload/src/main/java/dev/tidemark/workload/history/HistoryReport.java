package dev.tidemark.workload.history;

import dev.tidemark.workload.fault.FaultResult;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.Report;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * The result of a history run.
 *
 * @param operations counts by operation kind and by {@code ok} or SQLSTATE
 * @param longestStallMillis the longest interval in which no session received a commit
 */
public record HistoryReport(
        long seed,
        long checkedStatements,
        Map<String, Long> operations,
        Map<String, LatencySummary> latencies,
        List<FaultResult> faults,
        long longestStallMillis,
        Map<String, Long> violationCounts,
        List<String> violations)
        implements Report {
    @Override
    public void printFigures(PrintStream output) {
        output.printf(
                Locale.ROOT,
                "history, seed %d: %,d statements checked, %d faults, longest write stall %d ms%n%n",
                seed,
                checkedStatements,
                faults.size(),
                longestStallMillis);
        Map<String, StringJoiner> endingsByKind = new TreeMap<>();
        operations.forEach((key, count) -> endingsByKind
                .computeIfAbsent(key.substring(0, key.indexOf('.')), _ -> new StringJoiner(", "))
                .add(key.substring(key.indexOf('.') + 1) + ": " + count));
        endingsByKind.forEach((kind, endings) -> output.printf("%-24s %s%n", kind, endings));
        output.printf("%n%s%n", LatencySummary.HEADER);
        latencies.forEach((kind, summary) -> output.println(summary.formatRow(kind)));
        FaultResult.printSummary(faults, output);
        violationCounts.forEach((check, count) -> output.printf("Check %s failed %d times%n", check, count));
    }
}
