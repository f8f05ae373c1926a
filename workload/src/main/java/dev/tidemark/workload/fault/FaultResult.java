package dev.tidemark.workload.fault;

import com.google.common.math.Quantiles;
import java.io.PrintStream;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One injected fault.
 *
 * @param stallMillis the longest write stall while the fault was active
 * @param recoveryStallMillis the longest write stall from the repair until the cluster was healthy
 * @param recoveryMillis the time from the repair until every node was up and writes committed
 */
public record FaultResult(
        String kind, List<String> nodeIds, long stallMillis, long recoveryStallMillis, long recoveryMillis) {
    /** Prints the stalls per kind of fault. */
    public static void printSummary(List<FaultResult> faults, PrintStream output) {
        if (faults.isEmpty()) {
            return;
        }
        output.printf(
                "%n%-28s %6s %16s %14s %22s%n",
                "fault", "count", "median stall ms", "max stall ms", "max recovery stall ms");
        faults.stream()
                .collect(Collectors.groupingBy(FaultResult::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, results) -> {
                    List<Long> stalls =
                            results.stream().map(FaultResult::stallMillis).toList();
                    output.printf(
                            Locale.ROOT,
                            "%-28s %6d %16.0f %14d %22d%n",
                            kind,
                            results.size(),
                            Quantiles.median().compute(stalls),
                            Collections.max(stalls),
                            results.stream()
                                    .mapToLong(FaultResult::recoveryStallMillis)
                                    .max()
                                    .orElseThrow());
                });
    }
}
