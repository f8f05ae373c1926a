package dev.tidemark.gateway.session;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.WriteStrategy;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.operator.PlanProfile;
import dev.tidemark.gateway.pipeline.ResultReceiver;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.explain.PlanPrinter;
import dev.tidemark.sql.statement.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The rows of EXPLAIN. An instance measures one run for EXPLAIN ANALYZE. */
final class ExplainReport {
    private final Action.Explain explain;
    private final long startNanos = System.nanoTime();
    private volatile @Nullable Run run;

    /** {@code profiled} runs in place of {@code original}. */
    private record Run(ExecutablePlan original, ExecutablePlan profiled, PlanProfile profile, Catalog catalog) {}

    ExplainReport(Action.Explain explain) {
        this.explain = explain;
    }

    /** Returns {@code plan} with operators that count their work. The counts start again if DDL has made it plan anew. */
    ExecutablePlan instrumentPlan(ExecutablePlan plan, Catalog catalog) {
        Run current = run;
        if (current == null || !current.original().equals(plan)) {
            PlanProfile profile = new PlanProfile(explain.timing());
            current = new Run(plan, ExecutablePlan.compileProfiled(plan.getPlan(), catalog, profile), profile, catalog);
            run = current;
        }
        return current.profiled();
    }

    static List<Row> formatPlan(Action.Explain explain) {
        return explain.lines().stream().map(line -> Row.of(line)).toList();
    }

    /** Consumes {@code result}, and returns the plan followed by what running it took. */
    List<Row> formatRun(StatementResult result, ResultReceiver.@Nullable Commit commit) {
        long[] returnedCount = {0};
        result.rows().drain(update -> returnedCount[0] += update.diff());
        boolean isWrite = !(explain.action() instanceof Action.Query);
        Run measured = run;
        List<Row> rows = new ArrayList<>(
                measured == null
                        ? formatPlan(explain)
                        : Lists.transform(
                                PlanPrinter.formatPlan(
                                        measured.profiled().getPlan(), measured.catalog(), measured.profile()),
                                line -> Row.of(line)));
        rows.add(Row.of("Rows: " + (isWrite ? result.rowCount() : returnedCount[0])));
        if (measured != null && measured.profiled().getWriteStrategy() instanceof WriteStrategy.RowLocal) {
            long remoteCount = result.rowCount()
                    - measured.profile()
                            .getRowCount(measured.profiled().getPlan().source());
            if (remoteCount > 0) {
                rows.add(Row.of("Rows evaluated on other nodes: " + remoteCount));
            }
        }
        if (commit != null) {
            CommitReport.Statistics statistics = commit.statistics();
            rows.add(Row.of("Attempts: " + statistics.attemptCount()));
            rows.add(Row.of("Rows scanned: " + statistics.scannedRowCount()));
            rows.add(Row.of("Updates caught up: " + statistics.caughtUpUpdateCount()));
            rows.add(Row.of("Updates folded: " + statistics.foldedUpdateCount()));
            rows.add(Row.of("Reservations: " + statistics.reservationCount()));
            rows.add(Row.of("Staged chunks: " + statistics.stagedChunkCount()));
            rows.add(Row.of("Commit timestamp: " + commit.timestamp()));
        } else if (isWrite) {
            rows.add(Row.of("Commit timestamp: none yet"));
        }
        rows.add(Row.of(String.format(Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - startNanos) / 1e6)));
        return rows;
    }
}
